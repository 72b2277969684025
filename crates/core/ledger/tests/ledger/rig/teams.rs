//! Studies that count whole teams. The rig's other studies count whoever delivers.

use wardround_disclosure::SiteWeights;
use wardround_fixtures::CurrentStudy;
use wardround_ledger::Decision;
use wardround_protocol::{Charter, Risk, SiteMessage, Withdrawal, WithdrawalCause};

use super::*;

/// A long study that lists its sites and has yet to form its teams.
pub fn study_with_teams(sites: usize, quorum: usize, edit: impl FnOnce(&mut Charter)) -> Rig {
    long_study(sites, quorum, |charter| {
        charter.accepted_risks.remove(&Risk::ChangingSites);
        (charter.max_weight, charter.members.sites) = (20_000, Some((0..sites).map(name).collect()));
        edit(charter)
    })
}

/// The same once sites of these weights have formed their teams.
pub fn in_teams(weights: &[u32], quorum: usize) -> Rig {
    let mut rig = study_with_teams(weights.len(), quorum, |_| {});
    rig.order(Decision::FormTeams(weighing(weights)));
    rig
}

pub fn weighing(weights: &[u32]) -> SiteWeights {
    weights.iter().enumerate().map(|(site, &weight)| (name(site), weight)).collect()
}

pub fn number(site: &Name) -> usize {
    site.as_str()["site-".len()..].parse().unwrap()
}

impl Rig {
    pub fn teams(&self) -> Vec<Vec<usize>> {
        let teams = self.ledger.study().unwrap().teams().iter();
        teams.map(|team| team.sites().map(number).collect()).collect()
    }

    /// The sites of the round under way.
    pub fn invited_sites(&self) -> Vec<usize> {
        self.ledger.round().unwrap().progress().invited.iter().map(number).collect()
    }

    /// Whether the round under way tells this site to withdraw if its update is zero.
    pub fn must_move(&self, site: usize) -> bool {
        self.ledger.round().unwrap().invitation().idle_sites.must_withdraw(&name(site))
    }

    pub fn withdraw_as_idle(&mut self, site: usize) {
        let withdrawal =
            Withdrawal { study: self.study(), round: self.round(), cause: WithdrawalCause::Idle };
        self.send(site, SiteMessage::Withdraw(withdrawal));
    }

    /// Whether the ledger would take this site's upload now.
    pub fn welcomes(&self, site: usize) -> bool {
        self.ledger.admit(&self.upload(site, |_| {}), self.now) == Ok(wardround_ledger::Admission::Welcome)
    }
}
