//! Whole studies, with real processes and real faults.

mod playing;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use playing::{SCENARIOS, pass, pass_and_read, pass_text_and_read, pass_with_audit, play, rounds_lost};
use serde_json::Value;

#[test]
fn a_study_survives_dropouts_at_every_moment_and_its_leaders_death() {
    let report = pass("smoke.toml");
    assert_eq!(report["saved_versions"], 5);
    assert_eq!(report["faults"][0]["accepted_uploads_resent"], 0);
}

#[test]
fn so_does_a_study_of_teams_and_every_sum_is_over_whole_ones() {
    let (output, report) = play(&Path::new(SCENARIOS).join("smoke.toml"), &["--teams".as_ref()]);
    assert!(output.status.success(), "{report:#}\n{}", String::from_utf8_lossy(&output.stderr));
    let counted = report["versions"].as_array().unwrap().iter().map(|it| it["counted"].as_u64().unwrap());
    assert!(counted.clone().all(|sites| sites % 3 == 0) && counted.min() < Some(24), "{report:#}");
}

#[test]
fn a_team_that_breaks_makes_no_other_site_send_again_even_if_a_node_dies_with_parked_uploads() {
    let (_, audit) = pass_with_audit("parked_uploads.toml");
    let of_kind = |kind: &'static str| audit.iter().filter(move |line| line["kind"] == kind);
    assert_eq!(of_kind("voided").count(), 0);
    assert!(of_kind("left_out").count() > 0, "no upload was parked at a seal");
    assert!(of_kind("refused").any(|line| line["reason"] == "left_out"));
    for sealed in of_kind("sealed") {
        let accepted = of_kind("accepted").filter(|line| line["round"] == sealed["round"]);
        assert_eq!(accepted.count(), sealed["sites"].as_array().unwrap().len());
    }
}

#[test]
fn teams_take_turns_and_are_added_up_in_memory_if_their_uploads_would_fill_it() {
    let (scenario, run) = (Path::new(SCENARIOS).join("queued_uploads.toml"), tempfile::tempdir().unwrap());
    let variables =
        [("WARDROUND_UPLOAD_MEMORY_MIB", "64"), ("WARDROUND_LOG", "info,wardround_coordinator=debug")];
    let (output, report) = playing::play_with(&scenario, &["--keep".as_ref(), run.path()], &variables);
    assert!(output.status.success() && rounds_lost(&report) == 0, "{report:#}");
    let read = |file: &str| std::fs::read_to_string(run.path().join(file)).unwrap();
    // Only the queue makes accumulators.
    assert!((1..=3).any(|node| read(&format!("logs/node-{node}.log")).contains("are in one accumulator")));
    assert!(read("record.jsonl").contains(r#""reply":{"kind":"wait"}"#), "no upload had to wait");
    assert!(!read("audit/node-3.jsonl").contains(r#""kind":"voided""#));
}

#[test]
fn a_slow_upload_whose_node_dies_goes_on_at_another_from_where_it_was() {
    let (_, record) = pass_and_read("standby_copies.toml", "record.jsonl");
    let fault = record.iter().position(|entry| entry["fact"] == "fault").unwrap();
    let accepted = record[fault..]
        .iter()
        .filter(|entry| entry["request"]["kind"] == "upload" && entry["reply"]["kind"] == "accepted");
    let fault_us = record[fault]["at_us"].as_u64();
    let moved: Vec<_> = accepted.filter(|upload| upload["sent_us"].as_u64() > fault_us).collect();
    assert!(!moved.is_empty(), "no upload was under way at the leader");
    assert!(moved.iter().all(|upload| upload["request"]["offset"].as_u64() > Some(500_000)), "{moved:#?}");
}

#[test]
fn an_aggregator_that_dies_amid_its_uploads_costs_no_round_and_no_accepted_upload() {
    let (report, record) = pass_and_read("aggregators.toml", "record.jsonl");
    let mut before_its_death = record.iter().take_while(|entry| entry["fact"] != "fault");
    assert!(before_its_death.any(|entry| entry["request"]["kind"] == "upload" && entry["node"] == 4));
    assert_eq!(rounds_lost(&report), 0);
    assert!(
        [0, 1].iter().all(|&fault| report["faults"][fault]["accepted_uploads_resent"] == 0),
        "{report:#}"
    );
}

#[test]
fn an_aggregator_whose_sum_is_false_is_named_and_no_site_is_asked() {
    let scenario = fs::read_to_string(Path::new(SCENARIOS).join("aggregators.toml")).unwrap().replace(
        r#"round = 1, at = "uploads:2", target = "aggregator", action = "kill", duration_s = 1"#,
        r#"rounds = [1, 1], at = "invited", target = "aggregator", action = "flip_a_bit", sum = "new_batch""#,
    );
    let (report, audit) = pass_text_and_read(&scenario, "audit/node-3.jsonl");
    let lines = |kind: &str| Vec::from_iter(audit.iter().filter(|line| line["kind"] == kind));
    let [barred] = lines("aggregator_barred")[..] else { panic!("{report:#}") };
    assert!(barred["false_sum"] == true && barred["node"] == 4, "{barred}");
    assert!(lines("inquest_opened").is_empty() && lines("voided").is_empty());
    // The narrow words before it have failed a check that names nobody.
    assert_eq!(lines("aborted").iter().filter(|line| line["round"] == barred["round"]).count(), 1);
    assert_eq!(
        (rounds_lost(&report), &report["repeated_rounds"]["failed_check"]),
        (2, &1.into()),
        "{report:#}"
    );
}

/// Each site picks another node, and the aggregator takes no upload that is so short.
#[test]
fn a_cheat_that_an_aggregator_sends_on_asks_a_replica() {
    let scenario = r#"
        name = "cheats_beside_an_aggregator"
        seed = 1
        study = { enrolled = 4, invited = 4, quorum = 4, rounds = 1, replicas = 3, aggregators = 1 }
        declared = { median_training_s = 600.0 }
        training = { median_s = 0.001 }
        model.tensors = [{ name = "dense", shape = [1000], dist = "normal", scale = 1e-2 }]
        garbage = [{ round = 1, kinds = ["spike"], count = 4 }]
        expect = { saved_versions = 1, give_up_after_s = 300 }
    "#;
    let (_, record) = pass_text_and_read(scenario, "record.jsonl");
    assert!(record.iter().any(|entry| entry["request"]["kind"] == "offer" && entry["node"] == 4));
}

#[test]
fn a_study_survives_every_kind_of_fault() {
    let report = pass("every_fault.toml");
    assert_eq!(report["faults"].as_array().unwrap().len(), 8);
}

#[test]
fn a_full_follower_turns_copies_down_and_keeps_running_while_the_leader_is_dead() {
    assert_eq!(rounds_lost(&pass("full_follower.toml")), 0);
}

#[test]
fn four_studies_at_once_each_keep_every_promise_through_faults_and_a_saboteur() {
    let report = pass("several_studies.toml");
    let saved = report["by_study"].as_array().unwrap().iter().map(|study| study["saved_versions"].as_u64());
    assert!(saved.eq([6, 6, 6, 20].map(Some)), "{report:#}");
}

#[test]
fn every_optimizer_takes_its_true_steps_and_the_report_says_where_the_time_went() {
    let report = pass("optimizers.toml");
    let number = |value: &Value| value.as_f64().unwrap();
    for version in report["versions"].as_array().unwrap() {
        assert!(
            (number(&version["seconds"]) - number(&version["overhead_s"]) - 0.2).abs() < 1e-3,
            "{version}"
        );
    }
    let (trains, idles) = (&report["by_study"][0], &report["by_study"][1]);
    assert!((number(&trains["wall_s"]) / number(&trains["stretch"]) - 0.8).abs() < 4e-3, "{trains}");
    assert!(idles["stretch"].is_null());
    // Each of four versions of 160 kB has been stored on a second replica.
    assert!(number(&report["coordinator"]["between_nodes_mb"]) > 0.64, "{report:#}");
}

#[test]
fn running_out_of_open_files_is_the_simulators_failure_and_breaks_no_promise() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 90 && exec "$@""#, "sh", env!("CARGO_BIN_EXE_wardround-sim"), "sim"]);
    command
        .arg(Path::new(SCENARIOS).join("several_studies.toml"))
        .args(["--keep", "run", "--report", "report"]);
    let output = command.current_dir(&folder).output().unwrap();
    let report: Value = serde_json::from_slice(&fs::read(folder.path().join("report")).unwrap()).unwrap();
    assert!(!output.status.success() && report["violations"] == serde_json::json!([]), "{report:#}");
    assert!(report["not_run"].to_string().contains("ran out of open files"), "{report:#}");
}

#[test]
fn wrong_clocks_lock_nobody_out_and_one_of_them_costs_nothing() {
    let (_, audit) = pass_with_audit("wrong_clocks.toml");
    // Until version 9 is saved, only one clock is wrong at a time.
    for line in audit.iter().take_while(|line| line["version"] != 9) {
        let blames_a_date = ["certificate_expired", "membership_ended", "unknown_credential"];
        assert!(blames_a_date.iter().all(|reason| line["reason"] != *reason), "{line}");
    }
}

#[test]
fn nodes_that_half_work_step_aside_say_why_and_serve_again_once_healed() {
    for (scenario, cause) in [("sick_links.toml", "network"), ("sick_disks.toml", "disk")] {
        let report = pass(scenario);
        assert_eq!(report["aborted_rounds"], 0);
        for fault in report["faults"].as_array().unwrap() {
            let is_named = |sick: &Value| sick["node"] == fault["nodes"][0] && sick["cause"] == cause;
            assert!(report["stepped_aside"].as_array().unwrap().iter().any(is_named), "{report:#}");
        }
    }
}

#[test]
fn a_saved_version_survives_losing_one_disk_while_a_majority_is_down() {
    let (_, record) = pass_and_read("lost_disks.toml", "record.jsonl");
    let faults: Vec<_> = record.iter().filter(|entry| entry["fact"] == "fault").collect();
    let nodes = |fault: &Value| fault["nodes"].as_array().unwrap().clone();
    assert_eq!((nodes(faults[0]).len(), faults[0]["disk_lost"].is_u64()), (3, true));
    // The laggard, the leader and the follower on its old disk are three different replicas.
    let steps: Vec<_> = faults[1..4].iter().map(|fault| [&fault["action"], &fault["disk"]]).collect();
    let expected = serde_json::json!([["partition", "kept"], ["kill", "kept"], ["kill", {"old": 3}]]);
    assert_eq!(serde_json::json!(steps), expected);
    let hit: BTreeSet<_> = faults[1..4].iter().flat_map(|fault| nodes(fault)).map(|id| id.as_u64()).collect();
    assert_eq!(hit.len(), 3);
    // No node has the compact step after the blackout. Sites must not queue up for a search each, at 5 s a search.
    for download in
        record.iter().filter(|entry| entry["fact"] == "exchange" && entry["request"]["kind"] == "model")
    {
        let took_us = download["at_us"].as_u64().unwrap() - download["sent_us"].as_u64().unwrap();
        assert!(took_us < 25_000_000, "{download}");
    }
}

#[test]
fn outsiders_lapsed_credentials_and_visible_garbage_are_refused_and_cost_no_round() {
    let (report, audit) = pass_with_audit("outsiders.toml");
    // One site is revoked after its upload. If that falls between the seal and the opening, its round must be aborted.
    let aborts_for_a_revocation = audit
        .windows(2)
        .filter(|lines| lines[0]["kind"] == "revoked" && lines[1]["reason"] == "site_shut_out");
    assert_eq!(report["aborted_rounds"], aborts_for_a_revocation.count().min(1));
    let reasons = "unknown_credential not_invited wrong_sender wrong_round duplicate wrong_size malformed \
                   certificate_expired revoked";
    for reason in reasons.split(' ') {
        assert!(audit.iter().any(|line| line["reason"] == reason), "nothing was refused as {reason}");
    }
    assert!(audit.iter().any(|line| line["kind"] == "enrolled" && line["site"] == "site-45"));
}

#[test]
fn each_tensor_stays_accurate_through_jumps_of_scale_and_bad_trainers() {
    let (report, audit) = pass_with_audit("values.toml");
    let count = |kind: &str| audit.iter().filter(|line| line["kind"] == kind).count();
    assert_eq!(report["sums_discarded"], count("opened") - count("saved"));
    assert_eq!(report["trainings_repeated"], 0);
    let repeats =
        report["versions"].as_array().unwrap().iter().filter_map(|it| it["repeated_rounds"].as_u64());
    assert_eq!(repeats.sum::<u64>(), count("recalibrated") as u64);
    assert!(audit.iter().any(|line| line["reason"] == "recalibrate" && line["round"] != 1));
    // One trainer sends NaN and one multiplies by a billion. Both withdraw, so no update is left to clip.
    let withdrawals =
        audit.iter().filter(|line| line["kind"] == "withdrew" && line["cause"] == "out_of_range");
    assert_eq!(withdrawals.map(|line| line["site"].as_str()).collect::<BTreeSet<_>>().len(), 2);
    assert!(audit.iter().all(|line| line["clipped_sites"].as_u64().unwrap_or(0) == 0));
}

#[test]
fn a_round_that_is_repeated_for_its_reports_opens_no_update_though_nodes_fail_in_the_first_pass() {
    let (report, audit) = pass_with_audit("two_passes.toml");
    let aborted = Vec::from_iter(audit.iter().filter(|it| it["kind"] == "recalibrated"));
    assert_eq!((rounds_lost(&report), aborted.len()), (1, 1));
    let has =
        |kind: &str| audit.iter().any(|line| line["kind"] == kind && line["round"] == aborted[0]["round"]);
    assert!(has("confirmed") && !has("opened"));
    assert_eq!(report["sums_discarded"], report["measuring_rounds"]);
}

#[test]
fn a_learning_rate_schedule_with_tenfold_steps_costs_no_round_and_the_median_only_its_first_attempt() {
    assert_eq!(pass("schedule.toml")["aborted_rounds"], 0);
    let (report, audit) = pass_with_audit("median.toml");
    assert_eq!((&report["aborted_rounds"], &report["sums_discarded"]), (&1.into(), &0.into()));
    assert!(audit.iter().filter(|line| line["kind"] == "saved").all(|line| line["clip_norm"].is_f64()));
}

#[test]
fn narrow_words_keep_each_precision_in_few_bits_and_a_tenfold_change_costs_one_upload_and_no_training() {
    let scenario = fs::read_to_string(Path::new(SCENARIOS).join("narrow_words.toml")).unwrap();
    for (precision, most_up, most_down) in [("0.001", 19.0, 12.0), ("0.1", 13.0, 6.0)] {
        let scenario = scenario.replace("precision = 0.001", &format!("precision = {precision}"));
        let (report, _) = pass_text_and_read(&scenario, "audit/node-1.jsonl");
        // The updates change tenfold in versions 4, 6 and 7.
        let misfits = report["repeated_rounds"]["misfit"].as_u64().unwrap_or(0);
        assert!(
            misfits <= 3 && rounds_lost(&report) == misfits && report["trainings_repeated"] == 0,
            "{report:#}"
        );
        let bits = |version: usize, way: &str| report["versions"][version - 1][way].as_f64().unwrap();
        assert!(bits(1, "bits_up") < most_up && bits(1, "bits_down") > 32.0, "{report:#}");
        assert!(bits(3, "bits_up") < most_up && bits(3, "bits_down") < most_down, "{report:#}");
        let cpu_s = |name: &str| report["site"][name].as_f64().unwrap();
        let proving = cpu_s("prove_cpu_s_per_round") / cpu_s("cpu_s_per_round");
        assert!((0.2..1.0).contains(&proving), "{report:#}");
    }
}

#[test]
fn real_training_learns_as_much_as_a_plain_replay() {
    assert!(pass("task.toml")["auroc"]["saved"].as_f64() > Some(0.85));
}

#[test]
fn the_leader_takes_over_the_ranges_of_nodes_that_fail_while_stripping_masks() {
    assert_eq!(rounds_lost(&pass("shared_unmasking.toml")), 0);
}

#[test]
fn honest_hospitals_that_differ_are_not_clipped_and_cost_no_round() {
    let report = pass("unusual_sites.toml");
    assert_eq!((rounds_lost(&report), &report["clipped_versions"]), (0, &0.into()));
}

#[test]
fn losing_the_majority_after_the_seal_costs_no_round() {
    let report = pass("every_attempt.toml");
    for waste in ["aborted_rounds", "trainings_repeated", "sums_discarded"] {
        assert_eq!(report[waste], 0, "{waste}");
    }
}

#[test]
fn a_power_cut_of_all_nodes_costs_no_round_at_any_moment_and_neither_does_an_outage_of_half_the_sites() {
    let report = pass("power_cuts.toml");
    assert_eq!((rounds_lost(&report), &report["trainings_repeated"]), (0, &0.into()));
    assert_eq!(report["sums_discarded"], report["measuring_rounds"]);
}

#[test]
fn a_coordinator_that_has_just_started_waits_for_its_sites_to_reconnect() {
    assert_eq!(pass("cold_restarts.toml")["aborted_rounds"], 0);
}

#[test]
fn one_setting_lets_a_study_outlive_its_leader_on_a_network_with_round_trips_of_800_ms() {
    assert_eq!(pass("slow_network.toml")["saved_versions"], 2);
}

#[test]
fn events_are_played_however_few_their_sites_but_a_delay_that_the_close_overtakes_is_not_run() {
    let run = tempfile::tempdir().unwrap();
    // Otherwise the giant is awaited ten times as long as the quorum was, which on a busy machine is long enough for it.
    let options = ["--keep".as_ref(), run.path(), "--set=inclusion=0".as_ref()];
    let (output, report) = play(&Path::new(SCENARIOS).join("near_misses.toml"), &options);
    assert_eq!(report["violations"], serde_json::json!([]));
    assert_eq!(report["not_run"], serde_json::json!(["site_event[0]: its moment or its target never came"]));
    assert!(!output.status.success());
    // Its giant outweighs the rest, and every step was held to the mean under the lower cap.
    assert!(
        report["notes"].to_string().contains("the root signed a revision with max_samples"),
        "{report:#}"
    );
}

#[test]
fn an_upload_that_waits_whole_at_a_healthy_node_is_not_sent_to_another() {
    let (_, mut record) = pass_and_read("waiting_uploads.toml", "record.jsonl");
    record.sort_by_key(|entry| entry["sent_us"].as_u64());
    let faults = record.iter().filter(|entry| entry["fact"] == "fault");
    let frozen: Vec<_> = faults.map(|fault| (&fault["round"], fault["nodes"].as_array().unwrap())).collect();
    let mut waiting = BTreeSet::new();
    for sent in
        record.iter().filter(|entry| entry["request"]["kind"] == "upload" && entry["last_byte_us"].is_u64())
    {
        let upload = &sent["request"]["upload"];
        assert!(sent["up_bytes"] == 0 || !waiting.contains(&upload.to_string()), "sent again: {sent}");
        if !frozen.iter().any(|(round, nodes)| **round == upload["round"] && nodes.contains(&sent["node"])) {
            waiting.insert(upload.to_string());
        }
    }
    assert!(!waiting.is_empty());
}

#[test]
fn replacements_backups_and_the_archive_keep_every_promise_while_nodes_are_killed() {
    let (_, audit) = pass_with_audit("upkeep.toml");
    let changes: Vec<_> = audit.iter().filter(|line| line["kind"] == "nodes_changed").collect();
    assert_eq!(changes.last().unwrap()["voters"], serde_json::json!([3, 4, 5]));
    assert!(audit.iter().any(|line| line["kind"] == "archived"));
}

#[test]
fn rotations_of_the_cluster_key_keep_every_promise_while_nodes_are_killed() {
    let (_, audit) = pass_with_audit("key_rotation.toml");
    assert_eq!(audit.iter().filter(|line| line["kind"] == "key_rotated").count(), 5);
    assert_eq!(audit.last().unwrap()["signer"]["body"]["role"]["cluster"]["epoch"], 6);
}

#[test]
fn an_unmet_expectation_and_a_fault_that_cannot_be_injected_both_fail_the_run() {
    let dir = tempfile::tempdir().unwrap();
    let scenario = r#"
        study = { enrolled = 4, quorum = 4, rounds = 1, replicas = 1 }
        model = { tensors = [{ name = "w", shape = [500], dist = "normal", scale = 0.01 }] }
        coordinator_fault = [{ round = 1, target = "follower", action = "kill" }]
        expect = { saved_versions = 2, give_up_after_s = 300 }"#;
    fs::write(dir.path().join("scenario.toml"), scenario).unwrap();
    let (output, report) =
        play(&dir.path().join("scenario.toml"), &["--keep".as_ref(), &dir.path().join("run")]);
    assert!(!output.status.success());
    assert_eq!(report["violations"], serde_json::json!(["1 versions were saved, not 2"]));
    assert_eq!(
        report["not_run"],
        serde_json::json!(["coordinator_fault[0]: its moment or its target never came"])
    );
}

#[test]
fn the_saved_line_counts_the_variances_that_the_mean_would_have_made_negative() {
    let (_, audit) = pass_with_audit("variance_floor.toml");
    let saved = audit.iter().filter(|line| line["kind"] == "saved");
    let counts = Vec::from_iter(saved.map(|line| line["zeroed_variances"].as_u64()));
    assert!(matches!(counts[..], [None, Some(100..=400)]), "{counts:?}");
}
