//! A round in memory. Hashed seeds stand in for key agreement and shares, and nothing is signed.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::*;

pub const CONTEXT: [u8; 32] = [1; 32];

pub fn rng(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

pub fn run(values: u64, word_bits: u8, weight: u64) -> Run {
    Run { values, word_bits, value_bits: 64, weight }
}

pub fn public(runs: &[Run], limit: u128) -> Statement {
    Statement::new(&Layout::new(&[runs.to_vec()], 0).unwrap(), Limits::Public(vec![limit])).unwrap()
}

pub fn reported(runs: &[Run], classes: &[u128]) -> Statement {
    let limits = Limits::Reported { classes: classes.to_vec(), further: Vec::new() };
    Statement::new(&Layout::new(&[runs.to_vec()], classes.len()).unwrap(), limits).unwrap()
}

pub fn values(count: u64, largest: i64, seed: u64) -> Vec<i64> {
    let mut rng = rng(seed);
    (0..count).map(|_| rng.random_range(-largest..=largest)).collect()
}

pub fn squares(runs: &[Run], values: &[i64]) -> u128 {
    let weights = runs.iter().flat_map(|run| std::iter::repeat_n(run.weight, run.values as usize));
    values
        .iter()
        .zip(weights)
        .map(|(value, weight)| (u128::from(value.unsigned_abs()) * u128::from(weight)).pow(2))
        .sum()
}

pub fn mask_words(seed: &Seed, row: &Row, words: &mut [u64]) {
    let mut stream = blake3::Hasher::new().update(seed).finalize_xof();
    stream.set_position(8 * row.first_value);
    stream.fill(bytemuck::cast_slice_mut(words));
}

pub fn read_all(layout: &Layout, source: &dyn Rows) -> Vec<i64> {
    let read = |row: Row| {
        let mut values = vec![0; row.len];
        source.read(&row, &mut values).unwrap();
        values
    };
    layout.rows().flat_map(read).collect()
}

/// Eight sites on a ring, each with four neighbours. The counted ones are those that have sent.
#[derive(Clone)]
pub struct Round {
    pub statement: Statement,
    pub sent: BTreeMap<u32, Sent>,
    /// With noise, the side that is opened. Only its words are kept.
    pub side: Option<Side>,
}

#[derive(Clone)]
pub struct Sent {
    /// The true integers, with the size report.
    pub plain: Vec<i64>,
    pub words: Vec<u64>,
    pub proven: Proven,
    pub pledge: Option<NoisePledge>,
}

pub const SITES: u32 = 8;
pub const ABSENT: u32 = 5;

pub fn are_neighbours(one: u32, other: u32) -> bool {
    [1, 2, SITES - 2, SITES - 1].contains(&one.abs_diff(other))
}

pub fn pair_seed(one: u32, other: u32) -> Seed {
    u128::from(1000 + one.min(other) * SITES + one.max(other)).to_le_bytes()
}

pub fn seeds(site: u32) -> Seeds {
    seeds_with(site, |_| true)
}

pub fn seeds_with(site: u32, is_known: impl Fn(u32) -> bool) -> Seeds {
    let own =
        Seeds::new(CONTEXT, site).with_self_mask([site as u8; 16]).with_report_mask([100 + site as u8; 16]);
    let others = (0..SITES).filter(|&other| are_neighbours(site, other) && is_known(other));
    others.fold(own, |seeds, other| seeds.with_pair_mask(other, pair_seed(site, other)))
}

/// Site 0 proves `values` honestly.
pub fn prove(statement: &Statement, class: Option<usize>, values: &dyn Rows) -> Result<Proven, ProveError> {
    let rng = &mut rng(99);
    Prover::prepare(statement, rng).prove(&seeds(0), class, values, rng)
}

pub fn upload<'a>(statement: &'a Statement, site: u32, proven: &'a Proven) -> Upload<'a> {
    Upload {
        statement,
        context: CONTEXT,
        ring_index: site,
        pledge: None,
        commitments: &proven.commitments,
        proof: &proven.proof,
    }
}

impl Round {
    pub fn new(statement: Statement) -> Self {
        Self { statement, sent: BTreeMap::new(), side: None }
    }

    /// All sites but one send what `update` gives them, and report the top class.
    pub fn honest(statement: Statement, update: impl Fn(u32) -> Vec<i64>) -> Self {
        let mut round = Self::new(statement);
        (0..SITES)
            .filter(|&site| site != ABSENT)
            .for_each(|site| round.send(site, update(site), &seeds(site)));
        round
    }

    pub fn layout(&self) -> &Layout {
        self.statement.layout()
    }

    /// The blindings come from `blinding_seeds`, and the masks from the site's true seeds.
    pub fn send(&mut self, site: u32, mut values: Vec<i64>, blinding_seeds: &Seeds) {
        let (rng, classes) = (&mut rng(site.into()), self.layout().classes());
        let proven =
            Prover::prepare(&self.statement, rng).prove(blinding_seeds, classes.checked_sub(1), &values, rng);
        values.extend((1..=classes).map(|class| i64::from(class == classes)));
        self.mask(site, values, proven.unwrap(), None);
    }

    pub fn mask(&mut self, site: u32, plain: Vec<i64>, proven: Proven, pledge: Option<NoisePledge>) {
        let (mut words, seeds) = (Vec::new(), seeds(site).on(self.side));
        for row in self.layout().rows() {
            let (mut values, mut stream) =
                (plain[row.first_value as usize..][..row.len].to_vec(), vec![0; row.len]);
            for mask in seeds.masks(self.layout(), row.index) {
                self.mask_words(mask.seed, &row, &mut stream);
                let apply =
                    if mask.is_added { i64::wrapping_add_unsigned } else { i64::wrapping_sub_unsigned };
                values.iter_mut().zip(&stream).for_each(|(value, &word)| *value = apply(*value, word));
            }
            words.extend(values.into_iter().map(|value| row.word(value)));
        }
        self.sent.insert(site, Sent { plain, words, proven, pledge });
    }

    fn mask_words(&self, seed: &Seed, row: &Row, words: &mut [u64]) {
        let mut both_sides = vec![0; 2 * row.len];
        mask_words(seed, row, &mut both_sides);
        words.copy_from_slice(&both_sides[self.side.unwrap_or(Side::Plus).words(row.len)]);
    }

    pub fn change_word(&mut self, site: u32, index: usize, by: i64) {
        let word = &mut self.sent.get_mut(&site).unwrap().words[index];
        *word = word.wrapping_add_signed(by);
    }

    pub fn upload(&self, site: u32) -> Upload<'_> {
        Upload { pledge: self.sent[&site].pledge, ..upload(&self.statement, site, &self.sent[&site].proven) }
    }

    pub fn total(&self) -> Total {
        let mut total = Total::new(self.layout(), CONTEXT).on(self.side);
        for verified in verify_batch(&Vec::from_iter(self.sent.keys().map(|&site| self.upload(site)))) {
            total.add(&verified.unwrap()).unwrap();
        }
        total
    }

    pub fn opened(&self, site: u32) -> Seeds {
        seeds_with(site, |other| !self.sent.contains_key(&other)).on(self.side)
    }

    pub fn all_opened(&self) -> Vec<Seeds> {
        self.sent.keys().map(|&site| self.opened(site)).collect()
    }

    /// The sum of the words, less the masks that unmasking opens. Its high bits are garbage.
    pub fn unmasked(&self) -> Vec<i64> {
        let mut sum = Vec::new();
        for row in self.layout().rows() {
            let (mut values, mut stream) = (vec![0u64; row.len], vec![0; row.len]);
            for (&site, sent) in &self.sent {
                let words = &sent.words[row.first_value as usize..];
                values.iter_mut().zip(words).for_each(|(value, &word)| *value = value.wrapping_add(word));
                for mask in self.opened(site).masks(self.layout(), row.index) {
                    self.mask_words(mask.seed, &row, &mut stream);
                    let undo = if mask.is_added { u64::wrapping_sub } else { u64::wrapping_add };
                    values.iter_mut().zip(&stream).for_each(|(value, &word)| *value = undo(*value, word));
                }
            }
            sum.extend(values.into_iter().map(u64::cast_signed));
        }
        sum
    }

    pub fn true_sum(&self) -> Vec<i64> {
        let add =
            |sum: Vec<i64>, plain: Vec<i64>| sum.iter().zip(plain).map(|(sum, value)| sum + value).collect();
        self.sent.values().map(|sent| sent.plain.clone()).reduce(add).unwrap()
    }

    /// What would be saved from these unmasked words.
    pub fn check(&self, words: Vec<i64>) -> Result<Vec<i64>, SumError> {
        let total = self.total();
        let checked = total.check(0..self.layout().row_count(), words, &self.all_opened(), &mut rng(7))?;
        assert!(total.checked_sum([checked.range()]).unwrap().counted().iter().eq(self.sent.keys()));
        Ok(read_all(self.layout(), &checked))
    }

    pub fn saved(&self) -> Result<Vec<i64>, SumError> {
        self.check(self.unmasked())
    }

    pub fn counted(&self) -> BTreeSet<u32> {
        self.sent.keys().copied().collect()
    }
}
