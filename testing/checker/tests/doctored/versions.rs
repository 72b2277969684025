//! What readers see.

use serde_json::json;

use crate::doctor::{breaks, broken_by};
use crate::signing::hash_of;
use crate::story::Story;

#[test]
fn a_skipped_version_or_a_wrong_parent_is_caught() {
    let rule = "versions.one_at_a_time";
    breaks(rule, |story| story.line(json!({"kind": "saved", "version": 2}))["version"] = json!(3));
    breaks(rule, |story| {
        story.line(json!({"kind": "saved", "version": 2}))["parent"] = hash_of("model 0").into()
    });
    breaks(rule, |story| story.line(json!({"kind": "invited", "round": 3}))["base_version"] = json!(0));
}

#[test]
fn a_fork_is_caught() {
    breaks("versions.one_hash", |story| {
        story.entry(json!({"reply": {"kind": "version"}}))["reply"]["version"]["hash"] =
            hash_of("fork").into();
    });
    breaks("versions.one_hash", |story| {
        story.entry(json!({"reply": {"kind": "model"}}))["reply"]["hash"] = hash_of("corrupt").into();
    });
}

#[test]
fn a_withdrawn_version_is_caught() {
    breaks("versions.never_withdrawn", |story| story.read_newest(1, 3));
}

#[test]
fn a_model_served_before_it_was_saved_is_caught() {
    breaks("versions.saved_first", |story| {
        story.entry(json!({"reply": {"kind": "model"}}))["at_us"] = json!(1)
    });
}

#[test]
fn a_node_that_goes_backwards_is_caught_even_after_a_restart() {
    breaks("versions.node_goes_forward", |story| story.read_newest(2, 1));
    breaks("versions.node_goes_forward", |story| {
        restart(story, 2);
        story.read_newest(2, 1);
    });
}

#[test]
fn a_restarted_node_must_have_what_other_nodes_showed_before_it_started() {
    let node_3_stays_at_version_1 = |story: &mut Story| {
        story.forget(json!({"node": 3, "request": {"kind": "model"}}));
        story.forget(json!({"node": 3, "request": {"kind": "version"}}));
        story.read_newest(3, 1);
    };
    assert!(!broken_by(node_3_stays_at_version_1).iter().any(|rule| rule.starts_with("versions.")));
    breaks("versions.restart_catches_up", |story| {
        restart(story, 3);
        node_3_stays_at_version_1(story);
    });
    let caught_up = broken_by(|story| {
        restart(story, 3);
        story.read_newest(3, 2);
    });
    assert!(!caught_up.iter().any(|rule| rule.starts_with("versions.")));
}

#[test]
fn a_reader_that_goes_backwards_is_caught() {
    breaks("versions.reader_goes_forward", |story| story.download("reader", 3, 1));
}

#[test]
fn a_site_may_finish_an_older_file_that_it_had_begun_but_may_not_begin_one_or_train_on_it() {
    let fetch = |story: &mut Story, version: u64, offset: u64| {
        let request = json!({"kind": "model", "version": version, "offset": offset});
        story.exchange("x", 1, request, json!({"kind": "model", "hash": null}));
    };
    let fetches = |story: &mut Story, all: &[(u64, u64)]| {
        all.iter().for_each(|&(version, offset)| fetch(story, version, offset));
    };
    assert!(broken_by(|story| fetches(story, &[(1, 0), (2, 0), (1, 100)])).is_empty());
    breaks("versions.reader_goes_forward", |story| fetches(story, &[(1, 0), (2, 0), (1, 0)]));
    breaks("versions.reader_goes_forward", |story| fetches(story, &[(2, 0), (1, 100)]));
    breaks("versions.reader_goes_forward", |story| {
        for version in [2, 1] {
            story.note(json!({"fact": "began_training", "site": "x", "round": 3, "version": version}));
        }
    });
}

fn restart(story: &mut Story, node: u64) {
    story.note(json!({"fact": "fault", "fault": 9, "action": "kill", "nodes": [node]}));
    story.note(json!({"fact": "healed", "fault": 9}));
}
