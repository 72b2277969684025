//! Times each step of the encoding on one thread, beside its roofline.
//!
//! Usage: `encoding_costs [VALUES]`, which defaults to 50 million. A step's roofline is the measured time of the work that it
//! cannot avoid: reading and writing its bytes in memory, AES for its random bits, and BLAKE3.

use std::env;
use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand_distr::{Distribution, Normal};
use wardround_encoding::{
    Contribution, Encoding, Floats, IdleRows, Mean, Trained, compact, width_of, words_of,
};
use wardround_plan::{LIFT, Levels, Plan, Size, Terms, Weights};
use wardround_proofs::{Row, Rows};
use wardround_words::{Sign, Stream, Words};

const WEIGHTS: [u32; 12] = [100; 12];
const MASKS: usize = 12;

fn main() -> Result<(), Box<dyn Error>> {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let len: usize = env::args().nth(1).map_or(Ok(50_000_000), |it| it.parse())?;
    let draws = |seed, normal: Normal<f32>| {
        vec![Vec::from_iter(normal.sample_iter(StdRng::seed_from_u64(seed)).take(len))]
    };
    let (update, base) = (draws(1, Normal::new(0.0, 3e-4)?), draws(2, Normal::new(0.0, 0.02)?));
    let levels = Levels { pieces: vec![Size::at_least(2e-4 * LIFT); len], extra_bits: 0 };
    let plan = Plan { words: wardround_plan::Words::Forecast(levels), ..Plan::default() };
    let terms = Terms { row_lens: vec![768], ..Terms::uniform([len], 1.0) };
    let encoding = Encoding::new(&terms, &plan, Weights::of(WEIGHTS))?;
    let rows = Vec::from_iter(encoding.layout().value_rows().map(|index| encoding.layout().row(index)));
    let word = f64::from(rows[0].word_bits) / 8.0;

    let Machine { memory, aes, hash } = Machine::measure(&update[0]);
    println!("{len} values in words of {} bits", rows[0].word_bits);
    println!("nanoseconds a byte: memory {memory:.3}, AES {aes:.3}, BLAKE3 {hash:.3}\n");
    println!("{:<32}{:>10}{:>10}", "nanoseconds a value", "measured", "roofline");
    let report = |name: &str, roofline: f64, work: &mut dyn FnMut()| {
        println!("{name:<32}{:>10.2}{roofline:>10.2}", nanoseconds(work) / len as f64);
    };

    let contribution =
        Contribution { trained: Trained { update: &update, base: &base }, sums: &[], weight: 100, seed: 0 };
    let survey = || encoding.survey(contribution.trained, 0).expect("the update is valid");
    report("survey and hash the update", 8.0 * memory + 4.0 * hash, &mut || _ = black_box(survey()));
    let turn = || {
        let (surveyed, mut own) = (survey(), update.clone());
        let start = Instant::now();
        let prepared =
            encoding.prepare(surveyed, &base, |tensor| Floats::Single(std::mem::take(&mut own[tensor])));
        (start.elapsed(), prepared.is_ok())
    };
    let turning = (0..3).map(|_| turn().0).min().unwrap_or_default().as_nanos() as f64 / len as f64;
    println!("{:<32}{turning:>10.2}{:>10.2}", "add noise and turn", 12.0 * memory + 4.0 * aes);
    let (upload, mut integers) = (encoding.encode(contribution)?, vec![0; encoding.layout().columns()]);
    report("take the samples", 0.0, &mut || _ = black_box(upload.samples(&[0; 32])));
    let mut narrow = vec![0; integers.len()];
    report("make the integers", 4.0 * (memory + aes), &mut || {
        rows.iter().for_each(|row| _ = upload.read_narrow(row, black_box(&mut narrow[..row.len])));
    });
    report("pack them", word * memory, &mut || {
        rows.iter().for_each(|row| _ = black_box(Words::from_signed(width_of(row), &integers[..row.len])));
    });
    let words = rows.iter().map(|row| words_of(&upload, row)).collect::<Result<Vec<_>, _>>()?;
    let mut total = words.clone();
    let masks = Vec::from_iter(
        (0..MASKS).map(|it| (Stream::new(&[it as u8; 16]), [Sign::Plus, Sign::Minus][it % 2])),
    );
    report("apply twelve masks", word * (memory + MASKS as f64 * aes), &mut || {
        total.iter_mut().enumerate().for_each(|(row, words)| words.mask(&masks, row, 0));
    });
    report("add an upload", 2.0 * word * memory, &mut || {
        total.iter_mut().zip(&words).for_each(|(sum, it)| sum.add(it))
    });

    let sum = |row: &Row, integers: &mut [i64]| {
        words[row.index].read_signed(0, integers);
        Ok(())
    };
    report("unpack the sum", word * memory, &mut || {
        rows.iter().for_each(|row| _ = sum(row, black_box(&mut integers[..row.len])))
    });
    let mean = encoding.mean(Weights::of(WEIGHTS), &sum, IdleRows::Cleared);
    report("unpack it and turn it back", word * memory, &mut || {
        (0..encoding.strips()).for_each(|strip| _ = mean.read(strip, &mut |_, _, mean| _ = black_box(mean)));
    });
    let (mut piece, mut bytes) = (vec![0.0; 4096], Vec::new());
    report("round a compact step", 5.5 * memory, &mut || {
        bytes.clear();
        for values in update[0].chunks(piece.len()) {
            piece.iter_mut().zip(values).for_each(|(it, &value)| *it = value.into());
            compact::round(&mut piece[..values.len()], 9e-4, &mut bytes);
        }
    });
    report("read it", 1.5 * memory, &mut || {
        let mut rest = &bytes[..];
        update[0]
            .chunks(piece.len())
            .for_each(|it| _ = compact::read(&mut rest, black_box(&mut piece[..it.len()])));
    });
    Ok(())
}

/// Nanoseconds for one byte on one thread.
struct Machine {
    memory: f64,
    aes: f64,
    hash: f64,
}

impl Machine {
    fn measure(values: &[f32]) -> Self {
        const BYTES: usize = 1 << 14;
        let (stream, mut room) = (Stream::new(&[0; 16]), Vec::new());
        let read = || black_box(black_box(values).iter().fold(0, |all, value| all ^ value.to_bits()));
        Self {
            memory: nanoseconds(&mut || _ = read()) / size_of_val(values) as f64,
            aes: nanoseconds(&mut || _ = black_box(stream.words(0, 0, BYTES / 4, &mut room))) / BYTES as f64,
            hash: nanoseconds(&mut || _ = black_box(blake3::hash(black_box(&room)))) / BYTES as f64,
        }
    }
}

/// The least time of at least five runs, and of as many as fit in half a second.
fn nanoseconds(work: &mut dyn FnMut()) -> f64 {
    let (began, mut times) = (Instant::now(), Vec::new());
    while times.len() < 5 || began.elapsed().as_millis() < 500 {
        let start = Instant::now();
        work();
        times.push(start.elapsed().as_nanos() as f64);
    }
    times.into_iter().fold(f64::INFINITY, f64::min)
}
