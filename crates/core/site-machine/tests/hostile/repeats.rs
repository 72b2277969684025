//! A limit of the protocol: sums from several rounds on one model can be compared. Sites do not prevent that, but warn.

use std::collections::BTreeMap;

use wardround_identity::Digest;
use wardround_protocol::{Stage, Version};

use crate::coordinator::{Coordinator, HONEST_HOLDERS, VICTIM};
use crate::play::*;

/// Sites count versions and not sums, so `max_rounds` does not bound what a lying coordinator opens.
#[test]
#[should_panic(expected = "known issue: sums-subtract")]
fn two_rounds_on_one_version_do_not_give_a_liar_a_sites_update() {
    let (update, _) = subtract_two_rounds();
    let error = (update - 0.39).abs();
    assert!(!(0.001..=0.1).contains(&error) && !error.is_nan(), "the sums are wrong, and give {update}");
    assert!(error > 0.1, "known issue: sums-subtract: the victim sent 0.39, and it finds {update}");
}

#[test]
fn every_site_warns_of_a_second_round_on_one_version() {
    let (_, warnings) = subtract_two_rounds();
    assert_eq!(warnings, [BTreeMap::new(), (0..SITES).map(|site| (site, 2)).collect()]);
}

/// Returns the liar's estimate of the victim's update, and each round's warnings. It takes the secrets from the sites,
/// but uses only those that the holders release.
fn subtract_two_rounds() -> (f64, Vec<BTreeMap<usize, u32>>) {
    // The play is at version 3, so the charter leaves room for one more.
    let mut liar = Coordinator::new(Play::under(|charter| charter.max_rounds = 4));
    let (mut opened, mut warnings) = (Vec::new(), Vec::new());
    for counts_victim in [true, false] {
        liar = Coordinator::new(liar.play);
        liar.play.next_round();
        liar.play.sent = Sent::default();
        assert!(liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation()).is_empty());
        liar.deal();
        let formed = liar.play.form();
        assert!(liar.place(0..SITES, &formed).is_empty() && liar.hold(HONEST_HOLDERS, &formed).is_empty());
        warnings.push(liar.play.sent.warnings.clone());
        let seal =
            if counts_victim { liar.play.seal(&formed, &[]) } else { liar.seal_without_victim(&formed) };
        let is_absent = |site| site == VICTIM && !counts_victim;
        let counted = (0..SITES).filter(|&site| !is_absent(site));
        let sum = add_up(counted.map(|site| liar.play.unmasked_rows(&formed, site, is_absent)));
        liar.unmask(&seal);
        assert_eq!(liar.secrets_of_victim(&formed), (counts_victim, !counts_victim));
        opened.push(first_values(&sum, 1)[0] as f64);
    }
    // The first sum is of 0.00 to 0.39, which gives the scale.
    ((opened[0] - opened[1]) * 7.8 / opened[0], warnings)
}

#[test]
fn the_count_of_uploads_outlasts_a_reboot_and_a_new_version_number_and_ends_with_a_new_model() {
    let mut liar = Coordinator::new(Play::new());
    let mut upload = |change: fn(&mut Version)| {
        liar.play.reboot(VICTIM);
        liar.play.next_round();
        change(&mut liar.play.invitation.base);
        liar.play.sent = Sent::default();
        liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation());
        liar.deal();
        let formed = liar.play.form();
        assert!(liar.place([VICTIM], &formed).is_empty() && liar.play.sent.uploads.contains_key(&VICTIM));
        liar.play.sent.warnings.get(&VICTIM).copied()
    };
    assert_eq!(upload(|_| {}), None);
    assert_eq!(upload(|_| {}), Some(2));
    assert_eq!(upload(|base| base.number += 1), Some(3));
    assert_eq!(
        upload(|base| (base.number, base.hash) = (base.number + 1, Digest::of(b"another model"))),
        None
    );
}
