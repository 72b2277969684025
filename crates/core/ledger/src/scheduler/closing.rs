//! When a round that has its quorum stops taking uploads.
//!
//! A site is *at work* if it is online and still owes its update. A team is counted whole, so the rules see it as one site,
//! which has all its records and is as far as its slowest member. They are:
//!
//! 1. The round closes as soon as no site is at work, or at once if the study's `inclusion` is 0.
//! 2. Otherwise it stays open until its deadline, and for a short grace after that. The deadline is the end of the time
//!    box, unless slow transfers or a node's failure put it off: see `deadline` and `node_failures`.
//! 3. After that it waits for each further update as long as the update is worth. At an `inclusion` of 1, an update
//!    that adds 1% to the records is worth 1% of the time that the round has taken.
//! 4. A site with 30% of the records or more is worth the wait, unless it was awaited in vain: see `late_sites`.
//! 5. No round stays open for more than ten times its time box, or its time to the quorum if that is longer.
//!
//! They are a pure function, so `wardround plan` forecasts with the same code. `journal/closing-rule.md` compares
//! them with others.

use std::time::Duration;

use wardround_protocol::{Timing, Work};

use crate::Deadline;

/// The grace after the deadline, in percent of the time until then. `spec/scheduling.md` quotes it in rule 2, and its table follows from it.
const GRACE_PERCENT: u32 = 2;
/// The share of a round's records from which a version without the site would be a different model.
const DOMINANT_SHARE: f64 = 0.3;
/// The most by which a hung or hostile site can multiply the length of a round.
pub(super) const LONGEST_STRETCH: u32 = 10;

/// The settings that decide when a study's rounds close.
#[derive(Clone, Copy, Debug)]
pub struct ClosingRule {
    pub time_box: Duration,
    pub deadline: Deadline,
    /// How many percent longer a round may take to count 1% more records.
    pub inclusion: f64,
    pub timing: Timing,
}

/// A round that has its quorum. Each time is an age of the round, counted from its invitation.
#[derive(Clone, Copy, Debug)]
pub struct Tally<'a> {
    pub quorum_at: Duration,
    pub last_upload_at: Duration,
    /// Since when the round has had its present leader. No upload can be accepted during an election.
    pub led_since: Duration,
    /// The sum of the accepted sites' weights.
    pub records: u64,
    pub at_work: &'a [AtWork],
}

/// A site that is online and still owes its update.
#[derive(Clone, Copy, Debug)]
pub struct AtWork {
    /// The weight in its dealing, which the coordinator knows anyway.
    pub records: u32,
    pub work: Work,
}

impl ClosingRule {
    /// The age at which the round closes, unless the tally changes first.
    pub fn closes_at(&self, tally: &Tally) -> Duration {
        if tally.at_work.is_empty() || self.inclusion == 0.0 {
            return Duration::ZERO;
        }
        let promised = self.due_at().max(tally.led_since) + self.grace();
        let limit =
            LONGEST_STRETCH * tally.quorum_at.saturating_sub(self.deadline.beyond_quorum).max(self.time_box);
        if tally.awaits_a_dominant_site() {
            return limit.max(promised);
        }
        let gain = tally.records_expected_next() / tally.records.max(1) as f64;
        let waits_from = tally.last_upload_at.max(self.time_box).as_secs_f64();
        let worth = Duration::try_from_secs_f64(waits_from * (1.0 + self.inclusion * gain));
        worth.unwrap_or(limit).min(limit).max(promised)
    }

    /// The age of the round at its deadline.
    pub fn due_at(&self) -> Duration {
        self.time_box + self.deadline.extension
    }

    /// Time for an upload whose last byte came at the deadline to be copied to other nodes and accepted.
    pub fn grace(&self) -> Duration {
        (self.due_at() * GRACE_PERCENT / 100).max(self.timing.new_connection())
    }
}

impl Tally<'_> {
    fn awaits_a_dominant_site(&self) -> bool {
        let all = self.records as f64 + records_of(self.at_work.iter());
        self.at_work.iter().any(|site| f64::from(site.records) >= DOMINANT_SHARE * all)
    }

    /// The greater of two guesses.
    fn records_expected_next(&self) -> f64 {
        let trained = || self.at_work.iter().filter(|site| site.work >= Work::Trained);
        let sites = self.at_work.len() as f64;
        // Nobody knows which trainer will finish next, so that is taken to be an average one.
        let average = records_of(self.at_work.iter()) / sites;
        // Uploads that queue for the nodes' links arrive together, so they count together. But a long tail of trainers
        // always has a few uploads under way, which are no queue and would keep the round open for ever.
        let queue = records_of(trained()) * trained().count() as f64 / sites;
        average.max(queue)
    }
}

fn records_of<'a>(sites: impl Iterator<Item = &'a AtWork>) -> f64 {
    sites.map(|site| f64::from(site.records)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which a round with a time box of 100 s closes. It has 1,000 records, the last of which came at
    /// `last_upload_s`.
    fn closes_at(inclusion: f64, last_upload_s: u64, at_work: &[(u32, Work)]) -> u64 {
        let rule = ClosingRule {
            time_box: Duration::from_secs(100),
            deadline: Deadline::default(),
            inclusion,
            timing: Timing::default(),
        };
        let at_work: Vec<_> = at_work.iter().map(|&(records, work)| AtWork { records, work }).collect();
        let last_upload_at = Duration::from_secs(last_upload_s);
        let tally = Tally {
            quorum_at: last_upload_at,
            last_upload_at,
            led_since: Duration::ZERO,
            records: 1_000,
            at_work: &at_work,
        };
        rule.closes_at(&tally).as_secs_f64().round() as u64
    }

    #[test]
    fn the_lightest_site_gets_the_whole_time_box_and_its_grace() {
        assert_eq!(closes_at(0.01, 10, &[(1, Work::Fetching)]), 102);
    }

    #[test]
    fn a_round_closes_at_once_if_nobody_is_at_work_or_inclusion_is_zero() {
        assert_eq!(closes_at(1.0, 10, &[]), 0);
        assert_eq!(closes_at(0.0, 10, &[(900, Work::Uploading)]), 0);
    }

    #[test]
    fn after_the_time_box_the_wait_follows_the_records() {
        let waits = [5, 50, 300].map(|records| closes_at(1.0, 200, &[(records, Work::Training)]));
        assert_eq!(waits, [201, 210, 260]);
        assert_eq!(closes_at(3.0, 200, &[(50, Work::Training)]), 230);
    }

    #[test]
    fn a_long_tail_of_trainers_is_worth_one_of_them_and_a_queue_of_uploads_is_worth_all() {
        assert_eq!(closes_at(1.0, 200, &[(5, Work::Training); 70]), 201);
        assert_eq!(closes_at(1.0, 200, &[(5, Work::Uploading); 70]), 270);
    }

    #[test]
    fn a_few_uploads_in_a_long_tail_of_trainers_are_no_queue() {
        let at_work = [[(5, Work::Training); 60].as_slice(), &[(5, Work::Uploading); 10]].concat();
        assert_eq!(closes_at(1.0, 200, &at_work), 201);
    }

    #[test]
    fn a_site_with_a_third_of_the_records_is_awaited_up_to_the_limit() {
        assert_eq!(closes_at(1.0, 10, &[(500, Work::Training)]), 1_000);
        assert_eq!(closes_at(1.0, 200, &[(500, Work::Training), (1, Work::Training)]), 2_000);
    }

    #[test]
    fn no_claim_and_no_setting_holds_a_round_beyond_the_limit() {
        assert_eq!(closes_at(1_000.0, 10, &[(u32::MAX, Work::Uploading); 10]), 1_000);
    }
}
