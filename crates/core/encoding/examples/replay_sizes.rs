//! Plays the forecast on the sizes that real trainings had, and prints the repeats and the bits of each.
//!
//! Usage: `replay_sizes PRECISION MAX_ABS_UPDATE FILE...`, where each file is a [`Training`] in JSON. Small models are
//! forecast too, and all weights are taken to be zero, so that no error is excused as the model's own rounding.

use std::error::Error;
use std::{env, fs};

use serde::Deserialize;
use wardround_encoding::{Encoding, MARK_WIDTH, Repeat, Review};
use wardround_plan::classes::{Classes, TOP_CLASS, root};
use wardround_plan::{Forecast, LIFT, PieceSize, Terms, Weights};
use wardround_words::Words;

#[derive(Deserialize)]
struct Training {
    sites: u32,
    lengths: Vec<usize>,
    rounds: Vec<Round>,
}

#[derive(Deserialize)]
struct Round {
    counted: u32,
    /// The counted share of the weight.
    share: f64,
    /// The median norm of the sites' whole updates.
    median: f64,
    /// The L2 norm and the largest magnitude of each tensor's weighted mean.
    norms: Vec<f64>,
    peaks: Vec<f64>,
}

const TOTAL_WEIGHT: u32 = 1_000_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, precision, limit, files @ ..] = &Vec::from_iter(env::args())[..] else {
        return Err("usage: replay_sizes PRECISION MAX_ABS_UPDATE FILE...".into());
    };
    let (mut versions, mut all_repeats, mut first_repeats, mut all_bits) = (0, 0, 0, 0.0);
    for file in files {
        let Training { sites, lengths, rounds } = serde_json::from_slice(&fs::read(file)?)?;
        let terms = Terms {
            precision: precision.parse()?,
            small_model: 0,
            ..Terms::uniform(lengths, limit.parse()?)
        };
        let cohort = Weights { sites, total: TOTAL_WEIGHT.into(), heaviest: TOTAL_WEIGHT.div_ceil(sites) };
        let (mut forecast, mut repeats, mut bits) = (Forecast::default(), Vec::new(), 0.0);
        for (version, round) in (1..).zip(&rounds) {
            forecast = loop {
                let encoding = Encoding::new(&terms, &forecast.plan, cohort)?;
                bits += if version > 1 { mean_width(&terms, &encoding) } else { 0.0 };
                match attempt(&terms, &encoding, &forecast, round) {
                    Ok(next) => break next,
                    Err(repeat) => {
                        repeats.push((version, repeat.cause));
                        forecast = repeat.next;
                    }
                }
            };
        }
        println!("{file}: {:.1} bits, {repeats:?}", bits / (rounds.len() - 1) as f64);
        first_repeats += repeats.iter().filter(|(version, _)| *version == 1).count();
        (versions, all_repeats, all_bits) =
            (versions + rounds.len(), all_repeats + repeats.len(), all_bits + bits);
    }
    let (share, bits) =
        (100.0 * all_repeats as f64 / versions as f64, all_bits / (versions - files.len()) as f64);
    println!(
        "{versions} versions, {all_repeats} repeats ({share:.2}%), {first_repeats} in first rounds, {bits:.1} bits after those"
    );
    Ok(())
}

/// Of the tensors that are forecast.
fn mean_width(terms: &Terms, encoding: &Encoding) -> f64 {
    let large = || terms.tensors.iter().enumerate().filter(|(_, extent)| extent.len > 1024);
    let bits: usize =
        large().map(|(tensor, extent)| extent.len * encoding.unit_and_width(tensor).1.bits()).sum();
    bits as f64 / large().map(|(_, extent)| extent.len).sum::<usize>() as f64
}

fn attempt(
    terms: &Terms,
    encoding: &Encoding,
    forecast: &Forecast,
    round: &Round,
) -> Result<Forecast, Repeat> {
    let classes = Classes { top: terms.default_limit * root(terms.tensors.iter().map(|it| it.len).sum()) };
    let mut reports = [0; TOP_CLASS as usize + 1];
    reports[usize::from(classes.of(round.median))] = round.counted.into();
    let weights =
        vec![(round.share * f64::from(TOTAL_WEIGHT / round.counted)) as u32; round.counted as usize];
    let opening = match encoding.review(forecast, &reports, &weights, 1) {
        Review::Open(opening) => opening,
        Review::Repeat(repeat) => return Err(repeat),
        other => panic!("equal sites gave {other:?}"),
    };
    let mut sizes = Vec::new();
    for (tensor, (&norm, &peak)) in round.norms.iter().zip(&round.peaks).enumerate() {
        let (unit, width) = encoding.unit_and_width(tensor);
        if round.share * peak / unit + f64::from(round.counted).sqrt() >= 2f64.powi(width.bits() as i32 - 1) {
            return Err(opening.wrapped());
        }
        sizes.push(PieceSize { tensor: tensor as u32, norm: norm * LIFT, peak: peak * LIFT });
    }
    let zeros = |_, _, values: &mut [f64]| values.fill(0.0);
    Ok(opening.judge(&sizes, &Words::zeros(MARK_WIDTH, sizes.len()), &zeros, &[])?.next)
}
