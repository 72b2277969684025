//! Sums are over whole, fixed teams.

use serde_json::{Value, json};

use crate::doctor::broken_by;

/// The rules on teams that the honest story breaks if its study has these teams.
fn broken_with(teams: &[&str], weight: u64) -> Vec<&'static str> {
    broken_after_revision(teams, None, weight)
}

/// The same, if a revision then gives it the `mended` teams.
fn broken_after_revision(teams: &[&str], mended: Option<&[&str]>, weight: u64) -> Vec<&'static str> {
    let team = |sites: &&str| Value::from_iter(sites.chars().map(|site| (site.to_string(), weight)));
    let mut broken = broken_by(|story| {
        story.line(json!({"kind": "study_started"}))["charter"]["body"]["accepted_risks"] = json!([]);
        let formed = json!({"kind": "teams_formed", "teams": Vec::from_iter(teams.iter().map(team))});
        story.insert_above(json!({"kind": "invited"}), formed);
        if let Some(mended) = mended {
            let revised = json!({"kind": "revised", "teams": Vec::from_iter(mended.iter().map(team))});
            story.insert_above(json!({"kind": "invited"}), revised);
        }
    });
    broken.retain(|rule| rule.starts_with("teams."));
    broken.dedup();
    broken
}

#[test]
fn sums_over_whole_teams_break_no_rule() {
    assert_eq!(broken_with(&["abcde", "fgh"], 7), [""; 0]);
}

#[test]
fn a_seal_that_parts_a_site_from_its_mates_is_caught() {
    assert_eq!(broken_with(&["abcd", "efgh"], 7), ["teams.whole"]);
}

#[test]
fn an_invited_site_without_a_team_is_caught() {
    assert_eq!(broken_with(&["abcde"], 7), ["teams.whole"]);
}

#[test]
fn a_pair_is_caught() {
    assert_eq!(broken_with(&["abc", "de", "fgh"], 7), ["teams.of_three"]);
}

#[test]
fn a_site_that_is_sorted_anew_is_caught() {
    assert_eq!(broken_with(&["abc", "abcde", "fgh"], 7), ["teams.stay"]);
}

#[test]
fn a_revision_may_merge_teams_but_not_split_one() {
    assert_eq!(broken_after_revision(&["abc", "dez", "fgh"], Some(&["abcde", "fgh"]), 7), [""; 0]);
    assert_eq!(broken_after_revision(&["abcdefgh"], Some(&["abcde", "fgh"]), 7), ["teams.stay"]);
}

#[test]
fn a_weight_that_differs_from_the_teams_is_caught() {
    assert_eq!(broken_with(&["abcde", "fgh"], 8), ["teams.weights_stay"]);
}
