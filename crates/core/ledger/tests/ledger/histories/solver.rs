//! Solves the sums that were opened on one model for a single site.

/// Whether the sums can be combined into nearly this site's update, at least by one other site that takes its own part off.
///
/// The rule lets a term be just under nine times the others together. They may be spread evenly, which gives the limit.
pub fn is_isolated(sums: &[Vec<f64>], site: usize) -> bool {
    let sites = sums.first().map_or(0, Vec::len);
    let unit = |site: usize| Vec::from_iter((0..sites).map(|at| f64::from(at == site)));
    (0..sites).filter(|&other| other != site).any(|other| {
        let mut basis = vec![unit(other)];
        for sum in sums {
            let rest = without(&basis, sum);
            // Less than this is the rounding of the words.
            if norm(&rest) > 1e-6 * norm(sum) {
                basis.push(rest.iter().map(|it| it / norm(&rest)).collect());
            }
        }
        let squared_sine = norm(&without(&basis, &unit(site))).powi(2);
        squared_sine * (1.0 + 81.0 * (sites - 2) as f64) < 0.999
    })
}

/// What is left of a vector beside an orthonormal basis.
fn without(basis: &[Vec<f64>], vector: &[f64]) -> Vec<f64> {
    basis.iter().fold(vector.to_vec(), |rest, row| {
        let along: f64 = rest.iter().zip(row).map(|(a, b)| a * b).sum();
        rest.iter().zip(row).map(|(a, b)| a - along * b).collect()
    })
}

fn norm(vector: &[f64]) -> f64 {
    vector.iter().map(|it| it * it).sum::<f64>().sqrt()
}
