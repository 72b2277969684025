//! Works out a round's moments from the points that its sites reach, and keeps the round from racing past one.

use std::collections::BTreeSet;

use crate::control::Point;
use crate::scenario::Moment;

/// `Act` is whatever a cue is to set off.
pub struct Attempt<Act> {
    invited: usize,
    quorum: usize,
    /// How many holders' shares unmask the sum, once the cohort has formed.
    pub threshold: usize,
    cues: Vec<Cue<Act>>,
    /// The latest of the coordinator's moments so far.
    latest: Moment,
    dealt: BTreeSet<usize>,
    finishing: BTreeSet<usize>,
    /// The sites whose uploads are parked or accepted.
    pub delivered: BTreeSet<usize>,
    accepted: BTreeSet<usize>,
    /// The first site that was let through with its shares of mask keys.
    first_with_mask_keys: Option<usize>,
    releasing: BTreeSet<usize>,
    released: BTreeSet<usize>,
}

struct Cue<Act> {
    at: Moment,
    /// Which site must reach a site's moment. Without one, the first will do.
    site: Option<usize>,
    act: Act,
}

impl<Act> Attempt<Act> {
    pub fn new(invited: usize, quorum: usize) -> Self {
        let (dealt, finishing, accepted, first_with_mask_keys, releasing, released) = Default::default();
        let (cues, latest, threshold) = (Vec::new(), Moment::Invited, usize::MAX);
        Self {
            invited,
            quorum,
            threshold,
            cues,
            latest,
            dealt,
            finishing,
            delivered: BTreeSet::new(),
            accepted,
            first_with_mask_keys,
            releasing,
            released,
        }
    }

    pub fn cue(&mut self, at: Moment, site: Option<usize>, act: Act) {
        self.cues.push(Cue { at, site, act });
    }

    /// False if the site must wait, since with it the round could be past a cue's moment before the cue is set off.
    pub fn admits(&self, site: usize, point: Point) -> bool {
        let mut awaited = self.cues.iter().map(|cue| cue.at);
        match point {
            Point::BeforeLastByte if !self.finishing.contains(&site) => awaited.all(|at| match at {
                Moment::Uploads(count) => self.finishing.len() < count.max(self.quorum - 1),
                _ => true,
            }),
            Point::BeforeMaskKeys if self.first_with_mask_keys.is_some_and(|first| first != site) => {
                awaited.all(|at| at != Moment::OpeningHistograms)
            }
            Point::BeforeRelease if !self.releasing.contains(&site) => awaited.all(|at| match at {
                Moment::Unmasking => self.releasing.is_empty(),
                Moment::BeforeSaved => self.releasing.len() < self.threshold,
                _ => true,
            }),
            _ => true,
        }
    }

    /// Notes that a site is at a point, and gives the acts that are now due.
    pub fn reach(&mut self, site: usize, point: Point) -> Vec<Act> {
        let own = match point {
            Point::BeforeKeys => Some(Moment::BeforeKeys),
            Point::Dealt => self.dealt.insert(site).then_some(Moment::AfterSharingKeys),
            Point::MidUpload => Some(Moment::MidUpload),
            Point::Accepted => self.accepted.insert(site).then_some(Moment::AfterUpload),
            _ => None,
        };
        let mut due = self.take(|cue| Some(cue.at) == own && cue.site.is_none_or(|cued| cued == site));
        let moment = self.coordinator_moment(site, point);
        due.extend(self.advance(moment));
        due
    }

    /// Gives the acts of this coordinator's moment, and of any earlier one that was skipped.
    pub fn advance(&mut self, to: Moment) -> Vec<Act> {
        self.latest = self.latest.max(to);
        let latest = self.latest;
        self.take(|cue| !cue.at.is_of_a_site() && cue.at <= latest)
    }

    /// For when sites have waited too long, because one that was let through has failed: counts those as done.
    pub fn stop_waiting(&mut self, point: Point) -> Vec<Act> {
        let moment = match point {
            Point::BeforeMaskKeys => Moment::OpeningHistograms,
            Point::BeforeRelease => self.release_moment(self.releasing.len()),
            _ => Moment::Uploads(self.finishing.len()),
        };
        self.advance(moment)
    }

    /// Takes the acts that wait for a site that has not finished its upload, and so never will reach them. Once the
    /// version is saved, so it is with a site whose upload was whole but came too late for a receipt.
    pub fn take_stragglers(&mut self, wanted: impl Fn(&Act) -> bool) -> Vec<Act> {
        let finishing = if self.latest < Moment::Saved { self.finishing.clone() } else { BTreeSet::new() };
        self.take(|cue| cue.site.is_some_and(|site| !finishing.contains(&site)) && wanted(&cue.act))
    }

    /// Drops the cues from the uploads' moments on whose acts can wait for the next attempt.
    pub fn put_off(&mut self, can_wait: impl Fn(&Act) -> bool) {
        self.cues.retain(|cue| cue.at < Moment::MidUpload || !can_wait(&cue.act));
    }

    pub fn is_closed(&self) -> bool {
        self.latest >= Moment::IntakeClosed
    }

    pub fn into_unfired(self) -> impl Iterator<Item = Act> {
        self.cues.into_iter().map(|cue| cue.act)
    }

    fn coordinator_moment(&mut self, site: usize, point: Point) -> Moment {
        match point {
            Point::Dealt if 2 * self.dealt.len() >= self.invited => return Moment::KeysShared,
            Point::Parked | Point::Accepted => {
                self.delivered.insert(site);
                return Moment::Uploads(self.delivered.len());
            }
            Point::Closed => return Moment::IntakeClosed,
            Point::BeforeLastByte => _ = self.finishing.insert(site),
            Point::BeforeMaskKeys => _ = self.first_with_mask_keys.get_or_insert(site),
            Point::MaskKeysReleased => return Moment::OpeningHistograms,
            Point::BeforeRelease => _ = self.releasing.insert(site),
            Point::Released if self.released.insert(site) => return self.release_moment(self.released.len()),
            _ => {}
        }
        Moment::Invited
    }

    fn release_moment(&self, releases: usize) -> Moment {
        if releases >= self.threshold { Moment::BeforeSaved } else { Moment::Unmasking }
    }

    fn take(&mut self, is_due: impl Fn(&Cue<Act>) -> bool) -> Vec<Act> {
        self.cues.extract_if(.., |cue| is_due(cue)).map(|cue| cue.act).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn attempt(at: Moment) -> Attempt<&'static str> {
        let mut attempt = Attempt::new(10, 6);
        attempt.threshold = 3;
        attempt.cue(at, None, "fault");
        attempt
    }

    /// Lets through as many of the ten sites as the attempt will have.
    fn admit(attempt: &mut Attempt<&str>, point: Point) -> usize {
        (0..10).filter(|site| attempt.admits(*site, point) && attempt.reach(*site, point).is_empty()).count()
    }

    #[test]
    fn a_round_cannot_reach_its_quorum_before_the_fault_at_uploads_n_is_in() {
        let mut attempt = attempt(Moment::Uploads(2));
        assert_eq!(admit(&mut attempt, Point::BeforeLastByte), 5);
        assert!(attempt.reach(0, Point::Accepted).is_empty());
        assert!(attempt.reach(0, Point::Accepted).is_empty());
        assert_eq!(attempt.reach(1, Point::Accepted), ["fault"]);
        assert_eq!(admit(&mut attempt, Point::BeforeLastByte), 10);
    }

    #[test]
    fn uploads_n_comes_at_the_close_if_that_is_sooner() {
        assert_eq!(attempt(Moment::Uploads(9)).reach(0, Point::Closed), ["fault"]);
    }

    #[test]
    fn before_saved_comes_with_the_last_share_that_is_needed() {
        let mut attempt = attempt(Moment::BeforeSaved);
        assert_eq!(admit(&mut attempt, Point::BeforeRelease), 3);
        assert_eq!([0, 1, 2].map(|site| attempt.reach(site, Point::Released).len()), [0, 0, 1]);
    }

    #[test]
    fn opening_histograms_comes_with_the_first_shares_of_mask_keys_while_the_others_are_held() {
        let mut attempt = attempt(Moment::OpeningHistograms);
        assert_eq!(admit(&mut attempt, Point::BeforeMaskKeys), 1);
        assert_eq!(attempt.reach(0, Point::MaskKeysReleased), ["fault"]);
        assert_eq!(admit(&mut attempt, Point::BeforeMaskKeys), 10);
    }

    #[test]
    fn a_sites_cue_waits_for_that_site() {
        let mut attempt = Attempt::new(10, 6);
        attempt.cue(Moment::MidUpload, Some(4), "drop");
        assert!(attempt.reach(3, Point::MidUpload).is_empty());
        assert!(attempt.advance(Moment::IntakeClosed).is_empty());
        assert_eq!(attempt.reach(4, Point::MidUpload), ["drop"]);
    }
}
