//! Named sums bypass weighting, clipping and noise.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_plan::{ClipNorm, NamedSum};

use crate::alliance::{Alliance, UNEVEN};
use crate::hostile::assert_safe;

#[test]
fn whole_numbers_are_summed_exactly_under_any_limit_while_the_weights_stand_still() {
    let rng = &mut StdRng::seed_from_u64(1);
    for limit in [1.0, 1e6, 1e15, 1e19, 1e30] {
        let mut alliance = Alliance::new(&UNEVEN, &[14], 1.0);
        alliance.terms.sums = [1, 0, 3000].map(|len| NamedSum { len, limit }).into();
        let mut value = || (limit.min(1e15) * rng.random_range(-1.0..1.0f64).powi(9)).round();
        alliance.sums =
            UNEVEN.map(|_| [1, 0, 3000].map(|len| (0..len).map(|_| value()).collect()).into()).into();
        let add = |a: Vec<f64>, b: Vec<f64>| a.iter().zip(b).map(|(a, b)| a + b).collect();
        let expected = alliance.sums.iter().map(|site| site.concat()).reduce(add).unwrap();
        assert!(alliance.run(2, |_, _| 0.0).sums.concat() == expected, "under {limit:e}");
        assert_safe(&alliance.encoding(), &UNEVEN);
        alliance.assert_accurate(0);
    }
}

#[test]
fn real_sums_are_unweighted_and_unclipped_even_with_every_value_at_the_limit() {
    let mut alliance = Alliance::new(&UNEVEN, &[14], 1.0);
    alliance.terms.clip_norm = ClipNorm::Fixed(1e-6);
    alliance.terms.sums = vec![NamedSum { len: 196, limit: 1e8 }, NamedSum { len: 14, limit: 1e6 }];
    alliance.sums.fill(vec![vec![-1e8; 196], vec![0.123_456_789_012; 14]]);
    let sums = alliance.run(1, |_, _| 0.1).sums;
    assert_eq!(sums[0], [-6e8; 196]);
    assert!(sums[1].iter().all(|it| (it - 6.0 * 0.123_456_789_012).abs() < 1e-10));
}
