//! The tables of a scenario that hold for the whole run.

use serde::Deserialize;
use wardround_identity::RoundTrip;
use wardround_model::{DType, Optimizer, OptimizerSettings};
use wardround_plan::{ClipNorm, PRECISIONS};
use wardround_protocol::read_clip_norm;

use super::Moment;
use super::fields::{Fields, Parsed};

#[derive(Clone, Debug)]
pub struct Study {
    pub enrolled: usize,
    pub invited: usize,
    pub quorum: usize,
    /// Versions to save.
    pub rounds: u64,
    pub replicas: u64,
    pub aggregators: u64,
    pub colluders: Option<u32>,
    /// How many copies of the study run at once.
    pub studies: usize,
}

/// What an operator knows beforehand. Drawn values are clamped to it.
#[derive(Clone, Debug)]
pub struct Declared {
    pub median_training_s: f64,
    pub max_abs_update: f32,
    pub max_samples: u32,
    pub clip_norm: ClipNorm,
    pub precision: f64,
    pub optimizer: Optimizer,
    pub round_trip: RoundTrip,
    /// Whether sites are counted in teams, as by default. Otherwise they are only if the quorum is all sites.
    pub teams: bool,
    /// Whether the study accepts the risk of this name. Otherwise the root lowers `max_samples` if the weights are lopsided.
    pub dominant_site: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Tensor {
    pub name: String,
    pub shape: Vec<usize>,
    pub dtype: DType,
    pub dist: Dist,
    pub scale: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dist {
    Normal,
    Laplace,
    Student3,
    Positive,
    SparseRows,
    Zero,
    Witness,
    Trained,
}

#[derive(Clone, Debug)]
pub struct Training {
    pub median_s: f64,
    pub p99_over_median: f64,
    pub persistent_share: f64,
    pub samples_correlation: f64,
    pub interruptible: bool,
}

#[derive(Clone, Debug)]
pub struct Samples {
    pub median: f64,
    pub sigma: f64,
    pub min: u64,
    pub giants: Vec<u64>,
}

#[derive(Clone, Debug)]
pub struct Network {
    pub coordinator_mbit: Option<f64>,
    pub replica_rtt_ms: f64,
    pub contiguous_regions: bool,
    /// Sites that these leave over have a perfect link.
    pub regions: Vec<Region>,
}

/// Rates are each site's own.
#[derive(Clone, Debug)]
pub struct Region {
    pub name: String,
    pub sites: usize,
    pub up_mbit: Option<f64>,
    pub down_mbit: Option<f64>,
    pub rtt_ms: f64,
    pub connection_reset_mean_gap_s: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct Dropouts {
    pub fractions: Vec<(Moment, f64)>,
    pub independent: bool,
    pub off_in_rounds: Vec<u64>,
    /// Without one, a site that drops is silent until the attempt ends.
    pub duration_s: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct Readers {
    pub count: usize,
    pub poll_s: f64,
}

/// Real training of a small network, `binary_mlp_tanh`.
#[derive(Clone, Debug)]
pub struct Task {
    pub initial_weight_sd: f64,
    pub feature_mean_shift_per_site_sd: f64,
    pub positive_rate_range: Option<[f64; 2]>,
    pub label_noise: f64,
    pub local_steps: usize,
    pub batch: usize,
    pub learning_rate: f64,
    pub held_out_records: usize,
}

/// Far more than one machine can play. Reading a scenario takes memory for each.
const MOST_SITES: usize = 100_000;

const MOST_STUDIES: usize = 1000;

/// Reading a scenario takes time for each.
const MOST_ROUNDS: u64 = 1_000_000;

/// The relative L2 error of a saved tensor that the system promises not to exceed, unless a study signs another.
pub const PROMISED_ERROR: f64 = 1e-3;

impl Study {
    pub(super) fn parse(table: &mut Fields) -> Parsed<Self> {
        let enrolled = table.required("enrolled")?;
        let study = Self {
            enrolled,
            invited: table.or("invited", enrolled)?,
            quorum: table.required("quorum")?,
            rounds: table.required("rounds")?,
            replicas: table.or("replicas", 3)?,
            aggregators: table.or("aggregators", 0)?,
            colluders: table.optional("colluders")?,
            studies: table.or("studies", 1)?,
        };
        if !(1..=MOST_STUDIES).contains(&study.studies) {
            return Err(table.bad("studies", &format!("must be from 1 to {MOST_STUDIES}")));
        }
        for (key, sites) in [("enrolled", enrolled), ("invited", study.invited)] {
            if sites > MOST_SITES {
                return Err(table.bad(key, &format!("must be at most {MOST_SITES}")));
            }
        }
        if study.rounds > MOST_ROUNDS {
            return Err(table.bad("rounds", &format!("must be at most {MOST_ROUNDS}")));
        }
        if study.replicas == 0 {
            return Err(table.bad("replicas", "must be at least 1"));
        }
        if !(1..=study.invited.min(enrolled)).contains(&study.quorum) {
            return Err(table.bad("quorum", "must be from 1 to the number of sites invited"));
        }
        Ok(study)
    }
}

impl Declared {
    pub(super) fn parse(table: &mut Fields) -> Parsed<Self> {
        let clip_norm = table.optional("clip_norm")?.as_ref().map(read_clip_norm).transpose();
        let optimizer = table.or("optimizer", OptimizerSettings::default())?.validate();
        Ok(Self {
            optimizer: optimizer.map_err(|error| table.bad("optimizer", &error.to_string()))?,
            clip_norm: clip_norm
                .map_err(|error| table.bad("clip_norm", &error.to_string()))?
                .unwrap_or_default(),
            precision: table
                .within("precision", *PRECISIONS.start(), *PRECISIONS.end())?
                .unwrap_or(PROMISED_ERROR),
            median_training_s: table.amount("median_training_s")?.unwrap_or(1.0),
            max_abs_update: table.amount("max_abs_update")?.unwrap_or(1.0) as f32,
            max_samples: table.or("max_samples", 1_000_000)?,
            round_trip: table.or("round_trip_ms", RoundTrip::default())?,
            teams: table.or("teams", false)?,
            dominant_site: table.or("dominant_site", false)?,
        })
    }
}

impl Tensor {
    pub fn elements(&self) -> usize {
        self.shape.iter().product()
    }

    pub(super) fn parse_all(model: &mut Fields, study: &Study) -> Parsed<Vec<Self>> {
        let dtype = match model.or("dtype", "F32".to_owned())?.to_uppercase().as_str() {
            "F32" => DType::F32,
            "BF16" => DType::BF16,
            _ => return Err(model.bad("dtype", r#"must be "F32" or "BF16""#)),
        };
        let mut tensors = model.tables("tensors", |table| Self::parse(table, study, dtype))?;
        tensors.sort_by(|a, b| a.name.cmp(&b.name));
        let total: usize = tensors.iter().map(Self::elements).sum();
        if total == 0 {
            return Err(model.bad("tensors", "list at least one tensor"));
        }
        if model.or("parameters", total)? != total {
            return Err(model.bad("parameters", &format!("the tensors hold {total}")));
        }
        Ok(tensors)
    }

    fn parse(table: &mut Fields, study: &Study, dtype: DType) -> Parsed<Self> {
        let dist = table.required("dist").unwrap_or_else(|unknown| {
            table.set_aside(&unknown);
            Dist::Zero
        });
        let scale = table.amount("scale")?.unwrap_or(1.0) as f32;
        let tensor =
            Self { name: table.required("name")?, shape: table.required("shape")?, dtype, dist, scale };
        let elements =
            tensor.shape.iter().try_fold(1u32, |all, side| all.checked_mul((*side).try_into().ok()?));
        if elements.unwrap_or(0) == 0 {
            return Err(table.bad("shape", "must hold from 1 to 2^32 - 1 elements"));
        }
        if dist == Dist::Witness && tensor.elements() < study.enrolled {
            return Err(table.bad("shape", "a witness needs an element for each enrolled site"));
        }
        Ok(tensor)
    }
}

impl Training {
    pub(super) fn parse(table: &mut Fields) -> Parsed<Self> {
        Ok(Self {
            median_s: table.amount("median_s")?.unwrap_or(0.0),
            p99_over_median: table.within("p99_over_median", 1.0, 1e9)?.unwrap_or(1.0),
            persistent_share: table.share("persistent_share")?.unwrap_or(0.0),
            samples_correlation: table.within("samples_correlation", -1.0, 1.0)?.unwrap_or(0.0),
            interruptible: table.or("interruptible", false)?,
        })
    }
}

impl Samples {
    pub(super) fn parse(table: &mut Fields) -> Parsed<Self> {
        Ok(Self {
            median: table.amount("median")?.unwrap_or(1000.0),
            sigma: table.amount("sigma")?.unwrap_or(0.0),
            min: table.or("min", 1)?,
            giants: table.or("giants", Vec::new())?,
        })
    }
}

impl Network {
    pub(super) fn parse(table: &mut Fields, study: &Study) -> Parsed<Self> {
        let regions = table.tables("regions", Region::parse)?;
        if regions.iter().fold(0, |all, region| region.sites.saturating_add(all)) > study.enrolled {
            return Err(table.bad("regions", "hold more sites than are enrolled"));
        }
        Ok(Self {
            coordinator_mbit: above_zero(table, "coordinator_mbit")?,
            replica_rtt_ms: table.amount("replica_rtt_ms")?.unwrap_or(0.0),
            contiguous_regions: table.or("contiguous_regions", false)?,
            regions,
        })
    }
}

impl Region {
    fn parse(table: &mut Fields) -> Parsed<Self> {
        Ok(Self {
            name: table.required("name")?,
            sites: table.required("sites")?,
            up_mbit: above_zero(table, "up_mbit")?,
            down_mbit: above_zero(table, "down_mbit")?,
            rtt_ms: table.amount("rtt_ms")?.unwrap_or(0.0),
            connection_reset_mean_gap_s: table
                .amount("connection_reset_mean_gap_s")?
                .filter(|gap| *gap > 0.0),
        })
    }
}

impl Dropouts {
    pub(super) fn parse(table: &mut Fields) -> Parsed<Self> {
        let fractions = Moment::OF_A_SITE.map(|(key, moment)| Ok((moment, table.share(key)?.unwrap_or(0.0))));
        Ok(Self {
            fractions: fractions.into_iter().collect::<Parsed<_>>()?,
            independent: table.or("independent", false)?,
            off_in_rounds: table.or("off_in_rounds", Vec::new())?,
            duration_s: table.amount("duration_s")?,
        })
    }
}

impl Readers {
    pub(super) fn parse(table: &mut Fields) -> Parsed<Self> {
        Ok(Self { count: table.or("count", 0)?, poll_s: table.amount("poll_s")?.unwrap_or(0.5) })
    }
}

impl Task {
    pub const TENSORS: [&str; 4] = ["w1", "b1", "w2", "b2"];

    pub(super) fn parse(table: &mut Fields, tensors: &[Tensor]) -> Parsed<Self> {
        let trained = || tensors.iter().filter(|tensor| tensor.dist == Dist::Trained);
        let [w1, b1, w2, b2] = Self::TENSORS
            .map(|name| trained().find(|tensor| tensor.name == name).map_or(0, Tensor::elements));
        if trained().count() != 4 || w1 == 0 || !w1.is_multiple_of(b1) || w2 != b1 || b2 != 1 {
            let shapes =
                "needs the trained tensors w1 [features, hidden], b1 [hidden], w2 [hidden] and b2 [1]";
            return Err(table.bad("kind", shapes));
        }
        if table.required::<String>("kind")? != "binary_mlp_tanh" {
            table.set_aside(&table.bad("kind", "only `binary_mlp_tanh` is known"));
        }
        Ok(Self {
            initial_weight_sd: table.amount("initial_weight_sd")?.unwrap_or(0.1),
            feature_mean_shift_per_site_sd: table.amount("feature_mean_shift_per_site_sd")?.unwrap_or(0.0),
            positive_rate_range: table.optional("positive_rate_range")?,
            label_noise: table.share("label_noise")?.unwrap_or(0.0),
            local_steps: table.or("local_steps", 10)?,
            batch: table.or("batch", 32)?,
            learning_rate: table.amount("learning_rate")?.unwrap_or(0.1),
            held_out_records: table.or("held_out_records", 10_000)?,
        })
    }
}

fn above_zero(table: &mut Fields, key: &str) -> Parsed<Option<f64>> {
    table.within(key, 1e-6, 1e9)
}
