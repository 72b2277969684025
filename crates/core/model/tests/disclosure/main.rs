//! Which pooled figures are hidden, and that the others stay exact.

mod open_bugs;
mod random_tables;
mod round;
mod solver;

use rand::prelude::*;
use rand_distr::StandardNormal;
use serde_json::{Value, json};
use wardround_model::{Evaluation, Figure, MetricKind, MetricTerms, Metrics, Pooling};

use self::round::{CENSUS, Reports, Round, column, histogram, sum, with_modes};

const TRAINING: Round = Round { exact: false, ..CENSUS };

fn shown(round: Round, reports: Reports) -> Option<Figure> {
    round.pool(&[reports]).named["0"].clone()
}

fn cells(round: Round, shape: &[u32], by_site: &[Vec<u64>]) -> Value {
    json!(shown(round, histogram(shape, by_site)))["histogram"]["counts"].clone()
}

/// A site's loss, and its number of records with each score and class.
type Scored<'a> = (f64, &'a [(usize, f64, bool)]);

fn scored(sites: &[Scored]) -> Metrics {
    let site = |&(loss, groups): &Scored| {
        let scores =
            Vec::from_iter(groups.iter().flat_map(|&(records, score, class)| vec![(score, class); records]));
        Evaluation::new(scores.len() as u64, Some(loss)).unwrap().with_scores(scores).unwrap()
    };
    CENSUS.pool_sites(
        &MetricTerms { exact: true, ..Default::default() },
        &Vec::from_iter(sites.iter().map(site)),
    )
}

#[test]
fn a_count_is_shown_from_the_least_cell_on() {
    for least_cell in [5, 11] {
        let count =
            |count: u32| shown(Round { least_cell, ..CENSUS }, sum(&[1.0, 1.0, f64::from(count - 2)]));
        assert_eq!(
            (count(least_cell - 1), count(least_cell)),
            (None, Some(Figure::Sum { value: least_cell.into() }))
        );
    }
    assert_eq!(shown(CENSUS, sum(&[0.5; 3])), Some(Figure::Sum { value: 1.5 }), "it is no count");
}

#[test]
fn a_small_cell_costs_its_histogram_one_more_and_a_least_cell_of_1_shows_all() {
    let sites = [vec![30, 20, 10, 1, 0], vec![30, 20, 10, 0, 0], vec![30, 20, 10, 0, 0]];
    assert_eq!(cells(CENSUS, &[5], &sites), json!([90, 60, null, null, null]));
    assert_eq!(cells(Round { least_cell: 1, ..CENSUS }, &[5], &sites), json!([90, 60, 30, 1, 0]));
    let sites = vec![vec![1, 20, 30, 40, 50, 60, 70, 80, 90]; 3];
    assert_eq!(cells(CENSUS, &[3, 3], &sites), json!([null, null, 90, null, null, 180, 210, 240, 270]));
}

#[test]
fn a_rate_with_few_hits_misses_or_records_is_hidden() {
    let rate = |hits, misses| {
        shown(CENSUS, column(MetricKind::Mean, &vec![[vec![1.0; hits], vec![0.0; misses]].concat(); 3]))
    };
    assert_eq!([rate(1, 99), rate(99, 1), rate(100, 0)], [None, None, None]);
    assert_eq!(rate(2, 2), Some(Figure::Mean { value: 0.5, records: 12 }));
    assert_eq!(shown(CENSUS, column(MetricKind::Mean, &vec![vec![36.6]; 4])), None);
}

/// No patient has died at any hospital. The exact total would leave only one count for each.
#[test]
fn no_total_of_a_census_gives_each_hospitals_number_of_cases() {
    let died = [613, 1409, 877].map(|patients| vec![0.0; patients]);
    assert_eq!(shown(CENSUS, column(MetricKind::Feature { range: [0.0, 1.0], bins: 0 }, &died)), None);
}

/// Records often have 1 and 2 for the sexes, and -1 and 1 for labels.
#[test]
fn a_flag_with_other_codes_than_0_and_1_hides_its_small_side_too() {
    for (common, rare) in [(1.0, 2.0), (2.0, 1.0), (-1.0, 1.0), (1.0, -1.0)] {
        let is_shown = |cases: [usize; 4]| {
            let values = cases.map(|cases| [vec![rare; cases], vec![common; 100 - cases]].concat());
            shown(CENSUS, column(MetricKind::Feature { range: [0.0, 1.0], bins: 0 }, &values)).is_some()
        };
        let verdicts = [[1, 0, 0, 0], [1, 1, 1, 1], [2, 1, 1, 1]].map(is_shown);
        assert_eq!(verdicts, [false, false, true], "{rare} among {common}");
        assert!(common != 1.0 || !is_shown([40, 0, 0, 0]), "one site has every {rare}");
    }
}

const SIZES: [usize; 5] = [311, 367, 419, 443, 481];

/// The values of five sites, of which so many are `rare`.
fn flag(cases: [usize; 5], rare: f64, usual: f64) -> Vec<Vec<f64>> {
    cases
        .into_iter()
        .zip(SIZES)
        .map(|(cases, size)| [vec![rare; cases], vec![usual; size - cases]].concat())
        .collect()
}

#[test]
fn a_few_records_or_those_of_two_sites_are_hidden_however_they_are_coded() {
    let feature = MetricKind::Feature { range: [0.0, 1.0], bins: 0 };
    let codes = [(0.0, 100.0), (1.0, 2.0), (-1.0, 1.0), (3.0, 9.0), (0.1, 0.9), (-999.0, 36.6), (250.0, 0.0)];
    for (rare, usual) in codes.into_iter().flat_map(|(one, other)| [(one, other), (other, one)]) {
        for (round, kind) in [(CENSUS, &MetricKind::Mean), (CENSUS, &feature), (TRAINING, &MetricKind::Mean)]
        {
            let is_shown = |cases| {
                let values = flag(cases, rare, usual);
                shown(round, with_modes(column(kind.clone(), &values), &values)).is_some()
            };
            let verdicts =
                [[0, 0, 0, 1, 0], [0, 0, 0, 70, 0], [0, 70, 0, 70, 0], [0, 70, 70, 70, 0]].map(is_shown);
            assert_eq!(verdicts, [false, false, false, true], "{rare} among {usual} in {kind}");
            if round.exact {
                let verdicts = [[1, 1, 0, 1, 1], [1; 5]].map(is_shown);
                assert_eq!(verdicts, [false, true], "{rare} among {usual} in {kind}");
            }
        }
    }
}

#[test]
fn the_only_records_of_a_small_site_are_hidden_among_equal_ones() {
    let feature = MetricKind::Feature { range: [0.0, 1.0], bins: 0 };
    for (round, kind) in [(CENSUS, &MetricKind::Mean), (CENSUS, &feature), (TRAINING, &MetricKind::Mean)] {
        let is_shown = |large: &[f64], small: &[f64]| {
            let values = [large, large, large, small].map(<[f64]>::to_vec);
            shown(round, with_modes(column(kind.clone(), &values), &values)).is_some()
        };
        assert!(!is_shown(&[21.0; 400], &[63.5]) && !is_shown(&[21.0; 400], &[63.5; 3]), "{kind}");
        assert!(
            is_shown(&[21.0, 30.0].repeat(200), &[63.5]) && is_shown(&[21.0; 400], &[21.0; 50]),
            "{kind}"
        );
        assert_eq!(is_shown(&[21.0; 400], &[21.0]), *kind == feature);
    }
}

#[test]
fn a_mean_that_comes_without_its_values_is_hidden_if_it_may_tell_of_a_few_records() {
    for round in [CENSUS, TRAINING] {
        for (rare, usual) in [(0.0, 100.0), (100.0, 0.0), (1.0, 2.0), (2.0, 1.0), (4.0, 3.0)] {
            let is_shown =
                |cases| shown(round, column(MetricKind::Mean, &flag(cases, rare, usual))).is_some();
            let verdicts =
                [[0, 0, 0, 1, 0], [0, 0, 0, 7, 0], [1, 1, 0, 1, 0], [0, 70, 70, 70, 0]].map(is_shown);
            assert_eq!(verdicts, [false, false, false, true], "{rare} among {usual}");
        }
    }
}

/// A site's weight is its number of records, and is in the audit log. A total with a part in such fractions names the site.
#[test]
fn the_total_of_a_blurred_mean_of_whole_numbers_is_whole() {
    let values = flag([9, 0, 12, 30, 7], 0.0, 100.0);
    let alone = column(MetricKind::Mean, &values);
    for reports in [alone.clone(), with_modes(alone, &values)] {
        let Some(Figure::Mean { value, records }) = shown(TRAINING, reports) else { panic!("it is hidden") };
        let total = value * records as f64;
        assert!((total - total.round()).abs() < 1e-6 && (value - 97.13).abs() < 1.0, "{value} of {records}");
    }
}

#[test]
fn no_kind_of_figure_is_shown_to_which_all_but_two_sites_added_zero() {
    let feature = MetricKind::Feature { range: [0.0, 1.0], bins: 0 };
    for (round, adding) in
        [CENSUS, TRAINING].into_iter().flat_map(|round| (1..=3).map(move |sites| (round, sites)))
    {
        let by_site = |value: f64| Vec::from_iter((0..6).map(|site| if site < adding { value } else { 0.0 }));
        let values = |case: f64, other: f64| {
            let site = |cases: f64| [vec![case; cases as usize], vec![other; 800]].concat();
            Vec::from_iter(by_site(202.0).into_iter().map(site))
        };
        for reports in [
            sum(&by_site(202.0)),
            sum(&by_site(-7.125)),
            column(MetricKind::Mean, &values(1.0, 0.0)),
            column(MetricKind::Mean, &values(0.0, 1.0)),
            column(feature.clone(), &values(3.7, 0.0)),
        ] {
            let metrics = round.pool(&[reports]);
            assert_eq!(metrics.named["0"].is_some(), adding == 3);
            assert_eq!(metrics.provenance.unwrap().hidden.contains("0"), adding < 3);
        }
        let sites = Vec::from_iter(by_site(202.0).into_iter().map(|cases| vec![500, 300, cases as u64]));
        assert_eq!(cells(round, &[3], &sites)[2].is_null(), adding < 3);
    }
}

#[test]
fn the_loss_and_the_areas_tell_of_neither_one_site_nor_a_few_cases() {
    let (controls, both) = (&[(500, 0.5, false)][..], &[(500, 0.5, false), (202, 0.5, true)][..]);
    let lone = scored(&[(0.31, both), (0.0, controls), (0.0, controls)]);
    assert_eq!((lone.loss(), lone.auroc(), lone.auprc()), (None, Some(0.5), None));

    let few_cases = scored(&[(0.31, &[(500, 0.2, false), (9, 0.6, false), (1, 0.9, true)][..]); 3]);
    assert_eq!((few_cases.auroc(), few_cases.auprc(), few_cases.error("auroc")), (None, None, None));
    assert!(few_cases.loss().is_some());

    let yes_or_no = |missed| {
        scored(&[(0.31, &[(500, 0.0, false), (9, 1.0, false), (missed, 0.0, true), (30, 1.0, true)][..]); 3])
            .auroc()
    };
    assert!(yes_or_no(1).is_none() && yes_or_no(2).is_some());
}

#[test]
fn figures_that_have_nothing_to_do_with_a_small_count_stay_exact() {
    let mut rng = SmallRng::seed_from_u64(1);
    let ages = [(); 3].map(|()| {
        Vec::from_iter((0..1000).map(|_| (60.0 + 12.0 * rng.sample::<f64, _>(StandardNormal)).round()))
    });
    let died = vec![[vec![1.0; 83], vec![0.0; 917]].concat(); 3];
    let reports = [
        column(MetricKind::Feature { range: [0.0, 120.0], bins: 24 }, &ages),
        column(MetricKind::Mean, &died),
        sum(&[1000.0; 3]),
        sum(&[120.0, 140.0, 151.0]),
        sum(&[1.0, 1.0, 1.0]),
    ];
    let [line, whole] = [5, 1].map(|least_cell| json!(Round { least_cell, ..CENSUS }.pool(&reports).named));
    for path in [
        "/0/feature/count",
        "/0/feature/mean",
        "/0/feature/variance",
        "/0/feature/histogram/12",
        "/1",
        "/2",
        "/3",
    ] {
        assert_eq!(
            line.pointer(path).filter(|it| !it.is_null()),
            Some(whole.pointer(path).unwrap()),
            "{path}"
        );
    }
    assert!(line["4"].is_null() && line["0"]["feature"]["histogram"][0].is_null());
}

/// A study of many rounds hides only the small cell. The reader knows the true total, and sees the others blurred.
#[test]
fn subtracting_blurred_cells_is_no_better_than_guessing() {
    let mut rng = SmallRng::seed_from_u64(1);
    let small = Vec::from_iter((0..400).map(|_| rng.random_range(1..5)));
    let report = |&count: &u64| histogram(&[2], &[vec![40 - count, count], vec![40, 0], vec![40, 0]]);
    let line = json!(TRAINING.pool(&Vec::from_iter(small.iter().map(report))).named);
    let is_right = |&(index, &count): &(usize, &u64)| {
        let counts = &line[index.to_string()]["histogram"]["counts"];
        assert!(counts[1].is_null());
        120u64.saturating_sub(counts[0].as_u64().unwrap()).clamp(1, 4) == count
    };
    let right = small.iter().enumerate().filter(is_right).count();
    println!("{right} of 400 are right, and a guess gets 100");
    assert!(right < 140);
}

#[test]
fn a_column_of_zeros_and_ones_keeps_its_mean_beside_empty_bins() {
    let sex = vec![[vec![1.0; 30], vec![0.0; 90]].concat(); 3];
    let figure = json!(shown(CENSUS, column(MetricKind::Feature { range: [0.0, 1.0], bins: 20 }, &sex)));
    assert!((figure["feature"]["mean"].as_f64().unwrap() - 0.25).abs() < 1e-15);
}

#[test]
fn forged_words_give_finite_figures_and_no_small_cell() {
    let kinds = [
        MetricKind::Sum,
        MetricKind::Mean,
        MetricKind::Histogram { shape: vec![2, 1, 3] },
        MetricKind::Feature { range: [0.0, 1e-300], bins: 1 },
        MetricKind::Feature { range: [-1e300, 1e300], bins: 4 },
    ];
    let terms = &MetricTerms {
        named: (0..10).map(|it| it.to_string()).zip(kinds.into_iter().cycle()).collect(),
        exact: true,
    };
    let pooling =
        Pooling { terms, disclosure: Default::default(), counted_sites: 3, weight: 3, evaluated_version: 0 };
    let (mut rng, mut shown) = (SmallRng::seed_from_u64(1), 0);
    for _ in 0..1000 {
        let word = |_| *[0, 0, 0, 3, 3, 3, 3, 3, 3, 1 << 30, u32::MAX].choose(&mut rng).unwrap();
        let metrics =
            pooling.read(&Vec::from_iter((0..Evaluation::WORDS + terms.named_words()).map(word))).unwrap();
        assert_eq!(serde_json::from_value::<Metrics>(json!(metrics)).unwrap(), metrics);
        for figure in metrics.named.into_values().flatten() {
            if let Figure::Histogram { counts, .. } | Figure::Feature { histogram: counts, .. } = figure {
                shown += counts.iter().flatten().inspect(|&&count| assert!(count >= 5)).count();
            }
        }
    }
    assert!(shown > 100, "{shown}");
}
