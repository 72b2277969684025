//! The rates at which a hospital's large transfers leave room on its link.
//!
//! The agent cannot see a queue in a router, but its pings wait there too. So each direction has a rate that falls while
//! pings are late, and rises while they are not, as in LEDBAT (RFC 6817).

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use wardround_protocol::Timing;

#[derive(Clone, Copy)]
pub enum Direction {
    Up,
    Down,
}

/// All studies of an agent share one.
pub struct Pacer {
    timing: Timing,
    state: Mutex<State>,
    /// Held by the transfer that sends the pings.
    pinging: tokio::sync::Mutex<()>,
}

struct State {
    /// Indexed by [`Direction`].
    lanes: [Lane; 2],
    quick_study_seen: Option<Instant>,
    /// By node.
    quickest_pings: BTreeMap<u64, Duration>,
    /// What the last ping took, if it was late.
    late_ping: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Lane {
    bytes_per_s: f64,
    /// When the bytes that have been let through are paid for.
    free_at: Instant,
    /// Whether any bytes have had to wait since the last ping.
    has_held_back: bool,
    has_fallen: bool,
}

const FIRST_BYTES_PER_S: f64 = 500e3;
const LEAST_BYTES_PER_S: f64 = 200e3;
const FIRST_RISE: f64 = 1.25;
const RISE: f64 = 1.04;
const FALL: f64 = 0.8;
const STEEPEST_FALL: f64 = 0.5;
/// A route may become longer for good, so a node's quickest ping is forgotten by this much with each.
const FORGETTING: Duration = Duration::from_micros(100);
/// A piece takes about this long at the present rate. Timers fire late, so a lane also makes up for as much idle time.
const PIECE_TIME: Duration = Duration::from_millis(4);
const LEAST_PIECE_BYTES: usize = 8 << 10;

impl Pacer {
    pub fn new(timing: Timing) -> Self {
        let (free_at, bytes_per_s) = (Instant::now(), FIRST_BYTES_PER_S);
        let lane = Lane { bytes_per_s, free_at, has_held_back: false, has_fallen: false };
        let state = State {
            lanes: [lane; 2],
            quick_study_seen: None,
            quickest_pings: BTreeMap::new(),
            late_ping: None,
        };
        Self { timing, state: state.into(), pinging: Default::default() }
    }

    pub fn note_quick_study(&self) {
        self.state.lock().quick_study_seen = Some(Instant::now());
    }

    /// Whether the hospital is in a study whose rounds would notice a full link. A quick study's rounds are shorter than this.
    pub fn is_needed(&self) -> bool {
        self.state.lock().quick_study_seen.is_some_and(|at| at.elapsed() < self.timing.silence())
    }

    pub fn piece_bytes(&self, direction: Direction) -> usize {
        let bytes = self.state.lock().lanes[direction as usize].bytes_per_s * PIECE_TIME.as_secs_f64();
        LEAST_PIECE_BYTES.max(bytes as usize)
    }

    /// Counts bytes that never wait against the rate, so that large transfers give way to them at once.
    pub fn note_urgent(&self, direction: Direction, bytes: usize) {
        let (now, lane) = (Instant::now(), &mut self.state.lock().lanes[direction as usize]);
        let paid_at = lane.free_at.max(now) + Duration::from_secs_f64(bytes as f64 / lane.bytes_per_s);
        // The rate may be far below what the link carries, and only large transfers would raise it.
        lane.free_at = lane.free_at.max(paid_at.min(now + self.timing.round_trip()));
    }

    /// Waits for these bytes' turn, but for no longer than the transfer's `patience`, from which the wait is taken.
    pub async fn pass(&self, direction: Direction, bytes: usize, patience: &mut Duration) {
        let now = Instant::now();
        let wait = {
            let lane = &mut self.state.lock().lanes[direction as usize];
            let start = lane.free_at.max(now - PIECE_TIME);
            // No wait may look like a stalled transfer, and bytes that go out of turn leave no debt.
            let wait = start.duration_since(now).min(*patience).min(self.timing.suspicion());
            if start <= now + wait {
                lane.free_at = start + Duration::from_secs_f64(bytes as f64 / lane.bytes_per_s);
            }
            lane.has_held_back |= !wait.is_zero();
            wait
        };
        *patience -= wait;
        if !wait.is_zero() {
            sleep_until(now + wait).await;
        }
    }

    /// Pings this node for as long as a transfer runs, unless another transfer is doing that. `ping` says whether it was answered.
    pub async fn keep_pinging<F: Future<Output = bool>>(&self, node: u64, ping: impl Fn() -> F) -> ! {
        let _alone = self.pinging.lock().await;
        loop {
            let began = Instant::now();
            if self.is_needed() && ping().await {
                self.note_ping(node, began.elapsed());
            }
            sleep_until(began + self.timing.round_trip() / 2).await;
        }
    }

    /// One late ping may have needed a new connection, or have met a busy node. Two in a row show a queue.
    fn note_ping(&self, node: u64, took: Duration) {
        let state = &mut *self.state.lock();
        let revise = |quickest: &mut Duration| *quickest = took.min(*quickest + FORGETTING);
        let quickest = *state.quickest_pings.entry(node).and_modify(revise).or_insert(took);
        let is_late = took - quickest > self.timing.round_trip() / 5;
        let before = std::mem::replace(&mut state.late_ping, is_late.then_some(took));
        // A queue that is draining needs no lower rate. One that grows shows by how much the rate is too high.
        let growing = before.filter(|&before| is_late && took >= before);
        let fall = growing.map(|before| before.div_duration_f64(took).clamp(STEEPEST_FALL, FALL));
        for lane in state.lanes.iter_mut().filter(|lane| lane.has_held_back) {
            if let Some(fall) = fall {
                (lane.bytes_per_s, lane.has_fallen) = (LEAST_BYTES_PER_S.max(fall * lane.bytes_per_s), true);
            } else if !is_late {
                lane.bytes_per_s *= if lane.has_fallen { RISE } else { FIRST_RISE };
            }
            lane.has_held_back = false;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const ROUND_TRIP: Duration = Duration::from_millis(60);

    /// Sends eight transfers of three seconds each over a link with one endless queue. Returns how long they took, and the
    /// median wait of a small message. `noise` makes every ping but the first that much later.
    async fn play(bytes_per_s: f64, patience: Duration, noise: Duration) -> (Duration, Duration) {
        let (pacer, began) = (Pacer::new(Timing::default()), Instant::now());
        let (free_at, waits) = (Mutex::new(began), Mutex::new(Vec::new()));
        let transfer = async |mut patience| {
            let mut left = 3 * bytes_per_s as usize;
            while left > 0 {
                let bytes = pacer.piece_bytes(Direction::Up).min(left);
                pacer.pass(Direction::Up, bytes, &mut patience).await;
                let free_at = &mut *free_at.lock();
                *free_at = Instant::now().max(*free_at) + SECOND.mul_f64(bytes as f64 / bytes_per_s);
                left -= bytes;
            }
        };
        let ping = async || {
            pacer.note_quick_study();
            let wait = free_at.lock().duration_since(Instant::now());
            let noise = if waits.lock().is_empty() { Duration::ZERO } else { noise };
            waits.lock().push(wait);
            sleep(ROUND_TRIP + wait + noise).await;
            true
        };
        pacer.note_quick_study();
        tokio::select! {
            biased;
            _ = join_all([patience; 8].map(transfer)) => {}
            never = pacer.keep_pinging(1, ping) => never,
        }
        let mut waits = waits.into_inner();
        waits.sort();
        let took = free_at.into_inner() - began;
        (took, waits.get(waits.len() / 2).copied().unwrap_or(took / 2))
    }

    #[tokio::test(start_paused = true)]
    async fn small_messages_pass_large_transfers_which_still_get_most_of_a_thin_or_a_fast_link() {
        for bytes_per_s in [0.5e6, 3.75e6, 125e6] {
            let (took, wait) = play(bytes_per_s, 60 * SECOND, Duration::ZERO).await;
            assert!(took < 30 * SECOND && wait < SECOND / 25, "{bytes_per_s} B/s: {took:?} and {wait:?}");
        }
        assert!(play(3.75e6, Duration::ZERO, Duration::ZERO).await.1 > 10 * SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_transfer_gives_way_to_urgent_bytes_but_for_at_most_a_round_trip() {
        for (urgent_bytes, waits_ms) in [(0, 0), (20_000, 40), (20_000_000, 100)] {
            let (pacer, began) = (Pacer::new(Timing::default()), Instant::now());
            pacer.note_urgent(Direction::Up, urgent_bytes);
            pacer.pass(Direction::Up, 1, &mut (60 * SECOND)).await;
            assert_eq!(began.elapsed().as_millis(), waits_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pings_that_are_late_for_another_reason_cost_a_transfer_no_more_than_its_patience() {
        let (took, _) = play(125e6, 2 * SECOND, SECOND / 10).await;
        assert!((25 * SECOND..26 * SECOND + SECOND / 10).contains(&took), "{took:?}");
    }
}
