//! Who is counted, and how often.

use serde_json::{Value, json};

use crate::doctor::{breaks, broken_by};
use crate::signing;
use crate::story::Story;

fn acceptance(story: &mut Story) -> &mut Value {
    story.line(json!({"kind": "accepted", "site": "a"}))
}

#[test]
fn a_site_counted_twice_is_caught() {
    breaks("quorum.counted_once", |story| {
        story.line(json!({"kind": "saved"}))["sites"] = json!(["a", "a", "b", "c", "d", "e"]);
    });
    breaks("quorum.counted_once", |story| {
        let again = acceptance(story).clone();
        story.insert_above(json!({"kind": "sealed"}), again);
    });
}

#[test]
fn a_save_below_the_operators_quorum_is_caught() {
    breaks("quorum.reached", |story| story.entry(json!({"fact": "founded"}))["quorum"] = json!(6));
}

#[test]
fn a_site_dropped_silently_is_caught() {
    let fewer = json!(["a", "b", "c", "d"]);
    breaks("quorum.sealed_as_accepted", |story| {
        story.line(json!({"kind": "sealed"}))["sites"] = fewer.clone()
    });
    breaks("quorum.saved_as_sealed", |story| story.line(json!({"kind": "saved"}))["sites"] = fewer);
}

#[test]
fn a_second_seal_is_caught() {
    breaks("quorum.one_seal", |story| {
        let again = story.line(json!({"kind": "sealed"})).clone();
        story.insert_above(json!({"kind": "opened"}), again);
    });
}

#[test]
fn a_round_that_is_neither_saved_nor_aborted_is_caught() {
    breaks("quorum.rounds_end_once", |story| {
        story.line(json!({"kind": "aborted"}))["kind"] = json!("resumed")
    });
}

#[test]
fn a_version_that_one_site_outweighs_is_caught() {
    breaks("weights.hide_each_site", |story| acceptance(story)["weight"] = json!(1000));
}

#[test]
fn a_weight_that_the_site_did_not_declare_is_caught() {
    breaks("quorum.weight", |story| acceptance(story)["weight"] = json!(14));
}

#[test]
fn a_site_that_the_coordinator_invented_is_caught() {
    breaks("admission.enrolled", |story| acceptance(story)["site"] = json!("stranger"));
    breaks("admission.root_signed", |story| {
        story.line(json!({"kind": "enrolled"}))["membership"]["body"]["key"] =
            signing::public_key("node").into();
    });
}

#[test]
fn an_acceptance_after_the_membership_ended_is_caught() {
    breaks("admission.enrolled", |story| acceptance(story)["at"] = json!(1u64 << 41));
}

#[test]
fn a_revoked_site_that_is_accepted_is_caught() {
    breaks("admission.unrevoked", |story| story.line(json!({"kind": "revoked"}))["site"] = json!("a"));
}

#[test]
fn a_site_that_is_shut_out_before_the_opening_and_is_counted_is_caught() {
    for kind in ["revoked", "convicted"] {
        let is_caught = |before: &str| {
            let broken = broken_by(|story| {
                story.insert_above(json!({"kind": before}), json!({"kind": kind, "round": 1, "site": "a"}))
            });
            broken.contains(&"admission.still_member")
        };
        assert_eq!(["sealed", "opened", "saved"].map(is_caught), [true, true, false]);
    }
}

#[test]
fn a_convicted_site_may_be_accepted_only_once_it_is_reinstated() {
    let say = |story: &mut Story, kind| {
        story.insert_above(json!({"kind": "accepted"}), json!({"kind": kind, "round": 1, "site": "a"}));
    };
    breaks("admission.unconvicted", |story| say(story, "convicted"));
    let broken = broken_by(|story| ["convicted", "reinstated"].into_iter().for_each(|kind| say(story, kind)));
    assert!(!broken.contains(&"admission.unconvicted"));
}

#[test]
fn an_upload_that_its_site_did_not_sign_is_caught() {
    breaks("admission.site_signed", |story| acceptance(story)["hash"] = signing::hash_of("other").into());
}

#[test]
fn a_site_that_was_not_invited_or_had_withdrawn_is_caught() {
    breaks("admission.invited", |story| acceptance(story)["site"] = json!("x"));
    breaks("admission.invited", |story| {
        story.insert_above(json!({"kind": "accepted"}), json!({"kind": "withdrew", "round": 1, "site": "a"}));
    });
}

#[test]
fn an_upload_that_leaks_into_the_next_round_is_caught() {
    breaks("admission.right_round", |story| {
        let old = acceptance(story)["context"].clone();
        story.line(json!({"kind": "accepted", "round": 2}))["context"] = old;
    });
}

#[test]
fn an_acceptance_after_the_seal_is_caught() {
    breaks("admission.in_time", |story| {
        let late = acceptance(story).clone();
        story.insert_above(json!({"kind": "opened"}), late);
    });
}
