//! Whatever could reveal one site's update.

use serde_json::{Value, json};

use crate::doctor::{breaks, broken_by};
use crate::signing::hash_of;
use crate::story::Story;

/// Site `a` sends its first request of a kind again, with one field changed.
fn send_another(story: &mut Story, kind: &str, field: &str) {
    let mut sent = story.entry(json!({"fact": "sent", "party": "a", "request": {"kind": kind}})).clone();
    sent["request"][field] = hash_of("other").into();
    story.note(sent);
}

fn first_words(story: &mut Story, round: u64) -> &mut Value {
    &mut story.entry(json!({"fact": "exchange", "request": {"upload": {"round": round}}}))["first_words"]
}

fn show_holders(story: &mut Story, field: &str, value: &str) {
    story
        .entries(json!({"reply": {"kind": "site_events"}}))
        .for_each(|site_events| site_events["reply"]["counted"][field] = value.into());
}

fn retry_without_one_site(story: &mut Story) {
    story.line(json!({"kind": "sealed", "round": 3}))["sites"] = json!(["a", "b", "c", "d"]);
}

#[test]
fn two_uploads_under_one_set_of_masks_are_caught() {
    breaks("masks.one_update", |story| send_another(story, "offer", "hash"));
}

#[test]
fn what_a_site_was_set_to_lie_about_is_not_held_against_its_agent() {
    let lie = json!({"fact": "struck", "site": "a", "round": 1, "blow": "two_different_updates"});
    let broken = broken_by(|story| {
        story.note(lie.clone());
        send_another(story, "offer", "hash");
    });
    assert_eq!(broken, [""; 0]);
    breaks("masks.one_update", |story| {
        send_another(story, "offer", "hash");
        story.note(lie);
    });
}

#[test]
fn a_lie_excuses_no_other_round() {
    for (round, blow) in [(0, "two_different_updates"), (0, "replay_previous_round"), (1, "future_round")] {
        breaks("masks.one_update", |story| {
            story.note(json!({"fact": "struck", "site": "a", "round": round, "blow": blow}));
            send_another(story, "offer", "hash");
        });
    }
}

#[test]
fn an_unmasked_upload_is_caught() {
    breaks("masks.applied", |story| {
        *first_words(story, 1) = (-16..16).map(|value: i32| (value * 1000).cast_unsigned()).collect();
    });
}

#[test]
fn masks_that_are_used_again_in_the_next_round_are_caught() {
    breaks("masks.fresh", |story| {
        let old = first_words(story, 1).as_array().unwrap().clone();
        *first_words(story, 2) = old.iter().map(|word| word.as_u64().unwrap() ^ 0xfff).collect();
    });
}

#[test]
fn a_threshold_that_two_sets_could_reach_is_caught() {
    breaks("holders.threshold", |story| story.line(json!({"kind": "cohort_formed"}))["threshold"] = json!(3));
}

#[test]
fn a_holder_that_confirms_two_sets_is_caught() {
    breaks("holders.one_set", |story| send_another(story, "confirm", "seal"));
}

#[test]
fn a_confirmed_set_that_the_log_did_not_seal_is_caught() {
    breaks("holders.logged_set", |story| show_holders(story, "sites", &hash_of("a\nb\nc\nd")));
}

#[test]
fn a_confirmed_set_that_a_colluder_could_split_is_caught() {
    breaks("holders.window_rule", |story| show_holders(story, "ring_indices", "1100011100010"));
}

#[test]
fn a_release_without_enough_confirmations_is_caught() {
    breaks("holders.confirmed_first", |story| {
        ["a", "b"]
            .into_iter()
            .for_each(|site| story.forget(json!({"party": site, "request": {"kind": "confirm"}})));
    });
    breaks("holders.confirmed_first", |story| {
        story.line(json!({"kind": "confirmed"}))["kind"] = json!("resumed")
    });
}

#[test]
fn a_self_seed_that_is_released_in_a_round_that_the_log_never_opened_is_caught() {
    breaks("holders.opened_first", |story| story.line(json!({"kind": "opened"}))["kind"] = json!("resumed"));
}

#[test]
fn a_seed_of_an_absent_site_or_the_mask_key_of_a_counted_one_is_caught() {
    for request in [json!({"kind": "confirm"}), json!({"secret": "mask_key"}), json!({"secret": "self_seed"})]
    {
        breaks("holders.one_kind_of_secret", |story| {
            story.entry(json!({"fact": "sent", "request": request}))["request"]["ring_indices"] =
                json!("11111111");
        });
    }
}

#[test]
fn a_holder_that_releases_two_sets_of_shares_is_caught() {
    breaks("holders.one_release", |story| send_another(story, "release", "shares"));
}

#[test]
fn a_retry_may_isolate_only_the_sites_that_a_waiver_names() {
    breaks("retry.isolates_nobody", retry_without_one_site);
    let isolates_after_waiving = |site: &str| {
        let broken = broken_by(|story| {
            retry_without_one_site(story);
            let waiver = json!({"body": {"sites": [site]}, "signature": ""});
            let line = json!({"kind": "retry_allowed", "waiver": waiver});
            story.insert_above(json!({"kind": "invited", "round": 3}), line);
        });
        broken.contains(&"retry.isolates_nobody")
    };
    assert_eq!(["e", "d"].map(isolates_after_waiving), [false, true]);
}

#[test]
fn neither_a_deadline_nor_a_conviction_lets_a_retry_isolate_a_site() {
    for line in [
        json!({"kind": "retry_deadline_passed", "sites": ["e"]}),
        json!({"kind": "convicted", "round": 2, "site": "e"}),
    ] {
        breaks("retry.isolates_nobody", |story| {
            retry_without_one_site(story);
            story.insert_above(json!({"kind": "invited", "round": 3}), line.clone());
        });
    }
}

#[test]
fn a_waiver_for_the_rest_of_a_sum_does_not_let_a_retry_isolate_a_site() {
    breaks("retry.isolates_nobody", |story| {
        retry_without_one_site(story);
        let waiver = json!({"body": {"sites": ["a", "b", "c", "d"]}, "signature": ""});
        story.insert_above(
            json!({"kind": "invited", "round": 3}),
            json!({"kind": "retry_allowed", "waiver": waiver}),
        );
    });
}

#[test]
fn a_saved_set_that_is_sealed_again_after_a_restore_is_caught() {
    breaks("retry.hides_changes", |story| {
        let first = story.line(json!({"kind": "sealed", "round": 1}))["sites"].clone();
        story.line(json!({"kind": "sealed", "round": 3}))["sites"] = first;
        let restored = json!({"kind": "restored", "version": 2, "from_version": 0});
        story.insert_above(json!({"kind": "invited", "round": 3}), restored);
    });
}

/// Goes back to the version, and makes these steps. Each letter is a site, and a step that is `true` is one of zeros.
fn go_back_and_step(story: &mut Story, from_version: u64, steps: &[(&str, bool)]) {
    let mut add = |line| story.insert_above(json!({"kind": "study_finished"}), line);
    let first = 10 * steps.len();
    add(json!({"kind": "restored", "version": first, "from_version": from_version}));
    for (round, &(letters, is_zero)) in (first + 1..).zip(steps) {
        let sites = Vec::from_iter(letters.chars());
        let idle_sites = Vec::from_iter(is_zero.then_some(sites.len()));
        add(json!({"kind": "sealed", "round": round, "sites": sites}));
        add(json!({"kind": "opened", "round": round, "idle_sites": idle_sites}));
        add(
            json!({"kind": "saved", "round": round, "version": round, "hash": "", "parent": "", "sites": sites}),
        );
    }
}

#[test]
fn a_step_of_zeros_on_one_of_two_passes_hides_no_isolated_site() {
    let isolates = |first: &[_], second: &[_]| {
        let broken = broken_by(|story| {
            go_back_and_step(story, 2, first);
            go_back_and_step(story, 2, second);
        });
        broken.contains(&"retry.isolates_nobody")
    };
    assert!(isolates(&[("abcde", false)], &[("abcde", true), ("abcd", false)]));
    assert!(isolates(&[("abcd", true), ("abcde", false)], &[("abcd", false)]));
    assert!(!isolates(&[("abcde", false)], &[("abcde", false), ("abcd", false)]));
    assert!(!isolates(&[("abcd", true), ("abcde", false)], &[("abcde", false)]));
}
