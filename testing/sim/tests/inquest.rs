//! Sites that cheat under their masks, and nodes whose memory fails, with real processes.
//!
//! The checker holds every run to the rules on proofs and blame. These tests add that each attack really took place.

mod playing;

use std::collections::BTreeSet;
use std::fs;

use playing::{pass_and_read, pass_text_and_read, pass_with_audit, play, rounds_lost};
use serde_json::{Value, json};

/// Half of the hospitals have a thousand times the records of the others. The bound is learned in the first round.
#[test]
fn a_tenth_beyond_the_bound_is_refused_whatever_the_weight_or_the_clip_norm_and_costs_no_round() {
    for clip_norm in ["'outliers'", "'median'", "'none'", "0.01"] {
        let scenario = format!(
            "seed = 1
            study = {{ enrolled = 20, invited = 20, quorum = 12, rounds = 3, replicas = 1, colluders = 1 }}
            declared = {{ median_training_s = 60.0, max_samples = 100000, clip_norm = {clip_norm} }}
            samples = {{ median = 100, sigma = 0.1, giants = {:?} }}
            model = {{ tensors = [{{ name = 'dense', shape = [120000], dist = 'normal', scale = 1e-4 }}] }}
            garbage = [
              {{ round = 1, kinds = ['boosted_update'], factor = 1.1 }},
              {{ round = 2, kinds = ['boosted_update'], factor = 1.1, count = 2 }},
              {{ round = 3, kinds = ['boosted_update'], factor = 1.1, count = 3 }},
            ]
            expect = {{ saved_versions = 3, give_up_after_s = 300 }}",
            [100_000; 10]
        );
        let (report, record) = pass_text_and_read(&scenario, "record.jsonl");
        assert_eq!(rounds_lost(&report), u64::from(clip_norm == "'median'"), "{report:#}");
        let cheats = sites(&record, |it| it["fact"] == "forged" && it["flaw"] == "false_proof");
        assert_eq!((cheats.len(), &cheats), (6, &names(&report["convicted"])), "{report:#}");
        let deals = record.iter().filter(|it| it["request"]["kind"] == "deal");
        let weights = deals.filter(|it| cheats.contains(it["party"].as_str().unwrap()));
        let is_heavy = weights.map(|deal| deal["request"]["weight"] == 100_000);
        assert_eq!(BTreeSet::from_iter(is_heavy).len(), 2);
    }
}

/// Beside five large hospitals, a small site's boost fits in the sum's words. It is in the last round.
#[test]
fn a_light_sites_boost_is_never_saved_with_or_without_honest_commitments() {
    for (kind, lost_rounds) in [("boosted_update", 0), ("boost_behind_honest_commitments", 1)] {
        let scenario = format!(
            "seed = 1
            study = {{ enrolled = 16, invited = 16, quorum = 12, rounds = 2, replicas = 1, colluders = 1 }}
            declared = {{ median_training_s = 60.0, max_abs_update = 1.0, max_samples = 100000 }}
            training = {{ median_s = 0.3, p99_over_median = 1.1 }}
            samples = {{ median = 100, sigma = 0.1, min = 10, giants = [100000, 100000, 100000, 100000, 100000] }}
            model = {{ tensors = [{{ name = 'dense', shape = [20000], dist = 'normal', scale = 1e-4 }}] }}
            garbage = [{{ rounds = [2, 2], kinds = ['{kind}'] }}]
            expect = {{ saved_versions = 2, give_up_after_s = 300 }}"
        );
        let (report, record) = pass_text_and_read(&scenario, "record.jsonl");
        let cheats = sites(&record, |it| it["fact"] == "forged" && it["is_boosted"] == true);
        assert_eq!((cheats.len(), &cheats), (1, &names(&report["convicted"])), "{report:#}");
        assert_eq!(report["aborted_rounds"], lost_rounds, "{report:#}");
    }
}

#[test]
fn cheats_in_narrow_words_are_convicted_or_suspended_and_a_spike_is_counted_as_it_is() {
    let (report, record) = pass_and_read("cheats.toml", "record.jsonl");
    let senders = |kind: &str| sites(&record, |it| it["fact"] == "struck" && it["blow"] == kind);
    let silent = senders("one_masked_element_corrupted_before_signing");
    assert!(silent.len() == 1 && silent.is_subset(&names(&report["suspended"])), "{report:#}");
    let cheats = &senders("boost_behind_honest_commitments") | &senders("false_size_report");
    assert_eq!((cheats.len(), &cheats), (3, &names(&report["convicted"])), "{report:#}");
    let spikes = record.iter().filter(|it| it["spike"].is_object());
    let is_accepted = |hash: &Value| {
        record.iter().any(|it| it["request"]["upload"]["hash"] == *hash && it["reply"]["kind"] == "accepted")
    };
    assert!(spikes.filter(|spike| is_accepted(&spike["hash"])).count() >= 2);
    assert!(report["repeated_rounds"]["failed_check"].as_u64() > Some(0), "{report:#}");
}

#[test]
fn ring_rows_outlast_a_restart_a_leader_and_a_flipped_bit_and_their_spoiler_is_named_in_wide_words() {
    let (report, audit) = pass_with_audit("ring_rows.toml");
    let of_kind = |kind: &str| Vec::from_iter(audit.iter().filter(|line| line["kind"] == kind));
    let lost = of_kind("aborted").into_iter().filter(|line| line["reason"] != "recalibrate");
    assert_eq!(Vec::from_iter(lost.map(|line| &line["reason"])), ["garbage"], "{report:#}");
    assert_eq!(
        (rounds_lost(&report), &report["repeated_rounds"]["failed_check"]),
        (2, &json!(1)),
        "{report:#}"
    );
    assert_eq!((of_kind("inquest_opened").len(), names(&report["convicted"]).len()), (1, 1), "{report:#}");
    assert_eq!(report["suspended"], json!([]));
    // Only the cheat's team has trained in vain.
    assert!(report["trainings_repeated"].as_u64() <= Some(3), "{report:#}");
}

#[test]
fn every_node_logs_an_inquest_once_with_its_line_and_its_round() {
    let scenario = "seed = 1
        study = { enrolled = 6, invited = 6, quorum = 4, rounds = 4, replicas = 3, colluders = 1 }
        declared = { median_training_s = 60.0 }
        training = { median_s = 0.3, p99_over_median = 1.1 }
        model.tensors = [{ name = 'dense', shape = [1000], dist = 'normal', scale = 1e-4 }]
        garbage = [{ round = 2, kinds = ['boost_behind_honest_commitments'] }]
        expect = { saved_versions = 4, give_up_after_s = 300 }";
    let folder = tempfile::tempdir().unwrap();
    let [path, run] = ["scenario.toml", "run"].map(|name| folder.path().join(name));
    fs::write(&path, scenario).unwrap();
    let (output, report) = play(&path, &["--keep".as_ref(), &run]);
    assert!(output.status.success(), "{report:#}");
    let lines_with = |file: &str, words: &str| {
        let text = fs::read_to_string(run.join(file)).unwrap();
        Vec::from_iter(text.lines().filter(|line| line.contains(words)).map(String::from))
    };
    let opened: Value =
        serde_json::from_str(&lines_with("audit/node-1.jsonl", "inquest_opened").concat()).unwrap();
    let expected = format!(r#"seq={} study="simulation" round={} "#, opened["seq"], opened["round"]);
    for node in 1..=3 {
        let lines = lines_with(&format!("logs/node-{node}.log"), "opened an inquest");
        assert!(lines.len() == 1 && lines[0].contains(&expected), "{lines:?}");
    }
}

#[test]
fn garbage_is_traced_to_its_senders_though_the_leader_dies() {
    let (report, audit) = pass_with_audit("inquests.toml");
    assert!(audit.iter().any(|line| line["kind"] == "inquest_opened"));
    assert!(!names(&report["convicted"]).is_empty(), "{report:#}");
}

#[test]
fn a_flipped_bit_in_any_sum_is_never_saved_and_blames_no_site() {
    let (report, record) = pass_and_read("flipped_bits.toml", "record.jsonl");
    let flipped = record.iter().filter(|it| it["fact"] == "flipped").filter_map(|it| it["sum"].as_str());
    assert_eq!(BTreeSet::from_iter(flipped), ["checked", "held_batch", "new_batch", "unmasked"].into());
    assert_eq!((&report["convicted"], &report["suspended"]), (&json!([]), &json!([])));
    // Only a batch that is wrong before it has a hash cannot be made again.
    assert!(rounds_lost(&report) <= 2, "{report:#}");
}

fn sites(record: &[Value], is_wanted: impl Fn(&Value) -> bool) -> BTreeSet<&str> {
    record.iter().filter(|entry| is_wanted(entry)).filter_map(|entry| entry["site"].as_str()).collect()
}

fn names(list: &Value) -> BTreeSet<&str> {
    list.as_array().unwrap().iter().filter_map(Value::as_str).collect()
}
