//! Encodes the updates that `bench/turning_bits.py` writes to its input, and prints each version's bits and worst error.
//!
//! The first line of the input is a [`Shapes`] in JSON. Each version then has the model and each site's update, in float32.

#[path = "../tests/turning/study.rs"]
mod study;

use std::error::Error;
use std::io::{self, BufRead};

use serde::Deserialize;
use wardround_encoding::{Floats, compact};
use wardround_plan::Terms;

use crate::study::{Study, Training};

#[derive(Deserialize)]
struct Shapes {
    lengths: Vec<usize>,
    row_lens: Vec<usize>,
    weights: Vec<u32>,
    versions: u64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let (mut input, mut line) = (io::stdin().lock(), String::new());
    input.read_line(&mut line)?;
    let Shapes { lengths, row_lens, weights, versions } = serde_json::from_str(&line)?;
    let mut studies = [0.001, 0.1].map(|precision| {
        Study::new(Terms {
            precision,
            row_lens: row_lens.clone(),
            ..Terms::uniform(lengths.iter().copied(), 1.0)
        })
    });
    let values: usize = lengths.iter().sum();
    let unturned = values - studies[0].cut.tensors().map(|it| lengths[it.0]).sum::<usize>();
    println!(
        "{values} values in {} pieces, and {unturned} of them in 64 bits",
        studies[0].cut.pieces().len()
    );

    for version in 1..=versions {
        let (base, mut training) =
            (tensors(&mut input, &lengths)?, Training::new(&studies[0].terms, version));
        for &weight in &weights {
            training.add(&studies[0], &base, tensors(&mut input, &lengths)?, weight, Floats::Single);
        }
        for study in &mut studies {
            let (mut saved, precision) = (study.save(&training), study.terms.precision);
            let (of_upload, mut step) = (training.worst_error(&saved.mean), Vec::new());
            for (mean, &error) in saved.mean.iter_mut().zip(&saved.accepted.download_errors) {
                if error > 0.0 {
                    compact::round(mean, error, &mut step);
                }
            }
            println!(
                "version {version}, precision {precision}: {:.2} bits up, {:.2} down, error {:.2} then {:.2} of it, {:?}",
                saved.bits as f64 / values as f64,
                (8 * step.len() + 32 * unturned) as f64 / values as f64,
                of_upload / precision,
                training.worst_error(&saved.mean) / precision,
                saved.attempts,
            );
        }
    }
    Ok(())
}

fn tensors(input: &mut impl BufRead, lengths: &[usize]) -> io::Result<Vec<Vec<f32>>> {
    let read = |&len: &usize| {
        let mut bytes = vec![[0; 4]; len];
        input.read_exact(bytes.as_flattened_mut())?;
        Ok(bytes.into_iter().map(f32::from_le_bytes).collect())
    };
    lengths.iter().map(read).collect()
}
