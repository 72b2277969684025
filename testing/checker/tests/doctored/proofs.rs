//! Forged uploads, and blame for them.

use serde_json::{Value, json};

use crate::doctor::{breaks, broken_by};
use crate::story::{Story, merged, upload};

fn forge(story: &mut Story, round: u64, site: &str, is_boosted: bool, flaw: Option<&str>) {
    story.note(merged(
        &upload(round, site),
        json!({"fact": "forged", "is_boosted": is_boosted, "flaw": flaw}),
    ));
}

/// The rules about proofs and blame that the doctored story breaks. Lines that are added spoil its checkpoint too.
fn broken(doctor: impl FnOnce(&mut Story)) -> Vec<&'static str> {
    let is_ours = |rule: &&str| rule.starts_with("proofs.") || rule.starts_with("blame.");
    broken_by(doctor).into_iter().filter(is_ours).collect()
}

/// Adds a round on version 2 that these sites spoil. It ends as `failed_check` or as `garbage`.
fn lose(story: &mut Story, round: u64, cheats: &[&str], end: &str) {
    story.round(round, 2);
    cheats.iter().for_each(|cheat| forge(story, round, cheat, false, Some("other_words")));
    if end == "failed_check" {
        story.append(json!({"kind": "recalibrated", "round": round, "cause": end}));
    }
    let reason = if end == "failed_check" { "recalibrate" } else { end };
    story.append(json!({"kind": "aborted", "round": round, "reason": reason}));
}

fn line(kind: &str, round: u64, site: &str) -> Value {
    json!({"kind": kind, "round": round, "site": site})
}

#[test]
fn a_version_with_a_boost_is_caught_whatever_its_proof_and_whatever_the_log_says_later() {
    for flaw in [None, Some("false_proof"), Some("other_words")] {
        breaks("proofs.no_boost", |story| {
            forge(story, 1, "a", true, flaw);
            story.append(line("convicted", 1, "a"));
            story.append(json!({"kind": "spoiled", "round": 1, "version": 1, "site": "a"}));
        });
    }
    assert_eq!(broken(|story| forge(story, 2, "a", true, None)), [""; 0]);
    assert_eq!(broken(|story| forge(story, 1, "a", false, None)), [""; 0]);
}

#[test]
fn a_version_with_words_that_differ_from_their_commitments_is_caught() {
    assert_eq!(broken(|story| forge(story, 1, "a", false, Some("other_words"))), ["proofs.sum_opens"]);
}

#[test]
fn a_false_proof_that_is_accepted_is_caught_even_if_its_round_is_aborted() {
    assert_eq!(broken(|story| forge(story, 2, "a", false, Some("false_proof"))), ["proofs.verified"]);
}

#[test]
fn a_proof_is_refused_as_false_only_if_it_is_and_then_its_sender_is_convicted() {
    let refuse = |is_false: bool, convicts: bool| {
        broken(|story| {
            story.line(json!({"kind": "refused"}))["reason"] = "false_proof".into();
            forge(story, 1, "f", false, is_false.then_some("false_proof"));
            convicts.then(|| story.append(line("convicted", 1, "f")));
        })
    };
    assert_eq!(refuse(true, true), [""; 0]);
    assert_eq!(refuse(true, false), ["proofs.false_one_convicts"]);
    assert_eq!(refuse(false, true), ["proofs.refusal_true", "blame.only_the_guilty"]);
}

#[test]
fn a_round_that_is_lost_for_a_false_proof_is_caught() {
    for reason in ["garbage", "site_shut_out"] {
        let rules = broken(|story| {
            story.round(4, 2);
            forge(story, 4, "f", true, Some("false_proof"));
            story.append(line("convicted", 4, "f"));
            story.append(json!({"kind": "aborted", "round": 4, "reason": reason}));
        });
        assert_eq!(rules, ["blame.loss_has_a_cause"]);
    }
}

#[test]
fn a_flipped_bit_may_cost_its_round_but_convicts_nobody() {
    let flip = |story: &mut Story| {
        story.round(4, 2);
        story.note(json!({"fact": "flipped", "node": 1}));
        story.append(json!({"kind": "aborted", "round": 4, "reason": "garbage"}));
    };
    assert_eq!(broken(flip), [""; 0]);
    breaks("blame.only_the_guilty", |story| {
        flip(story);
        story.append(line("convicted", 4, "a"));
    });
    breaks("blame.loss_has_a_cause", |story| {
        flip(story);
        lose(story, 5, &[], "garbage");
    });
}

#[test]
fn a_cheat_must_be_convicted_or_suspended_after_two_lost_rounds() {
    let after_two = |lines: &[Value]| {
        broken(|story| {
            lose(story, 4, &["a"], "failed_check");
            lose(story, 5, &["a"], "garbage");
            story.append(json!({"kind": "inquest_opened", "round": 5}));
            lines.iter().for_each(|line| story.append(line.clone()));
        })
    };
    let closed = json!({"kind": "inquest_closed", "round": 5});
    assert_eq!(after_two(&[]), [""; 0]);
    assert_eq!(after_two(&[line("convicted", 5, "a"), closed.clone()]), [""; 0]);
    assert_eq!(after_two(&[line("suspended", 5, "a"), closed.clone()]), [""; 0]);
    assert_eq!(after_two(&[line("suspended", 5, "b"), closed]), ["blame.within_two_rounds"]);
    breaks("blame.within_two_rounds", |story| {
        (4..6).for_each(|round| lose(story, round, &["a"], "failed_check"))
    });
}

#[test]
fn a_third_lost_round_is_caught_unless_one_of_them_exposed_another_cheat() {
    let three = |cheats: &[&str]| {
        broken(|story| {
            lose(story, 4, cheats, "failed_check");
            lose(story, 5, cheats, "garbage");
            cheats[1..].iter().for_each(|other| story.append(line("convicted", 5, other)));
            lose(story, 6, &["a"], "garbage");
            story.append(line("convicted", 6, "a"));
        })
    };
    assert_eq!(three(&["a"]), ["blame.within_two_rounds"]);
    assert_eq!(three(&["a", "b"]), [""; 0]);
}
