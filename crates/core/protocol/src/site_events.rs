//! How a site, which only dials out, hears of a round: it says how far it has got, and waits for what follows.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Signature, Signed, codec};
use wardround_secagg::{ByRingIndex, Delivery, ShareKey};

use crate::{
    Charter, CharterMark, Charters, Cohort, Committee, Context, Endorsement, Invitation, KeptVersions, Keys,
    PendingQuestions, Placement, Seal, SiteTimes, TrainingKept, Version,
};

/// How far a site has heard of its study. Cursors only grow, so a node that lags has nothing to say rather than something old.
///
/// The default cursor is before everything: a site that reboots hears its whole round again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub round: u64,
    pub stage: Stage,
    /// How many batches this round has lost. When it grows, a site offers its accepted upload again.
    pub voidings: u32,
}

/// What a round is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Keys,
    Deal,
    Upload,
    /// The holders' confirmations of the seal.
    Confirm,
    /// The shares that open the sum of the size reports, and then the leader's review of it.
    Reports,
    /// The shares that open the sum of the updates, and then the new version.
    Unmask,
    #[default]
    Ended,
}

/// How far a site has got with its update in one round. The nodes could tell the same from its downloads and offers,
/// so it reveals nothing more about the site's records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Work {
    /// The site is not invited, has withdrawn, or has not said.
    #[default]
    Idle,
    Fetching,
    /// The trainer waits for its turn on a machine that it shares with those of other studies.
    Queued,
    Training,
    /// The trainer has returned, and the site waits for its context or is masking.
    Trained,
    /// The site has offered its masked update to a node.
    Uploading,
}

/// A long poll. It also tells the coordinator that the site is online.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Poll {
    /// The digest of the charter that the site works for.
    pub study: Digest,
    pub after: Cursor,
    /// The node answers or sends a heartbeat by then, even if nothing happened, so that silence means trouble.
    pub hold_ms: u32,
    /// The digest of the last [`PendingQuestions`] heard.
    pub pending_questions: Digest,
    /// How far the site has got in the round of `after`.
    pub work: Work,
    /// How long the site trained in the round before the latest one that invited it.
    pub training: Option<TrainingKept>,
    /// How long its transfers and its latest training take.
    pub times: Option<SiteTimes>,
    /// The hospital's policy lets the site join no round now. It counts as offline, and polls only to hear of inquests.
    pub resting: bool,
    /// An agent that has just started knows only the charter's digest, and needs its terms to work out `weight`.
    pub wants_charter: bool,
    /// The mark of the last [`Charters`] that the site was sent. It gets them again at once if their mark is another.
    pub charter_mark: Option<CharterMark>,
    /// The weight that the site will give in its next dealing. With it, nobody trains for a sum that could not be opened.
    pub weight: Option<u32>,
    /// In a quick study, the site's key for the next round. The leader can then log the committee with the invitation.
    pub next_key: Option<NextKey>,
    /// The site polls although its trainer is not ready. Any other poll ends a [`StartFailure`](crate::StartFailure).
    pub lacks_trainer: bool,
    pub release: Option<crate::release::Release>,
}

/// A site's signed [`Keys`], without what its poll says already. It is only an offer, so a bad one is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NextKey {
    pub round: u64,
    pub share_key: ShareKey,
    pub signature: Signature,
}

impl NextKey {
    pub fn signed_by(self, site: Name, study: Digest) -> Signed<Keys> {
        let Self { round, share_key, signature } = self;
        Signed { body: Keys { study, round, site, share_key }, signature }
    }
}

/// What a site has not heard yet. A later round, or [`Stage::Ended`], ends the round that it was in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteEvents {
    pub cursor: Cursor,
    /// The events of `cursor.round`, in order. A site that is not invited gets none but [`SiteEvent::KeepUp`].
    #[serde(deserialize_with = "crate::bounded::events")]
    pub events: Vec<SiteEvent>,
    /// The study that the poll names has saved its last version.
    pub finished: bool,
    /// The poll was after a round that the cluster has not begun, and `cursor` is where the cluster really is. A node
    /// says so only once a majority has confirmed that it is up to date.
    pub behind: bool,
    /// The node is sick, and the answer says nothing else. The site should move its poll and its transfers to another.
    pub stepped_aside: bool,
    /// `None` if there are no site events, and `cursor` may be only the poll's own.
    pub pending_questions: Option<PendingQuestions>,
    /// The revision of the list of nodes. When it grows, the nodes have changed, and the site should ask for the
    /// [`ClusterConfig`](crate::ClusterConfig).
    pub cluster_config_revision: u64,
    /// The time since the invitation to `cursor.round`, if that round is under way. Its time box counts from then.
    pub round_age_ms: Option<u64>,
    /// Empty unless the poll names a study that has not been started. Then these are the started studies that
    /// admit the site, each with the digest of its charter.
    pub other_studies: Vec<(Name, Digest)>,
    /// The encoded [`Charters`] if the poll wants them, and otherwise empty. It plays no part in a round.
    pub charter: Vec<u8>,
    /// The node that leads, if the study's rounds are so quick that its sites should talk to it and send their keys ahead.
    pub leader: Option<u64>,
    /// In a quick study, what the site would have to download for the invitation among `events`.
    pub model: Option<Enclosed>,
    /// It comes with an invitation. In a study without local tensors, it has only `last_counted`.
    pub kept_versions: Option<KeptVersions>,
    /// Every [training](crate::Training) with a lower number is over, so a site need not keep its update. 0 says nothing.
    pub oldest_training: u64,
    /// A trainer that was called in this round or before, and is still at work, has been awaited in vain and may hang. The site
    /// cancels it, and calls it again in its next attempt.
    pub overdue_round: u64,
}

/// The way to an invitation's base version. The site checks it against that version's hash, as it does a download.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Enclosed {
    CompactStep(Bytes),
    /// The version has no compact step. This is its file from `offset` on, which is where its fixed part ends.
    File {
        offset: u64,
        bytes: Bytes,
    },
}

impl SiteEvents {
    /// The charters in this answer, if the first has the digest `study`. Nothing vouches for the others but their signatures.
    pub fn charters_of(&self, study: Digest) -> Option<Charters> {
        let is_that_study =
            |it: &Charters| it.history.first().is_some_and(|first| first.body.terms_digest() == study);
        codec::decode(&self.charter).ok().filter(is_that_study)
    }

    /// The study's first charter, if this answer has it.
    pub fn charter_of(&self, study: Digest) -> Option<Charter> {
        Some(self.charters_of(study)?.history.swap_remove(0).body)
    }

    /// The answer to a poll that has been held for long enough without news.
    pub fn nothing(cursor: Cursor) -> Self {
        Self {
            cursor,
            events: Vec::new(),
            finished: false,
            behind: false,
            stepped_aside: false,
            pending_questions: None,
            cluster_config_revision: 0,
            round_age_ms: None,
            other_studies: Vec::new(),
            charter: Vec::new(),
            leader: None,
            model: None,
            kept_versions: None,
            oldest_training: 0,
            overdue_round: 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SiteEvent {
    Invited(Invitation),
    /// Deal to these holders.
    Committee(Arc<Committee>),
    /// For a member of the cohort: mask with these neighbours.
    Placement(Placement),
    /// For a holder: the whole cohort, and the shares dealt to it.
    Holding(Holding),
    /// No upload from this site can be accepted any more, so it should stop training and sending.
    Closed,
    /// For a holder: confirm this set, and release the shares of its report seeds.
    Sealed(Arc<Seal>),
    /// For a holder: release the shares of the absent sites' mask keys.
    Endorsed(Arc<Endorsement>),
    /// For a holder: the size reports let the round go on, so release the shares of the self seeds.
    Opened(Arc<Endorsement>),
    /// For a site that is not invited, and whose turn comes soon.
    KeepUp(KeepUp),
}

/// Advice to fetch the compact step to the round's base version, so that the next version is only a step away too.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeepUp {
    pub base: Version,
    /// How long the site should wait before it fetches. By then the invited sites have their models, and most are still
    /// training.
    pub after_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holding {
    pub context: Context,
    pub cohort: Arc<Cohort>,
    /// The shares dealt to this holder, by the dealer's ring index.
    pub encrypted_shares: ByRingIndex<Delivery>,
}
