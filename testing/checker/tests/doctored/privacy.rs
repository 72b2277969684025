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
