//! What uploads of fewer than 32 bits a parameter would cost. `journal/compact-steps.md` has the verdict.
//!
//! A narrower word is the present one less some bits. Dropping low bits costs accuracy. Dropping high bits costs the
//! promise that no sum wraps, and the room in which garbage shows.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use wardround_secagg::encoding::{Calibration, Encoding, Mean, Rounding, Terms, Verdict, Weights, ZeroModel};

const PARAMETERS: usize = 2_000_000;
const SITES: u32 = 200;
const WEIGHT: u32 = 1_000;

fn main() {
    let weights = Weights::of([WEIGHT; SITES as usize]);
    let encoding =
        |calibration| Encoding::new(&Terms::uniform([PARAMETERS], 4.0), calibration, weights).unwrap();
    let (wide, mut rng) = (Calibration::default(), StdRng::seed_from_u64(0));
    let shared: Vec<f32> = (0..PARAMETERS).map(|_| rng.sample(StandardNormal)).collect();
    let first = encoding(&wide);
    let Verdict::Good(Mean { next, .. }) = first.decode(sum(&uploads(&first, &shared), 0), weights, 15)
    else {
        panic!("the first round needs no calibration at this scale");
    };
    let uploads = uploads(&encoding(&next), &shared);
    let exact = signed(&sum(&uploads, 0));
    println!("bits  error without the low bits  words that wrap without the high bits");
    for dropped in [0, 4, 8, 12, 16] {
        let coarse = signed(&sum(&uploads, dropped));
        let error = norm(coarse.iter().zip(&exact).map(|(coarse, exact)| coarse - exact))
            / norm(exact.iter().copied());
        let wrapped = exact.iter().filter(|word| word.abs() >= 2f64.powi(31 - dropped as i32)).count();
        println!("{:4}  {error:26.1e}  {:36.4}%", 32 - dropped, 100.0 * wrapped as f64 / PARAMETERS as f64);
    }
}

fn uploads(encoding: &Encoding, shared: &[f32]) -> Vec<Vec<u32>> {
    let upload = |site: u32| {
        let mut rng = StdRng::seed_from_u64(u64::from(site) + 1);
        let update: Vec<_> = shared
            .iter()
            .map(|shared| 1e-3 * (0.6 * shared + 0.8 * rng.sample::<f32, _>(StandardNormal)))
            .collect();
        encoding
            .encode(
                update,
                &ZeroModel,
                WEIGHT,
                &[],
                &Rounding { seed: site, split_key: rng.random::<[u8; 32]>().into() },
            )
            .unwrap()
            .words
    };
    (0..SITES).map(upload).collect()
}

/// Each site first rounds its words to a multiple of `2^dropped`, at random so that the errors do not add up.
fn sum(uploads: &[Vec<u32>], dropped: u32) -> Vec<u32> {
    let (mut sum, mut rng, low_bits) =
        (vec![0u32; uploads[0].len()], StdRng::seed_from_u64(0), (1u32 << dropped) - 1);
    for (index, word) in uploads.iter().flat_map(|upload| upload.iter().enumerate()) {
        sum[index] = sum[index].wrapping_add(word.wrapping_add(rng.random::<u32>() & low_bits) & !low_bits);
    }
    sum
}

fn signed(sum: &[u32]) -> Vec<f64> {
    sum[..PARAMETERS].iter().map(|&word| f64::from(word as i32)).collect()
}

fn norm(values: impl Iterator<Item = f64>) -> f64 {
    values.map(|value| value * value).sum::<f64>().sqrt()
}
