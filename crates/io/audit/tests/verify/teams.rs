//! A coordinator cannot part a site from its team, and still have a log that verifies.

use wardround_audit::Flaw;
use wardround_disclosure::{NotWhole, Team};
use wardround_protocol::{Charter, Event};

use crate::story::*;

#[test]
fn a_seal_must_be_whole_teams() {
    assert_eq!(story(&["a b c d e"], "a b c d e").flaw(), None);
    let broken = NotWhole::WithoutMate { site: name("a"), mate: name("e") };
    assert_eq!(story(&["a b c d e"], "a b c d").flaw(), Some(Flaw::BrokenTeam(broken)));
}

#[test]
fn a_round_may_invite_only_sites_that_have_a_team() {
    assert_eq!(story(&[], "a b c").flaw(), Some(Flaw::BrokenTeam(NotWhole::NoTeam(name("a")))));
    assert_eq!(story(&["a b c"], "a b c").flaw(), Some(Flaw::BrokenTeam(NotWhole::NoTeam(name("d")))));
}

#[test]
fn a_pair_is_no_team_and_no_site_gets_a_second() {
    for teams in [["a b c", "d e"], ["a b c", "c d e"]] {
        assert!(matches!(story(&teams, "a b c").flaw(), Some(Flaw::UnsoundTeams(_))), "{teams:?}");
    }
}

#[test]
fn a_site_counts_with_the_weight_that_its_team_formed_with() {
    let mut story = story(&["a b c d e"], "a b c d e");
    let Event::Accepted { weight, .. } = story.event("1 accept a") else { unreachable!() };
    *weight = 99;
    assert_eq!(story.flaw(), Some(Flaw::TwoWeights(name("a"))));
}

#[test]
fn a_study_that_continues_another_must_take_its_teams() {
    let flaw = |sites, from_study: Option<&str>| {
        let mut story = story(&["a b c d e"], "a b c d e");
        let next = Charter { name: name("next"), first_model: model(1), ..with_teams() };
        story.add("next", started(story.root.sign(next), 3));
        story.add(
            "next teams",
            Event::TeamsFormed { teams: vec![team(sites)], from_study: from_study.map(name) },
        );
        story.events.push(("checkpoint".into(), Step::Sign));
        let (started, formed) = (story.position("next") as u64, story.position("next teams") as u64);
        let lines = story.lines_with(|line| {
            if [started, formed].contains(&line.seq) {
                line.study = Some(name("next"));
            }
        });
        story.verify(&text(&lines)).err().map(|(_, flaw)| flaw)
    };
    assert_eq!(flaw("a b c d e", Some("sepsis")), None);
    for (sites, from_study) in [("a b c d", Some("sepsis")), ("a b c d", None)] {
        assert!(matches!(flaw(sites, from_study), Some(Flaw::UnsoundTeams(_))));
    }
}

/// The teams form one after the other, and one round then invites five sites and saves the `counted` ones.
fn story(teams: &[&str], counted: &str) -> Story {
    let mut story = Story::new();
    story.events.truncate(story.position("start") + 1);
    for sites in teams {
        story.add("teams", Event::TeamsFormed { teams: vec![team(sites)], from_study: None });
    }
    story.begin_round(1, 0, counted);
    story.end_round(1, 1, counted);
    story.events.push(("checkpoint".into(), Step::Sign));
    story.start_under(with_teams());
    story
}

pub fn with_teams() -> Charter {
    Charter { accepted_risks: Default::default(), ..charter() }
}

pub fn team(sites: &str) -> Team {
    Team(names(sites).into_iter().map(|site| (site, 100)).collect())
}
