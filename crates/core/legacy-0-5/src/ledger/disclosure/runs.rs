//! A list that stores each run of equal items once.

use std::collections::BTreeMap;
use std::ops::{Index, Range};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Runs<T> {
    /// Each run's item, by the index at which the run begins.
    pub runs: BTreeMap<usize, T>,
    pub len: usize,
}

impl<T: Clone + PartialEq> Runs<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, item: T) {
        self.runs.insert(self.len, item);
        self.len += 1;
        self.join_with_previous(self.len - 1);
    }

    /// Gives the item a run of its own, until `Self::join_with_previous`.
    pub fn get_mut(&mut self, index: usize) -> &mut T {
        self.split_at(index + 1);
        self.tail_mut(index).next().expect("the index is in the list")
    }

    /// The item of each run that has some of these indices.
    pub fn distinct(&self, indices: Range<usize>) -> impl Iterator<Item = &T> {
        let first = indices.clone().next().map(|index| &self[index]);
        let later = self.runs.range(indices.start + 1..).take_while(move |(at, _)| **at < indices.end);
        first.into_iter().chain(later.map(|(_, item)| item))
    }

    /// Each run's item, from this index on.
    pub fn tail_mut(&mut self, index: usize) -> impl Iterator<Item = &mut T> {
        self.split_at(index);
        self.runs.range_mut(index..).map(|(_, item)| item)
    }

    /// Saves space if this item equals the one before it. The list stays the same.
    pub fn join_with_previous(&mut self, index: usize) {
        if index > 0 && self[index - 1] == self[index] {
            self.runs.remove(&index);
        }
    }

    fn split_at(&mut self, index: usize) {
        if index < self.len && !self.runs.contains_key(&index) {
            self.runs.insert(index, self[index].clone());
        }
    }
}

impl<T> Index<usize> for Runs<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        self.runs
            .range(..=index)
            .next_back()
            .filter(|_| index < self.len)
            .expect("the index is in the list")
            .1
    }
}

impl<T: Clone + PartialEq> FromIterator<T> for Runs<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut list = Self { runs: BTreeMap::new(), len: 0 };
        items.into_iter().for_each(|item| list.push(item));
        list
    }
}
