//! This site's vote on each version, against the best one so far.
//!
//! The site remembers its own figures of the versions that it has scored, and scores the best version again if it lacks that
//! one's. They are kept only in memory, since the records and the trainer may have changed when an agent starts again.

use std::collections::VecDeque;
use std::error::Error;
use std::time::Duration;

use tokio::time::timeout;
use tracing::{info, warn};
use wardround_client::failover::{Link, Nodes};
use wardround_identity::Digest;
use wardround_model::{Ballot, Evaluation, OwnFigure};
use wardround_protocol::{Invitation, KeptVersions, Version, Work};
use wardround_trainer::{Task, Trainer, Turn};

use super::download::{Fetched, Progress};
use super::local::Purpose;
use super::{Training, local};
use crate::agent::stopped::Stopped;
use crate::machine::{Misbehaviour, TrainJob};

/// The site's own figures, by the metric that picks the best version.
#[derive(Default)]
pub(super) struct OwnFigures {
    /// The oldest first. A version for which the site got no figure is here too, so that it is tried only once.
    scored: VecDeque<(Version, Option<OwnFigure>)>,
    /// The digest of the terms and the settings under which they were measured.
    terms: Digest,
    /// The figure of the last round that had one. It shows when the site's records change.
    latest: Option<OwnFigure>,
}

/// Besides the best version's, so many figures are remembered. Any of them may be the best's after an absence or going back.
const MOST_FIGURES: usize = 256;
/// Fetching the best version gets this share of the time box, and scoring it as much again.
const SHARE_OF_TIME_BOX: f64 = 0.25;

impl<T: Trainer> Training<T> {
    /// Has the trainer score the best version, if this site votes and lacks its figure. If that fails, the site abstains for
    /// as long as that version is the best, and still trains. The trainer's turn is returned, so that it lasts for that too.
    pub(super) async fn score_the_best(
        &mut self,
        nodes: &Nodes<impl Link>,
        job: &TrainJob,
        kept: &KeptVersions,
    ) -> Result<Option<Turn>, Stopped> {
        let Some(scoring) = job.scoring_the_best().filter(|it| self.own_figures.lacks(it.invitation()))
        else {
            return Ok(None);
        };
        let invitation = scoring.invitation().clone();
        let (round, best) = (invitation.round, invitation.base.number);
        info!(round, best, "scoring the best version, to compare the newest with it");
        if self.trainer.takes_turns() {
            nodes.note_work(round, Work::Queued);
        }
        let turn = self.trainer.take_turn().await;
        let evaluation = self.evaluate(nodes, scoring, kept).await?;
        let evaluation =
            evaluation.inspect_err(|why| warn!(round, best, "the site cannot vote, because {why}"));
        self.own_figures.note(&invitation, evaluation.ok().flatten().as_ref());
        Ok(Some(turn))
    }

    async fn evaluate(
        &mut self,
        nodes: &Nodes<impl Link>,
        job: TrainJob,
        kept: &KeptVersions,
    ) -> Result<Result<Option<Evaluation>, Box<dyn Error + Send + Sync>>, Stopped> {
        let Invitation { charter, base, expected_training_ms, .. } = job.invitation().clone();
        let (charter, progress) = (charter.body, Progress::default());
        let time = Duration::from_millis(expected_training_ms).mul_f64(SHARE_OF_TIME_BOX);
        let fetching = self.download.fetch(base, &charter.tensors, nodes, &progress);
        let Ok(fetched) = timeout(time.max(nodes.timing.outage()), fetching).await else {
            return Ok(Err("the best version did not arrive in time".into()));
        };
        let fetched = fetched?;
        let scoring = async {
            let Fetched { model, fixed_part } = fetched?;
            if fixed_part != charter.fixed_part {
                return Err(Misbehaviour::WrongFixedPart.into());
            }
            let whole = model?;
            let purpose = Purpose::Vote(kept.last_counted_for_best.clone());
            let start = self.find_local_tensors(&whole, job.invitation(), purpose).await?;
            let last_counted = kept.last_counted_in(&charter.name);
            let task = Task { last_counted, ..job.into_task(whole, Some(time))? };
            Ok(local::train(&mut self.trainer, task, start, &charter).await?.evaluation)
        };
        Ok(scoring.await)
    }
}

impl OwnFigures {
    /// Takes the evaluation of the invitation's version, and gives the site's vote on it.
    pub fn vote(&mut self, invitation: &Invitation, evaluation: Option<&Evaluation>) -> Ballot {
        let Some(rule) = &invitation.charter.body.best else { return Ballot::default() };
        let Some(new) = self.note(invitation, evaluation) else { return Ballot::default() };
        let ballot = invitation.best.map_or(Ballot::FOR_THE_FIRST, |best| {
            let best = self.of(best).flatten().filter(|best| best.is_like(new));
            best.map_or(Ballot::default(), |best| Ballot::comparing(new, best, |a, b| rule.gain(a, b)))
        });
        // While the records keep changing, the best version is scored again in each round.
        let is_outdated = |figure: &OwnFigure| !figure.is_like(new);
        if self.latest.replace(new).as_ref().is_some_and(is_outdated) {
            self.scored.clear();
        }
        self.scored.retain(|(_, figure)| !figure.as_ref().is_some_and(is_outdated));
        ballot
    }

    fn lacks(&mut self, invitation: &Invitation) -> bool {
        self.follow_terms(invitation);
        self.of(invitation.base).is_none()
    }

    fn note(&mut self, invitation: &Invitation, evaluation: Option<&Evaluation>) -> Option<OwnFigure> {
        self.follow_terms(invitation);
        let figure = evaluation.and_then(|it| it.own_figure(&invitation.charter.body.best.as_ref()?.metric));
        self.scored.retain(|(version, _)| *version != invitation.base);
        if self.scored.len() > MOST_FIGURES {
            self.scored.remove(usize::from(Some(self.scored[0].0) == invitation.best));
        }
        self.scored.push_back((invitation.base, figure));
        figure
    }

    /// Other code or settings may measure in another way.
    fn follow_terms(&mut self, invitation: &Invitation) {
        let terms = (&invitation.charter, &invitation.trainer_settings);
        let terms = Digest::of_value("wardround terms of a figure v1", &terms);
        if std::mem::replace(&mut self.terms, terms) != terms {
            self.scored.clear();
        }
    }

    fn of(&self, version: Version) -> Option<Option<OwnFigure>> {
        self.scored.iter().find(|(it, _)| *it == version).map(|&(_, figure)| figure)
    }
}
