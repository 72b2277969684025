//! Cheap looks at a request, so that what cannot matter never reaches the log. The log still has the last word.

use wardround_identity::Name;
use wardround_protocol::{Refusal, Release, SiteMessage, Stage};
use wardround_secagg::{HolderIndex, Pass};

use super::{Phase, Round, Sealed};

impl Round {
    /// Whether the message of this invited site is worth an entry.
    pub(crate) fn screen(&self, sender: &Name, message: &SiteMessage) -> Result<bool, Refusal> {
        let holder_index = || {
            self.holders()
                .and_then(|holders| holders.committee.holder_index_of(sender))
                .ok_or(Refusal::Forbidden)
        };
        let wanted_in = match (message, &self.phase) {
            (SiteMessage::Withdraw(withdrawal), _) => {
                return Ok(self.may_withdraw(sender) || self.reports_lost_secrets(sender, withdrawal.cause));
            }
            (SiteMessage::Keys(keys), Phase::Setup(setup)) => return Ok(setup.wants_keys(sender, keys)),
            (SiteMessage::Deal(deal), Phase::Setup(setup)) => return setup.wants_deal(sender, deal),
            (SiteMessage::Confirm(confirm), Phase::Confirm(confirming)) => {
                of_length(&confirm.report_seeds.body.shares, confirming.sealed.seal.uploads.len())?;
                return Ok(!confirming.signatures.contains_key(&holder_index()?));
            }
            (SiteMessage::Confirm(confirm), Phase::Unmask(releasing))
                if releasing.pass == Pass::Reports && self.side().is_none() =>
            {
                return wants(&releasing.sealed, holder_index()?, &confirm.report_seeds.body);
            }
            (SiteMessage::Release(release), Phase::Unmask(releasing))
                if release.body.secret.pass(self.side()) == releasing.pass =>
            {
                return wants(&releasing.sealed, holder_index()?, &release.body);
            }
            (SiteMessage::LockedRelease(release), Phase::Unmask(releasing))
                if releasing.pass == Pass::Updates =>
            {
                of_length(&release.body.shares, releasing.sealed.seal.uploads.len())?;
                return Ok(releasing.key_for(holder_index()?).is_some());
            }
            (SiteMessage::Reply(_) | SiteMessage::Consent(_), _) => Stage::Ended,
            (SiteMessage::Complain(complaint), Phase::Upload(_) | Phase::Confirm(_) | Phase::Unmask(_)) => {
                return Ok(!self.has_upheld(complaint.body.ring_index, holder_index()?));
            }
            (SiteMessage::Complain(_), _) => Stage::Upload,
            (SiteMessage::Keys(_), _) => Stage::Keys,
            (SiteMessage::Deal(_), _) => Stage::Deal,
            (SiteMessage::Confirm(_), _) => Stage::Confirm,
            (SiteMessage::Release(release), _) if release.body.secret.pass(self.side()) == Pass::Reports => {
                Stage::Reports
            }
            (SiteMessage::Release(_) | SiteMessage::LockedRelease(_), _) => Stage::Unmask,
        };
        if wanted_in < self.stage() { Ok(false) } else { Err(Refusal::WrongRound) }
    }
}

fn wants(sealed: &Sealed, holder_index: HolderIndex, release: &Release) -> Result<bool, Refusal> {
    of_length(&release.shares, sealed.seal.uploads.len())?;
    Ok(sealed.takes_unlocked(release.secret) && sealed.wants(holder_index, release.secret))
}

/// Refuses a list of the wrong length, so that no entry in the log is larger than an honest site's.
fn of_length<T>(list: &[T], length: usize) -> Result<(), Refusal> {
    if list.len() == length { Ok(()) } else { Err(Refusal::Malformed) }
}
