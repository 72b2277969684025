//! Sites and holders keep a lying coordinator to the teams in its own invitation.

use std::sync::Arc;

use wardround_disclosure::{IdleSites, NotWhole, Team, Teams, Unfit};
use wardround_fixtures::{LEAD, make_the_leads};
use wardround_identity::{Name, Role};
use wardround_protocol::{Delegation, SiteEvent, Stage, WithdrawalCause};
use wardround_secagg::{ListIndex, RingIndex};
use wardround_site_machine::{Effect, Input, Misbehaviour};

use crate::play::*;
use crate::{assert_caught, kinds, withdrawal};

#[test]
fn a_holder_confirms_only_whole_teams() {
    let (mut play, formed) = uploaded(in_teams());
    let mut seal_without = |holder, absent: &[usize]| {
        let places = RingIndex::all().take(SITES).filter(|&it| absent.contains(&play.site_at(&formed, it)));
        let seal = play.seal(&formed, &Vec::from_iter(places));
        play.tell(holder, Stage::Confirm, [SiteEvent::Sealed(seal.into())])
    };
    let broken = NotWhole::WithoutMate { site: name(36), mate: name(37) };
    assert_caught(&seal_without(0, &[37]), Misbehaviour::BrokenTeam(broken));
    assert!(kinds(&seal_without(1, &[36, 37, 38, 39])).contains(&"confirm"));
}

#[test]
fn a_site_refuses_sound_teams_that_are_not_those_of_the_mandate() {
    for (weight, lie) in [(10, None), (9, Some(Misbehaviour::TeamsAgainstMandate))] {
        let mut play = in_teams();
        let teams = Vec::from_iter(play.invitation.teams.iter().map(|it| Vec::from_iter(it.0.clone())));
        let (root, lead) =
            (play.root.clone(), play.root.kit(LEAD.parse().unwrap(), Role::Lead, &Default::default()));
        play.sign_charter(|charter| {
            let mandate = root.sign(make_the_leads(charter, &teams));
            charter.delegation = Some(Delegation { mandate, lead: lead.membership() }.into());
        });
        play.invitation.charter = lead.key.sign(play.invitation.charter.body.clone());
        let told = |team: &Team| Team(team.sites().map(|site| (site.clone(), weight)).collect());
        play.invitation.teams = Arc::new(play.invitation.teams.iter().map(told).collect());
        let effects = play.tell(0, Stage::Keys, [play.invitation()]);
        match lie {
            Some(lie) => assert_caught(&effects, lie),
            None => assert!(kinds(&effects).contains(&"keys")),
        }
    }
}

#[test]
fn a_site_refuses_teams_that_would_not_hide_it() {
    let answer = |teams: &[&[(usize, u32)]]| {
        let mut play = in_teams();
        let team =
            |sites: &&[(usize, u32)]| Team(sites.iter().map(|&(it, weight)| (name(it), weight)).collect());
        play.invitation.teams = Arc::new(teams.iter().map(team).collect());
        let effects = play.tell(0, Stage::Keys, [play.invitation()]);
        effects.into_iter().find_map(|effect| match effect {
            Effect::Caught { lie, .. } => Some(lie),
            _ => None,
        })
    };
    let without_weight = Some(Misbehaviour::WeightAgainstTeam { site: name(0) });
    assert_eq!(answer(&[&[(0, 10), (1, 10), (2, 10)]]), None);
    assert_eq!(answer(&[&[(0, 10), (1, 10)]]), Some(Misbehaviour::UnsoundTeams(Unfit::TooFew)));
    let lopsided = Unfit::Lopsided { heaviest: name(0), max_samples: 8 };
    assert_eq!(answer(&[&[(0, 10), (1, 1), (2, 1)]]), Some(Misbehaviour::UnsoundTeams(lopsided)));
    assert_eq!(answer(&[&[(0, 101), (1, 100), (2, 100)]]), without_weight);
    assert_eq!(answer(&[&[(1, 10), (2, 10), (3, 10)]]), without_weight);
    assert_eq!(answer(&[]), without_weight);
}

#[test]
fn a_site_deals_the_weight_of_its_team_whatever_its_trainer_declares_now() {
    let mut play = in_teams();
    play.step(3, Input::Samples(77));
    play.invite_and_deal();
    assert_eq!(play.sent.deals[&3].dealing.body.weight, 10);
}

#[test]
fn an_idle_site_withdraws_if_it_is_told_to_and_is_not_resting() {
    let cause = |idle_sites, value| {
        let mut play = in_teams();
        play.invitation.idle_sites = idle_sites;
        play.invite_and_deal();
        let formed = play.form();
        play.tell(0, Stage::Upload, [SiteEvent::Placement(play.placement(&formed, 0))]);
        let cause = withdrawal(&play.train(0, value));
        assert_eq!(cause.is_none(), play.sent.uploads.contains_key(&0));
        cause
    };
    let withdraw = |resting| IdleSites::Withdraw { resting: [name(resting)].into() };
    assert_eq!(cause(withdraw(1), 0.0), Some(WithdrawalCause::Idle));
    assert_eq!(
        [cause(withdraw(1), 0.01), cause(withdraw(0), 0.0), cause(IdleSites::SendZeros, 0.0)],
        [None; 3]
    );
}

/// Each four sites in a row are a team.
fn in_teams() -> Play {
    let mut play = Play::under(|charter| charter.accepted_risks.clear());
    let team = |first| Team((first..first + 4).map(|site| (name(site), 10)).collect());
    play.invitation.teams = Arc::new(Teams::from_iter((0..SITES).step_by(4).map(team)));
    play
}

fn uploaded(mut play: Play) -> (Play, Formed) {
    play.invite_and_deal();
    let formed = play.form();
    play.upload_all(&formed);
    (play, formed)
}

fn name(site: usize) -> Name {
    format!("site-{site:02}").parse().unwrap()
}
