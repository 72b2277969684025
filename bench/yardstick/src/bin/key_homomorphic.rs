//! The kernel of a design that we did not build: one Ring-LWE mask for each site, as in ACORN (Bell et al., 2023).
//!
//! A site sends `a * s + e + 2^NOISE_BITS * x` modulo a prime, for public `a`, a short secret `s` and fresh noise `e`.
//! Such masks add up as their secrets do, so the coordinator strips one mask, whoever is absent. This measures time
//! and bytes, and checks one sum. It is not fit to hide anything: `journal/key-homomorphic-masks.md` has the verdict.

use std::hint::black_box;

use tfhe_ntt::prime::largest_prime_in_arithmetic_progression64;
use tfhe_ntt::prime64::Plan;
use wardround_yardstick::{WORDS, seconds};

/// At this degree a modulus of up to 54 bits keeps 128 bits of security (HomomorphicEncryption.org standard, 2018).
const DEGREE: usize = 2048;
const BLOCKS: usize = WORDS.div_ceil(DEGREE);
const SITES: u64 = 300;
/// Each site's noise has a deviation of 3.2, so that of the sum is 56. Half of this range is nine times as much.
const NOISE_BITS: u32 = 10;
const MODULUS_BITS: u32 = 32 + NOISE_BITS;

struct Scheme {
    plan: Plan,
    prime: u64,
}

fn main() {
    let step = 2 * DEGREE as u64;
    let prime =
        largest_prime_in_arithmetic_progression64(step, 1, 0, 1 << MODULUS_BITS).expect("there is one");
    let scheme = Scheme { plan: Plan::try_new(DEGREE, prime).expect("the prime suits the degree"), prime };
    scheme.check_a_sum();
    let secret = scheme.transformed(&secret(0));
    let whole = |work: &(dyn Fn(usize, &mut [u64]) + Sync)| {
        seconds(1, || {
            let mut values = vec![1; BLOCKS * DEGREE];
            move || {
                black_box(&mut values).chunks_mut(DEGREE).enumerate().for_each(|(at, block)| work(at, block))
            }
        })
    };
    let site_s = whole(&|block, values| scheme.hide(0, &secret, block, values));
    let strip_s = whole(&|block, values| scheme.reveal(&secret, block, values));
    let megabytes = (WORDS * MODULUS_BITS as usize / 8) as f64 / 1e6;
    println!(
        "one core masks an update in {site_s:.3} s and strips a sum in {strip_s:.3} s; an upload is {megabytes} MB"
    );
}

impl Scheme {
    fn hide(&self, site: u64, secret: &[u64], block: usize, values: &mut [u64]) {
        let noise = random(site + 1, block).map(|bits| binomial(bits, 21));
        for ((value, mask), noise) in values.iter_mut().zip(self.mask(secret, block)).zip(noise) {
            let scaled = self.reduce(u64::from(*value as u32) << NOISE_BITS);
            *value = self.reduce(self.reduce(scaled + mask) + self.lift(noise));
        }
    }

    fn reveal(&self, secret: &[u64], block: usize, sum: &mut [u64]) {
        for (value, mask) in sum.iter_mut().zip(self.mask(secret, block)) {
            let noisy = self.reduce(*value + self.prime - mask);
            *value = self.reduce(noisy + (1 << (NOISE_BITS - 1))) >> NOISE_BITS;
        }
    }

    /// The public polynomial is drawn already transformed, so a block costs one product and one inverse transform.
    fn mask(&self, secret: &[u64], block: usize) -> [u64; DEGREE] {
        let mut mask = random(0, block).map(|bits| self.reduce(bits >> (64 - MODULUS_BITS)));
        self.plan.mul_assign_normalize(&mut mask, secret);
        self.plan.inv(&mut mask);
        mask
    }

    fn transformed(&self, secret: &[i64; DEGREE]) -> [u64; DEGREE] {
        let mut secret = secret.map(|value| self.lift(value));
        self.plan.fwd(&mut secret);
        secret
    }

    fn lift(&self, small: i64) -> u64 {
        self.reduce(self.prime.wrapping_add_signed(small))
    }

    /// For values below twice the prime.
    fn reduce(&self, value: u64) -> u64 {
        value.min(value.wrapping_sub(self.prime))
    }

    fn check_a_sum(&self) {
        let (mut sum, mut secrets) = ([0; DEGREE], [0; DEGREE]);
        for site in 0..SITES {
            let mut upload = [site; DEGREE];
            self.hide(site, &self.transformed(&secret(site)), 0, &mut upload);
            sum.iter_mut().zip(upload).for_each(|(total, value)| *total = self.reduce(*total + value));
            secrets.iter_mut().zip(secret(site)).for_each(|(total, value)| *total += value);
        }
        self.reveal(&self.transformed(&secrets), 0, &mut sum);
        assert_eq!(sum, [(0..SITES).sum::<u64>(); DEGREE], "the masks add up as their secrets do");
    }
}

fn secret(site: u64) -> [i64; DEGREE] {
    random(site + 1, BLOCKS).map(|bits| binomial(bits, 1))
}

fn binomial(bits: u64, coins: u32) -> i64 {
    let heads = |bits: u64| i64::from((bits & ((1 << coins) - 1)).count_ones());
    heads(bits) - heads(bits >> 32)
}

/// The same cipher as our own masks use, so that the comparison is fair.
fn random(stream: u64, block: usize) -> [u64; DEGREE] {
    use aes::cipher::{BlockCipherEncrypt, KeyInit};
    let mut blocks: [aes::Block; DEGREE / 2] =
        std::array::from_fn(|index| ((block * DEGREE + index) as u128).to_le_bytes().into());
    aes::Aes128Enc::new(&u128::from(stream).to_le_bytes().into()).encrypt_blocks(&mut blocks);
    let (words, _) = aes::Block::slice_as_flattened(&blocks).as_chunks();
    std::array::from_fn(|index| u64::from_le_bytes(words[index]))
}
