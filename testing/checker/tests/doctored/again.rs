//! An update is sent again only within its training. In the story, rounds 2 and 3 both seal an attempt at version 2.

use serde_json::json;

use crate::doctor::{breaks, broken_by};
use crate::story::{COUNTED, Story};

/// Round 3 goes on with the training of round 2, in which every site trained.
fn sending_again(story: &mut Story) {
    story.line(json!({"kind": "invited", "round": 3}))["training"] = 2.into();
    COUNTED.into_iter().for_each(|site| trains(story, site, 2));
}

fn trains(story: &mut Story, site: &str, round: u64) {
    let at_us = story.entry(json!({"fact": "trained", "site": site, "round": round}))["at_us"].clone();
    story
        .record
        .push(json!({"at_us": at_us, "fact": "began_training", "site": site, "round": round, "version": 1}));
}

#[test]
fn sending_the_same_updates_again_breaks_none_of_its_rules() {
    assert!(!broken_by(sending_again).iter().any(|rule| rule.starts_with("again.")));
}

#[test]
fn a_second_update_of_a_sealed_site_is_caught() {
    breaks("again.same_update", |story| {
        sending_again(story);
        trains(story, "a", 3);
    });
}

#[test]
fn an_old_update_in_a_new_training_is_caught() {
    breaks("again.own_training", |story| trains(story, "a", 2));
}

#[test]
fn a_training_that_outlasts_its_version_is_caught() {
    breaks("again.same_inputs", |story| {
        story.line(json!({"kind": "invited", "round": 2}))["training"] = 1.into()
    });
}

#[test]
fn a_fifth_seal_is_caught() {
    breaks("again.four_seals", |story| {
        sending_again(story);
        let sealed = json!({"kind": "sealed", "round": 3, "sites": COUNTED});
        (0..3).for_each(|_| story.insert_above(json!({"kind": "confirmed", "round": 3}), sealed.clone()));
    });
}
