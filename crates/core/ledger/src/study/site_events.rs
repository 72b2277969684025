//! What each site is told. It is read from the ledger, so no site hears of a step before the log has it.

use wardround_identity::Name;
use wardround_protocol::{KeepUp, KeptVersions, Poll, SiteEvent, SiteEvents, Stage, StudyVersion};

use super::Study;
use crate::Roster;

/// The shortest time box for which uninvited sites are told to fetch the model early. A shorter round leaves
/// the nodes no idle time in which to serve them.
const LEAST_TRAINING_MS: u64 = 1000;

impl Study {
    /// What `site` has yet to hear, or `None` if nothing since the poll's cursor and list of pending questions concerns it.
    pub(crate) fn site_events(
        &self,
        roster: &Roster,
        site: &Name,
        Poll { after, pending_questions: heard, .. }: Poll,
    ) -> Option<SiteEvents> {
        let cursor = self.cursor();
        let finished = self.is_finished();
        let pending_questions = self.suspicions.inquests().pending_questions(site, heard, self.rounds.last());
        let is_asked =
            pending_questions.digest != heard && (cursor.round, cursor.stage) >= (after.round, after.stage);
        if cursor <= after && !finished {
            return is_asked.then(|| SiteEvents {
                pending_questions: Some(pending_questions),
                ..SiteEvents::nothing(cursor)
            });
        }
        let heard = (after.round == cursor.round).then_some(after.stage);
        let round = self.round().filter(|round| round.invited.contains(site));
        let events = match round {
            Some(round) => round.events(site, heard),
            None => Vec::from_iter(self.keep_up(roster, heard).map(SiteEvent::KeepUp)),
        };
        let ends_a_round = after.stage != Stage::Ended && (heard.is_none() || cursor.stage == Stage::Ended);
        let voided = round.is_some() && cursor.voidings > after.voidings;
        let is_invited = matches!(events.first(), Some(SiteEvent::Invited(_)));
        let kept_versions = is_invited.then(|| self.kept_versions(site));
        (finished || is_asked || ends_a_round || voided || !events.is_empty()).then_some(SiteEvents {
            cursor,
            events,
            finished,
            kept_versions,
            oldest_training: self.rounds.oldest_training(),
            overdue_round: self.rounds.attempts().training.as_ref().map_or(0, |kept| kept.overdue_round),
            pending_questions: Some(pending_questions),
            ..SiteEvents::nothing(cursor)
        })
    }

    fn kept_versions(&self, site: &Name) -> KeptVersions {
        if self.charter.body.tensors.local.is_empty() {
            let last = self.rounds.participation().of(site).last_version;
            let last_counted = last.map(|version| StudyVersion { study: self.name().clone(), version });
            return KeptVersions { last_counted, ..KeptVersions::default() };
        }
        let numbers = self.versions.iter().map(|version| version.number);
        let (in_backups, kept): (Vec<_>, Vec<_>) = numbers
            .filter(|&it| self.versions.can_come_back(it))
            .partition(|&it| self.versions.is_deleted(it));
        let best = self.choice.rival(&self.versions).map(|best| best.version);
        let last_counted =
            |version| self.local_tensors.last_counted(site, self.name(), &self.versions, version);
        KeptVersions {
            only: (kept.len() < self.versions.len()).then_some(kept),
            in_backups,
            best,
            last_counted: last_counted(self.newest().number),
            last_counted_for_best: best.and_then(last_counted),
        }
    }

    /// Invitations go by turns, so where at least half are invited, a site sits out one round at a time. Two steps are
    /// no more bytes than the whole model that it would need otherwise, and only the second is waited for.
    fn keep_up(&self, roster: &Roster, heard: Option<Stage>) -> Option<KeepUp> {
        let round = self.round()?;
        let training_ms = self.settings().expected_training_ms;
        let is_site_events =
            matches!(round.stage(), Stage::Deal | Stage::Upload) && heard < Some(Stage::Deal);
        let pays = || {
            let named = self.charter.body.members.sites.as_ref().map(|sites| sites.len());
            let has_turn_soon = 2 * round.invited.len() >= named.unwrap_or_else(|| roster.sites().count());
            has_turn_soon && self.versions.compact_step().is_some() && training_ms >= LEAST_TRAINING_MS
        };
        (is_site_events && pays()).then(|| KeepUp { base: self.newest(), after_ms: training_ms / 4 })
    }
}
