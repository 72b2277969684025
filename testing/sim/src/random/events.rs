//! The events of a random scenario.

use std::fmt::Write;

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use super::world::Outline;
use super::{
    Blow, CLOCK_PAST_ALL_MEMBERSHIPS, COORDINATOR_MOMENTS, FIRST_BLACKOUT_SEED, FIRST_PLAYABLE_SEED,
    FIRST_PROVEN_SEED, FIRST_TIMELY_DELAY_SEED, lost_disk, majority_down_and_disk_lost, moment, one_of,
};

pub struct Events<'a> {
    pub toml: String,
    /// How many sites may be missing from every attempt at some version. The quorum must do without them.
    pub absent: u64,
    rng: Xoshiro256PlusPlus,
    outline: &'a Outline,
    seed: u64,
}

const GARBAGE: [&str; 20] = [
    "unknown_credential",
    "enrolled_but_not_invited",
    "claims_other_sites_id",
    "replay_previous_round",
    "future_round",
    "same_update_to_every_replica",
    "two_different_updates",
    "one_element_short",
    "endless_body",
    "random_protocol_bytes",
    "one_byte_per_second",
    "trainer_nan",
    "trainer_times_1e9",
    "sample_count_2_pow_40",
    "sign_flipped_update",
    "random_masked_payload",
    "one_masked_element_corrupted_before_signing",
    "boosted_update",
    "inconsistent_key_shares_then_drop",
    "wrong_unmasking_help",
];

/// The kinds that test proofs and blame, each with any further keys.
const CHEATS: [&str; 10] = [
    "['spike']",
    "['spike']",
    "['false_size_report']",
    "['false_size_report']",
    "['boosted_update']\nfactor = 1.1",
    "['boosted_update']\nfactor = 1000",
    "['boost_behind_honest_commitments']",
    "['boost_behind_honest_commitments']\nfactor = 1.1",
    "['boost_behind_honest_commitments']\nanswers_inquests = false",
    "['one_masked_element_corrupted_before_signing']\nanswers_inquests = false",
];

impl<'a> Events<'a> {
    pub fn draw(rng: Xoshiro256PlusPlus, outline: &'a Outline, seed: u64) -> Self {
        let mut events = Self { toml: String::new(), absent: 0, rng, outline, seed };
        if events.rng.random_bool(0.3) {
            events.faults_that_lose_disks(seed >= FIRST_BLACKOUT_SEED && outline.replicas >= 3);
        } else if outline.replicas >= 3 && events.is_rare() {
            events.lasting_fault();
        } else {
            events.up_to(4, Self::overlapping_fault);
        }
        if seed >= FIRST_PROVEN_SEED {
            events.up_to(2, Self::cheat);
            events.up_to(1, Self::flipped_bit);
        }
        events.up_to(2, Self::garbage);
        events.up_to(2, Self::credential_event);
        events.up_to(3, Self::site_event);
        events.up_to(1, Self::value_event);
        events
    }

    fn up_to(&mut self, most: u64, add: fn(&mut Self)) {
        (0..self.rng.random_range(0..=most)).for_each(|_| add(self));
    }

    /// Draws nothing unless the world is wide.
    fn is_rare(&mut self) -> bool {
        self.outline.is_wide && self.rng.random_bool(0.3)
    }

    /// One in each round, each in a healthy cluster.
    fn faults_that_lose_disks(&mut self, with_blackouts: bool) {
        for round in 1..=self.outline.rounds {
            if with_blackouts && self.rng.random() {
                let (at, is_blackout) = (self.moment(), self.rng.random());
                let keys = majority_down_and_disk_lost(&mut self.rng, round, is_blackout);
                self.add("coordinator_fault", format!("{keys}at = {at:?}"));
                continue;
            }
            let blow = self.blow();
            let disk = if blow.may_lose_disk { lost_disk(&mut self.rng, round) } else { String::new() };
            self.fault(&blow, &format!("round = {round}\nwait_healthy = true\n{disk}"));
        }
    }

    /// The only one, since a replica that restarts needs its peers.
    fn lasting_fault(&mut self) {
        let (target, action) = (one_of(&mut self.rng, &["leader", "follower"]), self.blow().action);
        let (round, at) = (self.rng.random_range(1..=self.outline.rounds), self.moment());
        self.add(
            "coordinator_fault",
            format!("round = {round}\nat = {at:?}\ntarget = {target:?}\naction = {action}"),
        );
    }

    fn overlapping_fault(&mut self) {
        let (blow, (mut rounds, mut in_every_attempt)) = (self.blow(), self.rounds());
        while self.seed >= FIRST_PLAYABLE_SEED
            && in_every_attempt
            && blow.action == CLOCK_PAST_ALL_MEMBERSHIPS
        {
            (rounds, in_every_attempt) = self.rounds();
        }
        self.fault(&blow, &rounds);
    }

    fn blow(&mut self) -> Blow {
        Blow::draw(&mut self.rng, self.seed, self.outline.replicas, self.outline.aggregators)
    }

    fn fault(&mut self, blow @ Blow { target, action, .. }: &Blow, rounds: &str) {
        let (at, duration) = (self.moment(), self.stretched_duration(blow.stretch()));
        self.add(
            "coordinator_fault",
            format!("{rounds}at = {at:?}\n{duration}target = {target:?}\naction = {action}"),
        );
    }

    fn garbage(&mut self) {
        let kinds: Vec<_> =
            (0..self.rng.random_range(1..=2)).map(|_| one_of(&mut self.rng, &GARBAGE)).collect();
        let count = self.rng.random_range(1..=2);
        let uninvited = self.outline.enrolled - self.outline.invited;
        if (kinds.contains(&"enrolled_but_not_invited") && uninvited < self.outline.spare() + count)
            || !self.take(count * kinds.len() as u64)
        {
            return;
        }
        let (rounds, rate) =
            (self.rounds().0, one_of(&mut self.rng, &["", "", "\nrequests_per_s_each = 20"]));
        let at = if self.is_rare() { format!("at = {:?}\n", self.moment()) } else { String::new() };
        self.add("garbage", format!("{rounds}{at}kinds = {kinds:?}\ncount = {count}{rate}"));
    }

    fn cheat(&mut self) {
        let (kinds, rounds) = (one_of(&mut self.rng, &CHEATS), self.rounds().0);
        if self.take(1) {
            self.add("garbage", format!("{rounds}kinds = {kinds}"));
        }
    }

    fn flipped_bit(&mut self) {
        let targets = if self.outline.replicas > 1 { &["leader", "follower"][..] } else { &["leader"] };
        let (target, at) = (one_of(&mut self.rng, targets), one_of(&mut self.rng, &COORDINATOR_MOMENTS[..4]));
        let round = self.rng.random_range(1..=self.outline.rounds);
        self.add(
            "coordinator_fault",
            format!("round = {round}\nat = {at:?}\ntarget = {target:?}\naction = 'flip_a_bit'"),
        );
    }

    fn credential_event(&mut self) {
        if self.is_rare() {
            return self.passing_credential_event();
        }
        let actions = ["expire", "revoke", "rotate_and_use_both", "revoke_and_enrol_new_site"];
        let (action, count) = (one_of(&mut self.rng, &actions), self.rng.random_range(1..=2));
        let (round, at) = (self.rng.random_range(1..=self.outline.rounds), self.moment());
        if self.take(count) {
            let renewal = if action == "expire" { "\nrenew_after_s = 1.5" } else { "" };
            let keys = format!("round = {round}\nat = {at:?}\naction = {action:?}\ncount = {count}{renewal}");
            self.add("credential_event", keys);
        }
    }

    /// It shuts nobody out for long, so it may hit any number of sites, again and again.
    fn passing_credential_event(&mut self) {
        let action = one_of(
            &mut self.rng,
            &["\"rotate_and_use_both\"", "\"expire\"", "\"expire\"\nrenew_after_s = 4"],
        );
        let (rounds, at) = (self.rounds().0, self.moment());
        let pick = self.pick(&at);
        self.add("credential_event", format!("{rounds}at = {at:?}\naction = {action}\n{pick}"));
    }

    fn site_event(&mut self) {
        let (mut rounds, in_every_attempt) = self.rounds();
        let mut at = self.moment();
        let action = match self.rng.random_range(0..6) {
            0 => "\"offline\"\n".into(),
            1 => format!("\"offline\"\n{}", self.duration()),
            2 => format!("\"reboot\"\n{}", self.duration()),
            3 if self.is_rare() => format!("\"reboot\"\n{}{}", self.duration(), lost_disk(&mut self.rng, 1)),
            3 => format!("\"reboot\"\n{}", lost_disk(&mut self.rng, 1)),
            4 if self.is_rare() => "\"slow_training\"\nfactor = 50\n".into(),
            4 => "\"slow_training\"\nfactor = 5\n".into(),
            _ if self.is_rare() => {
                while self.seed >= FIRST_TIMELY_DELAY_SEED && is_after_uploading(&at)
                    || self.seed >= FIRST_PLAYABLE_SEED && at.starts_with("uploads:")
                {
                    at = self.moment();
                }
                format!("\"delay_upload\"\nuntil = {:?}\n", self.moment())
            }
            _ => {
                at = one_of(&mut self.rng, &["invited", "after_sharing_keys", "mid_upload"]).into();
                let untils = [&COORDINATOR_MOMENTS[2..], &["next_version_invited"]].concat();
                format!("\"delay_upload\"\nuntil = {:?}\n", one_of(&mut self.rng, &untils))
            }
        };
        let pick = if in_every_attempt { "count = 1" } else { self.pick(&at) };
        if !in_every_attempt || self.take(1) {
            rounds += one_of(&mut self.rng, &["", "", "", "wait_all_sites_online = true\n"]);
            self.add("site_event", format!("{rounds}at = {at:?}\naction = {action}{pick}"));
        }
    }

    fn pick(&mut self, at: &str) -> &'static str {
        let mut picks =
            vec!["count = 1", "count = 2", "fraction = 0.25", "among = \"enrolled\"\nfraction = 0.4"];
        picks.extend(self.outline.has_regions.then_some("region = \"Far North\""));
        picks.extend(self.outline.has_giants.then_some("among = \"giants\""));
        picks.extend(is_after_uploading(at).then_some("among = \"uploaded\"\ncount = 2"));
        let pick = one_of(&mut self.rng, &picks);
        // The events of one round pick different sites, so only one can have a whole group.
        let is_a_group = !pick.contains("count") && !pick.contains("fraction");
        if is_a_group && self.toml.contains(pick) { "count = 1" } else { pick }
    }

    fn value_event(&mut self) {
        let changes =
            ["multiply = 0", "multiply = 0.05", "multiply = -3", "multiply = 20", "set_all_sites_to = 0.4"];
        let (rounds, change) = (self.rounds().0, one_of(&mut self.rng, &changes));
        let tensor = self.rng.random_range(0..self.outline.tensors);
        let pick =
            if self.is_rare() { one_of(&mut self.rng, &["\ncount = 1", "\nfraction = 0.3"]) } else { "" };
        self.add("value_event", format!("{rounds}tensors = [\"t{tensor}\"]\n{change}{pick}"));
    }

    /// Also says whether it means every attempt.
    fn rounds(&mut self) -> (String, bool) {
        let first = self.rng.random_range(1..=self.outline.rounds);
        match self.rng.random_range(0..5) {
            0 => (
                format!("rounds = [{first}, {}]\n", self.rng.random_range(first..=self.outline.rounds)),
                true,
            ),
            1 => (format!("round = {first}\nevery = {}\n", self.rng.random_range(1..=3)), false),
            _ => (format!("round = {first}\n"), false),
        }
    }

    fn moment(&mut self) -> String {
        moment(&mut self.rng, self.outline.invited + 1)
    }

    fn duration(&mut self) -> String {
        self.stretched_duration(1.0)
    }

    fn stretched_duration(&mut self, stretch: f64) -> String {
        let longest_s = if self.is_rare() { 20.0 } else { 2.5 * stretch };
        format!("duration_s = {:.2}\n", self.rng.random_range(0.05..longest_s))
    }

    /// Takes sites out of the quorum's reach, if that many can be spared.
    fn take(&mut self, sites: u64) -> bool {
        let can_spare = self.absent + sites <= self.outline.spare();
        self.absent += if can_spare { sites } else { 0 };
        can_spare
    }

    fn add(&mut self, table: &str, keys: String) {
        let _ = writeln!(self.toml, "\n[[{table}]]\n{keys}");
    }
}

/// Whether the site's own upload, or the round's taking of uploads, is over at this moment.
fn is_after_uploading(at: &str) -> bool {
    at == "after_upload" || COORDINATOR_MOMENTS[2..].contains(&at)
}
