//! The charter: the terms of a study, which the alliance's root signs and each hospital approves.
//!
//! A new term is a field of [`Charter`], a value for old charters in [`OldCharter::terms`], and a key of the study file.

mod best;
mod encoding;
pub(crate) mod mandate;
mod old;
mod revision;
mod round_limits;
mod shown_sites;
pub(crate) mod sums;
mod teams;
mod trainer;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wardround_encoding::{EncodingError, NoisedEncoding};
use wardround_identity::{BadSignature, Digest, Membership, Name, PublicKey, Role, Signed, Statement, Time};
use wardround_model::{
    Blur, Disclosure, Layout, MetricTerms, Optimizer, Schedule, SumTerms, TensorTerms, UpdateLimits,
    noised_encoding,
};
use wardround_plan::{ClipNorm, Terms};
use wardround_privacy::{BadPrivacy, Privacy};

pub use self::best::{BadBest, Best, BestRule, Mode, Patience};
use self::mandate::Delegation;
pub use self::old::{CharterV1, CharterV2, OldCharter};
pub use self::revision::{Exposed, MAX_REVISIONS, Revision};
pub use self::round_limits::RoundLimits;
pub use self::shown_sites::{BadShownSites, MetricSlot};
pub use self::trainer::TrainerTerms;
use crate::{FirstModel, Hyperparameters, Members, ModelUse, Risk, Series};

/// The terms of a study, signed by the offline root or by a lead within her mandate. The ledger, the sites and `audit verify` all enforce them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
// The traits are implemented in `encoding.rs`, around the derived functions.
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Charter {
    /// A cluster takes each name once.
    pub name: Name,
    /// Tells two charters with the same terms apart.
    pub signed_at: Time,
    pub first_model: Digest,
    /// The length of the first model's file, and so of every version's. No site fetches more on a node's word.
    pub model_bytes: u64,
    /// Which tensors are frozen or local, and so are not uploaded.
    pub tensors: TensorTerms,
    /// Patterns of the tensors that a site [blurs](Blur) if its update of them has only a few distinct values.
    pub blur: Vec<String>,
    /// The [`crate::layout_digest`] of the first model, and so of every version. Without it a coordinator could hand out the
    /// model in a coarser number format, or rename a tensor so that another limit applies to it.
    pub layout: Digest,
    /// The [`crate::fixed_part_digest`] of the first model, and so of every version. Without it a coordinator could craft the
    /// frozen tensors, or write a header that a trainer reads differently from its agent, or that makes it crash.
    pub fixed_part: Digest,
    /// The least quorum. No sum of fewer sites is ever unmasked.
    pub least_quorum: u32,
    /// How many sites may side with a lying coordinator before privacy is lost.
    pub colluders: u32,
    /// A site with more samples weighs this much.
    pub max_weight: u32,
    /// How far one site may move the model in one round.
    pub limits: UpdateLimits,
    /// If the limits clip outliers: how many times as long as the rest an update may be.
    pub outlier_factor: u32,
    /// The relative error that the encoding may cause in each tensor's step. A larger one makes uploads and downloads smaller.
    pub precision: f64,
    /// The most versions that the study may save. The more sums there are, the more they reveal of each site.
    pub max_rounds: u64,
    /// The least training time. No trainer is asked to stop before it has had this long. Otherwise a coordinator could
    /// silence all sites but one.
    pub least_training_ms: u64,
    /// It is `None` in a charter of an earlier release. Its rounds wait for six time boxes, and their deadline is the box.
    pub round_limits: Option<RoundLimits>,
    pub hyperparameters: Hyperparameters,
    /// How the server's learning rate changes from round to round, if it does.
    pub schedule: Option<Schedule>,
    /// Which version is the best, and when the study stops for want of a better one.
    pub best: Option<BestRule>,
    /// Whether the study ends with a *scoring round*, in which sites send only their evaluation of the last version.
    pub scores_last: bool,
    /// Set if the sites add noise for differential privacy.
    pub privacy: Option<Privacy>,
    pub members: Members,
    /// Set if the root's signature covers further runs of this study.
    pub series: Option<Series>,
    /// The figures that sites send beside their updates.
    pub metrics: MetricTerms,
    /// The arrays that sites add up, and get back with the next version.
    pub sums: SumTerms,
    /// Which pooled figures may be logged and shown.
    pub disclosure: Disclosure,
    /// The sites whose own figures are logged and shown. Each consents by approving the charter.
    pub shown_sites: BTreeSet<Name>,
    /// What the alliance allows although it can expose a hospital's update.
    pub accepted_risks: BTreeSet<Risk>,
    /// Which local tensors the sites begin with. It is `None` in a charter of an earlier release.
    pub local_from: Option<crate::LocalFrom>,
    /// What the study is for, in the alliance's words.
    pub purpose: Option<String>,
    /// The name of the records that it uses. Each hospital's policy says where those are.
    pub data: Option<Name>,
    /// The code that every site runs. With `None`, each hospital names a command of its own.
    pub trainer: Option<Box<TrainerTerms>>,
    /// Set if this charter takes the place of an earlier one of its study.
    pub revision: Option<Box<Revision>>,
    /// Set if a study lead signs this charter, in place of the root.
    pub delegation: Option<Box<Delegation>>,
    /// The charter of an earlier release that these terms were read from. Ask [`Self::as_old`], which also checks that
    /// no term has been changed since.
    #[serde(skip)]
    pub read_from: Option<Arc<OldCharter>>,
}

impl Charter {
    /// Whether these are the studies whose local tensors the charter lets its trainers have.
    pub fn names_origins(&self, origins: &[crate::Origin]) -> bool {
        let signed = self.local_from.as_ref().map_or(&[][..], crate::LocalFrom::studies);
        origins.iter().map(|origin| &origin.study).eq(signed)
    }

    /// What the root signed, if it did so with an earlier release. The terms that were added since then have
    /// values that nobody signed.
    ///
    /// With any term changed this is a new charter, so an old signature never covers more than [`OldCharter::terms`].
    pub fn as_old(&self) -> Option<&OldCharter> {
        self.read_from.as_deref().filter(|old| old.terms() == *self)
    }

    /// Whether release 0.2.0 or 0.3.0 signed the study's first charter.
    pub fn is_v1(&self) -> bool {
        matches!(self.read_from.as_deref(), Some(OldCharter::V1(_)))
            || self.revision.as_ref().is_some_and(|revision| revision.began_as_v1)
    }

    /// The charter of another run of the same series, if the series has that run. A revision is for one run alone.
    pub fn of_run(&self, run: u32) -> Option<Self> {
        let series = self.series.as_ref().filter(|_| self.revision.is_none())?;
        let model @ FirstModel { hash: first_model, fixed_part } =
            *series.first_models.get(usize::try_from(run.checked_sub(1)?).ok()?)?;
        let name = Series::name_of_run(&series.name, run)?;
        let series = Some(Series { run, ..series.clone() });
        Some(match self.as_old() {
            Some(old) => old.of_run(name, model, series).terms(),
            None => Self { name, first_model, fixed_part, series, ..self.clone() },
        })
    }

    /// The charter of run 1, if this is a true run of a series. That is the one which the root signs.
    fn first_of_series(&self) -> Option<Self> {
        let is_true_run = self.of_run(self.series.as_ref()?.run)? == *self;
        self.of_run(1).filter(|_| is_true_run)
    }

    /// Names the study in everything that sites sign. It is the digest of the study's first charter, in every revision too.
    pub fn digest(&self) -> Digest {
        self.revision.as_ref().map_or_else(|| self.terms_digest(), |revision| revision.study)
    }

    /// Names these very terms, which is what a hospital approves.
    pub fn terms_digest(&self) -> Digest {
        self.as_old().map_or_else(|| Digest::of_value("wardround study v3", self), OldCharter::digest)
    }

    /// Whether this operator or lead may give the charter to the cluster. A lead may give only her own.
    pub fn may_be_given_by(&self, member: &Membership) -> bool {
        member.role != Role::Lead || self.lead() == Some(&member.name)
    }

    pub fn accepts(&self, risk: Risk) -> bool {
        self.accepted_risks.contains(&risk)
    }

    /// The `outlier_factor`, unless the study clips in another way or not at all.
    pub fn factor_for_outliers(&self) -> Option<u32> {
        (self.limits.clip_norm == wardround_plan::ClipNorm::Outliers && self.privacy.is_none())
            .then_some(self.outlier_factor)
    }

    pub fn blur(&self) -> Blur<'_> {
        Blur { patterns: &self.blur, limits: &self.limits }
    }

    /// What decides whether this study may train on the same model as another.
    pub fn model_use(&self) -> ModelUse {
        ModelUse {
            trains: self.trains(),
            has_noise: self.privacy.is_some(),
            accepts_sharing: self.accepts(Risk::SameModel),
        }
    }

    /// A site's weight in the average. With differential privacy every site weighs the same, because its number of
    /// samples tells of its records.
    pub fn weight_of(&self, samples: u64) -> u32 {
        if self.privacy.is_some() { 1 } else { samples.min(self.max_weight.into()).max(1) as u32 }
    }

    /// Whether sites may change the model. A study that gathers statistics or scores a model does not.
    pub fn trains(&self) -> bool {
        self.limits != UpdateLimits::no_training()
    }

    /// Whether trainers should refuse tied weights that the model does not note. With noise a site may not withdraw, so
    /// a refusal would have it send only noise in every round, unseen.
    pub fn needs_noted_ties(&self) -> bool {
        self.privacy.is_none() && self.hyperparameters.may_magnify_differences()
    }

    /// What the encoding must know of this study. `layout` is that of the whole model, or of its averaged tensors.
    pub fn terms(&self, layout: &Layout) -> Terms {
        let averaged = self.tensors.averaged_layout(layout);
        let terms = averaged.terms(&self.limits, self.precision, &self.hyperparameters.optimizer);
        let sums = self.sums.arrays(self.copies(layout).array());
        let ballot = self.best.as_ref().map(|_| wardround_model::Ballot::PART);
        let is_blurred = |&index: &usize| {
            terms.tensors[index].is_real() && self.blur().may_apply_to(&averaged.tensors()[index])
        };
        Terms {
            blurred_tensors: (0..terms.tensors.len()).filter(is_blurred).collect(),
            sums,
            ballot,
            outlier_factor: self.outlier_factor,
            allows_dominant_site: !self.forbids_lopsided_sums(),
            ..terms
        }
    }

    /// The same for a scoring round, whose uploads have no tensors and no named sums.
    pub(crate) fn scoring_terms(&self) -> Terms {
        Terms { sums: Vec::new(), clip_norm: ClipNorm::None, ..self.terms(&Layout::default()) }
    }

    /// The optimizer of the round that follows this many versions. It is the operator's, at the rate that the schedule gives.
    pub fn scheduled(&self, optimizer: Optimizer, step: u64) -> Optimizer {
        self.schedule.map_or(optimizer, |it| optimizer.with_rate_times(it.factor(step, self.max_rounds)))
    }

    /// The encoding of every round, if the study has differential privacy.
    pub fn noised_encoding(&self, layout: &Layout) -> Result<Option<NoisedEncoding>, EncodingError> {
        self.privacy.map(|privacy| noised_encoding(&privacy, &self.terms(layout))).transpose()
    }

    /// Whether its noise, if it has any, gives the privacy that it promises.
    pub fn check_privacy(&self) -> Result<(), BadPrivacy> {
        let honest_sites = self.least_quorum.saturating_sub(self.colluders);
        self.privacy.map_or(Ok(()), |privacy| privacy.check(honest_sites))
    }
}

/// Every charter that this signature covers: one for each run of a series, or else this one alone.
pub fn runs_of(signed: &Signed<Charter>) -> Vec<Signed<Charter>> {
    if signed.body.series.is_none() || signed.body.revision.is_some() {
        return vec![signed.clone()];
    }
    let runs = (1..).map_while(|run| signed.body.of_run(run));
    runs.map(|body| Signed { body, signature: signed.signature }).collect()
}

impl Statement for Charter {
    const DOMAIN: &'static str = "wardround charter v3";

    fn signed_digest(&self) -> Digest {
        let first = self.first_of_series();
        let signed = first.as_ref().unwrap_or(self);
        match signed.as_old() {
            Some(old) => old.signed_digest(),
            None => Digest::of_value(Self::DOMAIN, signed),
        }
    }

    fn signer(&self, root: &PublicKey) -> Result<PublicKey, BadSignature> {
        self.delegation.as_ref().map_or(Ok(*root), |delegation| delegation.signer_of(self, root))
    }
}
