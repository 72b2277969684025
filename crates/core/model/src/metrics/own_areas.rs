//! A site's own AUROC and AUPRC, for its vote. They come from the scores themselves, since the bins that are sent cannot
//! tell two models apart whose scores lie close together.

use super::measurement::ByClass;

/// The first scores of each class. A site with more than these has them stand for the rest.
#[derive(Clone, Default, PartialEq)]
pub(super) struct KeptScores(ByClass<Vec<f64>>);

const MOST_OF_A_CLASS: usize = 1 << 20;

impl KeptScores {
    pub fn add(&mut self, score: f64, class: usize) {
        if self.0[class].len() < MOST_OF_A_CLASS {
            self.0[class].push(score);
        }
    }

    /// The AUROC and the AUPRC, with ties as in scikit-learn. `None` unless the site has records of both classes.
    pub fn areas(&self, totals: ByClass<u64>) -> Option<[f64; 2]> {
        let [positives, negatives] = self.0.each_ref().map(|scores| scores.len() as f64);
        let labelled = |class: usize| self.0[class].iter().map(move |&score| (score, class));
        let mut records = Vec::from_iter(labelled(0).chain(labelled(1)));
        records.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
        let weights = [totals[0] as f64 / positives, totals[1] as f64 / negatives];
        let (mut hits, mut false_alarms, mut pairs, mut precisions) = (0.0, 0.0, 0.0, 0.0);
        for tie in records.chunk_by(|a, b| a.0 == b.0) {
            let [new_hits, new_false_alarms] =
                [0, 1].map(|class| tie.iter().filter(|it| it.1 == class).count() as f64);
            pairs += new_false_alarms * (hits + new_hits / 2.0);
            (hits, false_alarms) = (hits + new_hits, false_alarms + new_false_alarms);
            precisions += new_hits * hits * weights[0] / (hits * weights[0] + false_alarms * weights[1]);
        }
        (positives * negatives > 0.0).then(|| [pairs / (positives * negatives), precisions / positives])
    }
}
