//! What the parties of a round sign, in the order in which they sign it. `spec/protocol.md` is the specification.
//!
//! Each of them has a field `study`, which is the [digest of the study's charter](Charter::digest).

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_disclosure::{Counting, IdleSites, Teams};
use wardround_identity::{Digest, Membership, Name, PublicKey, Signature, Signed, Statement};
use wardround_plan::{Plan, Weights};
use wardround_proofs::NoisePledge;
use wardround_secagg::{
    ByHolderIndex, ByRingIndex, DealTerms, EncryptedShares, HiddenSide, HolderIndex, KeyProof, MaskKey, Ring,
    Secret, Share, ShareKey,
};

use crate::{Charter, Origin, Return, Training, UpdateId, Version};

/// One round of one study. Each study numbers its rounds from 1, so a number alone names no round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RoundId {
    /// The digest of the study's charter.
    pub study: Digest,
    pub number: u64,
}

/// Asks a site to take part in a round.
///
/// Its digest is part of the round's [`Context`], so every field is bound into the masks. Anything else that the
/// coordinator has to tell a trainer belongs here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Invitation {
    pub round: u64,
    pub charter: Signed<Charter>,
    /// The version to train on.
    pub base: Version,
    /// The round's quorum, which is at least the charter's least quorum.
    pub quorum: u32,
    /// The invited teams, with the weights that their sites must deal. There are none in a study with teams of one.
    pub teams: Arc<Teams>,
    /// What a site does if its update is zero.
    pub idle_sites: IdleSites,
    /// The round's time box, which is at least the charter's least training time.
    pub expected_training_ms: u64,
    /// How long after the box the round's deadline is, because it will wait for slow transfers. The charter limits it.
    pub extension_ms: u64,
    /// A JSON object that the charter's hyperparameters allow. It is handed to the trainer as it is.
    pub trainer_settings: String,
    /// With named sums: the index of an averaged tensor that no site may [hold back](wardround_model::Copies::add_to) in
    /// this round. A site that would do so withdraws, as in a study without named sums.
    pub contested_tensor: Option<u32>,
    /// Each time that the study went back, oldest first. A site's local tensors go back with it.
    pub returns: Vec<Return>,
    /// The version of another study that this one starts from, then the one that that study started from, and so on.
    /// It is empty unless the sites carry their local tensors over.
    pub local_from: Vec<Origin>,
    /// Sites send only their evaluation of `base`, and no version is saved. The charter must allow that.
    pub is_scoring: bool,
    /// The best version so far, with which each site compares `base` for its vote.
    pub best: Option<Version>,
    /// A site that has an update from this training sends it again, and does not call its trainer.
    pub training: Training,
}

impl Invitation {
    pub fn counting(&self) -> Counting<'_> {
        Counting(self.charter.body.has_teams().then_some(&self.teams))
    }

    /// Which of the cluster's `nodes` is to take the uploads of this site's team, if the round has several teams. An
    /// aggregator can add up only whole teams, so they go round the nodes in turn.
    pub fn node_for_team_of(&self, site: &Name, nodes: &BTreeSet<u64>) -> Option<u64> {
        let teams = Vec::from_iter(self.teams.iter().filter(|team| team.size() > 1));
        let turn = teams.iter().position(|team| team.0.contains_key(site)).filter(|_| teams.len() > 1)?;
        nodes.iter().rev().cycle().nth(turn).copied()
    }

    /// How many saved rounds lie between the study's first model and `base`. A step that is repeated after a restore has
    /// the era of the first time, although its version is later.
    pub fn era(&self) -> u64 {
        let (mut version, mut era) = (self.base.number, 0u64);
        for back in self.returns.iter().rev() {
            if back.version <= version {
                era = era.saturating_add(version - back.version);
                version = back.from_version;
            }
        }
        era.saturating_add(version)
    }
}

/// A site's answer to an invitation: the fresh key to which shares may be encrypted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keys {
    pub study: Digest,
    pub round: u64,
    pub site: Name,
    pub share_key: ShareKey,
}

/// The sites that hold a round's shares, sorted by name. A holder's index is its *holder index*.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Committee {
    pub holders: ByHolderIndex<Holder>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    pub membership: Signed<Membership>,
    pub keys: Signed<Keys>,
}

/// A site's word that it has dealt its secrets to this committee and no other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dealing {
    pub study: Digest,
    pub round: u64,
    pub site: Name,
    /// The site's identity key. A name alone is not enough, because a key that the site has replaced has the same name.
    pub signer: PublicKey,
    pub committee: Digest,
    pub mask_key: MaskKey,
    /// The proof that the dealer knows its mask key's secret. Without it, a site that opened its mask with this one
    /// could be opening its mask with a third.
    pub possession: KeyProof,
    /// The site's sample count, capped by the charter.
    pub weight: u32,
    pub terms: DealTerms,
    /// With differential privacy: the digest of the site's commitments to its noise, made before the rotation is known.
    pub noise: Option<NoisePledge>,
    /// The update that these secrets will mask.
    pub update: UpdateId,
}

/// A dealing with its encrypted shares, by holder index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deal {
    pub dealing: Signed<Dealing>,
    pub encrypted_shares: ByHolderIndex<EncryptedShares>,
}

/// Everything that a round's masks are bound to. Sites that were told different things produce noise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Context {
    pub study: Digest,
    pub round: u64,
    /// The digest of the whole [`Invitation`], which names the model and holds all that the trainer is told.
    pub invitation: Digest,
    pub committee: Digest,
    /// The root of the Merkle tree over the cohort's members, by ring index.
    pub cohort: wardround_merkle::Hash,
    pub ring: Ring,
    pub quorum: u32,
    /// The weights of the whole cohort.
    pub weights: Weights,
    /// How updates are clipped and encoded. A study with differential privacy has the default plan.
    pub plan: Plan,
    /// With differential privacy: the seed of the rotation, which nobody could know until the cohort was logged.
    pub rotation: Option<Digest>,
    /// As in the [`Invitation`]. The uploads of such a round have no place for an update.
    pub is_scoring: bool,
}

/// A site's word that the bytes with this hash are its masked update in this context.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upload {
    pub study: Digest,
    pub round: u64,
    pub site: Name,
    pub context: Digest,
    /// BLAKE3 of the masked words. The trailer, which follows them, has [its own signature](crate::UploadProof).
    pub hash: Digest,
}

/// The counted set: for each place on the ring, the signed upload if that site is counted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seal {
    #[serde(deserialize_with = "crate::bounded::by_ring_index")]
    pub uploads: ByRingIndex<Option<Signed<Upload>>>,
    /// With differential privacy: it fixes the one side of these uploads that can be opened, and does not show which.
    pub side: Option<HiddenSide>,
}

/// Enough of a [`Seal`] to check what the holders confirmed, without every site's signature.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SealSummary {
    /// Whether each site is counted, by ring index.
    pub counted: ByRingIndex<bool>,
    pub uploads: Digest,
    pub side: Option<HiddenSide>,
}

/// A holder's word that this is the only counted set that it will help to unmask.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Confirmation {
    pub study: Digest,
    pub round: u64,
    pub context: Digest,
    pub seal: Digest,
}

/// A holder's answer to the seal.
///
/// The shares of the report seeds need no endorsement. A holder confirms one seal only, so any `t` shares of a site's
/// report seed come from holders that will never release its mask key, and too few others are left to open that.
/// With differential privacy there is no size report, and `report_seeds` holds no share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Confirm {
    pub confirmation: Signed<Confirmation>,
    pub report_seeds: Signed<Release>,
}

/// A threshold of holders' signatures, by ascending holder index, over one [`Confirmation`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Endorsement {
    pub signatures: Vec<(HolderIndex, Signature)>,
}

/// A holder's shares of one kind of secret: a seed of each counted site, or the mask key of each absent one.
/// With differential privacy, the seeds go in a [`LockedRelease`](crate::LockedRelease) instead.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    pub study: Digest,
    pub round: u64,
    pub context: Digest,
    /// Says which of each dealer's encrypted shares the holder answers for.
    pub holder_index: HolderIndex,
    pub secret: Secret,
    /// The shares, by ring index. One is `None` where the seal does not open this secret, or the dealer's ciphertext
    /// did not open.
    #[serde(deserialize_with = "crate::bounded::by_ring_index")]
    pub shares: ByRingIndex<Option<Share>>,
}

/// A site's word that it will upload nothing more in this round. It goes on holding shares, unless the cause
/// [erases its secrets](WithdrawalCause::erases_secrets).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Withdrawal {
    pub study: Digest,
    pub round: u64,
    pub cause: WithdrawalCause,
}

/// Coarse on purpose: the details stay in the site's own log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WithdrawalCause {
    TrainerFailed,
    WrongShape,
    /// The update held NaN or infinity, or moved a weight further than `max_abs_update`. A crafted model can make
    /// either depend on one patient, so the coordinator is not told which it was.
    OutOfRange,
    /// The site has restarted, and may not use this round's masks. Or it lacks the update that an earlier seal has counted.
    UpdateLost,
    /// The site lost the keys that it had published.
    KeysLost,
    /// The coordinator said something that the protocol forbids.
    CoordinatorMisbehaved,
    /// The site has trained on this model in another study, and the two sums could be subtracted.
    SameModel,
    /// The update had so few distinct values that it could be read from the sum.
    FewValues,
    /// The trainer declared no samples, so the site would only have padded the quorum.
    NoSamples,
    /// The site lacks the local tensors that go with the version.
    LocalTensorsMissing,
    /// The update was zero, so the site would have hidden none of its mates.
    Idle,
}

impl WithdrawalCause {
    /// Whether the site no longer has the round's secrets, and so cannot answer as a holder either.
    pub fn erases_secrets(self) -> bool {
        matches!(self, Self::KeysLost | Self::CoordinatorMisbehaved)
    }
}

impl Invitation {
    pub fn digest(&self) -> Digest {
        Digest::of_value("wardround invitation v3", self)
    }

    /// The digest of all that an update depends on, but for its site's team and weight. It is the same in every attempt
    /// with one training.
    pub fn training_inputs(&self) -> Digest {
        let Self {
            charter,
            base,
            expected_training_ms,
            trainer_settings,
            contested_tensor,
            returns,
            local_from,
            is_scoring,
            best,
            training,
            round: _,
            quorum: _,
            teams: _,
            idle_sites: _,
            extension_ms: _,
        } = self;
        let task = (charter, base, expected_training_ms, trainer_settings, is_scoring, training.earlier);
        Digest::of_value("wardround training inputs v1", &(task, contested_tensor, returns, local_from, best))
    }
}

impl Committee {
    pub fn digest(&self) -> Digest {
        Digest::of_value("wardround committee v1", self)
    }

    pub fn size(&self) -> u32 {
        self.holders.len() as u32
    }

    /// How many holders must confirm, and how many shares recover a secret.
    pub fn threshold(&self, colluders: u32) -> u32 {
        wardround_secagg::threshold(self.size(), colluders)
    }

    /// # Panics
    /// If there is no such holder index.
    pub fn share_key(&self, holder_index: HolderIndex) -> ShareKey {
        self.holders[holder_index].keys.body.share_key
    }

    /// The holders' keys, by holder index.
    pub fn share_keys(&self) -> Vec<ShareKey> {
        self.holders.iter().map(|holder| holder.keys.body.share_key).collect()
    }

    pub fn holder_index_of(&self, site: &Name) -> Option<HolderIndex> {
        let position = self.holders.binary_search_by(|holder| holder.keys.body.site.cmp(site)).ok()?;
        Some(HolderIndex(position as u32))
    }
}

impl Dealing {
    /// What each of this dealer's encrypted shares is bound to.
    pub fn binding(&self) -> Digest {
        binding(&self.study, self.round, &self.committee, &self.site, &self.signer)
    }

    /// Whether it names this member as its dealer, by both name and key. It checks no signature.
    pub fn is_by(&self, member: &Membership) -> bool {
        (&self.site, self.signer) == (&member.name, member.key)
    }

    pub fn owns_mask_key(&self) -> bool {
        let (key, binding, proof) = (&self.mask_key, self.binding(), &self.possession);
        let inputs = Digest::of_value("wardround checked possession v1", &(key, binding, proof));
        wardround_identity::passes(inputs, || key.is_owned(binding.as_bytes(), proof))
    }
}

/// [`Dealing::binding`], for a dealer that has yet to deal.
pub fn binding(study: &Digest, round: u64, committee: &Digest, dealer: &Name, signer: &PublicKey) -> Digest {
    Digest::of_value("wardround binding v1", &(study, round, committee, dealer, signer))
}

impl Context {
    pub fn digest(&self) -> Digest {
        Digest::of_value("wardround context v2", self)
    }
}

impl Seal {
    pub fn digest(&self) -> Digest {
        self.summary().digest()
    }

    pub fn summary(&self) -> SealSummary {
        SealSummary {
            counted: self.counted(),
            uploads: Digest::of_value("wardround uploads v1", &self.uploads),
            side: self.side,
        }
    }

    /// Whether each site is counted, by ring index.
    pub fn counted(&self) -> ByRingIndex<bool> {
        self.uploads.iter().map(Option::is_some).collect()
    }
}

impl SealSummary {
    pub fn digest(&self) -> Digest {
        Digest::of_value("wardround seal v1", self)
    }
}

impl Upload {
    pub fn round_id(&self) -> RoundId {
        RoundId { study: self.study, number: self.round }
    }
}

impl Statement for Keys {
    const DOMAIN: &'static str = "wardround keys v1";
}

impl Statement for Dealing {
    const DOMAIN: &'static str = "wardround dealing v2";
}

impl Statement for Upload {
    const DOMAIN: &'static str = "wardround upload v1";
}

impl Statement for Confirmation {
    const DOMAIN: &'static str = "wardround confirmation v1";
}

impl Statement for Release {
    const DOMAIN: &'static str = "wardround release v1";
}
