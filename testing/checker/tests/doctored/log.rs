//! The audit log, and whether it bears out what clients were told.

use serde_json::{Value, json};

use crate::doctor::breaks;
use crate::signing;
use crate::story::{Story, merged, upload};

fn refusal(story: &mut Story) -> &mut Value {
    story.entry(json!({"reply": {"kind": "refused"}}))
}

fn receipt(story: &mut Story, node: u64) -> &mut Value {
    &mut story.entry(json!({"node": node, "reply": {"kind": "accepted"}}))["reply"]["receipt"]
}

#[test]
fn a_replica_with_a_forked_short_or_missing_log_is_caught() {
    let story = Story::honest();
    let forked = story.export().replace("too_few_shares", "too_few_shareS");
    for odd in [Some(forked), Some(story.lines()[..9].join("\n")), None] {
        let broken = story.broken_with(|node| if node == 2 { odd.clone() } else { Some(story.export()) });
        assert_eq!(broken, ["one_log.identical"]);
    }
}

#[test]
fn a_log_that_all_replicas_rewrote_and_signed_afresh_is_caught() {
    breaks("one_log.append_only", |story| {
        story.line(json!({"kind": "aborted"}))["reason"] = json!("operator");
        let checkpoint = signing::checkpoint(&story.lines()[..story.log.len() - 1]);
        story.line(json!({"kind": "checkpoint"}))["checkpoint"] = checkpoint;
    });
}

#[test]
fn a_line_that_one_wrong_clock_has_dated_is_caught() {
    breaks("one_log.dated", |story| {
        story.note(json!({"fact": "fault", "fault": 9, "action": "shift_clock", "nodes": [1], "hours": 1.0}));
        let line = story.line(json!({"kind": "study_finished"}));
        line["at"] = json!(line["at"].as_u64().unwrap() + 3_600_000);
    });
}

#[test]
fn a_gap_or_a_line_without_its_fields_is_caught() {
    breaks("one_log.well_formed", |story| _ = story.log.remove(3));
    breaks("one_log.well_formed", |story| story.line(json!({"kind": "saved"}))["sites"] = Value::Null);
}

#[test]
fn a_log_that_the_cluster_did_not_sign_is_caught() {
    breaks("one_log.signed", |story| story.line(json!({"kind": "study_finished"}))["version"] = json!(3));
    breaks("one_log.signed", |story| _ = story.log.pop());
    breaks("one_log.signed", |story| {
        story.line(json!({"kind": "checkpoint"}))["signer"] = signing::membership("cluster", "site");
    });
}

#[test]
fn a_refusal_that_is_missing_from_the_log_is_caught() {
    let rule = "verdicts.refusal_logged";
    breaks(rule, |story| story.line(json!({"kind": "refused"}))["kind"] = json!("resumed"));
    breaks(rule, |story| refusal(story)["reply"]["seq"] = Value::Null);
    breaks(rule, |story| refusal(story)["reply"]["reason"] = json!("revoked"));
    breaks(rule, |story| refusal(story)["party"] = json!("g"));
    breaks(rule, |story| {
        let uncounted = refusal(story).clone();
        story.note(uncounted);
    });
}

#[test]
fn a_refusal_for_a_false_reason_is_caught() {
    breaks("verdicts.refusal_true", |story| refusal(story)["request"]["round"] = json!(2));
    breaks("verdicts.refusal_true", |story| refusal(story)["reply"]["reason"] = json!("not_invited"));
}

#[test]
fn bytes_that_are_both_accepted_and_refused_are_caught() {
    breaks("verdicts.one_verdict", |story| {
        refusal(story)["request"] = merged(&upload(1, "a"), json!({"kind": "offer"}));
    });
}

#[test]
fn an_acceptance_that_is_missing_from_the_log_is_caught() {
    breaks("verdicts.acceptance_logged", |story| {
        story.line(json!({"kind": "accepted"}))["kind"] = json!("resumed");
    });
}

#[test]
fn an_acceptance_of_bytes_that_were_never_sent_is_caught() {
    breaks("verdicts.really_sent", |story| {
        story.forget(json!({"party": "a", "request": {"kind": "upload"}}))
    });
}

#[test]
fn an_operators_act_that_is_missing_from_the_log_is_caught() {
    for kind in ["enrolled", "revoked"] {
        breaks("verdicts.roster_logged", |story| {
            story.line(json!({"kind": kind}))["kind"] = json!("resumed")
        });
    }
}

#[test]
fn a_receipt_that_proves_nothing_is_caught() {
    breaks("receipts.valid", |story| receipt(story, 1)["proof"][0] = signing::hash_of("other").into());
    breaks("receipts.valid", |story| receipt(story, 1)["checkpoint"]["signature"] = json!("00"));
    breaks("receipts.valid", |story| {
        let of_b =
            story.entry(json!({"party": "b", "reply": {"kind": "accepted"}}))["reply"]["receipt"].clone();
        *receipt(story, 1) = of_b;
    });
}

#[test]
fn two_receipts_for_the_same_bytes_are_caught() {
    breaks("receipts.same_bytes", |story| receipt(story, 2)["checkpoint"]["body"]["size"] = json!(30));
}

#[test]
fn a_line_about_a_round_that_names_no_study_or_another() {
    for study in [json!(null), json!("stroke")] {
        breaks("one_log.names_study", |story| {
            story.line(json!({"kind": "aborted"}))["study"] = study.clone()
        });
    }
}
