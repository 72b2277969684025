//! What secure aggregation costs: masking, dealing, and recovery as sites go absent.
//!
//! Run it with `cargo run --release -p wardround-secagg --example costs`.

use std::hint::black_box;
use std::time::Instant;

use rand::prelude::*;
use rayon::prelude::*;
use wardround_proofs::{Layout, Run};
use wardround_secagg::{
    ByHolderIndex, ByRingIndex, DealTerms, Dealer, Delivery, EncryptedShares, HolderIndex, LEAST_HOLDERS,
    Opened, Pass, Ring, RingIndex, Secret, Secrets, Unmasker, default_colluders, shares_tree, threshold,
};
use wardround_words::{Width, Words};

const CONTEXT: [u8; 32] = [1; 32];
const BINDING: [u8; 32] = [2; 32];
const UPDATE_WORDS: u64 = 20_000_000;
const WORD_BITS: u8 = 32;

fn main() {
    let mask_s = masking();
    steps();
    println!(
        "\nRecovery, on a ring sized for two thirds counted. The complete graph's time is masks x the time above.\n"
    );
    println!(
        "| sites | absent | neighbours | masks | rebuild s | strip s, all cores | complete graph: masks | core-s |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    for size in [100, 300, 1000, 3000] {
        let cohort = Cohort::new(size);
        for absent in [0, size / 10, size / 3] {
            recovery(&cohort, absent, mask_s);
        }
    }
}

/// Returns the seconds that one mask of a full-size update takes.
fn masking() -> f64 {
    let neighbours: Vec<_> =
        (1..=48).map(|ring_index| (RingIndex(ring_index), site(ring_index).mask_key())).collect();
    let masks = site(0).masks(&CONTEXT, RingIndex(0), &neighbours).expect("the keys are honest");
    let (layout, mut rows) = update();
    let masker = masks.masker(&layout);
    let apply = || rows.iter_mut().enumerate().for_each(|(row, words)| masker.apply(row, black_box(words)));
    let mask_s = best_s(apply) / masker.masks_on_values() as f64;
    println!("{:8.2} ms  one 80 MB mask: {:.1} GB/s", mask_s * 1e3, 0.08 / mask_s);
    mask_s
}

/// An update of 80 MB, as rows of zeros.
fn update() -> (Layout, Vec<Words>) {
    let run = Run { values: UPDATE_WORDS, word_bits: WORD_BITS, value_bits: 64, weight: 1 };
    let layout = Layout::new(&[vec![run]], 0).expect("the update is not too large");
    let width = Width::new(WORD_BITS).expect("the width is valid");
    let rows = layout.rows().map(|row| Words::zeros(width, row.len)).collect();
    (layout, rows)
}

fn steps() {
    let report = |what: &str, seconds: f64| println!("{:8.2} ms  {what}", seconds * 1e3);
    let committee: Vec<_> = (0..LEAST_HOLDERS).map(|holder_index| site(holder_index).share_key()).collect();
    let deal =
        || site(0).deal(&BINDING, &committee, threshold(LEAST_HOLDERS, 15)).expect("the keys are honest");
    let (terms, encrypted_shares) = deal();
    let bytes = postcard::to_stdvec(&encrypted_shares).expect("encrypted shares serialize");
    report("deal to 128 holders", best_s(deal));
    report("check that terms cover it", best_s(|| terms.covers(&shares_tree(&committee, &encrypted_shares))));
    let delivery = Delivery {
        ciphertext: encrypted_shares[HolderIndex(0)],
        path: shares_tree(&committee, &encrypted_shares).prove(0),
    };
    report(
        "check one ciphertext's proof",
        best_s(|| terms.delivers(HolderIndex(0), &committee[0], &delivery)),
    );
    report(
        "open one ciphertext",
        best_s(|| {
            site(0).open(
                &BINDING,
                &terms,
                HolderIndex(0),
                &encrypted_shares[HolderIndex(0)],
                Secret::SelfSeed,
            )
        }),
    );
    report(
        "encode and decode 3,000 deals",
        best_s(|| (0..3000).for_each(|_| round_trip(&encrypted_shares, &bytes))),
    );
    report("size a ring for 3,000 sites", best_s(|| Ring::for_cohort(black_box(3000), 2000, 30)));
}

fn round_trip(encrypted_shares: &[EncryptedShares], bytes: &[u8]) {
    let _ = black_box((
        postcard::to_stdvec(black_box(encrypted_shares)),
        postcard::from_bytes::<ByHolderIndex<EncryptedShares>>(bytes),
    ));
}

fn recovery(cohort: &Cohort, absent: u32, mask_s: f64) {
    let size = cohort.deals.len() as u32;
    let ring = Ring::for_cohort(size, size - size / 3, default_colluders(size));
    let passes = [Pass::Reports, Pass::Updates].map(|pass| (pass, cohort.release(pass, absent)));
    let unmasker = Unmasker { context: CONTEXT, ring, threshold: cohort.threshold, side: None };
    let one_core = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread starts");
    let unmask = |(pass, dealers): &(Pass, ByRingIndex<Dealer>)| {
        unmasker.unmask(*pass, dealers).expect("the dealers are honest")
    };
    let rebuild = || one_core.install(|| passes.iter().map(unmask).fold(Opened::default(), Opened::and));
    let (layout, mut sum) = update();
    let masker = rebuild().masker(&layout);
    let began = Instant::now();
    sum.par_iter_mut().enumerate().for_each(|(row, words)| masker.apply(row, words));
    let (strip_s, masks) = (began.elapsed().as_secs_f64(), masker.masks_on_values());
    let complete = (size - absent) * (1 + absent);
    println!(
        "| {size} | {absent} | {} | {masks} | {:.3} | {strip_s:.2} | {complete} | {:.1} |",
        ring.degree(),
        best_s(rebuild),
        f64::from(complete) * mask_s,
    );
}

struct Cohort {
    threshold: u32,
    deals: Vec<(DealTerms, ByHolderIndex<EncryptedShares>)>,
}

impl Cohort {
    fn new(size: u32) -> Self {
        let holders = size.min(LEAST_HOLDERS);
        let threshold = threshold(holders, default_colluders(size));
        let committee: Vec<_> = (0..holders).map(|holder_index| site(holder_index).share_key()).collect();
        let deal =
            |ring_index| site(ring_index).deal(&BINDING, &committee, threshold).expect("the keys are honest");
        Self { threshold, deals: (0..size).into_par_iter().map(deal).collect() }
    }

    fn release(&self, pass: Pass, absent: u32) -> ByRingIndex<Dealer> {
        let mut counted: Vec<_> =
            (0..self.deals.len() as u32).map(|ring_index| ring_index >= absent).collect();
        counted.shuffle(&mut StdRng::seed_from_u64(1));
        counted
            .into_par_iter()
            .enumerate()
            .map(|(ring_index, counted)| self.dealer(pass, ring_index, counted))
            .collect::<Vec<_>>()
            .into()
    }

    fn dealer(&self, pass: Pass, ring_index: usize, counted: bool) -> Dealer {
        let (terms, encrypted_shares) = &self.deals[ring_index];
        let open = |(holder_index, ciphertext): (HolderIndex, _)| {
            let share = site(holder_index.0).open(
                &BINDING,
                terms,
                holder_index,
                ciphertext,
                pass.secret(counted, None)?,
            );
            Some((holder_index, share.expect("the dealer is honest")))
        };
        let shares = encrypted_shares.indexed().take(self.threshold as usize).filter_map(open).collect();
        Dealer {
            mask_key: site(ring_index as u32).mask_key(),
            terms: *terms,
            binding: BINDING,
            counted,
            shares,
        }
    }
}

fn site(ring_index: u32) -> Secrets {
    Secrets::from_seed(StdRng::seed_from_u64(ring_index.into()).random())
}

/// The best of five runs, since other work on the machine only ever slows one down.
fn best_s<T>(mut work: impl FnMut() -> T) -> f64 {
    let once = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed().as_secs_f64()
    };
    (0..5).map(once).fold(f64::INFINITY, f64::min)
}
