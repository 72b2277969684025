//! `audit verify` refuses what the ledger's gate refuses: sums on one model that differ in a site's weight, or beside idle sites.

use wardround_audit::Flaw;
use wardround_protocol::{AbortReason, Event, Restoration, RetryWaiver};

use crate::story::*;

#[test]
fn a_repeated_step_in_which_one_weight_has_changed_is_rejected_unless_a_waiver_names_that_site() {
    let flaw_with = |weight, waivers: &[&str]| {
        let mut story = started_story();
        open(&mut story, 1, 0, &[("a", 100), ("b", 100), ("c", 100), ("d", 100)], &[]);
        story.add("save", saved(1, 1, "a b c d"));
        let signed = story.root.sign(Restoration { study: charter().digest(), from_version: 0, version: 2 });
        let (hash, signature, by) = (model(0), signed.signature, name("operator"));
        story.add("restore", Event::Restored { version: 2, from_version: 0, hash, signature, by });
        for &sites in waivers {
            let sites = if sites.is_empty() { Vec::new() } else { names(sites) };
            let waiver = RetryWaiver { study: charter().digest(), version: 2, sites, after_backup: None };
            story.add("waive", Event::RetryAllowed { waiver: story.root.sign(waiver), by: name("operator") });
        }
        open(&mut story, 2, 2, &[("a", 100), ("b", 100), ("c", weight), ("d", 100)], &[]);
        flaw_in(story)
    };
    assert_eq!(flaw_with(100, &[""]), None);
    assert_eq!(flaw_with(120, &[""]), Some(Flaw::UnsafeRetry(2)));
    assert_eq!(flaw_with(120, &["", "c"]), None);
}

#[test]
fn the_same_sites_may_not_repeat_a_step_that_has_clipped_one_of_them() {
    for (clipped, flaw) in [(0, None), (1, Some(Flaw::UnsafeRetry(2)))] {
        let (mut story, weights) = (started_story(), ["a", "b", "c", "d"].map(|site| (site, 100)));
        open(&mut story, 1, 0, &weights, &[]);
        let mut version = saved(1, 1, "a b c d");
        let Event::Saved { clipped_sites, .. } = &mut version else { unreachable!() };
        *clipped_sites = clipped;
        story.add("save", version);
        let signed = story.root.sign(Restoration { study: charter().digest(), from_version: 0, version: 2 });
        let (hash, signature, by) = (model(0), signed.signature, name("operator"));
        story.add("restore", Event::Restored { version: 2, from_version: 0, hash, signature, by });
        let waiver = RetryWaiver { study: charter().digest(), version: 2, sites: vec![], after_backup: None };
        story.add("waive", Event::RetryAllowed { waiver: story.root.sign(waiver), by: name("operator") });
        open(&mut story, 2, 2, &weights, &[]);
        assert_eq!(flaw_in(story), flaw);
    }
}

/// All the weights have changed alike, so no one site shows. But the sums differ by nothing but the new records.
#[test]
fn the_retry_of_a_lost_sum_is_rejected_once_its_sites_have_other_records() {
    for (weight, flaw) in [(100, None), (120, Some(Flaw::UnsafeRetry(2)))] {
        assert_eq!(
            retry(&["a", "b", "c"].map(|it| (it, 100)), &["a", "b", "c"].map(|it| (it, weight)), &[]),
            flaw
        );
    }
}

#[test]
fn a_retry_is_rejected_if_idle_sites_are_among_the_three_by_which_it_differs_or_one_has_begun_to_move() {
    let [first, other] = [["a", "b", "c", "d"], ["a", "b", "c", "e"]].map(|sites| sites.map(|it| (it, 100)));
    assert_eq!(retry(&first, &first, &[1, 1]), None);
    assert_eq!(retry(&first, &first, &[1, 0]), Some(Flaw::UnsafeRetry(2)));
    assert_eq!(retry(&first, &other[1..], &[]), None);
    assert_eq!(retry(&first, &other[1..], &[1, 0]), Some(Flaw::UnsafeRetry(2)));
}

#[test]
fn the_cap_may_rise_only_if_the_two_caps_sums_differ_by_three_balanced_sites() {
    let flaw_with = |weights: [u32; 5]| {
        let mut story = started_story();
        story.add("invite", invited(1, 0, 3));
        story.add("lower", cap_lowered(charter().digest(), 1, 100, "a b c", &[900, 900, 100]));
        story.add("abort", Event::Aborted { round: 1, reason: AbortReason::Operator });
        story.add("invite", invited(2, 0, 3));
        let weights = names("a b c d e").into_iter().zip(weights).collect();
        story.add("raise", Event::CapRaised { round: 2, weight_cap: None, weights });
        flaw_in(story)
    };
    assert_eq!(flaw_with([900, 900, 100, 700, 100]), None);
    assert_eq!(flaw_with([900, 900, 100, 100, 100]), Some(Flaw::WrongCap));
}

fn flaw_in(mut story: Story) -> Option<Flaw> {
    story.events.push(("end".into(), Step::Sign));
    story.flaw()
}

fn started_story() -> Story {
    let mut story = Story::new();
    story.events.truncate(story.position("start") + 1);
    story
}

fn retry(first: &[(&str, u32)], then: &[(&str, u32)], idle_sites: &[u32]) -> Option<Flaw> {
    let mut story = started_story();
    open(&mut story, 1, 0, first, &[]);
    story.add("abort", Event::Aborted { round: 1, reason: AbortReason::TooFewShares });
    open(&mut story, 2, 0, then, idle_sites);
    flaw_in(story)
}

fn open(story: &mut Story, round: u64, base: u64, weights: &[(&str, u32)], idle_sites: &[u32]) {
    story.add("invite", invited(round, base, 3));
    story.add("cohort", Story::new().event(&format!("{round} cohort")).clone());
    for &(site, declared) in weights {
        let mut acceptance = accepted(round, site);
        let Event::Accepted { weight, .. } = &mut acceptance else { unreachable!() };
        *weight = declared;
        story.add("accept", acceptance);
    }
    story.add("seal", Event::Sealed { round, sites: weights.iter().map(|(site, _)| name(site)).collect() });
    story.add("confirm", Event::Confirmed { round });
    story.add("open", Event::Opened { round, idle_sites: idle_sites.into(), clipped_evenly: false });
}
