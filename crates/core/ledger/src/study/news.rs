//! What each site is told. It is read from the ledger, so no site hears of a step before the log has it.

use wardround_identity::Name;
use wardround_protocol::{Cursor, KeepUp, News, Notice, Poll, Stage};
use wardround_secagg::{Pass, Secret};

use super::Study;
use crate::round::Phase;
use crate::{Roster, Round};

/// Shorter rounds have no lull in which to keep up.
const LEAST_TRAINING_MS: u64 = 1000;

impl Study {
    pub fn cursor(&self) -> Cursor {
        let stage = self.round.as_ref().map_or(Stage::Ended, Round::stage);
        let voidings = self.round.as_ref().and_then(Round::intake).map_or(0, |intake| intake.voidings);
        Cursor { round: self.last_round, stage, voidings }
    }

    /// What `site` has yet to hear, or `None` if nothing since the poll's cursor and docket concerns it.
    pub(crate) fn news(
        &self,
        roster: &Roster,
        site: &Name,
        Poll { after, docket: heard, .. }: Poll,
    ) -> Option<News> {
        let cursor = self.cursor();
        let finished = self.finished;
        let docket = self.inquests.docket(site, heard);
        let is_summoned =
            docket.digest != heard && (cursor.round, cursor.stage) >= (after.round, after.stage);
        if cursor <= after && !finished {
            return is_summoned.then(|| News { docket: Some(docket), ..News::nothing(cursor) });
        }
        let heard = (after.round == cursor.round).then_some(after.stage);
        let round = self.round.as_ref().filter(|round| round.invited.contains(site));
        let notices = match round {
            Some(round) => round.notices(site, heard),
            None => Vec::from_iter(self.keep_up(roster, heard).map(Notice::KeepUp)),
        };
        let ends_a_round = after.stage != Stage::Ended && (heard.is_none() || cursor.stage == Stage::Ended);
        let voided = round.is_some() && cursor.voidings > after.voidings;
        (finished || is_summoned || ends_a_round || voided || !notices.is_empty()).then_some(News {
            cursor,
            notices,
            finished,
            docket: Some(docket),
            ..News::nothing(cursor)
        })
    }

    /// Invitations go by turns, so where at least half are invited, a site sits out one round at a time. Two steps are
    /// no more bytes than the whole model that it would need otherwise, and only the second is waited for.
    fn keep_up(&self, roster: &Roster, heard: Option<Stage>) -> Option<KeepUp> {
        let round = self.round.as_ref()?;
        let training_ms = self.settings.expected_training_ms;
        let is_news = round.stage() == Stage::Upload && heard < Some(Stage::Upload);
        let pays = || {
            let has_turn_soon = 2 * round.invited.len() >= roster.sites().count();
            has_turn_soon && self.compact_step.is_some() && training_ms >= LEAST_TRAINING_MS
        };
        (is_news && pays()).then(|| KeepUp { base: self.newest(), after_ms: training_ms / 4 })
    }
}

impl Round {
    fn notices(&self, site: &Name, heard: Option<Stage>) -> Vec<Notice> {
        let is_new = |stage| Some(stage) > heard;
        let seat = self.seated().and_then(|seated| seated.committee.seat_of(site));
        let mut notices = Vec::new();
        if is_new(Stage::Keys) {
            notices.push(Notice::Invited(self.invitation.clone()));
        }
        if let Some(seated) = self.seated().filter(|_| is_new(Stage::Deal)) {
            notices.push(Notice::Committee(seated.committee.clone()));
        }
        if let Some(dealt) = self.intake().map(|intake| &intake.dealt).filter(|_| is_new(Stage::Upload)) {
            let place = dealt.places.get(site);
            notices.push(place.map_or(Notice::Closed, |&place| Notice::Placement(dealt.placement(place))));
            notices.extend(seat.map(|seat| Notice::Holding(dealt.holding(seat))));
        }
        if let Some(sealed) = self.sealed().filter(|_| is_new(Stage::Confirm)) {
            notices.extend(self.has_dealt(site).then_some(Notice::Closed));
            notices.extend(seat.map(|_| Notice::Sealed(sealed.seal.clone())));
        }
        if let (Phase::Unmask(releasing), Some(_)) = (&self.phase, seat)
            && is_new(self.stage())
        {
            let endorsement = releasing.endorsement.clone();
            match releasing.pass {
                // With no site absent there is nothing to ask, and the holder's poll stays held for the second pass.
                Pass::Votes if releasing.sealed.has_enough(Secret::MaskKey) => {}
                Pass::Votes => notices.push(Notice::Endorsed(endorsement)),
                Pass::Updates => notices.push(Notice::Opened(endorsement)),
            }
        }
        notices
    }
}
