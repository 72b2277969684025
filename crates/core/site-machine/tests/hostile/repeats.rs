//! A limit of the protocol: sums from several rounds on one model can be compared. Sites do not prevent that, but warn.

use wardround_identity::Digest;
use wardround_protocol::{Placement, Stage, Version};

use crate::coordinator::{Coordinator, HONEST_HOLDERS, VICTIM};
use crate::play::*;
use crate::sums;

/// This attack succeeds, as `docs/threat-model.md` says. Sites count versions and not sums, so `max_rounds` does not
/// bound what a lying coordinator opens. The test takes the secrets from the sites, but uses only those that the
/// holders release.
#[test]
fn two_rounds_on_one_version_give_a_liar_a_sites_update_and_every_site_warns() {
    // The play is at version 3, so the charter leaves room for one more.
    let mut liar = Coordinator::new(Play::under(|charter| charter.max_rounds = 4));
    let mut opened = Vec::new();
    for counts_victim in [true, false] {
        liar = Coordinator::new(liar.play);
        liar.play.invitation.round += 1;
        liar.play.sent = Sent::default();
        assert!(liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation()).is_empty());
        liar.deal();
        let formed = liar.play.form();
        assert!(liar.place(0..SITES, &formed).is_empty() && liar.hold(HONEST_HOLDERS, &formed).is_empty());
        let warned = if counts_victim { 0..0 } else { 0..SITES };
        assert_eq!(liar.play.sent.warnings, warned.map(|site| (site, 2)).collect());
        let seal =
            if counts_victim { liar.play.seal(&formed, &[]) } else { liar.seal_without_victim(&formed) };
        if !counts_victim {
            liar.play.sent.uploads.remove(&VICTIM);
        }
        let mut words = sums::less_self_masks(&liar.play, |_| &formed);
        if !counts_victim {
            let Placement { context, own, neighbours } = liar.play.placement(&formed, VICTIM);
            let neighbours =
                Vec::from_iter(neighbours.iter().map(|other| (other.ring_index, other.end().key)));
            let secrets = liar.play.stored[VICTIM].secrets().unwrap();
            let masks = secrets.pairwise_masks(context.digest().as_bytes(), own.ring_index, &neighbours);
            masks.unwrap().apply(0, &mut words);
        }
        liar.unmask(&seal);
        assert_eq!(liar.secrets_of_victim(&formed), (counts_victim, !counts_victim));
        opened.push(f64::from(words[0] as i32));
    }
    // The first sum is of 0.00 to 0.39, which gives the scale.
    let update = (opened[0] - opened[1]) * 7.8 / opened[0];
    assert!((update - 0.39).abs() < 0.001, "the victim sent 0.39, and the coordinator finds {update}");
}

#[test]
fn the_count_of_uploads_outlasts_a_reboot_and_a_new_version_number_and_ends_with_a_new_model() {
    let mut liar = Coordinator::new(Play::new());
    let mut upload = |change: fn(&mut Version)| {
        liar.play.reboot(VICTIM);
        liar.play.invitation.round += 1;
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
