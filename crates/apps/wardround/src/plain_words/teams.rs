//! What teams protect and what they cost, where people choose them.

use wardround_disclosure::{Form, Team, Teams, Turnout, USUAL_DROPOUT};
use wardround_protocol::{Charter, Definition};

/// The JSON has all teams.
const MOST_TEAMS: usize = 6;
const MOST_SITES: usize = 8;

/// The lines of a charter's terms on comparing rounds, for a study without noise.
pub fn describe(charter: &Charter) -> String {
    let Some(rule) = charter.team_rule() else {
        return "- A round counts whoever delivers, as the accepted risk below says.".into();
    };
    let sites = charter.members.sites.as_ref().map_or(usize::MAX, |sites| sites.len());
    let form = match Form::of(Some(&rule), sites) {
        Form::OneTeam => "All hospitals are one team, so the study waits for any that is absent.",
        Form::Threes | Form::TeamsOfOne => {
            "A team is three hospitals of similar size, or more where three would be too unequal. If one is absent, the \
             round also goes without its mates' updates. Up to five hospitals, or as many as the quorum, are one team, \
             and the study then waits for any that is absent."
        }
    };
    let form = charter.mandated_teams().map_or(form.into(), |teams| {
        let teams = Vec::from_iter(teams.iter().map(describe_team)).join("; ");
        format!("The mandate fixes them and their weights: {teams}. If a hospital is absent, the round goes without its team.")
    });
    format!(
        "- Hospitals are counted in fixed teams, and every sum is over whole teams. So no absence or repeat separates a \
         hospital's update from its mates'. {form}\n\
         - A hospital's weight is fixed when its team forms, and its mates learn it. Only the root can change teams or \
         weights, and each hospital that stays and could be exposed by that must approve it.\n\
         - A team hides little of a hospital that has most of its weight or a much larger update. Nor does it hide a change \
         at one hospital while its mates stay the same.\n\
         - A hospital whose training leaves the model unchanged hides nobody, so its agent may have to withdraw. The \
         coordinator and the other hospitals then learn that this hospital's update was zero."
    )
}

/// The sites of a team, each with its weight.
pub fn describe_team(team: &wardround_disclosure::Team) -> String {
    Vec::from_iter(team.0.iter().map(|(site, weight)| format!("{site} ({weight})"))).join(", ")
}

/// A section on the teams of a study that is being signed, and how often its rounds will lack their quorum. `samples` has
/// a number for each hospital, or none.
pub fn describe_price(definition: &Definition, samples: &[u64]) -> String {
    let Definition { charter, settings, .. } = definition;
    let Some(rule) = charter.team_rule() else { return String::new() };
    let weigh = |(place, &samples)| {
        (format!("hospital-{place}").parse().expect("that is a name"), charter.weight_of(samples))
    };
    let (lines, turnout) = match rule.first_teams(&(1..).zip(samples).map(weigh).collect(), samples.len()) {
        Ok(teams) => (
            [
                vec!["By --samples, the teams and each hospital's share of its team are:".into()],
                describe_shares(&teams),
            ]
            .concat(),
            Turnout::of(teams.iter().map(Team::size), settings.invite as usize, USUAL_DROPOUT),
        ),
        Err(_) => (vec![describe_form(definition.form(), definition.sites())], definition.turnout()),
    };

    let chance = describe_chance(turnout.chance_below(settings.quorum as usize));
    format!(
        "\n\nWhat the teams cost\n- {}\n- With a quorum of {}, {chance}, and wait or are repeated.",
        lines.join("\n    "),
        settings.quorum
    )
}

pub fn describe_form(form: Form, sites: usize) -> String {
    match form {
        Form::OneTeam => format!("{sites} hospitals are one team, so every round needs them all."),
        Form::Threes => format!(
            "{sites} hospitals of similar sizes are {} teams. One that drops out or is late takes its mates out too.",
            form.sizes(sites).len()
        ),
        Form::TeamsOfOne => "Each hospital is counted by itself.".into(),
    }
}

/// A line for each of the first teams, with each site's share of its team's weight.
pub fn describe_shares(teams: &Teams) -> Vec<String> {
    let describe = |team: &Team| {
        let share = |(site, &weight)| match team.weight() {
            0 => format!("{site}, which only scores"),
            all => format!("{site} {:.0}%", 100.0 * f64::from(weight) / all as f64),
        };
        let mut sites = Vec::from_iter(&team.0);
        sites.sort_by_key(|&(_, weight)| std::cmp::Reverse(weight));
        let more =
            team.size().checked_sub(MOST_SITES).filter(|&more| more > 0).map(|it| format!("{it} more"));
        Vec::from_iter(sites.into_iter().take(MOST_SITES).map(share).chain(more)).join(", ")
    };
    let more = teams.iter().len().checked_sub(MOST_TEAMS).filter(|&more| more > 0);
    teams.iter().take(MOST_TEAMS).map(describe).chain(more.map(|it| format!("and {it} more teams"))).collect()
}

pub fn describe_chance(chance: f64) -> String {
    let share = if chance < 0.005 { "under 1%".into() } else { format!("{:.0}%", 100.0 * chance) };
    format!("if a tenth of the sites drop out of each round, {share} of the rounds lack their quorum")
}
