//! Garbage that a mask hides. The simulator reads the agent's secrets, makes another upload under the same masks, and
//! signs it with the site's key.
//!
//! Where the garbage needs a proof of its own, the real prover tries to make a true one. So a round whose limits are too
//! loose takes the upload, and the checker reports that.

use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, RngExt};
use wardround_encoding::{Contribution, Encoding, Trained};
use wardround_identity::{Digest, Kit};
use wardround_plan::Tensors;
use wardround_proofs::{Limits, Proven, Prover, Row, Rows, Statement};
use wardround_protocol::{Placement, Upload, UploadFormat};
use wardround_secagg::Masks;
use wardround_words::Words;

use super::actor::{Actor, Forged};
use super::shape::has_only_samples;
use crate::garbage::Signing;
use crate::record::{Fact, Flaw, Forgery, Spike};
use crate::scenario::{GarbageKind, Manner};

const POINT_BYTES: usize = 32;

/// All that a patched agent would have once its honest upload is ready.
pub struct Forge<'a> {
    actor: &'a Actor,
    kit: &'a Kit,
    honest: Upload,
    placement: Arc<Placement>,
    format: UploadFormat,
    masks: Masks,
    statement: Statement,
    /// The agent's words without their masks. They are changed in place.
    words: Vec<u8>,
    /// The agent's, until there is another.
    proven: Proven,
}

impl<'a> Forge<'a> {
    /// There is none once the agent has left the round, or in an attempt that has only samples.
    pub fn new(actor: &'a Actor, kit: &'a Kit, honest: &Signing) -> Option<Self> {
        let (upload, state) = (honest.upload.body.clone(), actor.state.borrow());
        let placement = state.newest.placement.clone().filter(|it| it.context.round == upload.round)?;
        let format = actor
            .format(&state, &placement.context)
            .filter(|it| !has_only_samples(it, &placement.context))?;
        drop(state);
        let memory =
            wardround_site::stored_memory(&actor.host.folder.site_state(&actor.name))?.decrypted(&kit.key);
        let neighbours =
            placement.neighbours.iter().map(|it| (it.ring_index, it.member.dealing.body.mask_key));
        let (secrets, own) = (memory.secrets_for_inquest(upload.round)?, &placement.own);
        let masks =
            secrets.masks(upload.context.as_bytes(), own.ring_index, &Vec::from_iter(neighbours)).ok()?;

        let mut words = honest.pieces.concat();
        // A site that the round left without a masked update has only a made-up one.
        if words.len() < format.word_bytes() as usize {
            return None;
        }
        let trailer = words.split_off(format.word_bytes() as usize).into();
        let obligation = format.obligation(&upload, own.ring_index, &own.member.dealing.body);
        let trailer = obligation.read(trailer, &kit.key.public()).ok()?;
        let proven = Proven { commitments: trailer.commitments.into(), proof: trailer.proof.into() };
        let statement = obligation.statement;
        let mut forge =
            Self { actor, kit, honest: upload, placement, format, masks, statement, words, proven };
        let masker = forge.masks.masker(forge.format.layout());
        for row in forge.format.rows() {
            forge.change(row, |words| {
                let mut mask = Words::zeros(words.width(), words.len());
                masker.apply(row, &mut mask);
                words.subtract(&mask);
            });
        }
        Some(forge)
    }

    /// An upload with garbage of this kind, which the record then knows by its hash.
    pub fn spoil(mut self, kind: GarbageKind, manner: Manner) -> Option<Signing> {
        let (Upload { site, round, .. }, actor) = (self.honest.clone(), self.actor);
        let (mut rng, mut spike) =
            (actor.host.world.draws.of("hidden").site(actor.site).at(round).rng(), None);
        let mut flaw = Some(Flaw::OtherWords);
        match kind {
            GarbageKind::RandomMaskedPayload => rng.fill(&mut self.words[..]),
            GarbageKind::BoostBehindHonestCommitments => self.multiply_words(manner.boost),
            GarbageKind::BoostedUpdate => flaw = self.boost(manner.boost)?,
            GarbageKind::FalseSizeReport if manner.cancels_a_report => self.cancel_a_report()?,
            GarbageKind::FalseSizeReport => flaw = self.understate()?,
            GarbageKind::Spike => (flaw, spike) = (None, Some(self.spike(&mut rng)?)),
            _ => self.flip_a_top_bit(),
        }
        let (seeds, commitments) = (self.masks.seeds(), self.proven.commitments.clone().into());
        let (honest_hash, signing) = (self.honest.hash, self.sign());
        let hash = signing.upload.body.hash;
        // Twenty times nothing is still the honest upload.
        if hash != honest_hash || flaw == Some(Flaw::FalseProof) {
            let is_boosted =
                matches!(kind, GarbageKind::BoostedUpdate | GarbageKind::BoostBehindHonestCommitments);
            actor.host.recorder.note(Fact::Forged(Forgery { site, round, hash, is_boosted, flaw, spike }));
        }
        let forged =
            Forged { words: signing.pieces[0].clone(), commitments, seeds, answers: manner.answers_inquests };
        actor.state.send_modify(|state| state.keep_for_inquest(round, forged));
        Some(signing)
    }

    /// A second upload that is just as valid: the negated update under the same masks.
    pub fn opposite(mut self) -> Option<Signing> {
        let (integers, class) = self.encoded()?;
        let flaw = self.commit_to(&Vec::from_iter(integers.into_iter().map(|integer| -integer)), class);
        self.change_values(self.format.samples_row(), |samples| {
            samples.iter_mut().for_each(|it| *it = it.wrapping_neg())
        });
        flaw.is_none().then(|| self.sign())
    }

    /// Stretches the update to `factor` times the most that its bound and its rounding together can make it.
    fn boost(&mut self, factor: f64) -> Option<Option<Flaw>> {
        let (mut integers, _) = self.encoded()?;
        let rows = Vec::from_iter(self.rows_of_the_update());
        let of_row = |row: &Row| row.first_value as usize..row.first_value as usize + row.len;
        let norm = |value: &dyn Fn(usize) -> f64| {
            let weighted = rows.iter().flat_map(|row| of_row(row).map(|at| row.weight as f64 * value(at)));
            weighted.map(|value| value * value).sum::<f64>().sqrt()
        };
        if norm(&|at| integers[at] as f64) == 0.0 {
            rows.iter().for_each(|row| integers[of_row(row)].fill(1));
        }
        // The longest row is the least likely to have a piece's filling, which stands for nothing.
        let longest = rows.iter().rev().max_by_key(|row| row.len)?;
        let one = self.meaning_of_one(longest.first_value as usize)?.into_iter().flatten();
        let bound =
            self.encoding()?.bound() / one.map(|it| it * it).sum::<f64>().sqrt() * longest.weight as f64;
        let scale = factor * (bound + norm(&|_| 1.0)) / norm(&|at| integers[at] as f64);
        for integer in &mut integers[..of_row(rows.last()?).end] {
            let stretched = *integer as f64 * scale;
            *integer = stretched.abs().ceil().copysign(stretched) as i64;
        }
        Some(self.commit_to(&integers, self.class_of_the_bound()?))
    }

    /// Puts the site's whole bound into one value. Narrow words get no more than `max_abs_update`, since only the real encoder can
    /// round for them.
    fn spike(&mut self, rng: &mut impl Rng) -> Option<Spike> {
        let scenario = &self.actor.host.world.scenario;
        let (mut tensor, mut element) = (0, rng.random_range(0..scenario.parameters()));
        while element >= scenario.tensors[tensor].elements() {
            (tensor, element) = (tensor + 1, element - scenario.tensors[tensor].elements());
        }
        let bound = self.encoding()?.bound() * (1.0 - 1e-6);
        let allowed = f64::from(scenario.declared.max_abs_update.min(bound as f32));
        let (mut integers, _, samples) = self.encode(&|of: usize, first: usize, values: &mut [f64]| {
            let is_spike = |at: usize| (of, at) == (tensor, element);
            (first..).zip(values).for_each(|(at, value)| *value = if is_spike(at) { allowed } else { 0.0 });
        })?;
        let value = if self.encoding()?.piece_runs() > 0 { allowed } else { bound };
        integers.iter_mut().for_each(|integer| *integer = (*integer as f64 * (value / allowed)) as i64);
        let flaw = self.commit_to(&integers, self.class_of_the_bound()?);
        assert_eq!(flaw, None, "an update that is within its bound can be proven");
        self.change(self.format.samples_row(), |words| *words = samples);
        Some(Spike { tensor, element, value })
    }

    /// Reports half of the update's size.
    fn understate(&mut self) -> Option<Option<Flaw>> {
        let (integers, class) = self.encoded()?;
        Some(self.commit_to(&integers, class.min(self.class_of_the_bound()?).saturating_sub(2)))
    }

    /// Takes another site's report out of the sender's own class, and puts both into the least or the next one.
    fn cancel_a_report(&mut self) -> Option<()> {
        self.change_values(self.format.layout().report_row()?, |report| {
            let other = if report[1] == 0 { 1 } else { 2 };
            report.iter_mut().for_each(|count| *count = -*count);
            report[other] = 2;
        });
        Some(())
    }

    fn multiply_words(&mut self, factor: f64) {
        for row in self.rows_of_the_update() {
            self.change_values(row.index, |values| {
                values.iter_mut().for_each(|value| *value = (*value as f64 * factor).round() as i128 as i64);
            });
        }
    }

    /// The senders of one round take different words, since two flips of one bit would cancel.
    fn flip_a_top_bit(&mut self) {
        let (world, layout) = (&self.actor.host.world, self.format.layout());
        let first: u32 = world.draws.of("hidden").at(self.honest.round).rng().random();
        let values = self.rows_of_the_update().map(|row| row.len as u64).sum::<u64>().max(1);
        let index = (u64::from(first) + self.actor.site as u64) % values;
        let row =
            layout.rows().find(|row| index < row.first_value + row.len as u64).expect("a row has each value");
        self.change_values(row.index, |values| {
            values[(index - row.first_value) as usize] ^= 1 << (row.word_bits - 1)
        });
    }

    /// Makes these the upload's integers, and `class` its size report. If they have no true proof, the agent's proof goes
    /// with commitments that it is not about.
    fn commit_to(&mut self, integers: &Vec<i64>, class: usize) -> Option<Flaw> {
        let (layout, rng) = (self.format.layout().clone(), &mut rand::rng());
        for row in layout.rows() {
            self.change_values(row.index, |values| {
                if layout.report_row() == Some(row.index) {
                    values.fill(0);
                    values[class] = 1;
                } else {
                    integers.read(&row, values).expect("the integers are in memory");
                }
            });
        }
        let prover = Prover::prepare_for_any_values(&self.statement, rng);
        match prover.prove(&self.masks.seeds(), Some(class), integers, rng) {
            Ok(proven) => self.proven = proven,
            Err(_) => {
                self.proven.commitments.rotate_left(POINT_BYTES);
                return Some(Flaw::FalseProof);
            }
        }
        None
    }

    fn sign(self) -> Signing {
        let Self { format, masks, placement, mut words, .. } = self;
        format.mask(&masks.masker(format.layout()), format.rows(), &mut words);
        let upload = Upload { hash: Digest::of(&words), ..self.honest };
        let obligation =
            format.obligation(&upload, placement.own.ring_index, &placement.own.member.dealing.body);
        let trailer = obligation.sign(self.proven, &self.kit.key).to_bytes();
        Signing { upload: self.kit.key.sign(upload), pieces: vec![Bytes::from(words), trailer] }
    }

    /// The true integers of the trainer's update, and its size class. The agent's words have them only modulo their width.
    fn encoded(&self) -> Option<(Vec<i64>, usize)> {
        let update = self.actor.state.borrow().newest.update.clone()?;
        self.encode(&*update).map(|(integers, class, _)| (integers, class))
    }

    /// The same for any update, with its samples.
    fn encode(&self, update: &dyn Tensors) -> Option<(Vec<i64>, usize, Words)> {
        let layout = self.format.layout();
        let trained = Trained { update, base: &|_, _, old: &mut [f64]| old.fill(0.0) };
        let contribution =
            Contribution { trained, sums: &[], weight: self.weight(), seed: self.actor.site as u32 };
        let upload = self.encoding()?.encode(contribution).ok()?;
        let mut integers = vec![0; layout.values() as usize];
        for row in layout.value_rows().map(|row| layout.row(row)) {
            upload.read(&row, &mut integers[row.first_value as usize..][..row.len]).ok()?;
        }
        Some((integers, upload.class().into(), upload.samples(&rand::random())))
    }

    /// The update that a 1 among zeros stands for, at this index of the site's integers.
    fn meaning_of_one(&self, index: usize) -> Option<Vec<Vec<f64>>> {
        let mut integers = vec![0; self.format.layout().values() as usize + self.format.layout().classes()];
        integers[index] = 1;
        Some(self.encoding()?.site_update(&integers, self.weight()).ok()?.mean)
    }

    /// The least class that allows a site its whole bound.
    fn class_of_the_bound(&self) -> Option<usize> {
        let Limits::Reported { classes, .. } = self.statement.limits() else { return None };
        classes.iter().position(|limit| Some(limit) == classes.last())
    }

    /// The rows whose norm the bound limits. They come first.
    fn rows_of_the_update(&self) -> impl Iterator<Item = Row> + use<> {
        let layout = self.format.layout().clone();
        layout.parts()[0].clone().map(move |row| layout.row(row))
    }

    fn encoding(&self) -> Option<&Encoding> {
        self.format.planned()
    }

    fn weight(&self) -> u32 {
        self.placement.own.member.dealing.body.weight
    }

    fn change_values(&mut self, row: usize, edit: impl FnOnce(&mut [i64])) {
        self.change(row, |words| {
            let mut values = words.to_signed();
            edit(&mut values);
            *words = Words::from_signed(words.width(), &values);
        });
    }

    fn change(&mut self, row: usize, edit: impl FnOnce(&mut Words)) {
        let range = self.format.row(row).bytes;
        let bytes = &mut self.words[range.start as usize..range.end as usize];
        let mut words = self.format.words(row, bytes);
        edit(&mut words);
        bytes.copy_from_slice(words.as_bytes());
    }
}
