//! How far the sites' blur can move the AUROC and the AUPRC.
//!
//! A site gives each class another total, by dropping or repeating records. That changes its share of the class, and which
//! of its records count. Both effects follow from each record's *influence*: how much an area changes if it counts once more.
//! The draws of all sites could conspire to move an area by a tenth however many sites there are, so a strict bound would be
//! useless. This one is [`DEVIATIONS`] standard deviations, for sites that differ as much as the pooled scores allow.

use super::measurement::ByClass;

const DEVIATIONS: f64 = 3.5;

/// The errors of the AUROC and of the AUPRC. `bins` are those that hold any records, from the lowest scores up.
pub(super) fn errors(bins: &[ByClass<u64>], sites: u32) -> [f64; 2] {
    let bins = Vec::from_iter(bins.iter().map(|bin| bin.map(|records| records as f64)));
    let totals = [0, 1].map(|class| bins.iter().map(|bin| bin[class]).sum::<f64>());
    // Among few positive records, one that was dropped may have had a far higher precision than any that is left.
    let least_ranges = [[0.0, 0.0], [2.0 / totals[0], 0.0]];
    let influences = [on_auroc(&bins, totals), on_auprc(&bins, totals)];
    [0, 1].map(|area| {
        let influences = &influences[area];
        let of_class = |class: usize| {
            let own = || influences.iter().map(move |influence| influence[class]);
            let squares: f64 =
                own().zip(&bins).map(|(influence, bin)| influence * influence * bin[class]).sum();
            let range = own().fold(f64::MIN, f64::max) - own().fold(f64::MAX, f64::min);
            let range = range.max(least_ranges[area][class]);
            // A site's error from dropping records at even intervals lies within one such range.
            variance_per_record(totals[class] / f64::from(sites)) * squares
                + f64::from(sites) * range * range / 4.0
        };
        DEVIATIONS * (of_class(0) + of_class(1)).sqrt()
    })
}

/// The variance of the blur of a count, over that count.
fn variance_per_record(count: f64) -> f64 {
    let reach = (count.sqrt() + 2.0).min(count.max(1.0));
    reach * (reach + 1.0) / 3.0 / count.max(1.0)
}

/// The influence of a record in each bin. It depends on the share of the other class that it is ranked rightly against.
fn on_auroc(bins: &[ByClass<f64>], [positives, negatives]: ByClass<f64>) -> Vec<ByClass<f64>> {
    let mut below = [0.0; 2];
    let shares = Vec::from_iter(bins.iter().map(|bin| {
        let shares = [(below[1] + bin[1] / 2.0) / negatives, 1.0 - (below[0] + bin[0] / 2.0) / positives];
        below = [below[0] + bin[0], below[1] + bin[1]];
        shares
    }));
    let auroc = shares.iter().zip(bins).map(|(share, bin)| share[0] * bin[0]).sum::<f64>() / positives;
    shares.iter().map(|share| [(share[0] - auroc) / positives, (share[1] - auroc) / negatives]).collect()
}

/// The same for the AUPRC. A record changes the precision at each positive one in its bin or below, and a positive record
/// adds its own.
fn on_auprc(bins: &[ByClass<f64>], totals @ [positives, _]: ByClass<f64>) -> Vec<ByClass<f64>> {
    let (mut from_here_up, mut changes, mut auprc) = (totals, [0.0; 2], 0.0);
    let sums = Vec::from_iter(bins.iter().map(|bin| {
        let ([hits, false_alarms], alarms) = (from_here_up, from_here_up[0] + from_here_up[1]);
        changes[0] += bin[0] * false_alarms / (alarms * alarms);
        changes[1] -= bin[0] * hits / (alarms * alarms);
        auprc += bin[0] * hits / alarms / positives;
        from_here_up = [hits - bin[0], false_alarms - bin[1]];
        [changes[0] + hits / alarms, changes[1]]
    }));
    sums.iter().map(|sum| [(sum[0] - auprc) / positives, sum[1] / positives]).collect()
}
