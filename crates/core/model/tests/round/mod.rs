//! A study without masks or proofs: each site encodes its update, and the sum of the integers makes the next version.
#![allow(dead_code, reason = "each test program uses a part")]

use wardround_encoding::{Contribution, Encoding, IdleRows, Repeat, Review, SAMPLE_WIDTH, Trained};
use wardround_model::{Model, Next, Optimizer, Parent, ServerStep, Stepper, Update, UpdateLimits};
use wardround_plan::{DEFAULT_PRECISION, Forecast, RepeatCause, Weights};
use wardround_proofs::{Row, Rows};
use wardround_words::Words;

pub const WEIGHTS: [u32; 3] = [1, 1, 2];

pub struct Study {
    pub model: Model,
    pub state: Option<Vec<u8>>,
    pub optimizer: Optimizer,
    pub limits: UpdateLimits,
    pub precision: f64,
    pub forecast: Forecast,
    pub repeats: Vec<RepeatCause>,
}

impl Study {
    pub fn new(model: Model, optimizer: Optimizer, limit: f32) -> Self {
        let (limits, precision) = (UpdateLimits::uniform(limit), DEFAULT_PRECISION);
        Self {
            model,
            state: None,
            optimizer,
            limits,
            precision,
            forecast: Forecast::default(),
            repeats: Vec::new(),
        }
    }

    /// Saves a version from one update for each of the [`WEIGHTS`], and checks that its compact step leads to it.
    pub fn save(&mut self, updates: &[Update]) -> Next {
        for _ in 0..6 {
            match self.attempt(updates) {
                Ok((next, forecast)) => {
                    let old = std::mem::replace(&mut self.model, Model::parse(next.model.clone()).unwrap());
                    if let Some(step) = &next.compact_step {
                        assert!(old.after_compact_step(step).unwrap() == next.model);
                    }
                    (self.state, self.forecast) = (next.state.clone(), forecast);
                    return next;
                }
                Err(Repeat { cause, next }) => {
                    assert!(
                        cause != RepeatCause::NoLevels
                            || self.forecast.planner.levels.is_none()
                            || !self.repeats.is_empty()
                    );
                    self.repeats.extend((cause != RepeatCause::NoLevels).then_some(cause));
                    self.forecast = next;
                }
            }
        }
        panic!("the study has stopped: {:?}", self.repeats)
    }

    fn attempt(&self, updates: &[Update]) -> Result<(Next, Forecast), Repeat> {
        let terms = self.model.layout().terms(&self.limits, self.precision, &self.optimizer);
        let encoding = Encoding::new(&terms, &self.forecast.plan, Weights::of(WEIGHTS)).unwrap();
        let layout = encoding.layout();
        let mut sum = vec![0; layout.values() as usize + layout.classes()];
        let mut samples = Words::zeros(SAMPLE_WIDTH, encoding.samples());
        for (seed, (update, weight)) in (0..).zip(updates.iter().zip(WEIGHTS)) {
            let trained = Trained { update, base: &self.model };
            let upload = encoding.encode(Contribution { trained, sums: &[], weight, seed }).unwrap();
            for row in layout.rows() {
                let mut integers = vec![0; row.len];
                upload.read(&row, &mut integers).unwrap();
                sum[row.first_value as usize..].iter_mut().zip(integers).for_each(|(sum, it)| *sum += it);
            }
            samples.add(&upload.samples(&[seed as u8; 32]));
        }
        let opening = match encoding.review(&self.forecast, &sum[layout.values() as usize..], &WEIGHTS, 1) {
            Review::Open(opening) => opening,
            Review::Repeat(repeat) => return Err(repeat),
            other => panic!("{other:?}"),
        };
        let (optimizer, state) = (self.optimizer, self.state.as_deref());
        let stepper = Stepper { optimizer, base: &self.model, state, compact_steps: true };
        let (mean, strips) =
            (|idle_rows| encoding.mean(Weights::of(WEIGHTS), &sum, idle_rows), encoding.strips());
        let figures = stepper.measure(&mean(IdleRows::Kept), strips).unwrap();
        let sensitivities = figures.sensitivities(terms.tensors.len());
        let accepted = opening.judge(&figures.sizes, &samples, &self.model, &sensitivities)?;
        let (rounding, errors) = (opening.most_rounding(), accepted.download_errors);
        let next = stepper.take(&mean(IdleRows::Cleared), strips, &rounding, &errors).unwrap();
        assert!(shared_out(stepper, &encoding, &sum, &rounding, &errors) == next);
        Ok((next, accepted.next))
    }
}

/// Takes the step as three replicas would, each from its own rows alone, and makes the files a range at a time.
fn shared_out(from: Stepper, encoding: &Encoding, sum: &dyn Rows, rounding: &[f64], errors: &[f64]) -> Next {
    let (header, len) = (from.base.header().clone(), from.base.bytes().len());
    let step = ServerStep::new(from.optimizer, header, from.state.map(<[u8]>::len)).unwrap();
    let parent = || Parent { model: &from.base.bytes()[..], state: from.state };
    let recipe = step.recipe(rounding, Some(errors));
    let slices = [0, 1, 2].map(|replica| {
        let strips = encoding.strips() * replica / 3..encoding.strips() * (replica + 1) / 3;
        let own = encoding.rows_of(strips.clone());
        let own_rows = |row: &Row, values: &mut [i64]| {
            assert!(own.iter().any(|rows| rows.contains(&row.index)));
            sum.read(row, values)
        };
        step.take(
            &recipe,
            &encoding.mean(Weights::of(WEIGHTS), &own_rows, IdleRows::Cleared),
            strips,
            &mut parent(),
        )
        .unwrap()
    });
    from.assemble(&recipe, slices, len / 7).unwrap()
}
