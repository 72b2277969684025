//! The rule of teams, by itself.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_disclosure::*;
use wardround_identity::Name;
use wardround_plan::is_lopsided;

fn name(site: usize) -> Name {
    format!("s{site:03}").parse().unwrap()
}

fn sites(weights: &[u32]) -> SiteWeights {
    weights.iter().enumerate().map(|(site, &weight)| (name(site), weight)).collect()
}

fn rule(least_quorum: u32) -> Rule {
    Rule { least_quorum, ..Rule::default() }
}

fn cut(rule: &Rule, weights: &[u32]) -> Teams {
    rule.first_teams(&sites(weights), weights.len()).unwrap()
}

fn numbers<'a>(sites: impl IntoIterator<Item = &'a Name>) -> Vec<usize> {
    sites.into_iter().map(|site| site.as_str()[1..].parse().unwrap()).collect()
}

fn lists(teams: &Teams) -> Vec<Vec<usize>> {
    teams.iter().map(|team| numbers(team.sites())).collect()
}

fn without(mut sites: SiteWeights, leavers: &[usize]) -> SiteWeights {
    sites.retain(|site, _| !leavers.contains(&numbers([site])[0]));
    sites
}

#[test]
fn a_study_has_one_team_if_it_needs_all_sites_or_has_at_most_five_or_has_named_sums() {
    let with_sums = Rule { has_named_sums: true, ..rule(6) };
    for (rule, sites) in [(rule(12), 12), (rule(3), 3), (rule(3), 5), (with_sums, 12)] {
        assert_eq!(Form::of(Some(&rule), sites), Form::OneTeam);
        assert_eq!(lists(&cut(&rule, &vec![7; sites])), [Vec::from_iter(0..sites)]);
    }
    assert_eq!((Form::of(Some(&rule(5)), 6), Form::of(None, 3)), (Form::Threes, Form::TeamsOfOne));
}

#[test]
fn teams_are_cut_in_order_of_weight_and_the_rest_joins_the_lightest() {
    let teams = cut(&rule(3), &[10, 90, 20, 80, 30, 70, 40, 60, 50, 9, 8]);
    assert_eq!(lists(&teams), [vec![1, 3, 5], vec![6, 7, 8, 10], vec![0, 2, 4, 9]]);
}

#[test]
fn a_team_is_larger_where_three_would_be_lopsided() {
    let weights = [1000, 60, 60, 60, 60, 60, 60];
    assert_eq!(lists(&cut(&rule(3), &weights)), [vec![0, 1, 2, 3], vec![4, 5, 6]]);
    let waived = Rule { allows_dominant_site: true, ..rule(3) };
    assert_eq!(lists(&cut(&waived, &weights)), [vec![0, 1, 2], vec![3, 4, 5, 6]]);
}

#[test]
fn a_heavy_site_joins_its_like_before_it_takes_a_hundred_light_ones() {
    let teams = cut(&rule(3), &[[900; 4].as_slice(), &[1; 300]].concat());
    assert_eq!(teams.iter().map(Team::size).max(), Some(4));
}

#[test]
fn lopsided_weights_name_the_highest_cap_that_would_do() {
    let unfit = rule(3).first_teams(&sites(&[600, 3000, 150]), 3);
    assert_eq!(unfit, Err(Unfit::Lopsided { heaviest: name(1), max_samples: 1349 }));
    assert!(rule(3).first_teams(&sites(&[600, 1349, 150]), 3).is_ok());
    assert!(rule(3).first_teams(&sites(&[600, 1350, 150]), 3).is_err());
    assert_eq!(rule(3).first_teams(&sites(&[5, 5]), 9), Err(Unfit::TooFew));
}

#[test]
fn any_unequal_sites_get_sound_teams_unless_all_together_are_lopsided() {
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let count = [3, 5, 12, 300][seed as usize % 4];
        let weights = Vec::from_iter((0..count).map(|_| 1.0 / random.random_range(0.001..1.0f64).powi(2)));
        let weights = Vec::from_iter(weights.into_iter().map(|weight| weight as u32));
        match rule(3).first_teams(&sites(&weights), count) {
            Ok(teams) => {
                assert_eq!(teams.iter().map(Team::size).sum::<usize>(), count, "seed {seed}");
                assert!(teams.iter().all(|team| !is_lopsided(team.0.values().copied())), "seed {seed}");
                assert_eq!(rule(3).check(&teams), Ok(()), "seed {seed}");
            }
            Err(Unfit::Lopsided { max_samples, .. }) => {
                assert!(is_lopsided(weights.iter().copied()), "seed {seed}");
                cut(&rule(3), &Vec::from_iter(weights.iter().map(|&weight| weight.min(max_samples))));
            }
            Err(other) => panic!("seed {seed}: {other}"),
        }
    }
}

#[test]
fn latecomers_wait_for_a_third_and_join_no_team() {
    let teams = cut(&rule(3), &[5; 6]);
    let late = |weights: &[u32]| {
        let present = sites(&[&[5; 6], weights].concat());
        lists(&rule(3).teams_of_latecomers(&teams, &present).into_iter().collect())
    };
    assert!(late(&[5, 5]).is_empty());
    assert_eq!(late(&[5, 5, 5, 5]), [[6, 7, 8, 9]]);
    assert!(late(&[900, 5, 5]).is_empty());
    assert_eq!(late(&[900, 5, 5, 5]), [[7, 8, 9]]);
    assert!(Rule { has_named_sums: true, ..rule(3) }.teams_of_latecomers(&teams, &sites(&[5; 9])).is_empty());
}

#[test]
fn a_counted_set_must_be_whole_teams() {
    let teams = cut(&rule(3), &[5; 9]);
    let check = |counted: &[usize]| teams.check_counted(&Vec::from_iter(counted.iter().map(|&it| name(it))));
    assert_eq!(check(&[0, 1, 2, 6, 7, 8]), Ok(6));
    assert_eq!(check(&[0, 1, 2, 6, 8]), Err(NotWhole::WithoutMate { site: name(6), mate: name(7) }));
    assert_eq!(check(&[0, 1, 2, 9]), Err(NotWhole::NoTeam(name(9))));
}

#[test]
fn teams_that_a_coordinator_made_up_are_found_unsound() {
    let check = |rule: Rule, teams: &[&[(usize, u32)]]| {
        let team =
            |sites: &&[(usize, u32)]| Team(sites.iter().map(|&(it, weight)| (name(it), weight)).collect());
        rule.check(&teams.iter().map(team).collect())
    };
    let sound: &[_] = &[(0, 5), (1, 5), (2, 5)];
    assert_eq!(check(rule(3), &[sound, &[(3, 5), (4, 5)]]), Err(Unfit::TooFew));
    assert_eq!(check(rule(3), &[sound, &[]]), Err(Unfit::TooFew));
    assert_eq!(check(rule(3), &[sound, &[(2, 5), (3, 5), (4, 5)]]), Err(Unfit::InTwoTeams(name(2))));
    assert_eq!(check(rule(3), &[sound, &[(3, 0)]]), Err(Unfit::NoWeight(name(3))));
    assert!(matches!(check(rule(3), &[&[(0, 45), (1, 5), (2, 5)]]), Err(Unfit::Lopsided { .. })));
    let with_sums = Rule { has_named_sums: true, ..rule(3) };
    assert_eq!(check(with_sums, &[sound, &[(3, 5), (4, 5), (5, 5)]]), Err(Unfit::SeveralTeams));
}

#[test]
fn shown_sites_do_not_count_towards_a_teams_three() {
    let rule = Rule { shown_sites: [name(0), name(4)].into(), ..rule(5) };
    assert_eq!(lists(&cut(&rule, &[5; 8])), [vec![0, 1, 2, 3], vec![4, 5, 6, 7]]);
    assert_eq!(lists(&cut(&rule, &[5; 7])), [Vec::from_iter(0..7)]);
}

#[test]
fn a_site_that_only_scores_holds_up_no_team_and_fills_no_quorum_unless_the_quorum_needs_it() {
    let showing = |quorum| Rule { shown_sites: [name(0)].into(), ..rule(quorum) };
    let teams = cut(&showing(4), &[0, 5, 5, 5, 5]);
    assert_eq!(lists(&teams), [vec![1, 2, 3, 4], vec![0]]);
    assert_eq!((showing(4).check(&teams), teams.check_counted(teams.sites())), (Ok(()), Ok(4)));
    let teams = cut(&showing(4), &[0, 5, 5, 5]);
    assert_eq!((teams.iter().len(), teams.check_counted(teams.sites())), (1, Ok(4)));
}

#[test]
fn a_leaver_exposes_its_own_team_and_no_other() {
    let (all, old) = (sites(&[5; 12]), cut(&rule(3), &[5; 12]));
    let Mended { teams, exposed } = rule(3).mend(&old, &without(all.clone(), &[2])).unwrap();
    assert_eq!(lists(&teams), [vec![0, 1, 3, 4, 5], vec![6, 7, 8], vec![9, 10, 11]]);
    assert_eq!(numbers(&exposed), [0, 1, 2]);

    let Mended { teams, exposed } = rule(3).mend(&old, &without(all, &[2, 11])).unwrap();
    assert_eq!(lists(&teams), [vec![3, 4, 5], vec![6, 7, 8], vec![0, 1, 9, 10]]);
    assert_eq!(numbers(&exposed), [0, 1, 2, 9, 10, 11]);
}

#[test]
fn whole_teams_come_and_go_and_expose_nobody() {
    let old = cut(&rule(3), &[5; 9]);
    let gone = rule(3).mend(&old, &without(sites(&[5; 12]), &[0, 1, 2])).unwrap();
    assert_eq!(lists(&gone.teams), [[3, 4, 5], [6, 7, 8], [9, 10, 11], [0, 1, 2]]);
    let back = rule(3).mend(&gone.teams, &sites(&[5; 12])).unwrap();
    assert!(gone.exposed.is_empty() && back.exposed.is_empty() && back.teams == gone.teams);
}

#[test]
fn a_lone_newcomer_a_new_weight_and_a_former_site_are_named() {
    let old = cut(&rule(3), &[5; 7]);
    let exposed = |old: &Teams, sites| numbers(&rule(3).mend(old, &sites).unwrap().exposed);
    assert_eq!(exposed(&old, sites(&[5; 8])), [7]);
    assert_eq!(exposed(&old, sites(&[5, 5, 5, 6, 5, 5, 5])), [3, 4, 5]);

    let left = rule(3).mend(&old, &without(sites(&[5; 7]), &[6])).unwrap().teams;
    assert!(rule(3).teams_of_latecomers(&left, &sites(&[5; 9])).is_empty());
    assert_eq!(exposed(&left, sites(&[5; 9])), [6, 7, 8]);
}

#[test]
fn no_revision_sorts_the_sites_anew() {
    let weights = Vec::from_iter((1..=12).rev().map(|weight| 100 + weight));
    let anew = rule(3).first_teams(&without(sites(&weights), &[2]), 11).unwrap();
    assert!(matches!(rule(3).revise(&cut(&rule(3), &weights), &anew), Err(BadMending::Split { .. })));
}

/// A site's update cannot be parted from those of the sites that have had the same team and weight in every sum.
#[test]
fn after_any_revisions_each_site_that_none_named_still_has_the_mates_that_hide_it() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut weights = Vec::from_iter((0..18).map(|_| random.random_range(10..200)));
        let Ok(mut teams) = rule(3).first_teams(&sites(&weights[..12]), 12) else { continue };
        let (mut all_teams, mut named) = (Vec::from_iter(teams.iter().cloned()), BTreeSet::new());
        for _ in 0..4 {
            weights[random.random_range(0..18)] = random.random_range(10..200);
            let leavers = Vec::from_iter((0..18).filter(|_| random.random_bool(0.15)));
            let staying = without(sites(&weights), &leavers);
            let mended = rule(3).mend(&teams, &staying).unwrap();
            teams = mended.teams;
            assert_eq!(teams.check_counted(staying.keys()), Ok(staying.len()), "seed {seed}");
            all_teams.extend(teams.iter().cloned());
            named.extend(mended.exposed);
        }
        for site in teams.sites().filter(|&site| !named.contains(site)) {
            let is_inseparable = |mate: &&Name| {
                let pairs = all_teams.iter().map(|team| (team.0.get(site), team.0.get(*mate)));
                let pairs = BTreeSet::from_iter(pairs.filter(|&pair| pair != (None, None)));
                pairs.len() == 1 && pairs.iter().all(|(own, other)| own.is_some() && other.is_some())
            };
            assert!(teams.sites().filter(is_inseparable).count() >= 3, "seed {seed}: {site}");
        }
    }
}

#[test]
fn the_chance_of_a_missed_quorum_follows_the_teams() {
    let turnout = |form: Form, sites, invite| Turnout::of(form.sizes(sites), invite, USUAL_DROPOUT);
    let percent =
        |form, sites, invite, quorum| (100.0 * turnout(form, sites, invite).chance_below(quorum)).round();
    assert_eq!([percent(Form::TeamsOfOne, 5, 5, 4), percent(Form::OneTeam, 5, 5, 4)], [8.0, 41.0]);
    assert_eq!([6, 8, 10].map(|quorum| percent(Form::Threes, 12, 12, quorum)), [6.0, 30.0, 72.0]);
    assert_eq!(percent(Form::Threes, 400, 300, 200), 8.0);
    assert_eq!(turnout(Form::Threes, 12, 12).highest_quorum(0.1), 6);
    assert_eq!((Form::Threes.sizes(11), turnout(Form::Threes, 11, 4).invited()), (vec![3, 4, 4], 7));
}
