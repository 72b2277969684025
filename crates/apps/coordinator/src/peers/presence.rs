//! Which sites are online for each study. It only guides waiting, so it lives in memory and may be wrong.
//!
//! A hospital runs one agent for each study, so it can be online for one study and not for another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::watch;
use wardround_identity::Digest;
use wardround_ledger::BootId;
use wardround_protocol::{AbsenceCause, NextKey, Timing};

use crate::peers::agent_reports::AgentReports;
use crate::peers::open_rounds::OpenRounds;
use crate::peers::training_reports::TrainingReports;

/// An agent that runs polls well within this time.
const STILL_CALLING: Duration = Duration::from_secs(60);

/// Sites are known by their enrolment numbers.
pub struct Presence {
    pub rounds: Arc<OpenRounds>,
    pub training: TrainingReports,
    pub agents: AgentReports,
    studies: Mutex<BTreeMap<PolledFor, Vec<Seen>>>,
    /// How many sites have a poll open at this node. A site counts once for each of its studies.
    polling_here: AtomicU32,
    /// How long a site counts as online after its last poll.
    linger: Duration,
}

/// The digest of a study's charter, or `None` for all studies that have not been started. Those share one entry, since
/// a site could name any number of them.
pub type PolledFor = Option<Digest>;

/// Sites by their enrolment numbers, each with the weight that it has announced.
pub type SitesAndWeights = Vec<(u32, Option<u32>)>;

/// A site is online for as long as one of its polls is open.
pub struct Polling<'a> {
    presence: &'a Presence,
    pub study: PolledFor,
    site: u32,
    awaited_until: Option<Instant>,
}

/// How long a failed peer's sites count as online, from its last report.
#[derive(Clone, Copy)]
pub struct TimeToMove {
    /// A frozen peer's site waits out its poll before it knows of the failure.
    pub from_a_silent_peer: Duration,
    /// A site whose connection is closed moves at once. If it has not come after this long, it had dropped out before.
    pub after_a_hang_up: Duration,
    /// What the site gets beyond each of these times, and beyond the usual one after its last poll.
    pub grace: Duration,
}

#[derive(Clone, Copy, Default)]
struct Seen {
    open_polls: u32,
    /// When its last poll here ended. That can lie ahead: see [`Polling::answered`].
    here: Option<Instant>,
    /// When it last sent a poll here.
    began_here: Option<Instant>,
    /// When it last sent a poll here that said that it joins no rounds.
    rested_here: Option<Instant>,
    elsewhere: Option<Instant>,
    /// The peer that named this site last, until its next report does not name it.
    named_by: Option<BootId>,
    /// The peer that named it before that one, until its next report. The time of that naming is here if the two were naming
    /// it in turn. A node goes on naming a site that has left it, so the site may be at either.
    also_named_by: Option<(BootId, Option<Instant>)>,
    /// Whether the peer that named it last has since closed its connections, as a process does when it dies.
    was_hung_up_on: bool,
    /// The last weight that it has announced.
    weight: Option<u32>,
    /// What its last poll here offered, unless it has hung up since.
    next_key: Option<NextKey>,
}

impl Presence {
    pub fn new(timing: Timing) -> Self {
        let (rounds, training, agents, studies, polling_here) = Default::default();
        Self { rounds, training, agents, studies, polling_here, linger: timing.online_after_poll() }
    }

    pub fn polling(&self, study: PolledFor, site: u32, weight: Option<u32>) -> Polling<'_> {
        let mut seen = self.seen(study, site);
        seen.weight = weight.or(seen.weight);
        self.announce_if_new(study, &seen, Instant::now());
        (seen.open_polls, seen.began_here) = (seen.open_polls + 1, Some(Instant::now()));
        self.polling_here.fetch_add(u32::from(seen.open_polls == 1), Relaxed);
        Polling { presence: self, study, site, awaited_until: None }
    }

    /// Notes a poll from a site that joins no rounds for now. It shows that the site awaits no earlier answer.
    pub fn resting(&self, study: PolledFor, site: u32) {
        let mut seen = self.seen(study, site);
        seen.here = seen.here.min(Some(Instant::now()));
        (seen.rested_here, seen.next_key) = (Some(Instant::now()), None);
    }

    /// Why a site that is offline for this study is so, by its polls at this node, and the age of the last of them.
    pub fn absence(&self, study: PolledFor, site: u32) -> (AbsenceCause, Option<Duration>) {
        let (studies, now) = (self.studies.lock(), Instant::now());
        let mut calls = Vec::new();
        for (polled_for, seen) in
            studies.iter().filter_map(|(key, sites)| Some((key, sites.get(site as usize)?)))
        {
            let polled = if seen.open_polls > 0 { Some(now) } else { seen.here };
            if *polled_for == study {
                calls.extend(polled.map(|at| (at, AbsenceCause::Silent)));
                calls.extend(seen.rested_here.map(|at| (at, AbsenceCause::Resting)));
            } else {
                calls.extend(polled.max(seen.rested_here).map(|at| (at, AbsenceCause::OtherStudy)));
            }
        }
        let is_fresh = |at: Instant| now.saturating_duration_since(at) < STILL_CALLING;
        // A site that rests for this study may well work for another.
        let rest = calls.iter().find(|(at, cause)| *cause == AbsenceCause::Resting && is_fresh(*at));
        let last = calls.iter().max_by_key(|(at, _)| *at);
        let cause = match last {
            Some(&(_, AbsenceCause::OtherStudy)) if rest.is_some() => AbsenceCause::Resting,
            Some(&(at, cause)) if is_fresh(at) => cause,
            _ => AbsenceCause::Silent,
        };
        (cause, last.map(|&(at, _)| now.saturating_duration_since(at)))
    }

    /// Changes when one of the study's sites comes online, or gets further in its round. A site goes offline without any
    /// event, at the time that [`Self::online_or_moving`] gives.
    pub fn changes(&self, study: Digest) -> watch::Receiver<()> {
        self.rounds.wakers.subscribe(study)
    }

    pub fn sites_polling_here(&self) -> u32 {
        self.polling_here.load(Relaxed)
    }

    /// The sites that poll this node, for telling the others.
    pub fn here(&self) -> Vec<(PolledFor, SitesAndWeights)> {
        let (studies, now) = (self.studies.lock(), Instant::now());
        let just_now =
            |seen: &Seen| seen.open_polls > 0 || seen.here.is_some_and(|at| now - at < self.linger / 4);
        let polling = |sites: &[Seen]| {
            Vec::from_iter(
                (0..).zip(sites).filter(|(_, seen)| just_now(seen)).map(|(site, seen)| (site, seen.weight)),
            )
        };
        let all = studies.iter().map(|(&study, sites)| (study, polling(sites)));
        all.filter(|(_, sites)| !sites.is_empty()).collect()
    }

    /// Notes a peer's report of the sites that poll it.
    pub fn seen_elsewhere(&self, peer: BootId, studies: &[(PolledFor, SitesAndWeights)]) {
        let (mut all, now) = (self.studies.lock(), Instant::now());
        for seen in all.values_mut().flatten().filter(|seen| seen.named_by == Some(peer)) {
            seen.named_by = None;
        }
        for (study, sites) in studies {
            let known = all.entry(*study).or_default();
            for &(site, weight) in sites {
                let seen = entry_of(known, site);
                // A peer goes on naming a site for a while after it has moved here.
                seen.weight = weight.filter(|_| seen.open_polls == 0).or(seen.weight);
                self.announce_if_new(*study, seen, now);
                if let Some(other) = seen.named_by {
                    let is_in_turn = seen.also_named_by.is_some_and(|(before, _)| before == peer);
                    seen.also_named_by = Some((other, seen.elsewhere.filter(|_| is_in_turn)));
                }
                (seen.elsewhere, seen.named_by, seen.was_hung_up_on) = (Some(now), Some(peer), false);
            }
        }
        for seen in all.values_mut().flatten() {
            seen.also_named_by.take_if(|(before, _)| *before == peer);
        }
    }

    /// Notes that a peer which has just reported has closed its connections.
    pub fn note_hang_up_of(&self, peer: BootId) {
        for seen in self.studies.lock().values_mut().flatten() {
            seen.was_hung_up_on |= seen.named_by == Some(peer);
            seen.also_named_by.take_if(|(before, _)| *before == peer);
        }
    }

    /// The weight that each site has last announced at any node, by enrolment number.
    pub fn weights(&self, study: PolledFor) -> Vec<Option<u32>> {
        self.studies.lock().get(&study).into_iter().flatten().map(|seen| seen.weight).collect()
    }

    /// The key that a site offers for the next round, if it is polling this node or has just had an answer.
    pub fn next_key(&self, study: Digest, site: u32, round_trip: Duration) -> Option<NextKey> {
        let seen = self.seen(Some(study), site);
        seen.next_key.filter(|_| seen.open_polls > 0 || seen.time_left(round_trip, Instant::now()).is_some())
    }

    /// Whether each site is online at any node, by enrolment number.
    pub fn online(&self, study: PolledFor) -> Vec<bool> {
        self.online_or_moving(study, |_| TimeToMove::always(self.linger)).0
    }

    /// The same, but a site that was polling a peer when that failed gets `time_to_move` to reach another node.
    /// The silence is the peer's, and says nothing about the site. It also returns the time until the next site will go
    /// offline, unless that site is heard from.
    pub fn online_or_moving(
        &self,
        study: PolledFor,
        time_to_move: impl Fn(u32) -> TimeToMove,
    ) -> (Vec<bool>, Duration) {
        let (studies, now, mut soonest) = (self.studies.lock(), Instant::now(), Duration::MAX);
        let mut lately = |seen: &Seen, time_to_move: TimeToMove| {
            let was_left_there = seen.named_by.is_some() && seen.elsewhere > seen.began_here;
            let linger = match was_left_there {
                true if seen.was_hung_up_on => time_to_move.after_a_hang_up,
                true => time_to_move.from_a_silent_peer,
                false => self.linger,
            };
            let at_the_other =
                seen.also_named_by.and_then(|(_, at)| at).filter(|&at| Some(at) > seen.began_here);
            let moving = at_the_other
                .and_then(|at| time_to_move.from_a_silent_peer.checked_sub(now - at))
                .filter(|left| !left.is_zero());
            let left = seen.time_left(linger.saturating_add(time_to_move.grace), now);
            left.max(moving).inspect(|&left| soonest = soonest.min(left)).is_some()
        };
        let sites = studies.get(&study).into_iter().flatten();
        let online =
            (0..).zip(sites).map(|(site, seen)| seen.open_polls > 0 || lately(seen, time_to_move(site)));
        (online.collect(), soonest)
    }

    fn announce_if_new(&self, study: PolledFor, before: &Seen, now: Instant) {
        if let Some(study) = study
            && before.open_polls == 0
            && before.time_left(self.linger, now).is_none()
        {
            self.rounds.wakers.wake(study);
        }
    }

    fn seen(&self, study: PolledFor, site: u32) -> MappedMutexGuard<'_, Seen> {
        MutexGuard::map(self.studies.lock(), |studies| entry_of(studies.entry(study).or_default(), site))
    }
}

impl TimeToMove {
    pub fn always(time: Duration) -> Self {
        Self { from_a_silent_peer: time, after_a_hang_up: time, grace: Duration::ZERO }
    }
}

impl Seen {
    /// How much is left of a time that began when the site was last seen, if anything.
    fn time_left(&self, linger: Duration, now: Instant) -> Option<Duration> {
        let seen = self.here.max(self.elsewhere)?;
        linger
            .saturating_add(seen.saturating_duration_since(now))
            .checked_sub(now - seen)
            .filter(|left| !left.is_zero())
    }
}

/// Returns the site's entry, and first lengthens the list if that is too short.
fn entry_of(sites: &mut Vec<Seen>, site: u32) -> &mut Seen {
    sites.resize(sites.len().max(site as usize + 1), Seen::default());
    &mut sites[site as usize]
}

impl Polling<'_> {
    pub fn offer(&self, next_key: Option<NextKey>) {
        self.presence.seen(self.study, self.site).next_key = next_key;
    }

    /// Notes that this is the site's next long poll, and no probe beside one. So it awaits no earlier answer.
    pub fn follows_the_last(&self) {
        let mut seen = self.presence.seen(self.study, self.site);
        seen.here = seen.here.min(Some(Instant::now()));
    }

    /// Ends a poll with an answer, as opposed to one on which the site has hung up.
    ///
    /// The answer may be lost. The site would then wait until its hold is over, so the poll counts as open until then.
    pub fn answered(mut self, awaited_until: Instant) {
        self.awaited_until = Some(awaited_until);
    }
}

impl Drop for Polling<'_> {
    fn drop(&mut self) {
        let mut seen = self.presence.seen(self.study, self.site);
        seen.open_polls -= 1;
        seen.next_key = seen.next_key.filter(|_| seen.open_polls > 0 || self.awaited_until.is_some());
        self.presence.polling_here.fetch_sub(u32::from(seen.open_polls == 0), Relaxed);
        seen.here = Some(Instant::now()).max(self.awaited_until.and_then(|until| seen.here.max(Some(until))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: BootId = BootId { node: 1, nonce: 0 };

    fn unweighed(sites: &[u32]) -> SitesAndWeights {
        sites.iter().map(|&site| (site, None)).collect()
    }

    #[test]
    fn only_the_sites_in_a_peers_last_report_get_time_to_move() {
        let mut presence = Presence { linger: Duration::MAX, ..Presence::new(Timing::default()) };
        let [restarted, other] = [(1, 1), (2, 0)].map(|(node, nonce)| BootId { node, nonce });
        presence.seen_elsewhere(PEER, &[(None, unweighed(&[0, 1, 2, 3]))]);
        // Site 1 leaves that peer. Then the peer falls silent, and sites 2 and 3 move to other nodes and leave those.
        presence.seen_elsewhere(PEER, &[(None, unweighed(&[0, 2, 3]))]);
        presence.seen_elsewhere(other, &[(None, unweighed(&[2]))]);
        presence.seen_elsewhere(other, &[]);
        drop(presence.polling(None, 3, None));
        presence.seen_elsewhere(restarted, &[]);
        presence.linger = Duration::ZERO;
        assert_eq!(
            presence.online_or_moving(None, |_| TimeToMove::always(Duration::MAX)).0,
            [true, false, false, false]
        );
        assert_eq!(presence.online_or_moving(None, |_| TimeToMove::always(Duration::ZERO)).0, [false; 4]);
    }

    #[test]
    fn a_site_gets_time_to_move_from_a_silent_peer_although_the_node_that_it_had_left_named_it_last() {
        let presence = Presence { linger: Duration::ZERO, ..Presence::new(Timing::default()) };
        let left = BootId { node: 2, nonce: 0 };
        for peer in [left, PEER, left, left] {
            presence.seen_elsewhere(peer, &[(None, unweighed(&[0]))]);
        }
        presence.seen_elsewhere(left, &[]);
        assert_eq!(presence.online_or_moving(None, |_| TimeToMove::always(Duration::MAX)).0, [true]);
        assert_eq!(presence.online_or_moving(None, |_| TimeToMove::always(Duration::ZERO)).0, [false]);
        presence.seen_elsewhere(PEER, &[]);
        assert_eq!(presence.online_or_moving(None, |_| TimeToMove::always(Duration::MAX)).0, [false]);
    }

    #[test]
    fn only_the_sites_of_a_peer_that_has_hung_up_must_move_at_once() {
        let presence = Presence::new(Timing::default());
        let frozen = BootId { node: 2, nonce: 0 };
        presence.seen_elsewhere(PEER, &[(None, unweighed(&[0, 1]))]);
        presence.note_hang_up_of(PEER);
        // Site 1 moves to the other peer, which then falls silent.
        presence.seen_elsewhere(frozen, &[(None, unweighed(&[1, 2]))]);
        let online = |after_a_hang_up| {
            presence
                .online_or_moving(None, |_| TimeToMove {
                    after_a_hang_up,
                    ..TimeToMove::always(Duration::MAX)
                })
                .0
        };
        assert_eq!(online(Duration::MAX), [true; 3]);
        assert_eq!(online(Duration::ZERO), [false, true, true]);
    }

    #[test]
    fn a_short_poll_ends_the_wait_for_the_rest_of_a_long_one() {
        let presence = Presence { linger: Duration::ZERO, ..Presence::new(Timing::default()) };
        presence.polling(None, 0, None).answered(Instant::now() + Duration::from_secs(3600));
        let next = presence.polling(None, 0, None);
        next.follows_the_last();
        next.answered(Instant::now());
        assert_eq!(presence.online(None), [false]);
    }

    #[test]
    fn a_site_is_online_while_it_may_await_an_answer_but_not_once_it_has_hung_up_or_rests() {
        let presence = Presence { linger: Duration::from_millis(1), ..Presence::new(Timing::default()) };
        let end_of_hold = Instant::now() + Duration::from_secs(3600);
        (0..3).for_each(|site| presence.polling(None, site, None).answered(end_of_hold));
        presence.polling(None, 0, None).answered(Instant::now());
        drop(presence.polling(None, 1, None));
        presence.resting(None, 2);
        std::thread::sleep(presence.linger);
        assert_eq!(presence.online(None), [true, false, false]);
        assert_eq!(presence.here(), [(None, unweighed(&[0]))]);
    }
}
