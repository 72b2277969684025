//! The table of all the leader's waits.
//!
//! A wait for messages is a multiple of the network's round trip, which [`Timing`] holds. A wait for training is a
//! multiple of the study's training time. The figures in the comments are for the default round trip of 100 ms.
//! `journal/heuristics.md` records what happened when each rule was taken out.

use std::time::Duration;

use wardround_protocol::Timing;

use super::closing::LONGEST_STRETCH;
use crate::Study;

/// A wait for answers that the round can do without. It ends once they have stopped coming.
///
/// The silence must last as long as the answers had been coming, so a busy machine or a slow network stretches the
/// wait by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Wait {
    /// The round's least age when the wait ends.
    pub floor: Duration,
    /// The shortest silence that ends the wait.
    pub quiet: Duration,
}

/// The waits of one study as it stands now, in the order in which a round meets them.
#[derive(Clone, Copy, Debug)]
pub(super) struct Waits {
    /// The wait before the first round for one more site to come online. A study's sites start at about the same time.
    pub gathering: Duration,
    /// The pause after two or more aborts in a row. Rounds that fail at once must not fill the audit log.
    pub backoff: Duration,
    /// The wait for the answers that online sites owe to an inquest. Without this wait, a site that gives a false
    /// answer at once could spoil a second round.
    ///
    /// It runs from the end of the last round. A site has as long to answer as to train. An answer takes seconds however
    /// small the model is, so with a short time box it has 30 s, but no more than ten boxes.
    pub answering: Duration,
    /// The most by which one answer lengthens that wait. Without a limit, each of a few accomplices could double the wait
    /// by answering at the last moment.
    pub next_answer: Duration,
    /// The round's age until which the keys of further online sites are awaited, while the committee has room.
    pub keys: Duration,
    /// The most by which a busy machine or a slow network lengthens the waits for sites that have not answered. The
    /// limit keeps a node's freeze from being paid for twice.
    pub after_the_quorum: Duration,
    /// The round's age until which further keys are awaited although the committee is full.
    pub spread_of_holders: Duration,
    /// The time for which online sites are awaited if many are missing. A frozen node may hold their polls.
    pub site_failover: Duration,
    /// The time that a site may lose when its node fails.
    pub node_failure: Duration,
    /// The round's age until which the cohort stays open for a site that is missing.
    pub open_cohort: Duration,
    /// The round's age until which the cohort stays open at any cost for a site that has not answered its invitation,
    /// and still counts as online. In a large study some site has always just dropped out, so this must be short.
    pub unheard_deals: Duration,
    /// The wait for the deals of online sites that have sent keys. They are at work, and only a busy machine or link
    /// delays them.
    pub deals: Wait,
    /// The round's age until which such sites may still be drawing their noise, in a study that has any. An agent deals
    /// only once it has committed to its noise. It does that ahead of every round but its first.
    pub first_noise: Duration,
    /// The wait for online sites without which the round cannot be sealed, once others have delivered. After it, the
    /// round is aborted.
    pub late_sites: Wait,
    /// The wait for online sites that are still training, while no site has delivered.
    pub trainers: Wait,
    /// The wait for uploads that have begun and do not end, if the round lacks its quorum and no site is training any
    /// more.
    pub uploads: Duration,
    /// The wait for sites without which the round fails: time for a link to return or a server to reboot.
    pub abort_timeout: Duration,
    /// The same for sites that are online. A site writes to its disk before each answer, and that write can queue behind a
    /// whole upload.
    pub busy_sites: Duration,
    /// The wait for holders' shares once the sum counts as opened. An abort would then constrain every retry.
    pub opened_sum: Duration,
    /// The longest that the other waits stand still in an outage. The charter limits it.
    pub outage: Duration,
    /// The wait for a batch whose storing nodes have all come back without it: time for a node that copied it from them to say so. A
    /// file of shares that no node has gets the same.
    pub lost_batch: Duration,
    /// The wait for a batch that a living storing node does not list: time for the slowest report to arrive.
    pub unlisted_batch: Duration,
}

/// The rate at which a model is fetched and sent back over a link of 1 Mbit/s.
const THIN_LINK_BYTES_PER_S: u64 = 62_500;
/// What a site gets of a disk of 150 MB/s that 300 others write to.
const BUSY_DISK_BYTES_PER_S: u64 = 500_000;
/// The slowest honest site of a few hundred trains about this many times as long as the median site.
const TAIL: u32 = 30;
/// The least wait for trainers, however badly a study has understated its training time.
const LEAST_TRAINER_WAIT: Duration = Duration::from_secs(600);
/// The least wait for the next upload, however short the time box is.
const LEAST_UPLOAD_WAIT: Duration = Duration::from_secs(20);
/// The time that a site with one core takes to draw a value of noise, and to commit to it.
const NOISE_PER_VALUE: Duration = Duration::from_micros(12);

impl Waits {
    pub fn new(study: &Study, timing: Timing) -> Self {
        let seconds = Duration::from_secs;
        let training = Duration::from_millis(study.settings().expected_training_ms);
        // Half of the training time, from 15 s to 5 min.
        let abort_timeout = (training / 2).min(seconds(300)).max(5 * timing.failover());
        let open_cohort = training / 2;
        let noised_values = study.charter.body.privacy.map_or(0, |terms| terms.values);
        let first_noise = NOISE_PER_VALUE.saturating_mul(noised_values.try_into().unwrap_or(u32::MAX));
        let time_to_answer = timing.prompt_answer();
        Self {
            gathering: timing.delayed_answer(),
            backoff: backoff(study.rounds().attempts().aborts).min(seconds(30)),
            answering: (3 * timing.outage()).clamp(training, training.saturating_mul(LONGEST_STRETCH)),
            next_answer: 3 * timing.outage(),
            keys: (training / 10).max(time_to_answer),
            after_the_quorum: timing.suspicion(),
            spread_of_holders: training / 100,
            site_failover: timing.failover(),
            node_failure: timing.lost_with_its_node(training, study.settings().quorum),
            open_cohort,
            unheard_deals: (training / 4).max(time_to_answer),
            // With noise nobody uploads before the box ends, so the cohort can stay open until then.
            deals: Wait { floor: open_cohort.max(first_noise.min(training)), quiet: timing.silence() },
            first_noise,
            late_sites: Wait {
                floor: training.saturating_mul(LONGEST_STRETCH).max(2 * study.rounds().times().usual_round()),
                quiet: abort_timeout.max(LEAST_UPLOAD_WAIT) + transfers(study),
            },
            trainers: Wait::after_silence(slowest_site(study, training, LEAST_TRAINER_WAIT)),
            uploads: slowest_site(study, training, LEAST_UPLOAD_WAIT),
            abort_timeout,
            busy_sites: abort_timeout + seconds((study.newest().bytes / BUSY_DISK_BYTES_PER_S).min(300)),
            opened_sum: 3 * abort_timeout,
            outage: study.longest_wait(),
            lost_batch: timing.failover(),
            unlisted_batch: 10 * timing.failover(),
        }
    }
}

impl Wait {
    pub fn times(self, factor: u32) -> Self {
        Self { floor: self.floor.saturating_mul(factor), quiet: self.quiet.saturating_mul(factor) }
    }

    fn after_silence(quiet: Duration) -> Self {
        Self { floor: Duration::ZERO, quiet }
    }
}

/// The pause before the next round. There is none after one abort. It is a quarter of a second after two, and twice as
/// long after each further one.
fn backoff(aborts_in_a_row: u32) -> Duration {
    match aborts_in_a_row.checked_sub(2) {
        Some(doublings) => Duration::from_millis(250).saturating_mul(2u32.saturating_pow(doublings)),
        None => Duration::ZERO,
    }
}

/// The longest that an honest site may take to fetch the model, train and upload. A study may understate its training
/// time, so this is at least twice what recent rounds took, and doubles with each attempt that waited for uploads in vain.
fn slowest_site(study: &Study, training: Duration, least: Duration) -> Duration {
    let declared = training.saturating_mul(TAIL).max(least).saturating_add(transfers(study));
    declared
        .max(2 * study.rounds().times().usual_round())
        .saturating_mul(1 << study.rounds().attempts().short_of_uploads.min(7))
}

fn transfers(study: &Study) -> Duration {
    Duration::from_secs((study.newest().bytes / THIN_LINK_BYTES_PER_S).min(300))
}
