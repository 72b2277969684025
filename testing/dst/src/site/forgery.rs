//! A cheat's upload and its replies to an inquest, made with the secrets on its disk, as a patched agent would make them.

use rand::rngs::StdRng;
use wardround_encoding::{Contribution, Trained};
use wardround_fixtures::Cheat;
use wardround_identity::{Digest, SigningKey};
use wardround_model::{Model, Update};
use wardround_proofs::{Limits, MAX_LIMIT, Proven, Prover, Row, Rows, Statement, Stopped};
use wardround_protocol::{Charter, Placement, Reply, SiteQuestion, Upload, UploadFormat, metric_row};
use wardround_secagg::Secrets;
use wardround_site::machine::Body;

use crate::env::sites::Forgery;
use crate::plan::Lie;

/// The cheat's update is this many times as large as its size report says.
const BOOST: i64 = 8;
/// Half of the largest value that the proofs leave to any site.
const SPIKE: i64 = 1 << 61;

/// What the honest agent has for its own upload.
pub struct Makings<'a> {
    pub honest: &'a Upload,
    pub placement: &'a Placement,
    pub charter: &'a Charter,
    pub base: &'a Model,
    pub update: &'a [f32],
    pub key: SigningKey,
    pub secrets: Secrets,
}

impl Forgery {
    pub fn new(lie: Lie, makings: Makings, rng: &mut StdRng) -> Self {
        let Makings { honest, placement, charter, base, update, key, secrets } = makings;
        let format = &placement.context.format(base.layout(), charter).expect("the agent has masked in it");
        let (dealing, update) =
            (&placement.own.member.dealing.body, &Update::from_flat(base.layout(), update));
        let weight = dealing.weight;
        let contribution = Contribution { trained: Trained { update, base }, sums: &[], weight, seed: 0 };
        let encoded =
            format.planned().expect("cheats have no noise").encode(contribution).expect("it is in range");
        let masked = |row: &Row, values: &mut [i64]| {
            encoded.read(row, values)?;
            lie.falsify(format, row, values);
            Ok::<_, Stopped>(())
        };

        let body = Body::new(format, placement, &secrets).expect("the agent has masked with them");
        let (samples, metrics) =
            (encoded.samples(&secrets.mark_key()), vec![0; format.row(format.metrics_row()).len]);
        let [words, honest_words] =
            [&masked as &dyn Rows, &encoded].map(|rows| body.words(rows, &samples, &metric_row(&metrics)));
        let upload = Upload { hash: Digest::of(&words), ..honest.clone() };
        let (obligation, seeds) =
            (format.obligation(&upload, placement.own.ring_index, dealing), body.seeds());
        let mut prove = |statement: &Statement, rows: &dyn Rows| {
            let proven =
                Prover::prepare(statement, rng).prove(&seeds, Some(encoded.class().into()), rows, rng);
            proven.expect("the rows are within the statement's limits")
        };
        let mut proven = prove(&obligation.statement, &encoded);
        if lie == Lie::FalseProof {
            // The commitments are to the boosted words, so only the proof stands in the way.
            proven = Proven { proof: proven.proof, ..prove(&without_limits(&obligation.statement), &masked) };
        }
        let trailer = obligation.sign(proven, &key);
        Self {
            upload: key.sign(upload),
            body: [words.clone(), trailer.to_bytes()].concat().into(),
            commitments: trailer.commitments,
            lie,
            key,
            secrets,
            words,
            honest_words,
        }
    }

    /// The cheat's answer, unless it keeps silent.
    pub fn answer(&self, asked: &SiteQuestion) -> Option<Reply> {
        if matches!(self.lie, Lie::Spike | Lie::FalseProof) || !asked.wants_answer {
            return None;
        }
        let Self { secrets, key, words, commitments, .. } = self;
        let cheat = Cheat { asked, secrets, key, words, commitments: commitments.clone() };
        let hiding_place = asked.counted_neighbours().next().filter(|_| self.lie == Lie::FalseEdge);
        let shift = hiding_place.map(|neighbour| (neighbour.ring_index, cheat.error(&self.honest_words)));
        Some(cheat.answer(&shift.into_iter().collect()))
    }
}

impl Lie {
    /// Changes a row of honest integers into those that the cheat masks.
    fn falsify(self, format: &UploadFormat, row: &Row, values: &mut [i64]) {
        match (self, format.layout().report_row() == Some(row.index)) {
            (Self::FalseProof | Self::Boost | Self::FalseEdge, false) => {
                values.iter_mut().for_each(|value| *value = value.wrapping_mul(BOOST));
            }
            (Self::Spike, false) if row.index == 0 => values[0] = values[0].wrapping_add(SPIKE),
            // It claims an update a quarter as large.
            (Self::FalseReport, true) => values.rotate_left(4),
            _ => {}
        }
    }
}

fn without_limits(statement: &Statement) -> Statement {
    let Limits::Reported { classes, further } = statement.limits() else {
        unreachable!("cheats have no noise")
    };
    let limits = Limits::Reported { classes: vec![MAX_LIMIT; classes.len()], further: further.clone() };
    Statement::new(statement.layout(), limits).expect("the shape is the same")
}
