//! What the audit log says of each study, in memory that does not grow with the log.

use std::collections::{BTreeMap, VecDeque};

use serde::Serialize;
use wardround_audit::{Logged, Retired, RetiredEvent};
use wardround_identity::{Digest, Name, Time};
use wardround_protocol::{AbortReason, AllianceEvent, Event, Line, Refusal, Status};

use crate::thinned::Thinned;

const RECENT_ROUNDS: usize = 60;
/// The log may be a round or two ahead of the look that is shown beside it.
const ROUNDS_WITH_ARRIVALS: usize = 4;
const MAX_INQUESTS: usize = 32;

#[derive(Default)]
pub struct Histories {
    pub lines_read: u64,
    last_line: Option<Digest>,
    /// The lines that name no study are under `None`, so that refusals are shown before the first study too.
    by_study: BTreeMap<Option<Name>, History>,
}

#[derive(Clone, Default, Serialize)]
pub struct History {
    /// How many lines of the whole log had been read when this copy was made.
    pub lines_read: u64,
    /// The number of the line after this study's last.
    end: u64,
    pub time_box_ms: u64,
    /// Whether an operator has stopped the study since its last round began.
    has_stop_order: bool,
    pub curve: Thinned<Point>,
    /// The last of them may be under way.
    pub rounds: VecDeque<Round>,
    pub inquests: VecDeque<Inquest>,
    pub aborts: BTreeMap<AbortReason, u64>,
    pub refusals: BTreeMap<Refusal, u64>,
}

/// The counted sites' pooled evaluation of one version.
#[derive(Clone, Serialize)]
pub struct Point {
    version: u64,
    auroc: Option<f64>,
    auprc: Option<f64>,
    loss: Option<f64>,
    /// The sums and means that the charter names.
    named: BTreeMap<String, f64>,
}

/// The course of one round. Each moment is in milliseconds since `began`.
#[derive(Clone, Default, Serialize)]
pub struct Round {
    round: u64,
    began: Time,
    quorum: u32,
    invited: usize,
    accepted: usize,
    /// How many updates stood accepted at each moment.
    arrivals: Thinned<(u64, usize)>,
    cohort_ms: Option<u64>,
    sealed_ms: Option<u64>,
    ended_ms: Option<u64>,
    version: Option<u64>,
    clipped_sites: u32,
    aborted: Option<AbortReason>,
    /// Why it was repeated, if its encoding did not fit.
    repeated: Option<String>,
    /// Whether it ended as planned after measuring the large tensors' steps.
    measured: bool,
}

#[derive(Clone, Serialize)]
pub struct Inquest {
    pub round: u64,
    pub open: bool,
    asked: usize,
    answered: usize,
    convicted: u64,
    node_at_fault: bool,
}

impl Histories {
    /// A line of a kind that only a later release knows is counted and passed over.
    pub fn read(&mut self, line: &[u8]) {
        self.lines_read += 1;
        self.last_line = Some(Digest::of(line));
        match Logged::read(line) {
            Ok(Logged::Line(line)) => {
                let Line { at, study, event, .. } = *line;
                if event == Event::Alliance(AllianceEvent::ClusterRestored) {
                    self.by_study.values_mut().for_each(History::note_restore);
                }
                if matches!(event, Event::Alliance(AllianceEvent::Upgraded { format: 10.. })) {
                    self.by_study.values_mut().for_each(History::end_inquests);
                }
                let history = self.by_study.entry(study).or_default();
                history.end = self.lines_read;
                history.follow(at, &event);
            }
            Ok(Logged::Retired(Retired { study, event: RetiredEvent::Convicted { round, .. }, .. })) => {
                let inquests = &mut self.by_study.entry(study).or_default().inquests;
                inquests.iter_mut().filter(|it| it.round == round).for_each(|it| it.convicted += 1);
            }
            _ => {}
        }
    }

    pub fn ends_with(&self, line: &[u8]) -> bool {
        self.last_line == Some(Digest::of(line))
    }

    pub fn was_stopped(&self, status: &Status) -> bool {
        self.by_study.get(&status.study).is_some_and(|history| history.was_stopped(status))
    }

    pub fn of(&self, study: Option<Name>) -> History {
        History { lines_read: self.lines_read, ..self.by_study.get(&study).cloned().unwrap_or_default() }
    }
}

impl History {
    /// Whether an operator has ended the study before its last version.
    pub fn was_stopped(&self, status: &Status) -> bool {
        self.has_stop_order && status.finished && status.version < status.rounds
    }

    /// A backup leaves the open inquests out. And the round numbers jump, so the chart of the rounds begins again.
    fn note_restore(&mut self) {
        self.end_inquests();
        self.rounds.clear();
    }

    fn end_inquests(&mut self) {
        self.inquests.iter_mut().for_each(|inquest| inquest.open = false);
    }

    fn follow(&mut self, at: Time, event: &Event) {
        self.follow_study(at, event);
        self.follow_round(at, event);
        self.follow_inquests(event);
    }

    fn follow_study(&mut self, at: Time, event: &Event) {
        match *event {
            Event::StudyStarted { ref settings, .. } | Event::Amended { ref settings, .. } => {
                self.time_box_ms = settings.expected_training_ms
            }
            Event::Stopped { .. } => self.has_stop_order = true,
            Event::Invited { round, quorum, ref sites, .. } => {
                self.has_stop_order = false;
                self.begin(Round { round, began: at, quorum, invited: sites.len(), ..Round::default() })
            }
            Event::Saved { version, ref metrics, .. } | Event::Scored { version, ref metrics, .. } => {
                let Some(metrics) = metrics else { return };
                self.curve.push(Point {
                    version: if matches!(event, Event::Saved { .. }) {
                        version.saturating_sub(1)
                    } else {
                        version
                    },
                    auroc: metrics.auroc(),
                    auprc: metrics.auprc(),
                    loss: metrics.loss(),
                    named: metrics
                        .named
                        .iter()
                        .filter_map(|(name, it)| Some((name.clone(), it.as_ref()?.value()?)))
                        .collect(),
                });
            }
            Event::Aborted { reason, .. } => *self.aborts.entry(reason).or_default() += 1,
            Event::Refused { reason, count, .. } => *self.refusals.entry(reason).or_default() += count,
            _ => {}
        }
    }

    fn begin(&mut self, round: Round) {
        if self.rounds.len() == RECENT_ROUNDS {
            self.rounds.pop_front();
        }
        self.rounds.push_back(round);
        if let Some(old) = self.rounds.iter_mut().nth_back(ROUNDS_WITH_ARRIVALS) {
            old.arrivals = Thinned::default();
        }
    }

    fn follow_round(&mut self, at: Time, event: &Event) {
        let Some(round) = self.rounds.back_mut() else { return };
        let (age_ms, before) = (at.since(round.began).as_millis() as u64, round.accepted);
        match *event {
            Event::CohortFormed { .. } => round.cohort_ms = Some(age_ms),
            Event::Accepted { .. } => round.accepted += 1,
            Event::Voided { ref sites, .. } => round.accepted = before.saturating_sub(sites.len()),
            Event::Sealed { .. } => round.sealed_ms = Some(age_ms),
            Event::Saved { version, clipped_sites, .. } => {
                (round.ended_ms, round.version, round.clipped_sites) =
                    (Some(age_ms), Some(version), clipped_sites)
            }
            Event::Scored { .. } => round.ended_ms = Some(age_ms),
            Event::Measured { .. } => (round.ended_ms, round.measured) = (Some(age_ms), true),
            Event::Recalibrated { cause, .. } => round.repeated = Some(cause.to_string()),
            Event::Aborted { reason, .. } => (round.ended_ms, round.aborted) = (Some(age_ms), Some(reason)),
            _ => {}
        }
        if round.accepted != before {
            round.arrivals.push((age_ms, round.accepted));
        }
    }

    fn follow_inquests(&mut self, event: &Event) {
        let mut change = |round, change: &dyn Fn(&mut Inquest)| {
            self.inquests.iter_mut().filter(|inquest| inquest.round == round).for_each(change);
        };
        match *event {
            Event::Answered { round, .. } => change(round, &|it| it.answered = it.asked.min(it.answered + 1)),
            Event::Convicted { ref conviction, .. } => {
                change(conviction.round, &|inquest| inquest.convicted += 1)
            }
            Event::InquestClosed { round, node_at_fault } => {
                change(round, &|it| (it.open, it.node_at_fault) = (false, node_at_fault))
            }
            Event::InquestOpened { round, .. } => {
                if self.inquests.len() == MAX_INQUESTS {
                    self.inquests.remove(self.inquests.iter().position(|inquest| !inquest.open).unwrap_or(0));
                }
                let asked = self.rounds.back().map_or(0, |round| round.accepted);
                self.inquests.push_back(Inquest {
                    round,
                    open: true,
                    asked,
                    answered: 0,
                    convicted: 0,
                    node_at_fault: false,
                });
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn play(history: &mut Histories, round: u64, closes_inquest: bool) {
        let (zeros, sites) = ("0".repeat(64), ["a", "b", "c"]);
        let metrics = json!({"sites": 3, "records": 9, "loss_millionths": round});
        let accepted = json!({"kind": "accepted", "site": "a", "weight": 1, "context": zeros, "hash": zeros,
            "signature": zeros.repeat(2)});
        let events = [
            json!({"kind": "invited", "base_version": round - 1, "quorum": 3, "sites": sites}),
            accepted.clone(),
            accepted,
            json!({"kind": "voided", "sites": ["a"]}),
            json!({"kind": "from_a_later_release"}),
            json!({"kind": "saved", "version": round, "hash": zeros, "parent": zeros, "sites": sites,
                "clipped_sites": 0, "metrics": metrics}),
            json!({"kind": "inquest_opened", "row": 0}),
            json!({"kind": if closes_inquest { "inquest_closed" } else { "opened" }, "node_at_fault": true}),
        ];
        for (step, mut line) in (0..).zip(events) {
            (line["seq"], line["round"]) = (history.lines_read.into(), round.into());
            line["study"] = "sepsis".into();
            line["at"] = (1000 * round + 10 * step).into();
            history.read(line.to_string().as_bytes());
        }
    }

    #[test]
    fn a_round_is_followed_through_a_voided_batch_and_an_unknown_line() {
        let mut history = Histories::default();
        play(&mut history, 1, true);
        let seen = serde_json::to_value(history.of("sepsis".parse().ok())).unwrap();
        assert!(history.of("stroke".parse().ok()).rounds.is_empty());
        assert_eq!(seen["rounds"][0]["arrivals"], json!([[10, 1], [20, 2], [30, 1]]));
        assert_eq!((&seen["rounds"][0]["ended_ms"], &seen["lines_read"]), (&json!(50), &json!(8)));
        assert_eq!(
            seen["curve"],
            json!([{"version": 0, "auroc": Value::Null, "auprc": Value::Null, "loss": 1e-6, "named": {}}])
        );
    }

    #[test]
    fn thirty_thousand_rounds_take_no_more_room_than_four_hundred_and_lose_no_open_inquest() {
        let mut history = Histories::default();
        let mut size_after = |rounds: std::ops::Range<u64>| {
            rounds.for_each(|round| play(&mut history, round, round != 7));
            serde_json::to_vec(&history.of("sepsis".parse().ok())).unwrap().len()
        };
        let (early, late) = (size_after(1..400), size_after(400..30_001));
        assert!(late <= early, "{early} bytes, then {late}");
        let history = history.of("sepsis".parse().ok());
        assert_eq!(history.curve.iter().last().unwrap().version, 29_999);
        assert!(history.inquests.iter().any(|inquest| inquest.round == 7 && inquest.open));
        let newest = serde_json::to_value(history.inquests.back()).unwrap();
        assert_eq!(
            [&newest["open"], &newest["node_at_fault"], &newest["asked"]],
            [&json!(false), &json!(true), &json!(1)]
        );
    }
}
