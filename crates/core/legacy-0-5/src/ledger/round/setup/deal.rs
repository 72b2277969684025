//! Sites deal their encrypted shares to the committee.

use crate::protocol::{Charter, Conviction, Deal, Member, Offence, Refusal};
use wardround_identity::{Membership, Signed};

use super::verified::body_of;
use super::{Checks, Setup};
use crate::ledger::alliance::audit::Audit;
use crate::ledger::outcome::require;
use crate::ledger::{Outcome, Roster, ShareCheck, ShareFile, SharePlace, ShareTable};

impl Setup {
    pub fn take_deal(
        &mut self,
        sender: &Signed<Membership>,
        mut deal: Deal,
        Checks { shares, is_verified }: Checks,
        charter: &Charter,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Result<Outcome, Refusal> {
        let Self { holders: Some(holders), deals, mask_keys, files, logged_files, .. } = self else {
            return Ok(Outcome::NoOp);
        };
        let site = &sender.body.name;
        require(deal.dealing.body.site == *site, Refusal::WrongSender)?;
        if let Some((before, _)) = deals.get(site) {
            return require(before.dealing == deal.dealing, Refusal::Duplicate).map(|()| Outcome::Done);
        }
        let logged = (shares == ShareCheck::InLog)
            .then(|| ShareTable::take_from(&mut deal, &holders.committee, holders.threshold))
            .flatten();
        let dealing = body_of(&deal.dealing, &sender.body.key, is_verified)?;
        require(dealing.is_by(&sender.body), Refusal::WrongSender)?;
        require(
            dealing.study == charter.digest() && dealing.committee == holders.digest,
            Refusal::WrongContext,
        )?;
        let only_scores = charter.may_only_score(site) && !audit.format.is_8();
        let well_formed = (u32::from(!only_scores)..=charter.max_weight).contains(&dealing.weight)
            && dealing.noise.is_some() == charter.privacy.is_some()
            && (is_verified || dealing.mask_key.is_valid());
        require(well_formed, Refusal::Malformed)?;
        let (place, storing_nodes) = match shares {
            ShareCheck::Stored { place, storing_nodes } => (place, storing_nodes),
            _ if logged.is_some() => (SharePlace { file: dealing.binding(), index: 0 }, Vec::new()),
            _ => return Err(Refusal::Malformed),
        };
        // Sites refuse a cohort in which a key occurs twice, so a copied key would let one site stall the study.
        require(!mask_keys.contains(&dealing.mask_key), Refusal::Duplicate)?;
        if !(is_verified || dealing.owns_mask_key()) {
            let (round, offence) = (dealing.round, Offence::UnownedKey(deal.dealing.into()));
            roster.convict(Conviction { round, membership: sender.clone(), offence }, audit);
            return Err(Refusal::Convicted);
        }
        mask_keys.insert(dealing.mask_key);
        deals.insert(site.clone(), (Member { membership: sender.clone(), dealing: deal.dealing }, place));
        match logged {
            Some(table) => {
                _ = logged_files.insert(place.file, ShareFile::new(&holders.committee, [table]).into())
            }
            None => _ = files.entry(place.file).or_insert(storing_nodes),
        }
        Ok(Outcome::Done)
    }
}
