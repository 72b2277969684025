//! A series of any length in bounded memory.

use serde::{Serialize, Serializer};

const MAX_POINTS: usize = 400;

/// Evenly spaced points, with the first and the last. When it is full, every other point goes.
#[derive(Clone)]
pub struct Thinned<T> {
    kept: Vec<T>,
    /// The last point, if it is not among `kept`.
    last: Option<T>,
    pushed: usize,
    stride: usize,
}

impl<T> Default for Thinned<T> {
    fn default() -> Self {
        Self { kept: Vec::new(), last: None, pushed: 0, stride: 1 }
    }
}

impl<T> Thinned<T> {
    pub fn push(&mut self, point: T) {
        if self.kept.len() == MAX_POINTS {
            self.kept = self.kept.drain(..).step_by(2).collect();
            self.stride *= 2;
        }
        self.last = Some(point);
        if self.pushed.is_multiple_of(self.stride) {
            self.kept.extend(self.last.take());
        }
        self.pushed += 1;
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.kept.iter().chain(&self.last)
    }
}

impl<T: Serialize> Serialize for Thinned<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_spans_the_whole_series_evenly_at_every_length() {
        let mut series = Thinned::default();
        for last in 0..5000 {
            series.push(last);
            let points: Vec<usize> = series.iter().copied().collect();
            assert_eq!((points[0], points[points.len() - 1]), (0, last));
            assert!((MAX_POINTS / 2).min(last) <= points.len() && points.len() <= MAX_POINTS + 1);
            assert!(series.kept.windows(2).all(|pair| pair[1] - pair[0] == series.stride));
        }
    }
}
