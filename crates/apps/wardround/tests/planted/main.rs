//! Plants recognizable updates and records, runs a study of real processes through faults, and searches for them.

mod plants;
mod tap;
mod trial;

use std::fs;

use wardround_fixtures::zeros;
use wardround_model::{Evaluation, UpdateLimits};
use wardround_secagg::encoding::{Calibration, Weights};

use crate::plants::{Found, RECORD, SITES};
use crate::trial::Trial;

#[tokio::test(flavor = "multi_thread")]
async fn no_update_is_stored_or_logged_or_sent_and_no_record_leaves_its_site() {
    let mut trial = Trial::start().await;
    trial.run_to(1).await;
    trial.crash_leader().await;
    trial.run_to(2).await;
    trial.crash_site_after_its_next_upload().await;
    trial.run_to(3).await;
    trial.crash_all_nodes().await;
    trial.run_to_the_end().await;

    assert_eq!(trial.found(), []);
    // So the agents did have the records, and the taps did see the uploads.
    assert!(fs::read_to_string(trial.site_log(0)).unwrap().contains(RECORD));
    assert!(trial.bytes_sent() > 3 * 4 * 4 * plants::PARAMETERS);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_search_finds_what_is_leaked_on_purpose() {
    let mut trial = Trial::start().await;
    trial.run_to(1).await;
    let [node, state] = [trial.alliance.replicas[0].data.join("leak"), trial.state(3).join("leak")];
    let log = trial.alliance.replicas[1].log.with_extension("old.log");
    fs::write(&node, encoded(1)).unwrap();
    fs::write(&state, [b"odd".as_slice(), &plants::floats(2)].concat()).unwrap();
    fs::write(&log, format!("DEBUG update={:?}", plants::update(3))).unwrap();
    trial.send_as_site(4, &[], encoded(4)).await;
    trial.send_as_site(5, &[("x-note", RECORD)], Vec::new()).await;
    trial.run_to(2).await;

    let mut expected = [
        (node.display().to_string(), Found::Update { site: 1 }),
        (state.display().to_string(), Found::Update { site: 2 }),
        (log.display().to_string(), Found::Update { site: 3 }),
        ("sent by site-4".into(), Found::Update { site: 4 }),
        ("sent by site-5".into(), Found::Record),
    ];
    expected.sort();
    assert_eq!(trial.found(), expected);
}

/// The words that a site would upload if it forgot to mask them.
fn encoded(site: usize) -> Vec<u8> {
    let encoding = zeros(plants::PARAMETERS).layout().encoding(
        &UpdateLimits::uniform(1.0),
        &Calibration::default(),
        Weights::of([7; SITES]),
    );
    let encoded = encoding
        .unwrap()
        .encode(
            plants::update(site),
            &zeros(plants::PARAMETERS),
            7,
            &[0; Evaluation::WORDS],
            &wardround_secagg::encoding::Rounding { seed: 0, split_key: [0; 32].into() },
        )
        .unwrap();
    encoded.words.iter().flat_map(|word| word.to_le_bytes()).collect()
}
