//! A coordinator can neither frame a site, nor quietly let off one that owes an answer.

use wardround_audit::Flaw;
use wardround_identity::{Digest, Membership};
use wardround_protocol::{AllianceEvent, Conviction, Dealing, Event, InquestCause, Offence, binding};
use wardround_secagg::Secrets;

use crate::story::*;

/// With these events between the first round and the second, to which all are invited.
fn verdict(events: impl IntoIterator<Item = Event>) -> Result<(), Flaw> {
    let mut story = Story::new();
    events.into_iter().for_each(|event| story.insert_before("2 invite", event));
    story.verify(&text(&story.lines())).map(drop).map_err(|(_, flaw)| flaw)
}

fn opened(round: u64) -> Event {
    Event::InquestOpened { round, cause: InquestCause::SpotCheck }
}

fn answered(site: &str) -> Event {
    Event::Answered { round: 1, site: name(site) }
}

fn suspended(site: &str) -> Event {
    Event::Suspended { round: 1, site: name(site) }
}

fn reinstated(site: &str) -> Event {
    Event::Alliance(AllianceEvent::Reinstated { site: name(site), by: name("operator") })
}

#[test]
fn an_inquest_follows_its_round_and_hears_only_the_counted() {
    assert_eq!(verdict([opened(1), answered("a")]), Ok(()));
    assert_eq!(verdict([opened(2)]), Err(Flaw::GroundlessInquest(2)));
    assert_eq!(verdict([opened(1), opened(1)]), Err(Flaw::GroundlessInquest(1)));
    assert_eq!(verdict([suspended("a")]), Err(Flaw::InquestNotOpen(1)));
    assert_eq!(verdict([opened(1), suspended("z")]), Err(Flaw::OwesNothing(name("z"))));
    assert_eq!(verdict([opened(1), answered("a"), suspended("a")]), Err(Flaw::OwesNothing(name("a"))));
}

#[test]
fn a_suspended_site_is_invited_only_once_it_has_answered_or_was_reinstated() {
    assert_eq!(verdict([opened(1), suspended("a")]), Err(Flaw::StillOwes(name("a"))));
    assert_eq!(verdict([opened(1), Event::InquestClosed { round: 1 }]), Err(Flaw::StillOwes(name("a"))));
    assert_eq!(verdict([opened(1), suspended("a"), answered("a")]), Ok(()));
    assert_eq!(verdict([opened(1), suspended("a"), reinstated("a")]), Ok(()));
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
