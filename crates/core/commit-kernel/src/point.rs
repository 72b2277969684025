//! Addition on edwards25519 in extended coordinates, after Hisil, Wong, Carter and Dawson (ASIACRYPT 2008).
//! The formulas are complete, so they also double a point and add the identity.

use crate::field::{Entry, Field, Limbs, MOST_LANES};

/// One point in each lane.
#[derive(Clone, Copy)]
pub(crate) struct Point<F> {
    pub x: F,
    pub y: F,
    pub z: F,
    pub t: F,
}

pub(crate) const ZERO: Limbs = [0; 5];
pub(crate) const ONE: Limbs = [1, 0, 0, 0, 0];
const TWICE_D: Limbs = [0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff];

impl<F: Field> Point<F> {
    #[inline(always)]
    pub fn identity() -> Self {
        Self { x: F::constant(ZERO), y: F::constant(ONE), z: F::constant(ONE), t: F::constant(ZERO) }
    }

    /// Adds an entry to each lane in seven multiplications, or subtracts it where `negated` has the lane's bit.
    #[inline(always)]
    pub fn add_entries(&mut self, entries: &[&Entry; MOST_LANES], negated: u8) {
        let [mut plus, mut minus, dxy] = F::load_entries(entries);
        F::swap(&mut plus, &mut minus, negated);
        let c = F::mul(&self.t.factor(), &dxy);
        let a = F::mul(&self.y.sub(&self.x), &minus);
        let b = F::mul(&self.y.add(&self.x), &plus);
        let (mut f, mut g) = (self.z.sub(&c), self.z.add(&c));
        F::swap(&mut f, &mut g, negated);
        self.finish(&a, &b, &f, &g);
    }

    #[inline(always)]
    pub fn add(&mut self, other: &Self) {
        let a = F::mul(&self.y.sub(&self.x), &other.y.sub(&other.x));
        let b = F::mul(&self.y.add(&self.x), &other.y.add(&other.x));
        let twice_dt = F::mul(&other.t.factor(), &F::constant(TWICE_D).factor());
        let c = F::mul(&self.t.factor(), &twice_dt.factor());
        let d = F::mul(&self.z.add(&self.z), &other.z.factor());
        self.finish(&a, &b, &d.sub(&c), &d.add(&c));
    }

    /// Copies the lanes of `other` whose bits are set.
    #[inline(always)]
    pub fn take(&mut self, other: &Self, lanes: u8) {
        self.x = self.x.blend(&other.x, lanes);
        self.y = self.y.blend(&other.y, lanes);
        self.z = self.z.blend(&other.z, lanes);
        self.t = self.t.blend(&other.t, lanes);
    }

    #[inline(always)]
    fn finish(&mut self, a: &F, b: &F, f: &F::Factor, g: &F::Factor) {
        self.z = F::mul(f, g);
        let (e, h) = (b.sub(a), b.add(a));
        self.t = F::mul(&h, &e);
        self.x = F::mul(f, &e);
        self.y = F::mul(&h, g);
    }
}
