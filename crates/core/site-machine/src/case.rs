//! What a site keeps of a round for its inquest, and the check of a question against that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Signed};
use wardround_proofs::Statement;
use wardround_protocol::{Confirmation, SiteQuestion};
use wardround_secagg::Secrets;

use crate::misbehaviour::require;
use crate::{Identity, Misbehaviour};

/// What a site must remember of a round in which it signed an upload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Case {
    context: Digest,
    /// The hash of the masked words, by which the site knows them again after a reboot.
    pub words: Digest,
    threshold: u32,
    pub secrets: Secrets,
    /// The digest of what the upload proved.
    statement: Digest,
    /// The one row that the site considers.
    pub row: Option<u32>,
}

/// What the site keeps for possible inquests, by round.
pub(crate) type Cases = BTreeMap<u64, Case>;

impl Case {
    pub fn new(
        context: Digest,
        threshold: u32,
        secrets: Secrets,
        statement: &Statement,
        words: Digest,
    ) -> Self {
        Self { context, words, threshold, secrets, statement: statement.digest().into(), row: None }
    }

    /// The context's digest fixes the committee and the cohort, which the site checked before it uploaded.
    pub fn check(&self, me: &Identity, asked: &SiteQuestion) -> Result<(), Misbehaviour> {
        let SiteQuestion { placement, committee, seal, statement, .. } = asked;
        let (context, own) = (&placement.context, &placement.own);
        let is_this_round = context.digest() == self.context && committee.digest() == context.committee;
        require(is_this_round, Misbehaviour::SecondContext)?;
        let site = own.member.site().clone();
        require(me.is(&own.member.membership.body), Misbehaviour::WrongRingIndex { site })?;
        for placed in std::iter::once(own).chain(&placement.neighbours) {
            let is_placed = placed.is_in(&context.cohort, context.ring.size());
            require(is_placed, Misbehaviour::NotInCohort { ring_index: placed.ring_index })?;
        }
        let ring_indices = placement.neighbours.iter().map(|neighbour| neighbour.ring_index);
        require(ring_indices.eq(context.ring.neighbours(own.ring_index)), Misbehaviour::WrongNeighbours)?;
        self.check_endorsement(asked)?;
        let side = asked.side_key.map(|key| key.hidden(self.context.as_bytes()));
        require(side == seal.side, Misbehaviour::OtherSide)?;
        require(seal.counted.len() == context.ring.size() as usize, Misbehaviour::SealSize)?;
        require(seal.counted[own.ring_index], Misbehaviour::NotCounted)?;
        require(statement.digest() == *self.statement.as_bytes(), Misbehaviour::OtherStatement)?;
        require((asked.row as usize) < statement.layout().row_count(), Misbehaviour::NoSuchRow)
    }

    fn check_endorsement(&self, asked: &SiteQuestion) -> Result<(), Misbehaviour> {
        let (study, round) = (asked.placement.context.study, asked.placement.context.round);
        let confirmation = Confirmation { study, round, context: self.context, seal: asked.seal.digest() };
        let by_holder_index: BTreeMap<_, _> = asked.endorsement.signatures.iter().copied().collect();
        let (signed, threshold) = (by_holder_index.len(), self.threshold);
        require(signed >= threshold as usize, Misbehaviour::TooFewConfirmations { signed, threshold })?;
        for (holder_index, signature) in by_holder_index {
            let signed = Signed { body: confirmation.clone(), signature };
            let holder = asked.committee.holders.get(holder_index);
            let is_genuine = holder.is_some_and(|holder| signed.verify(&holder.membership.body.key).is_ok());
            require(is_genuine, Misbehaviour::ForgedConfirmation { holder_index })?;
        }
        Ok(())
    }
}
