//! Adds staged uploads to the node's running sum, copies it, and has the log accept it: `intake/fold.rs`.

use std::collections::BTreeMap;

use bytes::Bytes;
use wardround_identity::{Digest, Name, Signed};
use wardround_ledger::{Admission, Batch, Command, Outcome, Verdict};
use wardround_protocol::{Stage, Upload};
use wardround_secagg::inquest::Projector;

use super::batches::Held;
use super::peers::Spread;
use super::replica::Purpose;
use super::{Node, PeerMessage};
use crate::Bug;
use crate::env::Env;
use crate::network::{Call, Reply};

#[derive(Default)]
pub(super) struct Fold {
    pub staged: BTreeMap<Name, Staged>,
    serial: u64,
    last_accepted: Option<Digest>,
    /// One at a time. Its spread is over once it has been proposed.
    under_way: Option<(Batch, Option<Spread>)>,
}

pub(super) struct Staged {
    pub upload: Signed<Upload>,
    pub bytes: Bytes,
    /// The request that waits for the verdict.
    pub call: Call,
}

impl Node {
    pub(super) fn fold(&mut self, env: &mut Env) {
        let cursor = self.ledger.cursor();
        let is_past =
            |(batch, _): &mut (Batch, _)| (cursor.round, cursor.stage) > (batch.round, Stage::Upload);
        if let Some((batch, _)) = self.fold.under_way.take_if(is_past) {
            self.give_up(|purpose| purpose == Purpose::Batch(batch.id()));
        }
        if self.fold.under_way.is_none() && !self.fold.staged.is_empty() {
            self.drop_unwelcome(env);
            self.fold.under_way = self.make_batch(env);
        }
        if let Some((batch, copying)) = &mut self.fold.under_way
            && let Some(keepers) = copying.as_mut().and_then(|spread| spread.drive(&self.gossip, env))
        {
            *copying = None;
            let batch = Batch { keepers, ..batch.clone() };
            self.propose(Purpose::Batch(batch.id()), Command::Batch(batch), env);
        }
    }

    pub(super) fn batch_was_judged(&mut self, id: Digest, outcome: Outcome, env: &mut Env) {
        let (Some((batch, _)), Outcome::Judged(verdicts)) = (self.fold.under_way.take(), outcome) else {
            panic!("the ledger judges every batch");
        };
        if self.standing_sum(&id).is_some() {
            self.fold.last_accepted = Some(id);
        }
        for (upload, verdict) in batch.uploads.iter().zip(verdicts) {
            let accepted = match verdict {
                Verdict::Accepted { seq } => Ok(Reply::Accepted { seq }),
                Verdict::Refused(reason) => Err(reason),
                Verdict::Again => {
                    env.coverage.reach("node: upload put in another batch");
                    continue;
                }
            };
            if let Some(staged) =
                self.fold.staged.remove(&upload.body.site).filter(|staged| staged.upload == *upload)
            {
                match accepted {
                    Ok(reply) => self.reply(staged.call, reply, env),
                    // A copy of its request is being refused already.
                    Err(_) if self.awaits(Purpose::Answer(staged.call)) => {}
                    Err(reason) => self.refuse(staged.call, Some(batch.round), reason, env),
                }
            }
        }
    }

    /// Their requests ask the ledger why.
    fn drop_unwelcome(&mut self, env: &mut Env) {
        let now = env.wall_clock(self.party());
        let is_unwelcome =
            |_: &Name, staged: &mut Staged| self.ledger.admit(&staged.upload, now) != Ok(Admission::Welcome);
        let dropped: Vec<_> = self.fold.staged.extract_if(.., is_unwelcome).collect();
        dropped.into_iter().for_each(|(_, staged)| self.reply(staged.call, Reply::Unavailable, env));
    }

    fn make_batch(&mut self, env: &mut Env) -> Option<(Batch, Option<Spread>)> {
        let first = self.fold.staged.values().next()?;
        let parent = self.fold.last_accepted.and_then(|id| Some((id, self.standing_sum(&id)?)));
        let mut sum = parent.map_or_else(|| vec![0; first.bytes.len() / 4], |(_, held)| held.sum.to_vec());
        for staged in self.fold.staged.values().chain(env.planted(Bug::AddedTwice).then_some(first)) {
            sum.iter_mut().zip(staged.words()).for_each(|(total, word)| *total = total.wrapping_add(word));
        }
        let round = self.ledger.round()?;
        let shape = round.encoding(env.cast.first_model.layout())?.shape();
        let projector = Projector::new(&round.challenge()?, shape);
        let batch = Batch {
            projections: self.fold.staged.values().map(|staged| projector.project(&staged.words())).collect(),
            round: first.upload.body.round,
            maker: self.life,
            serial: self.fold.serial,
            parent: parent.map(|(id, _)| id),
            uploads: self.fold.staged.values().map(|staged| staged.upload.clone()).collect(),
            keepers: Vec::new(),
        };
        self.fold.serial += 1;
        let (id, parent) = (batch.id(), batch.parent);
        let held = Held { sum: sum.into(), round: batch.round, made: Some((self.life, batch.serial)) };
        self.batches.keep_proposed(id, parent, held.clone());
        let copy = PeerMessage::KeepBatch { id, parent, held };
        Some((batch, Some(Spread::new(id, copy, self.life, env.plan.copies()))))
    }

    /// The batch's sum, if the log still counts that batch.
    fn standing_sum(&self, id: &Digest) -> Option<&Held> {
        let stands = self.ledger.round()?.batches().any(|(standing, _)| standing == id);
        self.batches.get(id).filter(|_| stands)
    }
}

impl Staged {
    fn words(&self) -> Vec<u32> {
        self.bytes.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word)).collect()
    }
}

impl Fold {
    pub fn spread(&mut self) -> Option<&mut Spread> {
        self.under_way.as_mut()?.1.as_mut()
    }
}
