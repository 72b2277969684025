//! Layouts and limits.

use super::round::{public, run};
use crate::*;

#[test]
fn rows_have_one_index_and_cover_every_value_once() {
    let parts = [
        vec![run(0, 9, 1), run(256, 10, 2), run(0, 9, 1), run(129, 11, 3)],
        vec![],
        vec![run(1, 12, 4), run(0, 9, 1)],
    ];
    let layout = Layout::new(&parts, 96).unwrap();
    let rows = Vec::from_iter(
        layout
            .rows()
            .map(|row| (row.run, row.first_value, row.len, row.word_bits, layout.part_of(row.index))),
    );
    let expected = [
        (1, 0, 128, 10, Some(0)),
        (1, 128, 128, 10, Some(0)),
        (3, 256, 128, 11, Some(0)),
        (3, 384, 1, 11, Some(0)),
        (4, 385, 1, 12, Some(2)),
        (6, 386, 96, 32, None),
    ];
    assert_eq!(rows, expected);
    assert_eq!((layout.parts(), layout.report_row()), (&[0..4, 4..4, 4..5][..], Some(5)));
}

#[test]
fn layouts_and_limits_that_the_proof_cannot_bound_are_refused() {
    let refusal = |run: Run| Layout::new(&[vec![run]], 0).unwrap_err();
    assert_eq!(refusal(run(1, 8, 0)), LayoutError::Weight(0));
    assert_eq!(refusal(run(1, 8, (1 << 62) + 1)), LayoutError::Weight(0));
    assert_eq!(refusal(run(1, 0, 1)), LayoutError::Bits(0));
    assert_eq!(refusal(Run { value_bits: 65, ..run(1, 8, 1) }), LayoutError::Bits(0));
    assert_eq!(refusal(run(Layout::MAX_VALUES + 1, 8, 1)), LayoutError::TooLarge);
    assert_eq!(Layout::new(&[vec![run(u64::MAX, 8, 1), run(2, 8, 1)]], 0), Err(LayoutError::TooLarge));
    assert_eq!(Layout::new(&[vec![run(1, 8, 1); Layout::MAX_ROWS]], 0), Err(LayoutError::TooLarge));
    assert_eq!(Layout::new(&[], 0), Err(LayoutError::Parts(0)));
    assert_eq!(Layout::new(&[vec![]], 129), Err(LayoutError::Classes(129)));

    let [plain, with_report] = [0, 2].map(|classes| Layout::new(&[vec![run(1, 8, 1)]], classes).unwrap());
    let reported = |classes: &[u128]| Limits::Reported { classes: classes.to_vec(), further: Vec::new() };
    assert_eq!(
        Statement::new(&plain, Limits::Noised { update: 1, noise: MAX_LIMIT + 1 }),
        Err(LimitsError::TooLarge)
    );
    assert_eq!(Statement::new(&with_report, reported(&[MAX_LIMIT + 1, 0])), Err(LimitsError::TooLarge));
    for (layout, limits) in [
        (&plain, reported(&[])),
        (&plain, Limits::Public(vec![1, 1])),
        (&with_report, Limits::Public(vec![1])),
        (&with_report, reported(&[1])),
    ] {
        assert_eq!(Statement::new(layout, limits), Err(LimitsError::Shape));
    }
}

#[test]
fn the_largest_layout_with_the_largest_limit_cannot_wrap_the_field() {
    let mut runs = vec![run(1, 8, 1); Layout::MAX_ROWS / 2];
    runs.push(run(Layout::MAX_VALUES - runs.len() as u64, 8, 1));
    let shape = public(&runs, MAX_LIMIT).shape(0, MAX_LIMIT);
    assert_eq!((shape.height, shape.columns), (Layout::MAX_ROWS, Layout::MAX_COLUMNS));
    assert!(
        (8.0 * shape.half_box() as f64).powi(2) * ((shape.height * shape.columns) as f64) < 2f64.powi(251)
    );
}
