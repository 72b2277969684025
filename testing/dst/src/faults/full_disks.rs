//! Something else fills the replicas' disks, and the root lets the nodes delete old versions.

use wardround_ledger::NodeId;
use wardround_protocol::{Cursor, Retention, Stage, Steering};

use super::Aftermath;
use crate::Promise;
use crate::env::{Env, Ms};

/// With this, a node gives up its reserve.
const NEARLY_NOTHING: u64 = 1 << 20;
/// With this, a node keeps its reserve, and stores no model.
const TOO_LITTLE: u64 = 20 << 20;
/// Long enough for the round under way to end, and for the next to begin if it could.
const PATIENCE: Ms = 20_000;

pub struct Filling {
    node: NodeId,
    at: Ms,
    version: u64,
    /// Where the study stood when the deletion was ordered.
    paused_at: Option<Cursor>,
}

impl Env {
    pub(crate) fn fill_every_disk(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let Some(filling) = &mut aftermath.filling else {
            aftermath.filling = Some(self.filling_from_version(3)?);
            self.nodes.values().for_each(|node| node.disk.leave_free(Some(NEARLY_NOTHING)));
            return None;
        };
        let Some(paused_at) = filling.paused_at else {
            if self.now > filling.at + PATIENCE {
                filling.paused_at = Some(self.log.cursor());
                self.keep_few_versions(aftermath);
            }
            return None;
        };
        if paused_at.stage != Stage::Ended || self.log.cursor() != paused_at || self.study_has_ended() {
            self.violate(Promise::Progress, "the study has not paused, although every disk is full".into());
        }
        let first = self.log.study()?.versions()[0].hash;
        self.nodes
            .values()
            .all(|node| {
                node.disk.mount().sub("models").and_then(|it| it.open_file(&first.to_string())).is_err()
            })
            .then(|| {
                self.nodes.values().for_each(|node| node.disk.leave_free(None));
                self.coverage.reach("disks: all full, and a version was deleted");
            })
    }

    pub(crate) fn fill_the_leaders_disk(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let Some(Filling { node, version, .. }) = aftermath.filling else {
            let filling = aftermath.filling.insert(self.filling_from_version(1)?);
            self.nodes[&filling.node].disk.leave_free(Some(TOO_LITTLE));
            return None;
        };
        let newest = self.log.study()?.newest();
        (newest.number >= version + 3).then(|| {
            if self.nodes[&node].disk.durable_model(&newest.hash).is_none() {
                self.coverage.reach("disks: versions saved beside a full one");
            }
            self.nodes[&node].disk.leave_free(None);
        })
    }

    pub(crate) fn keep_few_versions(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let rule = Retention {
            study: self.log.study()?.digest,
            signed_at: self.true_time(),
            last: Retention::LEAST_LAST,
            every: None,
            versions: [].into(),
            finished_at: None,
        };
        let order = self.cast.steer(Steering::Retain(self.cast.root.sign(rule)));
        self.keep_rule = Some((order.clone(), self.log.ledger.history()));
        aftermath.orders.push(order);
        Some(())
    }

    /// A general power cut suspends the rule until the operator gives it again.
    pub(crate) fn give_a_suspended_rule_again(&mut self, aftermath: &mut Aftermath) {
        let history = self.log.ledger.history();
        if let Some((order, given_in)) = &mut self.keep_rule
            && self.log.study().is_some_and(|study| study.versions().is_rule_suspended())
            && std::mem::replace(given_in, history) != history
        {
            aftermath.orders.push(order.clone());
        }
    }

    fn filling_from_version(&self, least: u64) -> Option<Filling> {
        let version = self.log.study()?.newest().number;
        let node =
            self.leader().filter(|_| version >= least && self.nodes.values().all(|it| it.is_ready()))?;
        Some(Filling { node, at: self.now, version, paused_at: None })
    }
}
