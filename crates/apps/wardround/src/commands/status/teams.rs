//! The rows of `status` on a study's teams.

use wardround_protocol::Status;

use crate::plain_words::teams;

pub fn describe(status: &Status) -> Option<String> {
    let Some(formed) = &status.team_status else {
        return status.study.as_ref().map(|_| "of one site each, so a round counts whoever delivers".into());
    };
    if status.teams.is_empty() {
        return None;
    }
    let chance = formed.missed_quorum_chance.filter(|_| !status.finished).map(teams::describe_chance);
    let lines = teams::describe_shares(&formed.teams).into_iter().chain(chance);
    Some(Vec::from_iter(lines).join("\n         "))
}

/// Who has no team, or keeps its mates out. The notes that hold the study up are in the row `now`.
pub fn describe_notes(status: &Status) -> Option<String> {
    let notes = status.team_status.as_ref()?.notes.iter().filter(|note| !note.holds_study);
    notes.map(ToString::to_string).reduce(|all, note| all + "\n         " + &note)
}
