//! The acts of a study's lead, among those of the operator. The root's first revision takes the study out of her hands.

use std::mem;

use rand::prelude::*;
use wardround_fixtures::{delegation, lead, make_the_leads};
use wardround_identity::{Membership, Role};
use wardround_ledger::Outcome;
use wardround_protocol::{Charter, Exposed, Mandate, Operation, Settings, Steering};

use super::History;
use crate::rig::*;

/// Puts a charter under a mandate whose weights are not the sites' samples.
pub fn put_under_a_mandate(charter: &mut Charter, sites: usize) {
    let weighed = Vec::from_iter((0..sites).map(|site| (name(site), 100 + 10 * site as u32)));
    let teams = Vec::from_iter(weighed.chunks(if sites < 6 { sites } else { 3 }).map(Vec::from));
    charter.delegation = delegation(make_the_leads(charter, &teams));
}

impl History {
    pub(super) fn let_the_lead_act(&mut self) {
        let her = Membership { not_after: self.rig.operator.not_after, ..lead().body };
        let operator = mem::replace(&mut self.rig.operator, her);
        let (choice, settings) = (self.rng.random_range(0..8), self.study().settings().clone());
        let was_hers = self.study().charter.body.lead().is_some();
        let outcome = match choice {
            0..4 => self.revise_as_the_lead(choice),
            4 => self.rig.steer(Steering::Amend(Settings { rounds: settings.rounds + 2, ..settings })),
            5 => self.rig.steer(Steering::StopAfterRound),
            6 => self.rig.steer(Steering::Resume),
            _ => self.rig.steer(Steering::AbortRound { round: self.rig.round() }),
        };
        self.rig.operator = operator;
        assert!(
            outcome != Outcome::Done || was_hers && ![2, 3, 7].contains(&choice),
            "she could do act {choice}"
        );
        let study = self.study();
        assert!(
            study.teams().is_empty()
                || study.charter.body.mandated_teams().is_none_or(|it| it == *study.teams())
        );
    }

    /// Revokes the lead or lets her mandate expire. Her study then goes on only under the root, or under a later mandate.
    pub(super) fn end_the_mandate(&mut self, act: impl Fn(&mut Self)) {
        let Some(mandate) = self.study().charter.body.mandate().cloned() else { return };
        if mandate.expires_at.0 == u64::MAX {
            self.rig.operate(Operation::RevokeStaff { role: Role::Lead, name: mandate.lead.clone() });
        } else {
            self.rig.now = mandate.expires_at;
            self.rig.apply(wardround_ledger::Command::Checkpoint);
        }
        for _ in 0..6 {
            let has_another =
                self.study().charter.body.mandate().is_none_or(|it| it.expires_at > mandate.expires_at);
            assert!(self.study().is_finished() || has_another);
            act(self);
        }
    }

    fn revise_as_the_lead(&mut self, choice: u32) -> Outcome {
        let first = self.study().charters_for(&name(0)).history.remove(0).body;
        let expires_at = self.rig.now + std::time::Duration::from_secs(30 * 86_400);
        let revision = self.rig.revision(|charter, revision| {
            (charter.delegation, revision.exposes) = (first.delegation.clone(), Exposed::NOBODY);
            match choice {
                0 => revision.settings.rounds += 3,
                1 => {
                    charter.delegation =
                        delegation(Mandate { expires_at, ..first.mandate().unwrap().clone() })
                }
                2 => charter.max_weight -= 1,
                _ => revision.renews_teams = true,
            }
        });
        let outcome = self.rig.propose(&revision);
        for site in 0..self.sites_left() {
            self.rig.approve(&revision, site, self.weights[site]);
        }
        outcome
    }
}
