//! Addition on edwards25519 in extended coordinates, after Hisil, Wong, Carter and Dawson (ASIACRYPT 2008).
//! The formulas are complete, so they also double a point and add the identity.

use crate::field::{Entry, Field, Limbs, MOST_LANES};

/// One point in each lane. Its coordinates are terms.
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
        let [plus, minus, dxy] = F::load_entries(entries);
        let a = self.y.sub(&self.x).mul(&minus.blend(&plus, negated));
        let b = self.y.add(&self.x).mul(&plus.blend(&minus, negated));
        let c = self.t.factor().mul(&dxy);
        let (f, g) = (self.z.sub(&c), self.z.add(&c));
        self.finish(&a, &b, &f.blend(&g, negated), &g.blend(&f, negated));
    }

    #[inline(always)]
    pub fn add(&mut self, other: &Self) {
        let a = self.y.sub(&self.x).mul(&other.y.sub(&other.x));
        let b = self.y.add(&self.x).mul(&other.y.add(&other.x));
        let c = self.t.factor().mul(&other.t.factor().mul(&F::constant(TWICE_D)).factor());
        let d = self.z.add(&self.z).mul(&other.z.factor());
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
    fn finish(&mut self, a: &F, b: &F, f: &F, g: &F) {
        let (e, h) = (b.sub(a), b.add(a));
        self.x = f.mul(&e);
        self.y = h.mul(g);
        self.t = h.mul(&e);
        self.z = f.mul(g);
    }
}
