//! Uses a quick round's shares before they are committed.
//!
//! The size reports are reviewed first, so that one entry has both their shares and the verdict. That depends only on the
//! sealed sum. Any other than to open it is left to the leader's usual review. The last shares are committed while the sum
//! is unmasked.

use std::pin::pin;

use wardround_ledger::{Command, Decision, Unmasking};
use wardround_net::blocking;
use wardround_protocol::{RoundId, SiteMessage, Stage, UploadFormat};
use wardround_secagg::Pass;

use super::Gatherer;
use crate::intake::Intake;
use crate::peers::WantedSum;
use crate::store::copies::uses_the_log;

impl Gatherer {
    /// Waits for the commit of these answers. If they may be the round's last, it shows the leader their effect meanwhile.
    pub(super) async fn foreseeing<T>(
        &self,
        round: RoundId,
        answers: Vec<Command>,
        commit: impl Future<Output = T>,
    ) -> T {
        let is_plain = |it: &Command| matches!(it, Command::Site { message: SiteMessage::Release(_), .. });
        let is_opened = self.log.ledger().open_round(round).is_some_and(|it| it.stage() == Stage::Unmask);
        let leads = self.log.raft_status().borrow().is_leader;
        if !(is_opened && leads && answers.iter().all(is_plain) && uses_the_log(&self.log, round)) {
            return commit.await;
        }
        let (signals, log, mut commit) =
            (self.log.signals().of(round.study).await, self.log.clone(), pin!(commit));
        let ledger = tokio::select! {
            biased;
            outcome = &mut commit => return outcome,
            ledger = blocking(move || log.ledger_after(answers)) => ledger,
        };
        signals.foreseen.send_replace(Some(ledger.into()));
        let outcome = commit.await;
        signals.foreseen.send_replace(None);
        outcome
    }

    /// The decision to open the round's sum, if these answers complete its first pass and the reports allow it.
    pub(super) async fn opening_after(&self, round: RoundId, answers: &[Command]) -> Option<Command> {
        let stage = self.log.ledger().open_round(round)?.stage();
        let status = self.log.raft_status().borrow().clone();
        if !(matches!(stage, Stage::Confirm | Stage::Reports)
            && status.is_leader
            && uses_the_log(&self.log, round))
        {
            return None;
        }
        let format = self.intake.formats.of_round(round).await.ok()?;
        let (log, intake, answers) = (self.log.clone(), self.intake.clone(), answers.to_vec());
        let decision = blocking(move || {
            let unmasking =
                log.ledger_after(answers).studies().get(round.study)?.unmasking_after(Pass::Reports);
            review(round, &unmasking.filter(|it| it.round == round.number)?, &format, &intake)
        });
        Some(Command::Decide {
            term: status.term,
            study: round.study,
            round: round.number,
            decision: decision.await?,
        })
    }
}

fn review(round: RoundId, unmasking: &Unmasking, format: &UploadFormat, intake: &Intake) -> Option<Decision> {
    let (layout, batches) = (format.layout(), &unmasking.counted.batches);
    let rows = layout.value_rows().end..layout.row_count();
    let wanted =
        WantedSum { round, rows: rows.clone(), batches: batches.iter().map(|(id, _)| *id).collect() };
    let mut words =
        Vec::from(intake.logged_sum(format, &wanted).filter(|sum| sum.batches == wanted.batches)?.words);
    format.mask(&unmasking.masks(Pass::Reports).ok()?.masker(layout), rows.clone(), &mut words);
    let total = unmasking.counted.total(format, rows.clone(), |site| {
        let (id, index) =
            batches.iter().find_map(|(id, sites)| Some((id, sites.iter().position(|it| it == site)?)))?;
        Some(intake.logged_batch(id)?.get(crate::intake::commitments_of(format, index..index + 1))?.to_vec())
    });
    let reviewed = unmasking.review(format, &total.ok()?, format.integers(rows, &words), &mut rand::rng());
    Some(reviewed.ok()?.decision())
}
