//! What must hold while nodes fail, and afterwards.

use serde_json::{Value, json};

use crate::doctor::{breaks, broken_by};
use crate::story::Story;

const UNDECIDED: &str = "majority.nothing_decided";

/// The fault that lasts all through round 1.
fn first_fault(story: &mut Story, action: &str, nodes: Value) {
    let fault = story.entry(json!({"fact": "fault"}));
    (fault["action"], fault["nodes"]) = (action.into(), nodes);
}

fn void(story: &mut Story) {
    story.insert_above(json!({"kind": "sealed"}), json!({"kind": "voided", "round": 1, "sites": ["a"]}));
}

/// Before the story begins, node 4 takes the place of node 1.
fn replace(story: &mut Story) {
    story.record.push(json!({"at_us": 0, "fact": "replacing", "old": 1, "new": 4}));
    story.record.push(json!({"at_us": 0, "fact": "replaced", "old": 1}));
}

#[test]
fn a_new_replica_answers_for_the_old_versions_and_for_the_majority() {
    breaks("durability.served", replace);
    let with_nodes_down = |nodes: Value| {
        broken_by(|story| {
            first_fault(story, "kill", nodes);
            replace(story);
        })
    };
    assert!(with_nodes_down(json!([2, 4])).contains(&UNDECIDED));
    assert!(!with_nodes_down(json!([1, 2])).contains(&UNDECIDED));
}

#[test]
fn a_backup_whose_version_is_not_the_last_of_its_audit_lines_is_caught() {
    let back_up = |story: &mut Story, beyond_the_save: u64| {
        let saved = story.line(json!({"kind": "saved"})).clone();
        let newest = json!({"number": saved["version"], "hash": saved["hash"]});
        let audit_lines = saved["seq"].as_u64().unwrap() + beyond_the_save;
        story.note(json!({"fact": "backed_up", "audit_lines": audit_lines, "newest": newest}));
    };
    assert_eq!(broken_by(|story| back_up(story, 1)), [""; 0]);
    breaks("backups.one_state", |story| back_up(story, 0));
}

#[test]
fn a_saved_model_that_a_replica_lost_is_caught() {
    breaks("durability.served", |story| story.forget(json!({"node": 3, "request": {"version": 1}})));
}

#[test]
fn a_cluster_that_never_comes_back_is_held_to_the_lines_that_it_showed() {
    let mut story = Story::honest();
    story.forget(json!({"party": "operator", "request": {"kind": "model"}}));
    assert_eq!(story.broken_with(|_| None), ["durability.served", "one_log.identical", "one_log.signed"]);
}

#[test]
fn a_save_without_a_majority_is_caught() {
    for action in ["kill", "pause", "power_loss"] {
        breaks(UNDECIDED, |story| first_fault(story, action, json!([2, 3])));
    }
    breaks(UNDECIDED, |story| first_fault(story, "partition", json!([1, 2, 3])));
}

#[test]
fn two_of_three_nodes_that_are_cut_off_together_are_a_majority() {
    assert_eq!(broken_by(|story| first_fault(story, "partition", json!([1, 2]))), [""; 0]);
}

#[test]
fn overlapping_faults_add_up_to_a_lost_majority() {
    breaks(UNDECIDED, |story| {
        story.note(json!({"fact": "fault", "fault": 9, "action": "partition_one_way", "nodes": [2]}));
        story.entry(json!({"fault": 9}))["at_us"] = json!(1);
    });
}

#[test]
fn acceptances_may_be_lost_only_with_more_than_a_minority() {
    breaks("kept.outlasts_minority", void);
    breaks("kept.outlasts_minority", |story| {
        story.line(json!({"kind": "aborted"}))["reason"] = json!("batch_lost")
    });
    let broken = broken_by(|story| {
        first_fault(story, "kill", json!([2, 3]));
        void(story);
    });
    assert!(!broken.contains(&"kept.outlasts_minority"));
}

#[test]
fn without_a_failure_a_batch_may_be_voided_only_if_all_its_sites_have_lost_a_mate() {
    let is_caught = |left_out: &[&str]| {
        let broken = broken_by(|story| {
            let seal = json!({"kind": "sealed", "round": 3});
            story.insert_above(seal.clone(), json!({"kind": "left_out", "round": 3, "sites": left_out}));
            story.insert_above(seal, json!({"kind": "voided", "round": 3, "sites": ["a", "b"]}));
        });
        broken.contains(&"kept.outlasts_minority")
    };
    // Site z has not uploaded.
    assert!(!is_caught(&["a", "b", "z"]));
    assert!(is_caught(&["a", "c", "z"]));
    assert!(is_caught(&["a", "b", "c"]));
}

#[test]
fn a_sealed_batch_may_be_lost_only_with_more_than_a_minority_of_disks() {
    let is_caught = |disk: &str, disk_lost: Value| {
        let broken = broken_by(|story| {
            story.line(json!({"kind": "aborted"}))["reason"] = json!("batch_lost");
            let aborted_us = story.line(json!({"kind": "aborted"}))["at"].as_u64().unwrap() * 1000;
            story.note(json!({
                "fact": "fault", "fault": 9, "action": "kill", "nodes": [1, 2, 3], "disk": disk, "disk_lost": disk_lost
            }));
            story.entry(json!({"fact": "fault", "fault": 9}))["at_us"] = json!(aborted_us - 2);
            story.note(json!({"fact": "healed", "fault": 9}));
            story.entry(json!({"fact": "healed", "fault": 9}))["at_us"] = json!(aborted_us - 1);
        });
        broken.contains(&"kept.sealed_is_stored")
    };
    assert!(is_caught("kept", Value::Null));
    assert!(is_caught("wiped", json!(1)));
    assert!(!is_caught("wiped", Value::Null));
}

#[test]
fn an_accepted_upload_that_is_sent_again_is_caught() {
    breaks("kept.sent_once", |story| {
        let request = story.entry(json!({"request": {"kind": "upload"}}))["request"].clone();
        story.exchange("a", 2, request, json!({"kind": "abandoned"}));
    });
}

#[test]
fn a_site_that_trains_twice_in_a_round_is_caught() {
    breaks("kept.trained_once", |story| story.note(json!({"fact": "trained", "site": "a", "round": 3})));
}
