//! The coordinator asks for the same updates again, and tries to make the two sums differ by one site.

use wardround_identity::Digest;
use wardround_protocol::{
    Cursor, Dealing, Invitation, KeepUp, MOST_SEALS, SiteEvent, Stage, Training, UpdateId, Version,
};
use wardround_site_machine::{Effect, Misbehaviour};

use crate::coordinator::{Coordinator, HONEST_HOLDERS, Refusals, VICTIM, all};
use crate::play::*;

/// A small model, on which every site has uploaded and every honest holder has confirmed the seal.
fn after_a_seal() -> (Coordinator, Formed) {
    let mut liar = Coordinator::new(Play::with_parameters(100));
    let formed = upload(&mut liar);
    let seal = liar.play.seal(&formed, &[]);
    assert_eq!(liar.seal(HONEST_HOLDERS, &seal), Refusals::new());
    (liar, formed)
}

fn upload(liar: &mut Coordinator) -> Formed {
    assert_eq!(invite(liar, 0..SITES), Refusals::new());
    liar.deal();
    let formed = liar.play.form();
    assert!(liar.place(0..SITES, &formed).is_empty() && liar.hold(HONEST_HOLDERS, &formed).is_empty());
    formed
}

fn invite(liar: &mut Coordinator, sites: impl IntoIterator<Item = usize>) -> Refusals {
    liar.tell(sites, Stage::Keys, |play, _| play.invitation())
}

#[test]
fn a_site_that_has_restarted_since_a_seal_cannot_be_trained_again_beside_the_others_old_updates() {
    let (mut liar, _) = after_a_seal();
    liar.play.reboot(VICTIM);
    liar.play.next_attempt_after_a_seal();
    let victim = liar.play.kits[VICTIM].name();
    liar.play.invitation.training.sealed.remove(&victim);
    assert_eq!(invite(&mut liar, 0..SITES), all(HONEST_HOLDERS, Misbehaviour::SecondUpdate { site: victim }));
}

#[test]
fn an_update_that_was_trained_under_a_false_invitation_does_not_pass_for_the_sealed_one() {
    let (mut liar, _) = after_a_seal();
    liar.play.reboot(VICTIM);
    liar.play.next_attempt_after_a_seal();
    let truth = std::mem::take(&mut liar.play.invitation.training.sealed);
    assert_eq!(invite(&mut liar, [VICTIM]), Refusals::new());
    liar.play.train(VICTIM, 0.9);

    liar.play.next_attempt();
    liar.play.invitation.training.sealed = truth;
    assert_eq!(invite(&mut liar, 0..SITES), Refusals::new());
    liar.deal();
    assert_eq!(Vec::from_iter(liar.play.sent.deals.keys().copied()), Vec::from_iter(0..VICTIM));
}

#[test]
fn holders_confirm_no_seal_with_a_dealing_for_another_update_or_training() {
    let changes: [fn(UpdateId) -> UpdateId; 2] =
        [|it| UpdateId { tag: !it.tag, ..it }, |it| UpdateId { training: it.training + 1, ..it }];
    for change in changes {
        let (mut liar, _) = after_a_seal();
        liar.play.next_attempt_after_a_seal();
        invite(&mut liar, 0..SITES);
        liar.deal();
        let deal = liar.play.sent.deals.get_mut(&VICTIM).unwrap();
        let dealing = Dealing { update: change(deal.dealing.body.update), ..deal.dealing.body.clone() };
        deal.dealing = liar.play.kits[VICTIM].key.sign(dealing);
        let formed = liar.play.form();
        liar.place(0..SITES, &formed);
        liar.hold(HONEST_HOLDERS, &formed);
        let (seal, site) = (liar.play.seal(&formed, &[]), liar.play.kits[VICTIM].name());
        assert_eq!(
            liar.seal(HONEST_HOLDERS, &seal),
            all(HONEST_HOLDERS, Misbehaviour::SecondUpdate { site })
        );
    }
}

#[test]
fn a_kept_update_serves_no_other_model_settings_or_task() {
    let changes: [fn(&mut Invitation); 7] = [
        |it| it.training.earlier += 1,
        |it| it.base = Version { number: it.base.number + 1, hash: Digest::of(b"the next"), ..it.base },
        |it| it.base.number += 1,
        |it| it.trainer_settings = r#"{"steps":0}"#.into(),
        |it| it.expected_training_ms += 1,
        |it| it.contested_tensor = Some(0),
        |it| it.best = Some(it.base),
    ];
    let (mut liar, _) = after_a_seal();
    liar.play.next_attempt_after_a_seal();
    for (site, change) in (HOLDERS..).zip(changes) {
        let mut invitation = liar.play.invitation.clone();
        change(&mut invitation);
        let refusals = liar.tell([site], Stage::Keys, |_, _| SiteEvent::Invited(invitation.clone()));
        assert_eq!(refusals, all([site], Misbehaviour::TrainingChanged));
    }
}

#[test]
fn a_site_cannot_be_made_to_forget_its_update_and_train_again_under_the_same_number() {
    let (mut liar, _) = after_a_seal();
    let (first, mut next_version) = (liar.play.invitation.training.clone(), liar.play.invitation.base);
    next_version.number += 1;
    let [told_of_another, told_of_the_end, told_to_fetch] = [VICTIM - 2, VICTIM - 1, VICTIM];
    let ended = Cursor { round: ROUND, stage: Stage::Ended, voidings: 0 };
    liar.play.step(told_of_the_end, end_of_trainings(ended));
    liar.play.next_round();
    invite(&mut liar, [told_of_another]);
    liar.play.tell(
        told_to_fetch,
        Stage::Deal,
        [SiteEvent::KeepUp(KeepUp { base: next_version, after_ms: 0 })],
    );

    liar.play.next_attempt();
    liar.play.invitation.training = first;
    assert_eq!(invite(&mut liar, VICTIM - 2..SITES), all(VICTIM - 2..SITES, Misbehaviour::WrongTraining));
}

/// Holders that have seen no seal would not notice its second update.
#[test]
fn a_false_tag_does_not_make_a_site_give_up_the_update_that_it_has_sent() {
    let (mut liar, _) = after_a_seal();
    let sent = liar.play.sent.deals[&VICTIM].dealing.body.update;
    liar.play.next_attempt();
    liar.play.invitation.training.sealed.insert(liar.play.kits[VICTIM].name(), !sent.tag);
    invite(&mut liar, [VICTIM]);
    liar.play.next_attempt();
    liar.play.invitation.training.sealed.clear();
    let effects = liar.play.tell(VICTIM, Stage::Keys, [liar.play.invitation()]);
    assert!(
        effects.iter().any(|it| matches!(it, Effect::KeepTraining { is_finished: true, .. })),
        "{effects:?}"
    );
}

#[test]
fn a_training_cannot_have_the_number_of_a_later_round() {
    let mut liar = Coordinator::new(Play::with_parameters(100));
    liar.play.invitation.training = Training::new(ROUND + 1);
    assert_eq!(invite(&mut liar, [VICTIM]), all([VICTIM], Misbehaviour::WrongTraining));
}

/// A trainer whose rate followed its round could otherwise be idled at all sites but one.
#[test]
fn a_trainer_that_is_called_in_a_later_attempt_is_told_the_same_round_as_the_others() {
    let mut play = Play::with_parameters(100);
    play.invitation.round += 1000;
    let effects = play.tell(VICTIM, Stage::Keys, [play.invitation()]);
    let job = effects.into_iter().find_map(|it| if let Effect::Train(job) = it { Some(job) } else { None });
    assert_eq!(job.unwrap().into_task(play.model.clone().into(), None).unwrap().round, ROUND);
}

#[test]
fn the_bound_may_change_until_a_sum_is_opened_and_not_after() {
    for is_opened in [false, true] {
        let (mut liar, formed) = after_a_seal();
        if is_opened {
            let endorsement = liar.endorsement(&liar.play.seal(&formed, &[]));
            assert_eq!(liar.endorse(HONEST_HOLDERS, &endorsement), Refusals::new());
        }
        liar.play.next_attempt_after_a_seal();
        invite(&mut liar, 0..SITES);
        liar.deal();
        let mut formed = liar.play.form();
        formed.context.plan.clipping.bound = Some(40);
        let refusing = HONEST_HOLDERS.filter(|_| is_opened);
        assert_eq!(liar.hold(HONEST_HOLDERS, &formed), all(refusing, Misbehaviour::ClippedOtherwise));
    }
}

#[test]
fn holders_help_with_four_seals_of_one_training_and_no_more() {
    let (mut liar, _) = after_a_seal();
    for _ in 1..MOST_SEALS {
        liar.play.next_attempt_after_a_seal();
        let formed = upload(&mut liar);
        let seal = liar.play.seal(&formed, &[]);
        assert_eq!(liar.seal(HONEST_HOLDERS, &seal), Refusals::new());
    }
    liar.play.next_attempt_after_a_seal();
    assert_eq!(invite(&mut liar, 0..SITES), all(HONEST_HOLDERS, Misbehaviour::TooManySeals));
}
