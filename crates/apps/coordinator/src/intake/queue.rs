//! Decides whose turn it is when a round's long uploads would fill the nodes' memory.
//!
//! An upload that waits at its site costs the nodes nothing. So a team begins when all its sites have offered a proven
//! upload. The first of them by name takes the first node that has room, and its mates follow it there. Their uploads then
//! arrive together, and are [added up](super::accumulator) without touching the disk.
//!
//! An upload that is *early*, because its proof or a mate is missing, gets only the room that the others leave. It gets
//! none while a mate is offline, since it would most likely fill the link in vain. All this affects only time and space:
//! mates that end up at different nodes are [parked](super::parking) like any others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use wardround_identity::{Digest, Name};
use wardround_ledger::Round;
use wardround_protocol::{OFFER_HOLD, OfferQuery, RoundId, Upload, Work};

use super::Intake;
use super::part::Part;
use super::path::{LEAST_QUEUED_IN_MEMORY, UploadPath};
use super::slot::Slot;
use crate::log::LogView;
use crate::peers::gossip::Gossip;
use crate::peers::presence::Presence;
use crate::peers::{Place, Places};
use crate::resources::budget::Account;

/// What an offer may do now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// It may take memory that leaves this many bytes free, or go to the disk if the links are slow.
    Go { leaving: usize },
    /// It may take only memory that nobody is about to need.
    IfRoomIsAmple { leaving: usize },
    /// A mate goes first, or must come back first.
    Hold,
    /// Its team has begun at another node, or that node has the upload itself.
    Elsewhere,
}

/// The proven offers that this node has had no room for, by study and site.
#[derive(Default)]
pub struct Offers(Mutex<BTreeMap<Digest, Offered>>);

#[derive(Default)]
struct Offered {
    round: u64,
    by_site: BTreeMap<Name, Waiting>,
    /// When a whole team last found no memory.
    team_refused: Option<Instant>,
}

struct Waiting {
    first: Instant,
    last: Instant,
    /// Since when it is being sent to its team's node.
    sent_on: Option<Instant>,
}

/// One offer's view of the queue.
pub struct Queue<'a> {
    pub log: &'a LogView,
    pub gossip: &'a Gossip,
    pub presence: &'a Presence,
    pub intake: &'a Intake,
    pub upload: &'a Upload,
    pub upload_bytes: usize,
    pub hints: OfferQuery,
}

/// Where a mate's upload is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mate {
    Here,
    AtAPeer,
    /// It is proven, and its site is offering it.
    Waiting,
    /// The log has accepted or parked it.
    Logged,
    Absent,
}

/// What decides an offer's turn.
#[derive(Clone, Default)]
struct Facts {
    /// Each with whether it comes before this site.
    mates: Vec<(Mate, bool)>,
    is_proving: bool,
    /// Whether it has been unable to follow its team for long.
    is_stranded: bool,
    /// Whether it is to begin although a mate is absent.
    begins_early: bool,
    /// Whether an absent mate is offline, and this upload could catch up with that mate's if it returned.
    is_in_vain: bool,
}

/// Early uploads wait at their sites while a node has this much of others. Those in memory count too, since they go to the
/// disk if their mates are late.
const MOST_BESIDE_EARLY_BYTES: usize = 4 << 30;
/// Uploads begin on a node's disk only while it has less of them than this. A node that is itself slow makes all links look
/// slow, and each further upload slows the others, so it would otherwise take ever more.
const MOST_ON_DISK_BYTES: usize = 3 << 30;
/// A wait that only spares the nodes some writes is at most this part of the time box.
const BOX_PER_WAIT: u32 = 20;
/// A site offers again within this time, at some node.
const OFFER_LIFE: Duration = OFFER_HOLD.saturating_mul(2);

impl Queue<'_> {
    pub fn turn(&self) -> Turn {
        let (upload, staging, len) = (self.upload, &self.intake.staging, self.upload_bytes);
        let (waited, sent_on_for) = staging.offers.note(upload, self.hints.proving);
        let mates = self.mates();
        let is_early = mates.iter().any(|&(_, mate)| mate == Mate::Absent);
        let is_gone =
            |(name, mate): &(Name, Mate)| *mate == Mate::Absent && self.number_if_online(name).is_none();
        let facts = Facts {
            is_proving: self.hints.proving,
            is_stranded: sent_on_for > self.log.timing.silence(),
            begins_early: is_early && self.begins_early(&mates, waited),
            is_in_vain: is_early && !self.has_a_slow_link() && mates.iter().any(is_gone),
            mates: mates.iter().map(|(name, mate)| (*mate, *name < upload.site)).collect(),
        };
        let budget = &staging.rooms.budget;
        let ample = (budget.limit(Account::Uploads) / 2).max(LEAST_QUEUED_IN_MEMORY * len);
        let owed = || if budget.free(Account::Uploads) < len { 0 } else { self.mates_on_their_way() * len };
        let turn = match self.gossip.places_of(upload.round_id(), &upload.site).max() {
            // A second copy would cost that peer its accumulator.
            Some(Place::Verified) if sent_on_for < self.log.timing.outage() => Turn::Elsewhere,
            // The site has had to move.
            Some(Place::Verified | Place::Arriving) => Turn::Go { leaving: 0 },
            Some(Place::Waiting) | None => facts.turn(ample, owed),
        };
        let is_refused =
            matches!(turn, Turn::Go { leaving } if budget.free(Account::Uploads) < len + leaving);
        staging.offers.note_turn(upload, turn == Turn::Elsewhere, is_refused && !is_early);
        turn
    }

    /// Whether the log should hear that this upload is ready, and waits only for a mate. Its site is then not taken for late.
    pub fn waits_for_a_lost_mate(&self) -> bool {
        let is_lost = |(name, mate): &(Name, Mate)| *mate == Mate::Absent && !self.is_about_to_offer(name);
        !self.hints.proving && self.mates().iter().any(is_lost)
    }

    /// An idle link is worth more than the writes. But a mate that has trained is worth waiting for.
    fn begins_early(&self, mates: &[(Name, Mate)], waited: Duration) -> bool {
        let (staging, timing, time_box) = (&self.intake.staging, self.log.timing, self.time_box());
        let mut absent = mates.iter().filter(|(_, mate)| *mate == Mate::Absent);
        let patience = timing.longest_wait_for_receipt().min(time_box / BOX_PER_WAIT);
        if waited < patience && absent.all(|(name, _)| self.is_about_to_offer(name)) {
            return false;
        }
        self.has_a_slow_link()
            || waited >= patience.min(OFFER_HOLD)
                && !staging.offers.has_refused_a_team_within(self.upload.study, timing.suspicion())
                && staged_bytes(self.intake, |_| true) < MOST_BESIDE_EARLY_BYTES
    }

    /// Whether the upload may go to the disk, if the links seem too slow to keep this node busy.
    pub fn may_be_written(&self) -> bool {
        self.has_a_slow_link() || staged_bytes(self.intake, |part| !part.is_in_memory()) < MOST_ON_DISK_BYTES
    }

    /// By the site's own word. Such uploads must all go at once, or the round would take several of their times.
    fn has_a_slow_link(&self) -> bool {
        Duration::from_millis(self.hints.link_ms) > self.log.timing.slow_upload(self.time_box())
    }

    fn mates(&self) -> Vec<(Name, Mate)> {
        mates_of(self.log, self.gossip, self.intake, self.upload)
    }

    /// How many sites are about to follow their teams here.
    fn mates_on_their_way(&self) -> usize {
        let mut coming = BTreeMap::new();
        for slot in self.intake.staging.all().iter().filter(|it| it.proven().is_none() && !it.is_closed()) {
            let mates = mates_of(self.log, self.gossip, self.intake, &slot.upload.body);
            if mates.iter().all(|(_, mate)| *mate != Mate::Absent) {
                coming.extend(mates.into_iter().filter(|(_, mate)| *mate == Mate::Waiting));
            }
        }
        coming.len()
    }

    fn is_about_to_offer(&self, site: &Name) -> bool {
        let work = |number| self.presence.rounds.notes(self.upload.round_id()).work(number);
        self.number_if_online(site).is_some_and(|number| work(number) >= Work::Trained)
    }

    fn number_if_online(&self, site: &Name) -> Option<u32> {
        let number = self.log.ledger().roster().get(site)?.number;
        (self.presence.online(Some(self.upload.study)).get(number as usize) == Some(&true)).then_some(number)
    }

    fn time_box(&self) -> Duration {
        let ledger = self.log.ledger();
        let study = ledger.studies().get(self.upload.study);
        Duration::from_millis(study.map_or(0, |study| study.settings().expected_training_ms))
    }
}

/// The whole length of the queued uploads and accumulators that `count`.
fn staged_bytes(intake: &Intake, count: impl Fn(&Part) -> bool) -> usize {
    let mut queued = intake.staging.all();
    queued.retain(|slot| slot.path == UploadPath::Queued);
    Part::all_of(&queued).into_iter().filter(count).map(|part| part.blob.len()).sum()
}

/// Whether each mate of this upload is on its way, so that the upload will not be parked for long.
pub fn are_mates_coming(log: &LogView, gossip: &Gossip, intake: &Intake, slot: &Slot) -> bool {
    let is_coming = |(_, mate): &(Name, Mate)| matches!(mate, Mate::Here | Mate::AtAPeer | Mate::Waiting);
    slot.path == UploadPath::Queued && mates_of(log, gossip, intake, &slot.upload.body).iter().all(is_coming)
}

/// Where this node has the queued uploads, for its peers.
pub fn places(intake: &Intake) -> Places {
    let mut places = Places::new();
    for round in intake.staging.offers.rounds() {
        let waiting = intake.staging.offers.waiting(round).into_iter().map(|site| (site, Place::Waiting));
        places.entry(round).or_default().extend(waiting);
    }
    for slot in intake.staging.all().iter().filter(|it| it.path == UploadPath::Queued && !it.is_closed()) {
        let place = if slot.is_verified() { Place::Verified } else { Place::Arriving };
        places.entry(slot.blob.round).or_default().insert(slot.upload.body.site.clone(), place);
    }
    places.retain(|_, sites| !sites.is_empty());
    places
}

/// Whether the round's uploads take turns, and no working node has verified this site's.
pub fn is_unsent(gossip: &Gossip, intake: &Intake, round: RoundId, site: &Name) -> bool {
    let is_queued = |slot: &Arc<Slot>| slot.blob.round == round && slot.path == UploadPath::Queued;
    !intake.staging.slot(site, round).is_some_and(|slot| slot.is_verified())
        && !gossip.places_of(round, site).any(|place| place == Place::Verified)
        && (gossip.has_places_in(round) || intake.staging.all().iter().any(is_queued))
}

/// There are none in a round that parks nothing.
fn mates_of(log: &LogView, gossip: &Gossip, intake: &Intake, upload: &Upload) -> Vec<(Name, Mate)> {
    let (staging, id) = (&intake.staging, upload.round_id());
    let in_the_log = |round: &Round| {
        let mates = round.invitation().counting().mates_of(&upload.site);
        Vec::from_iter(mates.map(|mate| (mate.clone(), round.has_accepted(mate), round.has_parked(mate))))
    };
    let mates = log.ledger().open_round(id).filter(|round| round.parks_uploads()).map(in_the_log);
    let locate = |(name, is_accepted, is_parked): (Name, bool, bool)| {
        let places = Vec::from_iter(gossip.places_of(id, &name));
        let mate = if is_accepted {
            Mate::Logged
        } else if staging.slot(&name, id).is_some_and(|slot| !slot.is_closed()) {
            Mate::Here
        } else if places.iter().any(|place| place.is_staged()) {
            Mate::AtAPeer
        } else if !places.is_empty() || staging.offers.is_waiting(id, &name) {
            Mate::Waiting
        } else if is_parked {
            Mate::Logged
        } else {
            Mate::Absent
        };
        (name, mate)
    };
    mates.into_iter().flatten().map(locate).collect()
}

impl Facts {
    /// `owed` gives the memory that must stay free for the teams that have begun.
    fn turn(&self, ample: usize, owed: impl FnOnce() -> usize) -> Turn {
        let any = |wanted| self.mates.iter().any(|&(mate, _)| mate == wanted);
        let has_begun = any(Mate::Here) || any(Mate::AtAPeer);
        if self.is_in_vain {
            Turn::Hold
        } else if any(Mate::AtAPeer) && !any(Mate::Here) && !self.is_stranded {
            Turn::Elsewhere
        } else if !has_begun && self.mates.contains(&(Mate::Waiting, true)) {
            Turn::Hold
        } else if self.is_proving || any(Mate::Absent) && !self.begins_early {
            Turn::IfRoomIsAmple { leaving: ample }
        } else if has_begun && !any(Mate::Absent) {
            Turn::Go { leaving: 0 }
        } else {
            Turn::Go { leaving: owed() }
        }
    }
}

impl Offers {
    /// Returns how long the site has waited with its proof, and for how long it has been sent to its team's node.
    fn note(&self, upload: &Upload, is_proving: bool) -> (Duration, Duration) {
        let (mut all, now) = (self.0.lock(), Instant::now());
        let offered = all.entry(upload.study).or_default();
        if offered.round < upload.round {
            *offered = Offered { round: upload.round, ..Offered::default() };
        }
        if is_proving || offered.round != upload.round {
            return Default::default();
        }
        let new = Waiting { first: now, last: now, sent_on: None };
        let waiting = offered.by_site.entry(upload.site.clone()).or_insert(new);
        waiting.sent_on.take_if(|_| now - waiting.last > OFFER_LIFE);
        waiting.last = now;
        (now - waiting.first, waiting.sent_on.map_or(Duration::ZERO, |at| now - at))
    }

    fn note_turn(&self, upload: &Upload, is_sent_on: bool, is_a_team_refused: bool) {
        let (mut all, now) = (self.0.lock(), Instant::now());
        let Some(offered) = all.get_mut(&upload.study) else { return };
        if is_a_team_refused {
            offered.team_refused = Some(now);
        }
        if let Some(waiting) = offered.by_site.get_mut(&upload.site).filter(|_| is_sent_on) {
            waiting.sent_on.get_or_insert(now);
        }
    }

    /// The site has been given room.
    pub fn forget(&self, upload: &Upload) {
        self.0.lock().entry(upload.study).and_modify(|offered| _ = offered.by_site.remove(&upload.site));
    }

    pub fn forget_before(&self, round: RoundId) {
        self.0.lock().retain(|study, offered| *study != round.study || offered.round >= round.number);
    }

    fn waiting(&self, round: RoundId) -> Vec<Name> {
        let all = self.0.lock();
        let sites = all.get(&round.study).filter(|it| it.round == round.number).into_iter();
        let sites = sites.flat_map(|offered| &offered.by_site);
        sites.filter(|(_, it)| it.last.elapsed() < OFFER_LIFE).map(|(site, _)| site.clone()).collect()
    }

    pub fn has_refused_a_team_within(&self, study: Digest, span: Duration) -> bool {
        self.0.lock().get(&study).and_then(|it| it.team_refused).is_some_and(|at| at.elapsed() < span)
    }

    fn is_waiting(&self, round: RoundId, site: &Name) -> bool {
        let all = self.0.lock();
        let offered = all.get(&round.study).filter(|it| it.round == round.number);
        offered.and_then(|it| it.by_site.get(site)).is_some_and(|it| it.last.elapsed() < OFFER_LIFE)
    }

    fn rounds(&self) -> Vec<RoundId> {
        self.0.lock().iter().map(|(&study, offered)| RoundId { study, number: offered.round }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::Mate::*;
    use super::*;

    const BEGINS: Turn = Turn::Go { leaving: 2 };
    const FOLLOWS: Turn = Turn::Go { leaving: 0 };
    const EARLY: Turn = Turn::IfRoomIsAmple { leaving: 9 };

    /// The turn of the second site of a team of three.
    fn turn(first: Mate, third: Mate, facts: &Facts) -> Turn {
        Facts { mates: vec![(first, true), (third, false)], ..facts.clone() }.turn(9, || 2)
    }

    #[test]
    fn the_first_site_of_a_whole_team_begins_and_its_mates_follow_it() {
        let facts = &Facts::default();
        assert_eq!(facts.turn(9, || 2), BEGINS);
        assert_eq!(turn(Logged, Waiting, facts), BEGINS);
        assert_eq!(turn(Waiting, Waiting, facts), Turn::Hold);
        assert_eq!(turn(Here, Waiting, facts), FOLLOWS);
        assert_eq!(turn(Waiting, AtAPeer, facts), Turn::Elsewhere);
        assert_eq!(turn(Here, AtAPeer, facts), FOLLOWS);
        assert_eq!(turn(AtAPeer, Waiting, &Facts { is_stranded: true, ..facts.clone() }), FOLLOWS);
    }

    #[test]
    fn an_upload_without_its_proof_or_a_mate_never_takes_the_room_of_a_team_that_has_begun() {
        assert_eq!(turn(Here, Here, &Facts { is_proving: true, ..Facts::default() }), EARLY);
        assert_eq!(turn(Here, Absent, &Facts::default()), EARLY);
        assert_eq!(turn(Here, Absent, &Facts { begins_early: true, ..Facts::default() }), BEGINS);
        let in_vain = Facts { begins_early: true, is_in_vain: true, ..Facts::default() };
        assert_eq!(turn(Here, Absent, &in_vain), Turn::Hold);
    }
}
