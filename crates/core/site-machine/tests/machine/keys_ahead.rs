//! A quick study's sites offer their share keys before they are invited.

use wardround_protocol::{Cursor, SiteEvent, SiteMessage, Stage, WithdrawalCause};
use wardround_site_machine::Effect;

use crate::play::*;

/// Every site has offered a key in the round before, and the coordinator has taken them.
fn offered() -> Play {
    let mut play = Play::new();
    let cursor = Cursor { round: ROUND - 1, stage: Stage::Unmask, voidings: 0 };
    for site in 0..SITES {
        play.tell_at(site, cursor, []);
        play.sites[site].offer_next_key(&mut rand::rng());
        let poll = play.sites[site].poll();
        let keys = poll.next_key.unwrap().signed_by(play.kits[site].name(), poll.study);
        play.sent.record(site, SiteMessage::Keys(keys));
    }
    play
}

fn invite(play: &mut Play, site: usize) -> Vec<SiteMessage> {
    let effects =
        play.tell(site, Stage::Deal, [play.invitation(), SiteEvent::Committee(play.committee().into())]);
    effects
        .into_iter()
        .filter_map(|it| if let Effect::Send(message) = it { Some(message) } else { None })
        .collect()
}

#[test]
fn a_site_whose_key_went_ahead_deals_at_once_and_can_open_its_shares() {
    let mut play = offered();
    for site in 0..SITES {
        assert!(matches!(invite(&mut play, site)[..], [SiteMessage::Deal(_)]));
        assert_eq!(play.sites[site].poll().next_key, None);
    }
    let formed = play.form();
    play.reboot(0);
    play.tell(0, Stage::Upload, play.story(&formed, 0));
    play.tell(0, Stage::Upload, [SiteEvent::Holding(play.holding(&formed, 0))]);
    assert!(play.sent.complaints.is_empty() && play.stored[0].secrets().is_some());
}

/// Otherwise a copy of its disk from before the round could confirm a second seal.
#[test]
fn a_key_that_went_ahead_is_on_no_disk_until_its_site_has_joined_the_round() {
    let mut play = offered();
    play.reboot(0);
    let sent = invite(&mut play, 0);
    assert!(matches!(sent.last(), Some(SiteMessage::Withdraw(it)) if it.cause == WithdrawalCause::KeysLost));
}

#[test]
fn a_key_serves_only_the_round_for_which_it_was_offered() {
    let mut play = offered();
    let ahead = play.sent.keys[&0].body.share_key;
    play.next_round();
    play.tell(0, Stage::Keys, [play.invitation()]);
    assert_ne!(play.sent.keys[&0].body.share_key, ahead);
}
