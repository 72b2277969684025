//! A revision is the root's, keeps the lasting terms, and takes effect only with the consent of those whom it exposes.

use std::collections::BTreeSet;

use wardround_disclosure::{Team, Teams};
use wardround_identity::{Digest, Name, PublicKey, Signed};
use wardround_protocol::{Charter, Consent};

use super::flaw::{Flaw, ensure};
use super::roster::Roster;

#[derive(Default)]
pub(super) struct Revisions {
    /// The proposed revision, and the sites that have approved it.
    proposed: Option<(Charter, BTreeSet<Name>)>,
    /// The sites that have approved the revision in force, once one has needed that.
    approved: Option<BTreeSet<Name>>,
}

impl Revisions {
    pub fn propose(
        &mut self,
        signed: &Signed<Charter>,
        in_force: &Charter,
        root: &PublicKey,
    ) -> Result<(), Flaw> {
        let charter = signed.verify(root).or(Err(Flaw::ForgedCharter))?;
        charter.check_revision_of(in_force).map_err(|why| Flaw::BadRevision(why.to_string()))?;
        self.proposed = Some((charter.clone(), BTreeSet::new()));
        Ok(())
    }

    pub fn approve(
        &mut self,
        signed: Signed<Consent>,
        in_force: &Charter,
        roster: &Roster,
    ) -> Result<(), Flaw> {
        let Consent { site, terms, .. } = signed.body.clone();
        let is_signed = roster.key_of(&site).is_some_and(|key| signed.verify(&key).is_ok());
        let sites = match &mut self.proposed {
            Some((charter, sites)) if charter.terms_digest() == terms => Some(sites),
            _ => self.approved.as_mut().filter(|_| in_force.terms_digest() == terms),
        };
        sites.filter(|_| is_signed).ok_or(Flaw::ForgedConsent(site.clone()))?.insert(site);
        Ok(())
    }

    pub fn check_approved(&self, site: &Name) -> Result<(), Flaw> {
        ensure(
            self.approved.as_ref().is_none_or(|sites| sites.contains(site)),
            Flaw::Unapproved(site.clone()),
        )
    }

    /// Takes a `revised` line, and returns the charter that is now in force. `is_shut_out` tells the sites that could not
    /// have approved it.
    pub fn adopt(
        &mut self,
        terms: Digest,
        exposed: &BTreeSet<Name>,
        in_force: &Charter,
        is_shut_out: impl Fn(&Name) -> bool,
    ) -> Result<Charter, Flaw> {
        let proposed = self.proposed.take().filter(|(charter, _)| charter.terms_digest() == terms);
        let (charter, consents) = proposed.ok_or(Flaw::BadRevision("it was not the one proposed".into()))?;
        for site in exposed {
            let is_named = charter.revision.as_ref().is_some_and(|it| it.exposes.has(site));
            ensure(is_named, Flaw::BadRevision(format!("it may expose {site}, whom it does not name")))?;
            let stays = charter.members.has_site(site) && !is_shut_out(site);
            ensure(!stays || consents.contains(site), Flaw::Unapproved(site.clone()))?;
        }
        if !charter.only_tightens(in_force) {
            self.approved = Some(consents);
        }
        Ok(charter)
    }
}

/// The teams after a `revised` line, which must admit to every site that the change from the `old` ones may expose.
pub(super) fn mended(
    old: &Teams,
    new: Option<Vec<Team>>,
    exposed: &BTreeSet<Name>,
    charter: &Charter,
) -> Result<Teams, Flaw> {
    let (teams, truly_exposed) = match (charter.team_rule(), new) {
        (None, _) => (Teams::default(), old.sites().cloned().collect()),
        (Some(_), None) => (old.clone(), BTreeSet::new()),
        (Some(rule), Some(new)) => {
            // A team that has left whole stays in the list as it was, and need not suit the new terms.
            let has_left = |team: &Team| old.iter().any(|it| it == team) && rule.check_team(team).is_err();
            let new = new.into_iter().filter(|team| !has_left(team)).collect();
            let mended = rule.revise(old, &new).map_err(|why| Flaw::UnsoundTeams(why.to_string()))?;
            (mended.teams, mended.exposed)
        }
    };
    match truly_exposed.difference(exposed).next() {
        Some(site) => Err(Flaw::BadRevision(format!("it may expose {site}, which its line leaves out"))),
        None => Ok(teams),
    }
}
