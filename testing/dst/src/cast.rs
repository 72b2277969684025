//! The alliance and its study, with keys drawn from the seed.

use rand::RngExt;
use rand::rngs::StdRng;
use wardround_identity::{Digest, Membership, Name, Role, Signed, SigningKey, Time};
use wardround_ledger::Authority;
use wardround_model::{DType, Model, Optimizer, Real, Tensor, UpdateLimits};
use wardround_protocol::{Charter, Graph, Recipe, Settings, Target};
use wardround_site::machine::Identity;

use crate::Plan;
use crate::plan::pick;

/// What a right wall clock says when the run begins.
pub const EPOCH: Time = Time(1_800_000_000_000);
pub const MAX_WEIGHT: u32 = 100;
pub const TRAINING_MS: u64 = 1_000;

pub struct Cast {
    pub authority: Authority,
    pub operator: Membership,
    pub hospitals: Vec<Hospital>,
    pub charter: Signed<Charter>,
    pub settings: Settings,
    pub first_model: Model,
    /// By base version: the limit on the elements of a usual update.
    pub update_sizes: Vec<f32>,
}

pub struct Hospital {
    pub identity: Identity,
    pub membership: Signed<Membership>,
    pub samples: u64,
}

impl Cast {
    pub fn draw(plan: &Plan, rng: &mut StdRng) -> Self {
        let [root, cluster_key, operator] = [(); 3].map(|()| SigningKey::from_seed(rng.random()));
        let first_model = tiny_model(rng);
        let settings = settings(plan);
        let sizes: &[f32] = if plan.drift { &[0.5, 0.02, 0.001, 0.000_05] } else { &[0.05] };
        Self {
            operator: membership("operator", Role::Operator, &operator),
            hospitals: (0..plan.sites).map(|number| Hospital::draw(number, plan, &root, rng)).collect(),
            charter: root.sign(Charter {
                name: name("study"),
                signed_at: EPOCH,
                first_model: Digest::of(first_model.bytes()),
                model_bytes: first_model.bytes().len() as u64,
                least_quorum: plan.quorum,
                colluders: plan.colluders,
                max_weight: MAX_WEIGHT,
                limits: UpdateLimits::uniform(1.0),
                max_rounds: plan.versions,
                least_training_ms: TRAINING_MS / 4,
                recipe: Recipe { optimizer: settings.optimizer, ..Recipe::default() },
                answer_deadline_s: 86_400,
            }),
            settings,
            first_model,
            update_sizes: (0..plan.versions).map(|_| pick(rng, sizes)).collect(),
            authority: Authority {
                root: root.public(),
                cluster_membership: root.sign(membership(
                    "cluster",
                    Role::Cluster { generation: 1 },
                    &cluster_key,
                )),
                cluster_key,
            },
        }
    }
}

impl Hospital {
    fn draw(number: usize, plan: &Plan, root: &SigningKey, rng: &mut StdRng) -> Self {
        let key = SigningKey::from_seed(rng.random());
        let mut member = membership(&format!("site-{number}"), Role::Site, &key);
        if let Some(after) = plan.membership_ends.filter(|_| number + 1 == plan.sites) {
            member.not_after = Time(EPOCH.0 + after);
        }
        Self {
            identity: Identity { name: member.name.clone(), key, root: root.public() },
            membership: root.sign(member),
            samples: rng.random_range(20..150),
        }
    }
}

fn settings(plan: &Plan) -> Settings {
    let with_momentum = Optimizer::FedAvgM { learning_rate: Real(1.0), momentum: Real(plan.momentum) };
    Settings {
        rounds: plan.versions,
        invite: plan.invite,
        quorum: plan.quorum,
        expected_training_ms: TRAINING_MS,
        inclusion_hundredths: plan.inclusion_hundredths,
        compact_steps: true,
        spot_check_millionths: 0,
        graph: Graph::Ring,
        optimizer: if plan.momentum > 0.0 { with_momentum } else { Optimizer::default() },
        target: Target::default(),
        trainer_settings: "{}".into(),
    }
}

fn tiny_model(rng: &mut StdRng) -> Model {
    let tensors = [("bias", 3), ("weight", 12)].map(|(name, len)| {
        let bytes: Vec<_> = (0..len).flat_map(|_| rng.random_range(-0.1..0.1f32).to_le_bytes()).collect();
        (Tensor::new(name, [len], DType::F32), bytes)
    });
    Model::from_tensors(tensors).expect("the tensors are well formed")
}

fn membership(member: &str, role: Role, key: &SigningKey) -> Membership {
    Membership { name: name(member), role, key: key.public(), region: None, not_after: Time(2 * EPOCH.0) }
}

fn name(text: &str) -> Name {
    text.parse().expect("a valid name")
}
