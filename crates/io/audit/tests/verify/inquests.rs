//! A coordinator can neither frame a site, nor quietly let off one that owes an answer.

use wardround_audit::Flaw;
use wardround_identity::{Digest, Membership};
use wardround_plan::RepeatCause;
use wardround_protocol::{AbortReason, AllianceEvent, Conviction, Dealing, Event, Offence, binding};
use wardround_secagg::Secrets;

use crate::story::*;

/// A log in which the test says what follows each round. Every round invites all five sites, and counts a, b and c.
struct Case {
    story: Story,
    round: u64,
    version: u64,
}

impl Case {
    /// The sum of round 1 has been spoiled.
    fn new() -> Self {
        let mut story = Story::new();
        story.events.truncate(story.position("1 invite"));
        story.start_under(wardround_protocol::Charter { max_rounds: 100, ..charter() });
        Self { story, round: 0, version: 0 }.ending(Some(AbortReason::Garbage))
    }

    /// One more round, which is aborted for this reason or else saved.
    fn ending(mut self, reason: Option<AbortReason>) -> Self {
        self.round += 1;
        self.story.begin_round(self.round, self.version, "a b c");
        self.story.end_round(self.round, self.version + 1, "a b c");
        match reason {
            Some(reason) => {
                *self.story.event(&format!("{} save", self.round)) =
                    Event::Aborted { round: self.round, reason }
            }
            None => self.version += 1,
        }
        self
    }

    fn saving(self, versions: u64) -> Self {
        (0..versions).fold(self, |case, _| case.ending(None))
    }

    fn then(mut self, events: impl IntoIterator<Item = Event>) -> Self {
        events.into_iter().for_each(|event| self.story.add("new", event));
        self
    }

    /// What the verifier says, once one more round has been saved.
    fn flaw(self) -> Option<Flaw> {
        let mut story = self.saving(1).story;
        story.events.push(("end".into(), Step::Sign));
        story.sign_uploads_for(wardround_protocol::Charter { max_rounds: 100, ..charter() }.digest());
        story.flaw()
    }
}

fn opened(round: u64) -> Event {
    Event::InquestOpened { round, row: 0 }
}

fn answered(site: &str) -> Event {
    Event::Answered { round: 1, site: name(site) }
}

fn suspended(site: &str) -> Event {
    Event::Suspended { round: 1, site: name(site) }
}

fn closed(node_at_fault: bool) -> Event {
    Event::InquestClosed { round: 1, node_at_fault }
}

fn reinstated(site: &str) -> Event {
    Event::Alliance(AllianceEvent::Reinstated { site: name(site), by: name("operator") })
}

/// Only site a has not answered for round 1.
fn with_one_silent() -> Case {
    Case::new().then([opened(1), answered("b"), answered("c"), suspended("a")])
}

#[test]
fn an_inquest_follows_a_spoiled_sum_and_hears_only_the_counted() {
    let flaw = |events: &[Event]| Case::new().then(events.to_vec()).flaw();
    assert_eq!(flaw(&[opened(1), answered("a")]), None);
    assert_eq!(flaw(&[opened(2)]), Some(Flaw::GroundlessInquest(2)));
    assert_eq!(flaw(&[opened(1), opened(1)]), Some(Flaw::GroundlessInquest(1)));
    assert_eq!(flaw(&[suspended("a")]), Some(Flaw::InquestNotOpen(1)));
    assert_eq!(flaw(&[opened(1), suspended("d")]), Some(Flaw::OwesNothing(name("d"))));
    for reason in [None, Some(AbortReason::Recalibrate), Some(AbortReason::RejectedByValidation)] {
        assert_eq!(Case::new().ending(reason).then([opened(2)]).flaw(), Some(Flaw::GroundlessInquest(2)));
    }
}

#[test]
fn no_inquest_follows_narrow_words_that_failed_their_check() {
    let mut case = Case::new().ending(Some(AbortReason::Recalibrate));
    *case.story.event("2 save") = Event::Recalibrated { round: 2, cause: RepeatCause::FailedCheck };
    let ending = [Event::Aborted { round: 2, reason: AbortReason::Recalibrate }, opened(2)];
    assert_eq!(case.then(ending).flaw(), Some(Flaw::GroundlessInquest(2)));
}

#[test]
fn no_site_is_excused_without_sitting_out() {
    let excused = Event::Excused { round: 1, site: name("a") };
    assert_eq!(Case::new().then([opened(1), excused]).flaw(), Some(Flaw::ExcusedEarly(name("a"))));
}

#[test]
fn a_site_that_owes_two_inquests_is_invited_only_once_it_has_answered_or_was_reinstated() {
    assert_eq!(with_one_silent().flaw(), None);
    let twice = || with_one_silent().ending(Some(AbortReason::Garbage)).then([opened(2)]);
    assert_eq!(twice().flaw(), Some(Flaw::StillOwes(name("a"))));
    assert_eq!(twice().then([answered("a")]).flaw(), None);
    assert_eq!(twice().then([reinstated("a")]).flaw(), None);
}

#[test]
fn a_suspect_is_invited_only_after_a_pause_that_doubles() {
    // Rounds 3 and 4 are invited so many seconds late. All other lines keep their times.
    let is_refused = |pauses_s: [u64; 2]| {
        let spoil = |case: Case, round| case.ending(Some(AbortReason::Garbage)).then([opened(round)]);
        let mut story = [2, 3].into_iter().fold(with_one_silent(), spoil).saving(1).story;
        story.events.push(("end".into(), Step::Sign));
        story.sign_uploads_for(wardround_protocol::Charter { max_rounds: 100, ..charter() }.digest());
        let lines = story.lines_with(|line| {
            if let Event::Invited { round: round @ 3.., .. } = line.event {
                line.at = line.at + std::time::Duration::from_secs(pauses_s[round as usize - 3]);
            }
        });
        let flaw = story.verify(&text(&lines)).err();
        flaw.inspect(|(_, flaw)| assert_eq!(*flaw, Flaw::StillOwes(name("a")))).is_some()
    };
    assert_eq!([[299, 600], [300, 599], [300, 600]].map(is_refused), [true, true, false]);
}

#[test]
fn a_silent_site_is_excused_only_after_sixteen_versions() {
    let excused = |site| [Event::Excused { round: 1, site: name(site) }, closed(false)];
    assert_eq!(with_one_silent().then([closed(false)]).flaw(), Some(Flaw::StillOwes(name("a"))));
    assert_eq!(with_one_silent().saving(15).then(excused("a")).flaw(), Some(Flaw::ExcusedEarly(name("a"))));
    assert_eq!(with_one_silent().saving(16).then(excused("b")).flaw(), Some(Flaw::ExcusedEarly(name("b"))));
    assert_eq!(with_one_silent().saving(16).then(excused("a")).flaw(), None);
}

#[test]
fn a_node_is_blamed_only_if_every_counted_site_has_answered() {
    assert_eq!(with_one_silent().then([answered("a"), closed(true)]).flaw(), None);
    assert_eq!(with_one_silent().then([reinstated("a"), closed(false)]).flaw(), None);
    assert_eq!(
        with_one_silent().then([reinstated("a"), closed(true)]).flaw(),
        Some(Flaw::NodeBlamedUnheard(1))
    );
}

/// Whoever stole a site's old key can sign any offence with it, for any round.
#[test]
fn a_key_that_a_site_has_replaced_cannot_convict_it_in_a_later_round() {
    let (study, site, secrets) = (charter().digest(), name("a"), Secrets::from_seed([1; 32]));
    let verdict = |replaced_before: &str, convicted_before: &str, round: u64| {
        let mut story = Story::new();
        let (terms, _) = secrets.deal(&[0; 32], &[secrets.share_key(); 2], 2).unwrap();
        let dealing = Dealing {
            study,
            round,
            site: site.clone(),
            signer: key("a").public(),
            committee: Digest::default(),
            mask_key: secrets.mask_key(),
            possession: secrets.prove_mask_key(&[0; 32]),
            weight: 1,
            noise: None,
            update: wardround_protocol::UpdateId { training: 1, tag: 0 },
            terms,
        };
        let (old, offence) =
            (story.root.sign(membership("a")), Offence::UnownedKey(key("a").sign(dealing).into()));
        let new = story.root.sign(Membership { key: key("a, again").public(), ..membership("a") });
        story.insert_before(replaced_before, enrolled(new));
        let conviction = Conviction { round, membership: old, offence };
        story.insert_before(convicted_before, Event::Convicted { site: site.clone(), conviction });
        story.verify(&text(&story.lines())).err().map(|(_, flaw)| flaw)
    };
    // A new key is no way out of the round in which the old one offended, so the next invitation is the flaw.
    assert_eq!(verdict("3 save", "3 save", 3), Some(Flaw::StillConvicted(site.clone())));
    assert_eq!(verdict("4 invite", "4 accept c", 4), Some(Flaw::Framed(site.clone())));
    assert_eq!(verdict("4 invite", "4 accept c", 3), Some(Flaw::Framed(site.clone())));
}

#[test]
fn a_conviction_needs_evidence_and_lasts_until_an_operator_ends_it() {
    let (study, committee, site) = (charter().digest(), Digest::default(), name("a"));
    let (binding, secrets) =
        (binding(&study, 1, &committee, &site, &key("a").public()), Secrets::from_seed([1; 32]));
    let convicted = |story: &Story, mask_key| {
        let (terms, _) = secrets.deal(binding.as_bytes(), &[secrets.share_key(); 2], 2).unwrap();
        let possession = secrets.prove_mask_key(binding.as_bytes());
        let dealing = Dealing {
            study,
            round: 1,
            site: site.clone(),
            signer: key("a").public(),
            committee,
            mask_key,
            possession,
            weight: 1,
            noise: None,
            update: wardround_protocol::UpdateId { training: 1, tag: 0 },
            terms,
        };
        let (membership, offence) =
            (story.root.sign(membership("a")), Offence::UnownedKey(key("a").sign(dealing).into()));
        Event::Convicted { site: site.clone(), conviction: Conviction { round: 1, membership, offence } }
    };
    let copied = Secrets::from_seed([2; 32]).mask_key();
    for (mask_key, pardon, expected) in [
        (secrets.mask_key(), None, Some(Flaw::Framed(site.clone()))),
        (copied, None, Some(Flaw::StillConvicted(site.clone()))),
        (copied, Some(reinstated("a")), None),
    ] {
        let mut story = Story::new();
        for event in [convicted(&story, mask_key)].into_iter().chain(pardon) {
            story.insert_before("2 invite", event);
        }
        assert_eq!(story.verify(&text(&story.lines())).err().map(|(_, flaw)| flaw), expected);
    }
}
