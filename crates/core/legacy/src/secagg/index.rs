//! The two numbers that a site may have in a round, and lists that only one of them can index.
//!
//! A share belongs to one dealer and one holder, so much code handles both numbers at once. They are different types so
//! that the compiler notices when they are swapped. Each is serialized as a plain `u32`, and each list as a plain list.

use std::fmt;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut, Index, IndexMut};

use serde::{Deserialize, Serialize};

/// A site's position in the cohort, from 0, which is also its position on the [`Ring`](crate::secagg::Ring).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RingIndex(pub u32);

/// A holder's position in the committee, from 0. Its shares are the dealers' polynomials at this number plus one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct HolderIndex(pub u32);

/// One value for each site of the cohort.
pub type ByRingIndex<T> = Indexed<RingIndex, T>;

/// One value for each holder of the committee.
pub type ByHolderIndex<T> = Indexed<HolderIndex, T>;

/// A `Vec<T>` that is indexed by `I`, and not by `usize`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Indexed<I, T>(Vec<T>, #[serde(skip)] PhantomData<I>);

/// A type that can index an `Indexed` list.
pub trait ListIndex: Copy {
    /// Every index, from 0 upwards, to be zipped with a list.
    fn all() -> impl Iterator<Item = Self> + Clone;

    /// The same position in a plain slice.
    fn position(self) -> usize;
}

macro_rules! list_index {
    ($index:ident) => {
        impl ListIndex for $index {
            fn all() -> impl Iterator<Item = Self> + Clone {
                (0..).map(Self)
            }

            fn position(self) -> usize {
                self.0 as usize
            }
        }

        impl $index {
            /// The bytes that stand for this index when a key or a commitment is derived.
            pub fn to_le_bytes(self) -> [u8; 4] {
                self.0.to_le_bytes()
            }
        }

        /// The number of its leaf in a Merkle tree over the list.
        impl From<$index> for u64 {
            fn from(index: $index) -> Self {
                index.0.into()
            }
        }

        impl fmt::Display for $index {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

list_index!(RingIndex);
list_index!(HolderIndex);

impl<I: ListIndex, T> Indexed<I, T> {
    /// The value at this index, if the list is that long. Use it for an index that a site or a node sent.
    pub fn get(&self, index: I) -> Option<&T> {
        self.0.get(index.position())
    }

    /// Each value with its index.
    pub fn indexed(&self) -> impl Iterator<Item = (I, &T)> + Clone {
        I::all().zip(&self.0)
    }

    /// The indices of the values that `is_wanted` accepts.
    pub fn indices_where(&self, mut is_wanted: impl FnMut(&T) -> bool) -> impl Iterator<Item = I> {
        self.indexed().filter_map(move |(index, value)| is_wanted(value).then_some(index))
    }
}

impl<I: ListIndex, T> Index<I> for Indexed<I, T> {
    type Output = T;

    fn index(&self, index: I) -> &T {
        &self.0[index.position()]
    }
}

impl<I: ListIndex, T> IndexMut<I> for Indexed<I, T> {
    fn index_mut(&mut self, index: I) -> &mut T {
        &mut self.0[index.position()]
    }
}

impl<I, T> Deref for Indexed<I, T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        &self.0
    }
}

impl<I, T> DerefMut for Indexed<I, T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        &mut self.0
    }
}

impl<I, T> Default for Indexed<I, T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<I, T> From<Vec<T>> for Indexed<I, T> {
    fn from(values: Vec<T>) -> Self {
        Self(values, PhantomData)
    }
}

impl<I, T> FromIterator<T> for Indexed<I, T> {
    fn from_iter<Values: IntoIterator<Item = T>>(values: Values) -> Self {
        Vec::from_iter(values).into()
    }
}

impl<I, T> IntoIterator for Indexed<I, T> {
    type Item = T;
    type IntoIter = std::vec::IntoIter<T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<'a, I, T> IntoIterator for &'a Indexed<I, T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}
