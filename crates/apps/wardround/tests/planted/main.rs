//! Plants recognizable updates and records, runs a study of real processes through faults, and searches for them.

mod plants;
mod tap;
mod trial;

use std::fs;

use wardround_encoding::{Contribution, Trained, words_of};
use wardround_fixtures::zeros;
use wardround_identity::Signed;
use wardround_model::Update;
use wardround_protocol::Charter;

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
    fs::write(&node, encoded(&trial, 1)).unwrap();
    fs::write(&state, [b"odd".as_slice(), &plants::floats(2)].concat()).unwrap();
    fs::write(&log, format!("DEBUG update={:?}", plants::update(3))).unwrap();
    trial.send_as_site(4, &[], encoded(&trial, 4)).await;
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
fn encoded(trial: &Trial, site: usize) -> Vec<u8> {
    let charter: Signed<Charter> =
        serde_json::from_slice(&fs::read(trial.alliance.charter_file()).unwrap()).unwrap();
    let base = zeros(plants::PARAMETERS);
    let format = charter.body.usual_format(base.layout(), SITES as u32).unwrap();
    let trained = Trained { update: &Update::from_flat(base.layout(), &plants::update(site)), base: &base };
    let upload =
        format.planned().unwrap().encode(Contribution { trained, sums: &[], weight: 1, seed: 0 }).unwrap();
    format.layout().rows().flat_map(|row| words_of(&upload, &row).unwrap().as_bytes().to_vec()).collect()
}
