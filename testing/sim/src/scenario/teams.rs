//! Plays a scenario with sites counted in fixed teams, as a study does by default.

use toml::{Table, Value};

use super::{BadScenario, Scenario, parse_toml};

/// Where sites drop out, a team needs all of its own, so a quorum may ask for no more of the invited than this.
const QUORUM_PERCENT: usize = 60;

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
        let study = &mut self.study;
        let has_dropouts = self.dropouts.fractions.iter().any(|&(_, fraction)| fraction > 0.0);
        if self.declared.teams && has_dropouts && study.quorum < study.enrolled {
            // A sum of fewer sites than a team has is never opened.
            study.quorum = study.quorum.min((study.invited * QUORUM_PERCENT / 100).max(3));
        }
        self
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
