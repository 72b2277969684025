//! Plays a scenario with sites counted in fixed teams, as a study does by default.

use toml::{Table, Value};
use wardround_disclosure::{Form, LEAST_TEAM, Turnout};

use super::{BadScenario, GarbageKind, Scenario, Study, parse_toml};

/// Where sites drop out, a team needs all of its own, so a quorum may ask for no more of the invited than this.
const QUORUM_PERCENT: usize = 60;
/// A quorum that most rounds would still miss is lowered until only this share of them do, as signing advises.
const TOLERABLE_MISSES: f64 = 0.05;

/// The same scenario, with `teams = true` in the `[declared]` of each of its studies.
pub fn with_teams(text: &str) -> Result<String, BadScenario> {
    let mut file = parse_toml(text)?;
    declare_teams(&mut file);
    let beside = file.get_mut("beside").and_then(Value::as_array_mut).into_iter().flatten();
    beside.filter_map(Value::as_table_mut).for_each(declare_teams);
    Ok(file.to_string())
}

impl Scenario {
    /// For the report's `notes`.
    pub fn note_on_quorum(&self) -> Option<String> {
        let (written, lowered) = (self.written_quorum, self.study.quorum);
        (lowered < written)
            .then(|| format!("the quorum is {lowered} in place of {written}, since sites drop out of teams"))
    }

    pub(super) fn with_a_quorum_for_teams(mut self) -> Self {
        let Study { enrolled, invited, quorum, colluders, .. } = &mut self.study;
        if !self.declared.teams || quorum == enrolled {
            return self;
        }
        let least = colluders.map_or(0, |colluders| colluders as usize + 2).max(LEAST_TEAM);
        let dropouts: f64 = self.dropouts.fractions.iter().map(|&(_, fraction)| fraction).sum();
        if dropouts > 0.0 {
            *quorum = (*invited * QUORUM_PERCENT / 100).max(least).min(*quorum);
        }
        let (sizes, invited) = (Form::Threes.sizes(*enrolled), *invited);
        let absent = dropouts + self.most_senders_left_out() as f64 / invited as f64;
        let turnout = Turnout::of(sizes, invited, absent.min(1.0));
        if turnout.chance_below(self.study.quorum) > 0.5 {
            self.study.quorum = turnout.highest_quorum(TOLERABLE_MISSES).max(least);
        }
        self
    }

    /// How many senders of garbage deliver nothing that counts in any attempt, at the version that has most of them.
    fn most_senders_left_out(&self) -> usize {
        let is_left_out =
            |kind: &&GarbageKind| !kind.can_be_counted() && **kind >= GarbageKind::ClaimsOtherSitesId;
        let in_version = |version| {
            let events = self.garbage.iter().filter(|event| event.when.rounds.include(version, 1));
            events.map(|event| event.count * event.kinds.iter().filter(is_left_out).count()).sum()
        };
        (1..=self.study.rounds).map(in_version).max().unwrap_or(0)
    }
}

fn declare_teams(study: &mut Table) {
    if let Value::Table(declared) = study.entry("declared").or_insert(Table::new().into()) {
        declared.insert("teams".into(), true.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(quorum: usize, more: &str) -> Scenario {
        let study = format!(
            "study = {{ enrolled = 30, quorum = {quorum}, rounds = 1 }}\n\
             model.tensors = [{{ name = 'w', shape = [4], dist = 'normal', scale = 1.0 }}]\n{more}\n"
        );
        Scenario::parse(&with_teams(&format!("{study}[[beside]]\n{study}")).unwrap()).unwrap()
    }

    #[test]
    fn a_quorum_that_most_rounds_would_still_miss_is_lowered_further() {
        let senders =
            "garbage = [{ rounds = [1, 1], kinds = ['endless_body', 'unknown_credential'], count = 6 }]";
        for more in ["dropouts.mid_upload = 0.2", senders] {
            assert_eq!(with(18, more).study.quorum, 9);
        }
    }

    #[test]
    fn a_lowered_quorum_still_hides_a_site_from_the_colluders() {
        let text = "study = { enrolled = 14, quorum = 12, rounds = 1, colluders = 2 }
            dropouts.mid_upload = 0.2
            model.tensors = [{ name = 'w', shape = [4], dist = 'normal', scale = 1.0 }]";
        assert_eq!(Scenario::parse(&with_teams(text).unwrap()).unwrap().study.quorum, 4);
    }

    #[test]
    fn teams_lower_only_a_high_quorum_below_all_sites_and_only_beside_dropouts() {
        let dropouts = "dropouts.mid_upload = 0.1";
        for (quorum, more, played) in
            [(25, dropouts, 18), (12, dropouts, 12), (30, dropouts, 30), (25, "", 25)]
        {
            let scenario = with(quorum, more);
            assert_eq!(scenario.studies().count(), 2);
            for study in scenario.studies() {
                assert!(study.declared.teams);
                assert_eq!((study.study.quorum, study.note_on_quorum().is_some()), (played, played < quorum));
            }
        }
    }
}
