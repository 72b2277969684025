//! Hostile sites that try to choose which side of a noised round is saved.
//!
//! The coin is fair, so they gain only from a round that is lost because of its side. Each such round must cost them a site.

use std::time::Duration;

use wardround_fixtures::{CurrentStudy, zeros};
use wardround_identity::codec;
use wardround_protocol::{AbortReason, Event, Release, SiteMessage, Stage, Standing};
use wardround_secagg::{HolderIndex, Secret, Side};

use crate::alliance::Alliance;
use crate::plot::{Defence, Garbage, Plot, Trick};
use crate::{NO_SITE, offences};

const PRIVACY: &str = "[privacy]\nunit = 'hospital'\nepsilon = 8\ndelta = 1e-6\nclip = 0.01\nuploads = 300";

/// Three holders have a threshold of three, and so have four. The first site is hostile.
fn noised(sites: usize, trick: Option<Trick>) -> Alliance {
    let mut alliance =
        Alliance::with_model(sites, &format!("invite = {sites}\nquorum = 3\n{PRIVACY}"), zeros(100));
    alliance.plot = Plot::new([0], Garbage::None, Defence::Bluff);
    (alliance.plot.trick, alliance.counts_all) = (trick, true);
    alliance
}

/// Plays the next round that is sealed, and returns its side and whether it was saved.
fn play_round(alliance: &mut Alliance) -> (Side, bool) {
    let side = |it: &Alliance| it.ledger.round().and_then(|round| round.side());
    alliance.run_until(|it| side(it).is_some());
    let (tossed, version) = (side(alliance).unwrap(), alliance.version());
    alliance.run_until(|it| side(it).is_none());
    (tossed, alliance.version() > version)
}

/// Plays until this side has come up. Returns whether that round was saved. All before it must be.
fn play_through(alliance: &mut Alliance, side: Side) -> bool {
    loop {
        match play_round(alliance) {
            (tossed, is_saved) if tossed == side => return is_saved,
            (_, is_saved) => assert!(is_saved && alliance.convicted().is_empty()),
        }
    }
}

#[test]
fn a_holder_cannot_choose_the_side_of_every_saved_version() {
    for stage in [Stage::Confirm, Stage::Unmask] {
        let (mut alliance, mut saved) = (noised(3, Some(Trick::RefuseByGuess(stage))), [0; 2]);
        while alliance.version() < 40 {
            let (side, is_saved) = play_round(&mut alliance);
            saved[side as usize] += usize::from(is_saved);
        }
        assert!(alliance.rounds_lost() > 5, "the attack is too weak to show anything");
        // A fair coin fails this in one run of five million.
        assert!(saved.iter().all(|&versions| versions >= 5), "{saved:?}");
        assert_eq!(alliance.convicted(), NO_SITE);
    }
}

/// One holder spoils a side, and two others keep the round waiting while they look for a sign of what became of that.
#[test]
fn nothing_that_sites_can_read_shows_the_side_while_the_round_needs_them() {
    let mut views = [None, None];
    while views.contains(&None) {
        let mut alliance = noised(4, Some(Trick::SpoilShares(Side::Minus)));
        alliance.run_until(|it| it.ledger.cursor().stage == Stage::Reports);
        alliance.hospitals[2..].iter_mut().for_each(|site| site.away_through = 1);
        alliance.run_for(Duration::from_secs(2));

        let (study, site) = (alliance.study(), &alliance.hospitals[2].me);
        let context = alliance.ledger.round().unwrap().context().unwrap().digest();
        let probes = Secret::ALL.map(|secret| {
            let (holder_index, shares) = (HolderIndex(2), vec![None; 4].into());
            SiteMessage::Release(site.key.sign(Release {
                study,
                round: 1,
                context,
                holder_index,
                secret,
                shares,
            }))
        });
        let screened = probes.each_ref().map(|probe| alliance.ledger.screen(&site.name, probe));
        let applied = probes.map(|probe| alliance.send(2, probe));

        let round = alliance.ledger.round().unwrap();
        assert_eq!((round.stage(), round.count()), (Stage::Unmask, (2, 3)));
        let lines =
            Vec::from_iter(alliance.events.iter().skip_while(|it| !matches!(it, Event::Sealed { .. })));
        let sizes = Vec::from_iter(alliance.hospitals[0].heard.iter().map(|it| codec::encode(it).len()));
        let text = serde_json::to_string(&alliance.hospitals[0].heard).unwrap();
        assert!(!text.contains("plus") && !text.contains("minus"));
        // The ring, digests and signatures differ from round to round. All else after the confirmations must be equal.
        let late =
            Vec::from_iter(alliance.hospitals[0].heard.iter().filter(|it| it.cursor.stage > Stage::Confirm));
        assert!(!late.is_empty());
        let text = serde_json::to_string(&late).unwrap();
        let is_random = |word: &&str| word.len() >= 32 && word.bytes().all(|it| it.is_ascii_hexdigit());
        let heard = Vec::from_iter(text.split('"').filter(|word| !is_random(word))).concat();
        let view = format!("{:?}", (screened, applied, round.progress(), lines, sizes, heard));
        views[round.side().unwrap() as usize] = Some(view);
    }
    assert_eq!(views[0], views[1]);
}

#[test]
fn a_holder_that_spoils_one_sides_shares_is_convicted_when_that_side_first_comes_up() {
    for (sites, side) in [3, 4].into_iter().flat_map(|sites| Side::BOTH.map(|side| (sites, side))) {
        let mut alliance = noised(sites, Some(Trick::SpoilShares(side)));
        assert_eq!(play_through(&mut alliance, side), sites == 4);
        assert_eq!((alliance.convicted(), offences(&alliance)), (vec![0], vec!["wrong_share".into()]));
        alliance.export();
    }
}

#[test]
fn a_dealer_that_spoils_one_sides_seed_is_convicted_when_that_side_first_comes_up() {
    for side in Side::BOTH {
        let mut alliance = noised(3, Some(Trick::SpoilDeal(side)));
        assert!(!play_through(&mut alliance, side));
        assert_eq!(
            alliance.count(|it| matches!(it, Event::Aborted { reason: AbortReason::BadShares, .. })),
            1
        );
        assert_eq!((alliance.convicted(), offences(&alliance)), (vec![0], vec!["wrong_secret".into()]));
        alliance.export();
    }
}

/// Silence convicts nobody, since an honest site may have lost its state.
#[test]
fn a_study_waits_and_names_a_site_that_spoils_one_side_twice_and_keeps_silent() {
    let mut alliance = noised(3, None);
    alliance.plot = Plot::new([0], Garbage::OneSide(Side::Minus), Defence::Silence);
    assert_eq!([(); 2].map(|()| play_through(&mut alliance, Side::Minus)), [false; 2]);
    let cursor = alliance.ledger.cursor();
    alliance.run_for(Duration::from_secs(400));
    assert_eq!((alliance.ledger.cursor(), alliance.standing(0)), (cursor, Standing::Suspect));
}
