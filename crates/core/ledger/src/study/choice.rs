//! Which version the sites have voted the best, and for how long none has been better.

use serde::{Deserialize, Serialize};
use wardround_model::Vote;
use wardround_protocol::{Event, Patience};

use crate::Versions;
use crate::alliance::audit::Audit;
use crate::format::import;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Choice {
    /// Each change of the best version, with the version whose vote made it. Those of versions that the study has gone back
    /// over stay, since the root may undo that.
    changes: Vec<(u64, Winner)>,
    pub patience: Patience,
    /// The best versions that going back has given up, until another round is counted.
    pub given_up: Vec<u64>,
    /// In how many rounds in a row too few sites have voted.
    pub undecided: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Winner {
    pub version: u64,
    /// As the audit log has it.
    pub figure: Option<f64>,
}

impl Choice {
    pub fn import(old: &import::Scores) -> Self {
        let change = |&(version, figure)| (version, Winner { version, figure: Some(figure) });
        Self {
            changes: old.bests.iter().map(change).collect(),
            patience: old.patience,
            given_up: old.given_up.clone(),
            undecided: 0,
        }
    }

    /// The best among the versions that lead to the newest. If the study has gone back to a time whose best version is
    /// deleted, nobody knows which of the others is the best until the next vote.
    pub fn best(&self, versions: &Versions) -> Option<Winner> {
        self.winners(versions).next().filter(|it| !versions.is_deleted(it.version))
    }

    /// The version that the next must beat. It is the best, or else the latest former one that is kept.
    pub fn rival(&self, versions: &Versions) -> Option<Winner> {
        self.winners(versions).find(|it| !versions.is_deleted(it.version))
    }

    /// Takes the vote of a round that has been counted. One that has saved a version also uses or renews the patience.
    pub fn note(&mut self, new: Winner, vote: Option<Vote>, versions: &Versions, audit: &mut Audit) {
        self.given_up.clear();
        self.undecided = if vote.is_some() { 0 } else { self.undecided.saturating_add(1) };
        let Some(result) = vote else { return };
        let rival = self.rival(versions);
        // A study that goes on after its scoring round evaluates that version again.
        let result = if rival.is_some_and(|it| it.version == new.version) { Vote::Won } else { result };
        if new.version < versions.newest().number {
            self.patience.note(result);
        }
        audit.record(Event::Voted { version: new.version, against: rival.map(|it| it.version), result });
        let winner = if result == Vote::Won { Some(new) } else { rival };
        if winner != self.best(versions) {
            self.changes.extend(winner.map(|winner| (new.version, winner)));
        }
    }

    /// A study that goes on after its end waits afresh.
    pub fn renew_patience(&mut self) {
        self.patience = Patience::default();
    }

    /// The study is about to go back.
    pub fn go_back(&mut self, versions: &Versions) {
        self.given_up.extend(self.rival(versions).map(|it| it.version));
        self.renew_patience();
    }

    /// The latest first.
    fn winners(&self, versions: &Versions) -> impl Iterator<Item = Winner> {
        self.changes
            .iter()
            .rev()
            .filter(|(since, _)| versions.leads_to_newest(*since))
            .map(|&(_, winner)| winner)
    }
}
