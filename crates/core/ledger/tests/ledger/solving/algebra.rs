//! Exact linear algebra on sums. A sum is a row, with each site's weight in its column.

use num_bigint::BigInt;

/// For each site, the sites that every combination of the sums has in the same proportion as it, itself included.
///
/// A combination keeps the proportion of two columns if each sum does. Otherwise two of the sums combine to one that has
/// one of the sites without the other. A site that is in no sum has none.
pub fn inseparable(sums: &[Vec<u32>], site: usize) -> Vec<usize> {
    let Some(first) = sums.iter().find(|sum| sum[site] > 0) else { return Vec::new() };
    let product = |one: u32, other: u32| u64::from(one) * u64::from(other);
    let keeps_proportion = |&other: &usize| {
        first[other] > 0
            && sums.iter().all(|sum| product(sum[site], first[other]) == product(sum[other], first[site]))
    };
    (0..first.len()).filter(keeps_proportion).collect()
}

/// The sites whose update is a combination of the sums, by Gauss-Jordan elimination without fractions.
pub fn solvable(sums: &[Vec<u32>]) -> Vec<usize> {
    let mut rows =
        Vec::from_iter(sums.iter().map(|sum| Vec::from_iter(sum.iter().map(|&it| BigInt::from(it)))));
    let mut divisor = BigInt::from(1);
    for at in 0..rows.len() {
        let pivot = rows[at].clone();
        let Some(column) = pivot.iter().position(|it| *it != BigInt::ZERO) else { continue };
        for (_, row) in rows.iter_mut().enumerate().filter(|(other, _)| *other != at) {
            let factor = row[column].clone();
            row.iter_mut()
                .zip(&pivot)
                .for_each(|(it, by)| *it = (&*it * &pivot[column] - &factor * by) / &divisor);
        }
        divisor = pivot[column].clone();
    }
    let only_site = |row: &Vec<BigInt>| {
        let sites = Vec::from_iter((0..row.len()).filter(|&site| row[site] != BigInt::ZERO));
        (sites.len() == 1).then(|| sites[0])
    };
    rows.iter().filter_map(only_site).collect()
}

#[test]
fn a_site_that_no_two_sums_show_is_found_from_three() {
    let sums =
        [vec![7, 5, 3, 0, 0, 0], vec![0, 0, 0, 2, 9, 4], vec![7, 5, 3, 2, 9, 4], vec![7, 5, 3, 2, 9, 0]];
    assert_eq!((inseparable(&sums[..3], 5), solvable(&sums[..3])), (vec![3, 4, 5], vec![]));
    assert_eq!(solvable(&sums[1..2]), [0; 0]);
    let three = [sums[0].clone(), sums[1].clone(), sums[3].clone()];
    assert_eq!((inseparable(&three, 5), solvable(&three)), (vec![5], vec![5]));
}

#[test]
fn another_weight_separates_a_site_although_the_same_sites_are_counted() {
    let sums = [vec![7, 5, 3], vec![14, 10, 6], vec![7, 5, 4]];
    assert_eq!((inseparable(&sums[..2], 0), inseparable(&sums, 0)), (vec![0, 1, 2], vec![0, 1]));
    assert_eq!(solvable(&sums), [2]);
}
