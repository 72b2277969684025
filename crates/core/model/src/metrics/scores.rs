//! The scores behind the AUROC and the AUPRC: what a site sends of them, and what the sum of all sites' shows.
//!
//! A site sends a histogram for each class. That loses the order of the scores within a bin, so the pooled histograms
//! give a least and a greatest value for each area, and not the area itself. Equal scores have no order to lose, and a
//! model that knows nothing, or says only yes or no, gives little else. So a site also names its *ties*: the scores
//! that many of its records share.

use super::blur::resample;
use super::measurement::ByClass;
use super::own_areas::KeptScores;
use super::tally::Part;
use super::terms::CELL_WORDS;
use super::{blurred_areas, limbs};

/// The bins in the histogram of each class.
pub(super) const BINS: usize = 2048;
/// The total of each class, the two histograms, and the table of ties.
pub(super) const WORDS: usize = 2 * CELL_WORDS + 2 * BINS + TIE_SLOTS * SLOT_WORDS;

/// One site's scores. Its size is bounded, however many records there are.
#[derive(Clone, PartialEq)]
pub(super) struct Scores {
    bins: Vec<Bin>,
    pub kept: KeptScores,
}

/// The pooled scores.
pub(super) struct Areas {
    pub records: u64,
    pub classes: ByClass<Part<u64>>,
    /// The cells of the confusion matrix, if the model says only yes or no. The two areas then give them away.
    pub confusion: Vec<u64>,
    /// Both are `None` unless there are records of both classes.
    pub auroc: Option<Estimate>,
    pub auprc: Option<Estimate>,
}

/// The figure of the scores that were sent is within `error` of `value`, whatever their order within their bins.
#[derive(Clone, Copy)]
pub(super) struct Estimate {
    pub value: f64,
    pub error: f64,
    /// How much further the true figure can be, if the sites blurred their counts.
    pub blur: f64,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Bin {
    records: ByClass<u64>,
    /// The likeliest tie, by Boyer and Moore's majority vote, and how far it leads in that vote.
    score: f64,
    lead: u64,
    /// The records with that score, since it took the lead.
    tied: ByClass<u64>,
}

/// A tie goes in the slot that its hash picks. If two fall in one slot, both are lost, and the error is stated wider.
const TIE_SLOTS: usize = 128;
/// A 1, the score's bits, their hash, and the records of each class. The sum of a slot is read only if the hash fits.
const SLOT_WORDS: usize = 1 + SCORE_LIMBS + 1 + 2;
const SCORE_LIMBS: usize = 4;
/// A site names a score only if two records share it, and one in this many of a class. So no lone patient's is sent.
const RAREST_TIE: u64 = 64;

impl Scores {
    pub fn new() -> Self {
        Self { bins: vec![Bin::default(); BINS], kept: KeptScores::default() }
    }

    /// `score` is from 0 to 1.
    pub fn add(&mut self, score: f64, is_positive: bool) {
        // A score of -0.0 has other bits than 0.0, and would make a tie of its own.
        let (score, class) = (score.abs(), usize::from(!is_positive));
        self.kept.add(score, class);
        let bin = &mut self.bins[bin_of(score)];
        bin.records[class] += 1;
        if bin.lead == 0 && bin.score != score {
            (bin.score, bin.tied) = (score, [0, 0]);
        }
        if bin.score == score {
            bin.lead += 1;
            bin.tied[class] += 1;
        } else {
            bin.lead -= 1;
        }
    }

    pub fn totals(&self) -> ByClass<u64> {
        [0, 1].map(|class| self.bins.iter().map(|bin| bin.records[class]).sum())
    }

    /// Appends [`WORDS`] words, after resampling each class to its blurred total from an offset between 0 and 1.
    pub fn write(&self, blurred_totals: ByClass<u64>, offsets: ByClass<f64>, words: &mut Vec<u32>) {
        // Each bin becomes two cells: the records of its tie, and the others.
        let cells = [0, 1].map(|class| {
            let cells =
                self.bins.iter().flat_map(|bin| [bin.tied[class], bin.records[class] - bin.tied[class]]);
            Vec::from_iter(resample(&Vec::from_iter(cells), blurred_totals[class], offsets[class]))
        });
        blurred_totals.iter().for_each(|&total| limbs::write_cell(total, words));
        words.extend(cells.iter().flat_map(|cells| cells.chunks(2).map(|bin| (bin[0] + bin[1]) as u32)));

        let (totals, mut slots) = (self.totals(), vec![vec![0; SLOT_WORDS]; TIE_SLOTS]);
        for (index, Bin { score, tied, .. }) in self.bins.iter().enumerate() {
            let is_common = |class: usize| tied[class] > totals[class] / RAREST_TIE;
            if tied[0] + tied[1] >= 2 && (is_common(0) || is_common(1)) {
                let (slot, check) = slot_and_check(*score);
                slots[slot] = vec![1];
                limbs::write(&score.to_bits().into(), SCORE_LIMBS, &mut slots[slot]);
                slots[slot].extend([check, cells[0][2 * index] as u32, cells[1][2 * index] as u32]);
            }
        }
        words.extend(slots.concat());
    }
}

impl Areas {
    /// Reads the sum of so many sites' words. `None` if a bin has overflowed its word, which takes four billion records.
    pub fn read(mut words: &[u32], sites: u32) -> Option<Self> {
        let classes = [Part::read_cell(&mut words)?, Part::read_cell(&mut words)?];
        let totals = classes.map(|class| class.value);
        let histograms = [words.split_off(..BINS)?, words.split_off(..BINS)?];
        if histograms.map(|bins| bins.iter().copied().map(u64::from).sum::<u64>()) != totals {
            return None;
        }
        let mut ties = Vec::from_iter(words.chunks(SLOT_WORDS).filter_map(read_tie));
        ties.sort_by(|a, b| b.0.total_cmp(&a.0));

        let mut ranking = Ranking::default();
        let mut ties = ties.into_iter().peekable();
        for bin in (0..BINS).rev() {
            let in_bin = std::iter::from_fn(|| ties.next_if(|(score, _)| bin_of(*score) == bin));
            let records = histograms.map(|bins| f64::from(bins[bin]));
            ranking.add_bin(records, &Vec::from_iter(in_bin.map(|(_, tied)| tied)))?;
        }
        let [positives, negatives] = ranking.above;
        let estimate = |[least, most]: [f64; 2], likely: f64, divisor: f64, blur: f64| {
            let (value, error) = (likely / divisor, (most - likely).max(likely - least) / divisor);
            (positives > 0.0 && negatives > 0.0).then_some(Estimate { value, error, blur })
        };
        let [least_pairs, most_pairs] = ranking.ordered_pairs;
        let used = Vec::from_iter(
            (0..BINS).map(|bin| histograms.map(|bins| u64::from(bins[bin]))).filter(|&bin| bin != [0, 0]),
        );
        let blur = blurred_areas::errors(&used, sites);
        Some(Self {
            records: totals[0] + totals[1],
            classes,
            confusion: if used.len() == 2 { used.concat() } else { Vec::new() },
            auroc: estimate(
                ranking.ordered_pairs,
                (least_pairs + most_pairs) / 2.0,
                positives * negatives,
                blur[0],
            ),
            auprc: estimate(ranking.precisions, ranking.likely_precisions, positives, blur[1]),
        })
    }
}

/// The running sums of both areas, as the threshold is lowered a bin at a time. Each has a least and a greatest value.
///
/// Equal scores are treated as scikit-learn treats them: a tied pair counts half, and a tie passes the threshold as one.
#[derive(Default)]
struct Ranking {
    /// The records in the bins so far.
    above: ByClass<f64>,
    /// The pairs in which the positive record has a higher score than the negative one.
    ordered_pairs: [f64; 2],
    /// The sum, over the positive records, of the precision at each one's score.
    precisions: [f64; 2],
    /// The same if the records of each bin are in random order.
    likely_precisions: f64,
}

impl Ranking {
    /// `ties` are those of the bin, highest first. `None` if they have more records than it has, as only a forged sum can.
    fn add_bin(&mut self, [positives, negatives]: ByClass<f64>, ties: &[ByClass<f64>]) -> Option<()> {
        let [hits, false_alarms] = self.above;
        let tied = [0, 1].map(|class| ties.iter().map(|tie| tie[class]).sum::<f64>());
        // The place of these records within the bin is unknown.
        let (loose_positives, loose_negatives) = (positives - tied[0], negatives - tied[1]);
        if loose_positives < 0.0 || loose_negatives < 0.0 {
            return None;
        }
        let precision = |more_hits: f64, more_false_alarms: f64| {
            (hits + more_hits) / (hits + more_hits + false_alarms + more_false_alarms)
        };

        let (mut pairs, mut passed) = (negatives * hits, [0.0, 0.0]);
        for &[tied_positives, tied_negatives] in ties {
            pairs += tied_negatives * (passed[0] + tied_positives / 2.0);
            passed = [passed[0] + tied_positives, passed[1] + tied_negatives];
            if tied_positives > 0.0 {
                self.precisions[0] += tied_positives * precision(passed[0], passed[1] + loose_negatives);
                self.precisions[1] += tied_positives * precision(passed[0] + loose_positives, passed[1]);
                self.likely_precisions += tied_positives
                    * precision(passed[0] + loose_positives / 2.0, passed[1] + loose_negatives / 2.0);
            }
        }
        if loose_positives > 0.0 {
            // At worst they follow all the bin's negatives, one by one. The precision is concave in their number, so
            // the mean of its first and last value is no more than its mean.
            let worst = (precision(1.0, negatives) + precision(loose_positives, negatives)) / 2.0;
            self.precisions[0] += loose_positives * worst;
            self.precisions[1] += loose_positives * precision(positives, 0.0);
            self.likely_precisions += loose_positives * precision((positives + 1.0) / 2.0, negatives / 2.0);
        }
        self.ordered_pairs[0] += pairs;
        self.ordered_pairs[1] += pairs + (positives * negatives - tied[0] * tied[1]);
        self.above = [hits + positives, false_alarms + negatives];
        Some(())
    }
}

/// The bin of a probability: `floor(1024 * (1 + z / (|z| + 8)))`, where `z` is its logit, held within ±1000.
/// Bins of equal width would lump together the low scores that a rare disease gives nearly everyone.
fn bin_of(score: f64) -> usize {
    let logit = (score / (1.0 - score)).ln().clamp(-1000.0, 1000.0);
    ((1.0 + logit / (logit.abs() + 8.0)) * (BINS / 2) as f64) as usize
}

fn slot_and_check(score: f64) -> (usize, u32) {
    let [slot, a, b, c, d, ..] = blake3::derive_key("wardround tie v1", &score.to_le_bytes());
    (usize::from(slot) % TIE_SLOTS, u32::from_le_bytes([a, b, c, d]))
}

/// A slot's score and its records, if all the sites that wrote there named the same score.
fn read_tie(mut slot: &[u32]) -> Option<(f64, ByClass<f64>)> {
    let sites = *slot.split_off_first().filter(|&&sites| sites > 0)?;
    let score = f64::from_bits(u64::try_from(limbs::read(&mut slot, SCORE_LIMBS)? / sites).ok()?);
    let &[check, positives, negatives] = slot else { return None };
    let is_one_score = (0.0..=1.0).contains(&score) && check == slot_and_check(score).1.wrapping_mul(sites);
    is_one_score.then(|| (score, [positives, negatives].map(f64::from)))
}
