//! The charter: the terms of a study, which the alliance's root signs and each hospital approves.
//!
//! A new term is a field of `Charter`, a value for old charters in `OldCharter::terms`, and a key of the study file.

mod best;
mod encoding;
mod old;
mod panel;
mod round_limits;
mod shown_sites;
pub mod sums;

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::model::{Disclosure, MetricTerms, Schedule, SumTerms, TensorTerms, UpdateLimits};
use crate::privacy::{BadPrivacy, Privacy};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Statement, Time};

pub use self::best::{BadBest, Best, BestRule, Mode, Patience, Ranked};
pub use self::old::OldCharter;
pub use self::panel::Panel;
pub use self::round_limits::RoundLimits;
pub use self::shown_sites::BadShownSites;
use crate::protocol::{FirstModel, Hyperparameters, Members, ModelUse, Risk, Series};

/// The terms of a study, signed by the offline root. The ledger, the sites and `audit verify` all enforce them.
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
    /// Patterns of the tensors that a site blurs if its update of them has only a few distinct values.
    pub blur: Vec<String>,
    /// The `crate::protocol::layout_digest` of the first model, and so of every version. Without it a coordinator could hand out the
    /// model in a coarser number format, or rename a tensor so that another limit applies to it.
    pub layout: Digest,
    /// The `crate::protocol::fixed_part_digest` of the first model, and so of every version. Without it a coordinator could craft the
    /// frozen tensors, or write a header that a trainer reads differently from its agent, or that makes it crash.
    pub fixed_part: Digest,
    /// The least quorum. No sum of fewer sites is ever unmasked.
    pub least_quorum: u32,
    /// How many sites may side with a lying coordinator before privacy is lost.
    pub colluders: u32,
    /// A site with more samples weighs this much.
    pub max_weight: u32,
    /// How far the study may lower that cap, if one site outweighs the rest. It is `None` in a charter of an earlier
    /// release, whose root did not sign that rule.
    pub least_weight_cap: Option<u32>,
    /// How far one site may move the model in one round.
    pub limits: UpdateLimits,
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
    /// The charter of an earlier release that these terms were read from. Ask `Self::as_old`, which also checks that
    /// no term has been changed since.
    #[serde(skip)]
    pub read_from: Option<Arc<OldCharter>>,
}

impl Charter {
    /// What the root signed, if it did so with release 0.2.0 or 0.3.0. The terms that were added since then have
    /// values that nobody signed.
    ///
    /// With any term changed this is a new charter, so an old signature never covers more than `OldCharter::terms`.
    pub fn as_old(&self) -> Option<&OldCharter> {
        self.read_from.as_deref().filter(|old| old.terms() == *self)
    }

    /// The charter of another run of the same series, if the series has that run.
    pub fn of_run(&self, run: u32) -> Option<Self> {
        let series = self.series.as_ref()?;
        let FirstModel { hash: first_model, fixed_part } =
            *series.first_models.get(usize::try_from(run.checked_sub(1)?).ok()?)?;
        let name = Series::name_of_run(&series.name, run)?;
        let series = Some(Series { run, ..series.clone() });
        Some(match self.as_old() {
            Some(old) => OldCharter { name, first_model, fixed_part, series, ..old.clone() }.terms(),
            None => Self { name, first_model, fixed_part, series, ..self.clone() },
        })
    }

    /// The charter of run 1, if this is a true run of a series. That is the one which the root signs.
    fn first_of_series(&self) -> Option<Self> {
        let is_true_run = self.of_run(self.series.as_ref()?.run)? == *self;
        self.of_run(1).filter(|_| is_true_run)
    }

    /// Names the study in everything that sites sign.
    pub fn digest(&self) -> Digest {
        self.as_old().map_or_else(|| Digest::of_value("wardround study v2", self), OldCharter::digest)
    }

    pub fn accepts(&self, risk: Risk) -> bool {
        self.accepted_risks.contains(&risk)
    }

    /// What decides whether this study may train on the same model as another.
    pub fn model_use(&self) -> ModelUse {
        ModelUse {
            trains: self.trains(),
            has_noise: self.privacy.is_some(),
            accepts_sharing: self.accepts(Risk::SameModel),
        }
    }

    /// Whether sites may change the model. A study that gathers statistics or scores a model does not.
    pub fn trains(&self) -> bool {
        self.limits != UpdateLimits::no_training()
    }

    /// Whether its noise, if it has any, gives the privacy that it promises.
    pub fn check_privacy(&self) -> Result<(), BadPrivacy> {
        let honest_sites = self.least_quorum.saturating_sub(self.colluders);
        self.privacy.map_or(Ok(()), |privacy| privacy.check(honest_sites))
    }
}

impl Statement for Charter {
    const DOMAIN: &'static str = "wardround charter v2";

    fn signed_digest(&self) -> Digest {
        let first = self.first_of_series();
        let signed = first.as_ref().unwrap_or(self);
        match signed.as_old() {
            Some(old) => Digest::of_value(OldCharter::DOMAIN, old),
            None => Digest::of_value(Self::DOMAIN, signed),
        }
    }
}
