//! What readers see.

use serde_json::json;

use crate::doctor::{breaks, broken_by};
use crate::signing::hash_of;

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
fn a_node_may_go_backwards_only_by_restarting() {
    breaks("versions.node_goes_forward", |story| story.read_newest(2, 1));
    let broken = broken_by(|story| {
        story.note(json!({"fact": "fault", "fault": 9, "action": "kill", "nodes": [2]}));
        story.note(json!({"fact": "healed", "fault": 9}));
        story.read_newest(2, 1);
    });
    assert!(!broken.contains(&"versions.node_goes_forward"));
}

#[test]
fn a_reader_that_goes_backwards_is_caught() {
    breaks("versions.reader_goes_forward", |story| story.download("reader", 3, 1));
}
