//! Slows downloads when they delay the log's heartbeats.
//!
//! A node cannot see whether its link, a tunnel or its cores are what is full, but its pings, which travel as heartbeats do,
//! are late in each case. So downloads share a rate that falls while those are late, and rises while they are not, as in
//! LEDBAT (RFC 6817).
//! A download asks for a piece only when its socket has room, so a slow one takes nothing from the others.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, timeout_at};
use tracing::debug;
use wardround_ledger::NodeId;
use wardround_protocol::Timing;

/// A route may become longer for good, so a peer's quickest answer is forgotten by this much with each answer.
const FORGETTING: Duration = Duration::from_micros(200);
const FIRST_BYTES_PER_S: f64 = 4e9;
/// Peers can be late for reasons of their own, and rounds must go on even then. So the rate falls below this only if an
/// election is near, and only as far as half of what the link has been seen to carry.
const AMPLE_BYTES_PER_S: f64 = 32e6;
const LEAST_BYTES_PER_S: f64 = 50e3;
/// What the link carries is averaged over this long, since buffers swallow the start of every download.
const AVERAGING: Duration = Duration::from_secs(30);
const RISE: f64 = 1.25;
/// Near the rate at which answers were last late. The news of a full link is itself slow to come.
const CAREFUL_RISE: f64 = 1.04;
const NEAR: Range<f64> = 0.5..1.3;
const FALL: f64 = 0.7;
/// The least share of its rate that the throttle keeps in one step. The measured rate alone is no guide, because little
/// may have been sent only since little was wanted.
const STEEPEST_FALL: f64 = 0.25;
const REFILL: Duration = Duration::from_millis(10);
/// How much of its rate an idle node saves up.
const BURST: Duration = Duration::from_millis(50);

pub struct Throttle {
    timing: Timing,
    bytes: Semaphore,
    /// Wakes the refilling, which rests while nothing is downloaded.
    wanted: Notify,
    seen: Mutex<Seen>,
    quickest: Mutex<BTreeMap<NodeId, Duration>>,
    is_crowded: AtomicBool,
    is_in_use: AtomicBool,
}

struct Rate {
    /// An answer is late if it takes this much longer than that peer's quickest.
    late: Duration,
    /// With this delay, an election is near.
    very_late: Duration,
    /// The moving average of the bytes sent in a second, and its highest value.
    average: f64,
    carried: f64,
    bytes_per_s: f64,
    /// What was being sent when answers last began to be late.
    full_at: f64,
    is_falling: bool,
    /// Both figures as they were, if the last answer began a fall.
    before_fall: Option<(f64, f64)>,
}

/// What the throttle has seen since its last look.
#[derive(Default)]
struct Seen {
    sent_bytes: u64,
    throttled: bool,
    /// The delay of the promptest peer's answer. One late peer says nothing about this node.
    delay: Option<Duration>,
}

impl Throttle {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            bytes: Semaphore::new(0),
            wanted: Notify::new(),
            seen: Mutex::default(),
            quickest: Mutex::default(),
            is_crowded: AtomicBool::new(false),
            is_in_use: AtomicBool::new(false),
        }
    }

    /// Lets the piece pass if it need not wait, and returns whether it did.
    pub fn try_pass(&self, piece: &[u8]) -> bool {
        let bytes = u32::try_from(piece.len()).unwrap_or(u32::MAX);
        let Ok(permits) = self.bytes.try_acquire_many(bytes) else { return false };
        permits.forget();
        self.wanted.notify_one();
        self.seen.lock().sent_bytes += u64::from(bytes);
        true
    }

    /// Waits for this piece's turn.
    pub async fn pass(&self, piece: &[u8]) {
        let bytes = u32::try_from(piece.len()).unwrap_or(u32::MAX);
        let must_wait = self.bytes.available_permits() < piece.len();
        self.seen.lock().throttled |= must_wait;
        self.wanted.notify_one();
        self.bytes.acquire_many(bytes).await.expect("it is never closed").forget();
        self.seen.lock().sent_bytes += u64::from(bytes);
    }

    pub fn note_answer(&self, peer: NodeId, took: Duration) {
        let revise = |quickest: &mut Duration| *quickest = took.min(*quickest + FORGETTING);
        let quickest = *self.quickest.lock().entry(peer).and_modify(revise).or_insert(took);
        let delay = &mut self.seen.lock().delay;
        *delay = Some(delay.unwrap_or(Duration::MAX).min(took - quickest));
    }

    /// Whether all peers' answers were late at the last look.
    pub fn is_crowded(&self) -> bool {
        self.is_crowded.load(Relaxed)
    }

    /// Whether downloads have lately been long enough to fill a link.
    pub fn is_in_use(&self) -> bool {
        self.is_in_use.load(Relaxed)
    }

    pub async fn run(self: Arc<Self>) {
        let mut rate = Rate::new(FIRST_BYTES_PER_S, self.timing);
        // It is long enough for each prompt peer to answer once.
        let look = self.timing.report_interval() + self.timing.round_trip() / 2;
        loop {
            let began = Instant::now();
            while began.elapsed() < look {
                if self.refill(rate.bytes_per_s).await {
                    _ = timeout_at(began + look, self.wanted.notified()).await;
                }
            }
            let seen = mem::take(&mut *self.seen.lock());
            rate.revise(&seen, began.elapsed());
            self.is_in_use.store(rate.average > LEAST_BYTES_PER_S / 2.0, Relaxed);
            if let Some(delay) = seen.delay {
                self.is_crowded.store(delay > rate.late, Relaxed);
            }
            if self.is_crowded() {
                debug!("peers answer late, so downloads get {:.0} MB/s", rate.bytes_per_s / 1e6);
            }
        }
    }

    /// Returns whether a whole burst is saved up.
    async fn refill(&self, rate: f64) -> bool {
        let began = Instant::now();
        sleep(REFILL).await;
        let earned = |span: Duration| (rate * span.as_secs_f64()) as usize;
        self.bytes.add_permits(earned(began.elapsed().min(BURST)));
        self.bytes.forget_permits(self.bytes.available_permits().saturating_sub(earned(BURST))) > 0
    }
}

impl Rate {
    fn new(bytes_per_s: f64, timing: Timing) -> Self {
        Self {
            late: timing.report_interval(),
            very_late: timing.prompt_answer(),
            average: 0.0,
            carried: 0.0,
            bytes_per_s,
            full_at: f64::INFINITY,
            is_falling: false,
            before_fall: None,
        }
    }

    /// Revises the rate. If no peer has answered at all, the rate stays, since the peers may be gone or may be later
    /// than ever.
    fn revise(&mut self, seen: &Seen, span: Duration) {
        let (rate, sent) = (self.bytes_per_s, seen.sent_bytes as f64 / span.as_secs_f64());
        self.average += (sent - self.average) * span.div_duration_f64(AVERAGING).min(1.0);
        self.carried = self.carried.max(self.average);
        let Some(delay) = seen.delay else { return };
        let least = match delay > self.very_late {
            true => (self.carried / 2.0).clamp(LEAST_BYTES_PER_S, AMPLE_BYTES_PER_S),
            false => AMPLE_BYTES_PER_S,
        };
        if let Some(before) = self.before_fall.take().filter(|_| delay < self.late / 4) {
            // A link's queue does not drain so fast. It was chance.
            ((self.bytes_per_s, self.full_at), self.is_falling) = (before, false);
        } else if delay > self.late && sent.min(rate) > least {
            if !mem::replace(&mut self.is_falling, true) {
                self.before_fall = Some((rate, mem::replace(&mut self.full_at, sent.min(rate))));
            }
            self.bytes_per_s = (FALL * sent.min(rate)).max(STEEPEST_FALL * rate).max(least);
        } else if delay < self.late / 2 {
            self.is_falling = false;
            if seen.throttled && sent > rate / 2.0 {
                self.bytes_per_s *= if NEAR.contains(&(rate / self.full_at)) { CAREFUL_RISE } else { RISE };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const PIECE: &[u8] = &[0; 256 << 10];
    const LATE: Duration = Duration::from_millis(200);
    const SECOND: Duration = Duration::from_secs(1);

    /// A link with an endless queue, which answers share with downloads.
    struct Link {
        throttle: Arc<Throttle>,
        bytes_per_s: f64,
        free_at: Mutex<Instant>,
        /// The next answer is late for a reason other than the link.
        stall: AtomicBool,
    }

    impl Link {
        fn open(bytes_per_s: f64) -> Arc<Self> {
            let throttle = Arc::new(Throttle::new(Timing::default()));
            tokio::spawn(throttle.clone().run());
            throttle.note_answer(1, Duration::ZERO);
            let link = Arc::new(Self {
                throttle,
                bytes_per_s,
                free_at: Mutex::new(Instant::now()),
                stall: false.into(),
            });
            tokio::spawn(link.clone().gossip());
            link
        }

        fn delay(&self) -> Duration {
            *self.free_at.lock() - Instant::now()
        }

        async fn gossip(self: Arc<Self>) {
            loop {
                let delay = self.delay() + 2 * LATE * self.stall.swap(false, Relaxed).into();
                sleep(delay).await;
                self.throttle.note_answer(1, delay);
                sleep(SECOND / 5).await;
            }
        }

        /// With one piece in flight, and a rest after each.
        async fn download(self: Arc<Self>, pieces: usize, rest: Duration) {
            for _ in 0..pieces {
                self.throttle.pass(PIECE).await;
                let takes = self.delay() + SECOND.mul_f64(PIECE.len() as f64 / self.bytes_per_s);
                *self.free_at.lock() = Instant::now() + takes;
                sleep(takes + rest).await;
            }
        }

        fn crowd(self: &Arc<Self>, rest: Duration) {
            (0..1000).for_each(|_| drop(tokio::spawn(self.clone().download(usize::MAX, rest))));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_thousand_downloads_leave_a_full_link_prompt_enough_for_heartbeats() {
        let link = Link::open(120e6);
        link.crowd(Duration::ZERO);
        sleep(15 * SECOND).await;
        for _ in 0..300 {
            sleep(SECOND / 10).await;
            assert!(link.delay() < 3 * LATE, "{:?}", link.delay());
        }
    }

    /// No follower stands for election until it has heard nothing for 0.9 s.
    #[tokio::test(start_paused = true)]
    async fn sixty_downloads_leave_a_link_of_five_megabits_prompt_enough_for_heartbeats() {
        let link = Link::open(5e6 / 8.0);
        (0..60).for_each(|_| drop(tokio::spawn(link.clone().download(usize::MAX, Duration::ZERO))));
        sleep(600 * SECOND).await;
        for _ in 0..300 {
            sleep(SECOND / 10).await;
            let delay = link.delay();
            assert!(delay < SECOND * 9 / 10, "heartbeats wait {delay:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_thousand_slow_downloads_do_not_hold_up_a_fast_one() {
        let link = Link::open(1.2e9);
        link.crowd(SECOND);
        sleep(5 * SECOND).await;
        let began = Instant::now();
        link.download(320, Duration::ZERO).await;
        assert!(began.elapsed() < 2 * SECOND, "{:?}", began.elapsed());
    }

    /// A busy machine makes an answer late now and then, though the link has room.
    #[tokio::test(start_paused = true)]
    async fn occasional_late_answers_leave_downloads_most_of_a_fast_link() {
        let link = Link::open(1.2e9);
        let began = Instant::now();
        // A hundred sites fetch 400 MiB each, which takes the link 35 s.
        let downloads = join_all((0..100).map(|_| link.clone().download(1600, Duration::ZERO)));
        let stalls = async {
            loop {
                sleep(3 * SECOND).await;
                link.stall.store(true, Relaxed);
            }
        };
        tokio::select! {
            _ = downloads => assert!(began.elapsed() < 36 * SECOND, "{:?}", began.elapsed()),
            () = stalls => {}
        }
    }

    #[test]
    fn a_single_hiccup_costs_nothing_afterwards() {
        let mut rate = Rate::new(1e9, Timing::default());
        for (delay, is_slowed) in [(SECOND, true), (Duration::ZERO, false)] {
            rate.revise(&Seen { sent_bytes: 1 << 30, throttled: false, delay: Some(delay) }, SECOND);
            assert_eq!(rate.bytes_per_s < 1e9, is_slowed);
        }
    }

    #[test]
    fn a_route_that_has_become_longer_is_not_late_for_ever() {
        let throttle = Throttle::new(Timing::default());
        throttle.note_answer(1, Duration::ZERO);
        (0..2000).for_each(|_| throttle.note_answer(1, 2 * LATE));
        assert!(throttle.seen.lock().delay < Some(LATE / 2));
    }

    #[test]
    fn one_late_peer_slows_nothing() {
        let throttle = Throttle::new(Timing::default());
        [1, 2].into_iter().for_each(|peer| throttle.note_answer(peer, SECOND));
        *throttle.seen.lock() = Seen { sent_bytes: 1 << 30, ..Seen::default() };
        throttle.note_answer(1, SECOND);
        throttle.note_answer(2, 3 * SECOND);
        let mut rate = Rate::new(1e9, Timing::default());
        rate.revise(&throttle.seen.lock(), SECOND);
        assert_eq!(rate.bytes_per_s, 1e9);
    }
}
