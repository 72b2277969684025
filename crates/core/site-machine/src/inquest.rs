//! After a round: keep what an inquest would need.

use std::collections::BTreeMap;

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use wardround_identity::Digest;
use wardround_proofs::Statement;
use wardround_protocol::{Cursor, PendingQuestions, Reply, Stage};
use wardround_secagg::Secrets;

use crate::kept::Kept;
use crate::{Effect, Identity, Misbehaviour};

/// What a site must remember of a round in which it signed an upload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Case {
    pub context: Digest,
    /// The hash of the masked words.
    pub words: Digest,
    pub threshold: u32,
    pub secrets: Secrets,
    pub statement: Digest,
}

pub(crate) type Cases = BTreeMap<u64, Case>;

#[derive(Default)]
pub(crate) struct Respondent {
    pub heard: Digest,
    pub upload: Option<Kept>,
}

#[derive(Debug)]
pub enum ReplyJob {}

impl Case {
    pub fn new(
        context: Digest,
        threshold: u32,
        secrets: Secrets,
        statement: &Statement,
        words: Digest,
    ) -> Self {
        Self { context, words, threshold, secrets, statement: statement.digest().into() }
    }
}

impl Respondent {
    pub fn keep(&mut self, cases: &mut Cases, round: u64, case: Case) {
        (*cases, self.upload) = ([(round, case)].into(), None);
    }

    pub fn hear(
        &mut self,
        _: &Identity,
        cases: &mut Cases,
        cursor: Cursor,
        pending: PendingQuestions,
    ) -> Vec<Effect> {
        self.heard = pending.digest;
        cases.retain(|&round, _| (cursor.round, cursor.stage) < (round, Stage::Ended));
        self.upload.take_if(|kept| !cases.contains_key(&kept.round));
        Vec::new()
    }
}

impl ReplyJob {
    pub fn round(&self) -> u64 {
        match *self {}
    }

    pub fn run(self, _: &mut impl CryptoRng) -> Result<Reply, Misbehaviour> {
        match self {}
    }
}
