//! Which rounds are small. Their time goes on round trips and syncs, and not on bytes, so the nodes take shortcuts for them.
//!
//! The stages and the rules are the same for all rounds. `journal/few-commits.md` says what each shortcut gains.

use bytes::Bytes;
use wardround_identity::{Digest, Time};
use wardround_protocol::Timing;

use crate::{Round, Study};

/// The most sites of a small round. A command for each must fit in one proposal to the log, with a few to spare.
pub const MAX_SMALL_SITES: usize = 100;
/// The most bytes of words and commitments that a batch may have in the log.
pub(crate) const MAX_LOGGED_SUM_BYTES: u64 = 768 << 10;
/// The most bytes that change in a quick study's model. Its words take twice as many.
const MAX_QUICK_MODEL_BYTES: u64 = 256 << 10;
/// The most that all the batches of a round may have there. Every node holds them in memory, and Raft waits behind them.
const MAX_LOGGED_BYTES_PER_ROUND: usize = 2 << 20;

impl Round {
    /// Whether the leader commits each stage's messages together.
    pub fn is_small(&self) -> bool {
        self.invited() <= MAX_SMALL_SITES
    }

    /// Whether a further batch of so many bytes may go in the log.
    pub fn logs_batch_of(&self, bytes: usize) -> bool {
        let batches = self.intake().into_iter().flat_map(|intake| intake.batches.values());
        let so_far: usize = batches.filter_map(|kept| Some(kept.sum.as_ref()?.0.len())).sum();
        bytes as u64 <= MAX_LOGGED_SUM_BYTES && so_far + bytes <= MAX_LOGGED_BYTES_PER_ROUND
    }

    /// The bytes of one of the round's batches and their hash, if they are in the log.
    pub fn logged_batch(&self, id: &Digest) -> Option<(Bytes, Digest)> {
        self.intake()?.batches.get(id)?.sum.clone()
    }
}

impl Study {
    /// Whether a committee of so many invited sites may be formed from keys that were sent before the invitation. Some of
    /// those sites may have gone since, so any quorum must be enough holders.
    pub fn takes_keys_ahead(&self, invited: usize) -> bool {
        wardround_secagg::threshold(invited as u32, self.charter.body.colluders) <= self.settings().quorum
    }

    /// Whether the study's rounds are small, and so short that a few round trips matter. Its sites then talk to the
    /// leader and send their keys ahead, shares and sums go in the log, and each save carries the next invitation.
    pub fn is_quick(&self, timing: Timing) -> bool {
        let charter = &self.charter.body;
        self.settings().invite as usize <= MAX_SMALL_SITES
            && charter.model_bytes.saturating_sub(charter.tensors.fixed_bytes) <= MAX_QUICK_MODEL_BYTES
            && self.newest().number > 0
            && self.rounds().times().usual_round() < timing.silence()
    }

    /// Whether the open round's shares and sums go in the log. All other studies wait behind those bytes, so that stops
    /// once the round is late. The links may have become thin, and a late round gains little by a round trip.
    pub fn sends_data_in_the_log(&self, timing: Timing, now: Time) -> bool {
        let on_time = self.rounds().times().usual_round() + timing.delayed_answer();
        self.is_quick(timing) && self.round().is_none_or(|round| now.since(round.began()) < on_time)
    }
}
