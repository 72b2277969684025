//! Only a proven upload is counted, and only a sum that opens the counted sites' commitments is saved.

use rand::SeedableRng;
use rand::rngs::StdRng;
use wardround_fixtures::CurrentStudy;
use wardround_identity::Digest;
use wardround_ledger::{BadTrailer, Command, Decision, Entry, Failure, Outcome, ProofCheck, Sum, Verdict};
use wardround_model::{DType, Model, Tensor};
use wardround_plan::RepeatCause;
use wardround_proofs::{Proven, SumError, Total};
use wardround_protocol::{AbortReason, Conviction, Event, Offence, Refusal, SiteMessage, Stage};
use wardround_secagg::Pass;

use crate::rig::*;

#[test]
fn a_false_proof_convicts_its_sender_and_the_round_is_saved_without_it() {
    let (mut rig, liar) = (Rig::at(Stage::Upload), INVITED - 1);
    let command = Command::FalseProof { id: 1, conviction: false_proof(&rig, liar) };
    assert_eq!(Entry::new(START, command.clone()).check_limits(), Ok(()));
    let refused = Outcome::Refused { reason: Refusal::FalseProof, seq: rig.events.len() as u64 };
    assert_eq!(rig.apply(command.clone()), refused);
    assert!(matches!(rig.last_event(), Event::Convicted { site, .. } if *site == name(liar)));
    let lines = rig.events.len();
    assert_eq!((rig.apply(command), rig.events.len()), (refused, lines));

    let honest_after_all = rig.batch([liar]);
    assert_eq!(rig.judge(&honest_after_all), [Verdict::Refused(Refusal::Convicted)]);
    rig.seal_with(0..QUORUM);
    rig.send_confirmations(0..liar).send_mask_keys(0..liar).open();
    let new = rig.send_releases(0..liar).new_version(&[0, 1]);
    rig.order(Decision::Save(new));
    assert_eq!((rig.round(), rig.version()), (1, 1));
}

/// The site has sent its words to two nodes. One has its true trailer, and the other gets a false one at the worst moment.
#[test]
fn a_false_trailer_for_an_upload_that_was_accepted_costs_no_round_and_no_other_site_its_receipt() {
    for stage in [Stage::Upload, Stage::Confirm, Stage::Reports] {
        let mut rig = Rig::at(Stage::Upload);
        let conviction = false_proof(&rig, 0);
        rig.accept(0..QUORUM);
        rig.play_until(stage);
        let outcome = rig.apply(Command::FalseProof { id: 1, conviction });
        assert_eq!((rig.ledger.cursor().stage, rig.accepted()), (stage, QUORUM));
        assert!(matches!(outcome, Outcome::Refused { reason: Refusal::Duplicate, .. }));
        rig.play_until(Stage::Ended);
        assert_eq!((rig.round(), rig.version()), (1, 1));
    }
}

#[test]
fn a_node_that_takes_a_sound_proof_for_false_or_damages_one_convicts_nobody() {
    let mut rig = Rig::at(Stage::Upload);
    let (own, upload) = (rig.placement(0).own, rig.upload(0, |_| {}));
    let obligation = rig.format().obligation(&upload.body, own.ring_index, &own.member.dealing.body);
    let sound = obligation.sign(rig.prove(0, &rig.encode(0).0).unwrap(), &key(0));
    let mut damaged = sound.clone();
    damaged.proof = flipped(sound.proof.to_vec(), 40).into();
    let Offence::FalseProof(of_another) = false_proof(&rig, 1).offence else { panic!() };
    let before = rig.snapshot();
    for trailer in [sound, damaged, *of_another.0] {
        let conviction = Conviction::false_proof(own.member.membership.clone(), trailer).into();
        assert_eq!(rig.apply(Command::FalseProof { id: 1, conviction }), Outcome::NotKept);
    }
    assert!(rig.snapshot() == before);
}

#[test]
fn a_trailer_that_its_site_did_not_sign_for_this_upload_is_refused_and_is_no_evidence() {
    let rig = Rig::at(Stage::Upload);
    let [own, other] = [0, 1].map(|site| rig.trailer(site, rig.prove(site, &rig.encode(site).0).unwrap()));
    let refusal = |verdict| if let Err(BadTrailer::Refused(reason)) = verdict { Some(reason) } else { None };
    for trailer in [other, flipped(own.clone(), 0), flipped(own.clone(), own.len() / 2)] {
        assert_eq!(refusal(rig.verify(0, &trailer)), Some(Refusal::BadSignature));
    }
    assert_eq!(refusal(rig.verify(0, &own[1..])), Some(Refusal::WrongSize));
    let other_words = rig.upload(0, |upload| upload.hash = Digest::of(b"other"));
    for upload in [other_words, key(1).sign(rig.upload(0, |_| {}).body)] {
        let check = rig.ledger.round().unwrap().proof_check(&rig.format(), &upload).unwrap();
        assert_eq!(refusal(check.verify(&own)), Some(Refusal::BadSignature));
    }
}

#[test]
fn uploads_that_are_verified_together_each_get_their_own_verdict() {
    let rig = Rig::at(Stage::Upload);
    let proven = |site| rig.prove(site, &rig.encode(site).0).unwrap();
    let trailers =
        [Vec::new(), rig.trailer(1, proven(1)), rig.trailer(2, proven(3)), rig.trailer(3, proven(3))];
    let check =
        |site| rig.ledger.round().unwrap().proof_check(&rig.format(), &rig.upload(site, |_| {})).unwrap();
    let verdicts = ProofCheck::verify_all((0..4).map(|site| (check(site), &trailers[site][..])).collect());
    let [Err(BadTrailer::Refused(_)), Ok(one), Err(BadTrailer::FalseProof(two)), Ok(three)] = &verdicts[..]
    else {
        panic!("{verdicts:?}")
    };
    assert_eq!([one.site(), &two.membership.body.name, three.site()], [&name(1), &name(2), &name(3)]);
}

/// The large hospitals leave ample room in the sum, and the boost is the least that the target names.
#[test]
fn a_light_site_beyond_its_bound_is_never_saved_whether_it_proves_its_boost_or_hides_it() {
    for boost in [1.1, 20.0] {
        let mut rig = with_a_learned_bound();
        rig.updates.insert(0, 0.5);
        // This round only tightens the bound.
        rig.seal_with(0..INVITED);
        rig.conclude();
        rig.play_until(Stage::Deal);
        for site in 0..INVITED {
            let deal = rig.deal(site, |dealing| dealing.weight = if site == 0 { 1 } else { 100 });
            rig.send(site, SiteMessage::Deal(deal));
        }
        let values = rig.format().layout().values() as usize;
        let boosted = |integers: &mut Vec<i64>| {
            integers[..values].iter_mut().for_each(|integer| *integer = (*integer as f64 * boost) as i64)
        };
        let mut integers = rig.encode(0).0;
        boosted(&mut integers);
        assert!(rig.prove(0, &integers).is_err());

        let hidden = rig.send_upload(0, boosted);
        seal_beside(&mut rig, hidden);
        assert!(matches!(rig.conclude(), Decision::Investigate(it) if it.after == Pass::Updates));
        assert!(rig.ledger.suspended().contains(&name(0)));
        assert_eq!(rig.version(), 1);
    }
}

/// Two honest sites outgrow the bound. The forger moves one or both of their reports to where the others are.
#[test]
fn no_sum_is_opened_in_which_a_forger_has_hidden_that_honest_sites_were_clipped() {
    for hidden in [1, 2] {
        let mut rig = with_a_learned_bound();
        rig.updates.extend([(1, 0.5), (2, 0.5)]);
        rig.play_until(Stage::Upload);
        let [usual, giant] = [0, 1].map(|site| rig.encode(site).0.iter().rposition(|&it| it == 1).unwrap());
        let forge = |integers: &mut Vec<i64>| {
            integers[usual] += hidden;
            integers[giant] -= hidden;
        };
        let mut integers = rig.encode(0).0;
        forge(&mut integers);
        assert!(rig.prove(0, &integers).is_err());

        let (forged, report_row) = (rig.send_upload(0, forge), rig.format().layout().report_row());
        seal_beside(&mut rig, forged);
        let Decision::Investigate(inquiry) = rig.conclude() else { panic!("no inquest") };
        assert_eq!((inquiry.after, Some(inquiry.row as usize)), (Pass::Reports, report_row));
        assert!(!rig.events.contains(&Event::Opened { round: 2, is_zero: false }));
        assert!(rig.ledger.suspended().contains(&name(0)));
    }
}

#[test]
fn a_sum_that_was_too_large_or_too_small_for_its_words_counts_as_opened_and_is_repeated_with_nobody_blamed() {
    for (second_tensor, cause) in [(2e-2, RepeatCause::Misfit), (1e-12, RepeatCause::Misfit)] {
        let mut rig = with_two_large_tensors();
        rig.scales = vec![1.0, second_tensor / rig.update];
        rig.seal_with(0..QUORUM);
        assert!(
            matches!(rig.conclude(), Decision::Repeat { after: Pass::Updates, cause: it, .. } if it == cause)
        );
        assert!(rig.events.contains(&Event::Recalibrated { round: 3, cause }));
        assert!(rig.events.contains(&Event::Aborted { round: 3, reason: AbortReason::Recalibrate }));
        assert!(!rig.events.iter().any(|event| matches!(event, Event::InquestOpened { .. })));
        assert!(rig.ledger.suspended().is_empty());

        let before = rig.ledger.clone();
        assert!(rig.events.iter().any(|event| matches!(event, Event::Opened { .. })));
        rig.ledger = before;
        rig.seal_with(0..QUORUM);
        assert!(matches!(rig.conclude(), Decision::Save(_)), "{cause:?}");
    }
}

#[test]
fn words_that_hide_behind_a_wrap_are_blamed_in_the_second_round() {
    let mut rig = with_two_large_tensors();
    let endings = [(); 2].map(|()| {
        rig.play_until(Stage::Upload);
        let boosted = rig.send_upload(0, |integers| integers[..100].iter_mut().for_each(|it| *it *= 3));
        seal_beside(&mut rig, boosted);
        rig.conclude()
    });
    assert!(matches!(
        endings,
        [Decision::Repeat { cause: RepeatCause::FailedCheck, .. }, Decision::Investigate(_)]
    ));
    assert_eq!(rig.version(), 1);
}

/// Otherwise a misfit in that attempt would have all sites train again.
#[test]
fn the_last_attempt_with_one_training_is_wide() {
    let mut rig = with_two_large_tensors();
    let is_wide = [(); 4].map(|()| {
        rig.seal_with(0..QUORUM);
        let plan = rig.ledger.round().unwrap().context().unwrap().plan.clone();
        assert_eq!(plan.rotation, *rig.ledger.study().unwrap().newest().hash.as_bytes());
        rig.order(Decision::Abort(AbortReason::TooFewShares));
        plan.words == wardround_plan::Words::Wide
    });
    assert_eq!(is_wide, [false, false, false, true]);
}

#[test]
fn a_nodes_damaged_copy_of_some_commitments_is_its_own_fault() {
    let rig = Rig::at(Stage::Confirm);
    let (counted, mut sum) = (rig.ledger.round().unwrap().counted().unwrap(), rig.masked_sum());
    sum.commitments.insert(name(2), sum.commitments[&name(1)].clone());
    assert_eq!(
        counted.total(&rig.format(), 0..1, |site| sum.commitments.get(site)).unwrap_err().site,
        name(2)
    );
}

#[test]
fn no_version_is_made_from_the_check_of_another_sum() {
    let mut rig = Rig::at(Stage::Unmask);
    let (format, mut sum) = (&rig.send_releases(0..THRESHOLD).format(), rig.masked_sum());
    let (round, rng) = (rig.ledger.unmasking_after(Pass::Updates).unwrap(), &mut StdRng::seed_from_u64(0));
    let total =
        round.counted.total(format, 0..format.samples_row(), |site| sum.commitments.get(site)).unwrap();
    format.mask(&round.opened(Pass::Updates).unwrap().masker(format.layout()), format.rows(), &mut sum.words);
    let reviewed = round.review(format, &total, format.integers(format.rows(), &sum.words), rng).unwrap();

    let (layout, context) = (format.layout(), rig.ledger.round().unwrap().context().unwrap().digest());
    let of_nobody = Total::new(layout, *context.as_bytes());
    let zeros = vec![0; layout.values() as usize + layout.classes()];
    let checked =
        of_nobody.checked_sum([of_nobody.check(0..layout.row_count(), zeros, &[], rng).unwrap().range()]);
    let (samples, metrics) = (&rig.encode(0).1, &rig.encode(0).1);
    let sum = Sum {
        vote: None,
        checked: checked.unwrap(),
        figures: &Default::default(),
        layout: rig.model.layout(),
        samples,
        metrics,
    };
    let made = round.judge(format, &reviewed, sum, &rig.model);
    assert!(matches!(made, Err(Failure::Node(_))));
    assert!(matches!(round.failure(format, &reviewed, SumError::Changed { row: 0 }), Failure::Node(_)));
}

#[test]
fn a_dealing_pledges_noise_only_in_a_study_that_adds_it() {
    let mut rig = Rig::at(Stage::Deal);
    let pledge = serde_json::from_value(vec![0; 32].into()).unwrap();
    rig.refuses(
        0,
        SiteMessage::Deal(rig.deal(0, |dealing| dealing.noise = Some(pledge))),
        Refusal::Malformed,
    );
    rig.play_until(Stage::Upload);
    assert_eq!(rig.placement(0).context.rotation, None);
}

#[test]
fn a_noised_round_takes_only_pledged_dealings_and_draws_a_rotation_that_depends_on_each_pledge_and_the_cluster_key()
 {
    let rotation = |pledge: u8, cluster_key: u8| {
        let mut rig = Rig::without_study(INVITED, QUORUM);
        let text = "name = 'noised'\nmodel = 'first.safetensors'\nrounds = 2\ninvite = 7\nquorum = 6\nexpected_training_s = 1\nmax_abs_update = 1.0\nmax_samples = 100\n\
                    [privacy]\nunit = 'hospital'\nepsilon = 8\ndelta = 1e-6\nclip = 0.01";
        let definition = wardround_fixtures::define(text, &rig.model, START);
        assert_eq!(rig.apply(wardround_fixtures::start_study(definition, boot_ids(&[0, 1]))), Outcome::Done);
        rig.authority.cluster_key = key(cluster_key.into());
        rig.play_until(Stage::Deal);
        rig.refuses(0, SiteMessage::Deal(rig.deal(0, |dealing| dealing.weight = 1)), Refusal::Malformed);
        for site in 0..INVITED {
            let noise = serde_json::from_value(vec![if site == 0 { pledge } else { 0 }; 32].into()).ok();
            let deal = rig.deal(site, |dealing| (dealing.weight, dealing.noise) = (1, noise));
            assert_eq!(rig.send(site, SiteMessage::Deal(deal)), Outcome::Done);
        }
        rig.placement(0).context.rotation.unwrap()
    };
    let first = rotation(0, 0);
    assert!(first == rotation(0, 0) && first != rotation(1, 0) && first != rotation(0, 1));
}

/// One core needs 48 s for the first noise of so many values. Without noise such a round is given up after 15 s.
#[test]
fn a_noised_round_waits_for_sites_that_are_drawing_their_first_noise_and_with_a_quorum_until_its_box_ends() {
    let decision_after = |deals: usize| {
        let mut rig = Rig::without_study(INVITED, QUORUM);
        let text = "name = 'noised'\nmodel = 'first.safetensors'\nrounds = 2\ninvite = 7\nquorum = 6\nexpected_training_s = 20\nmax_abs_update = 1.0\nmax_samples = 100\n\
                    [privacy]\nunit = 'hospital'\nepsilon = 8\ndelta = 1e-6\nclip = 0.01";
        let definition = wardround_fixtures::define(text, &wardround_fixtures::zeros(4_000_000), START);
        assert_eq!(rig.apply(wardround_fixtures::start_study(definition, boot_ids(&[0, 1]))), Outcome::Done);
        rig.play_until(Stage::Deal);
        for site in 0..deals {
            let noise = serde_json::from_value(vec![0; 32].into()).ok();
            let deal = rig.deal(site, |dealing| (dealing.weight, dealing.noise) = (1, noise));
            assert_eq!(rig.send(site, SiteMessage::Deal(deal)), Outcome::Done);
        }
        Leader::new(0..INVITED).next(&rig)
    };
    assert_eq!(decision_after(0), (48_000, Decision::Abort(AbortReason::TooFewDeals)));
    assert_eq!(decision_after(6), (20_000, Decision::FormCohort));
}

/// What a node makes of the site's signature over a proof with one wrong bit.
pub fn false_proof(rig: &Rig, site: usize) -> Box<Conviction> {
    let Proven { commitments, proof } = rig.prove(site, &rig.encode(site).0).unwrap();
    let trailer = rig.trailer(site, Proven { commitments, proof: flipped(proof, 40) });
    let Err(BadTrailer::FalseProof(conviction)) = rig.verify(site, &trailer) else { panic!("it holds") };
    conviction
}

fn flipped(mut bytes: Vec<u8>, at: usize) -> Vec<u8> {
    bytes[at] ^= 1;
    bytes
}

fn seal_beside(rig: &mut Rig, first: wardround_ledger::ProvenUpload) {
    let batch = rig.batch_of(vec![first]);
    assert!(matches!(rig.judge(&batch)[..], [Verdict::Accepted { .. }]));
    rig.seal_with(1..QUORUM);
}

fn with_a_learned_bound() -> Rig {
    let mut rig = Rig::new();
    rig.update = 1e-4;
    rig.seal_with(0..QUORUM);
    assert!(matches!(rig.conclude(), Decision::Save(_)));
    rig
}

/// The model is large enough for narrow words, which have been planned from one saved sum.
fn with_two_large_tensors() -> Rig {
    let mut rig = Rig::without_study(INVITED, QUORUM);
    let tensor = |(name, len)| (Tensor::new(name, [len], DType::F32), vec![0; 4 * len]);
    rig.model = Model::from_tensors([("first", 99_000), ("second", 51_000)].map(tensor)).unwrap();
    assert_eq!(rig.apply(rig.start_study(&[0, 1])), Outcome::Done);
    (rig.update, rig.scales) = (1e-2, vec![1.0, 1e-2]);
    rig.seal_with(0..QUORUM);
    assert!(matches!(rig.conclude(), Decision::Repeat { cause: RepeatCause::NoLevels, .. }));
    assert_eq!(rig.ledger.study().unwrap().encoding_status().repeated_rounds, 0);
    assert_eq!(*rig.last_event(), Event::Measured { round: 1 });
    assert!(!rig.events.iter().any(|it| matches!(it, Event::Aborted { .. } | Event::Recalibrated { .. })));
    rig.seal_with(0..QUORUM);
    assert!(matches!(rig.conclude(), Decision::Save(_)));
    rig
}
