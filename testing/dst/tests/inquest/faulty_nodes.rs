//! A node's flipped bit blames no site, wherever it falls.

use wardround_fixtures::admit;
use wardround_identity::{Role, codec};
use wardround_ledger::{Command, Finding, Outcome};
use wardround_protocol::{Conviction, FullAnswer, Offence, Reply, Standing, Trailer};

use crate::lying_coordinator::{answer, ask};
use crate::*;

#[test]
fn a_flipped_bit_in_the_sum_costs_one_round_and_is_laid_at_a_nodes_door() {
    let (mut alliance, _) = after_a_flip();
    alliance.save(2);
    assert_eq!((alliance.rounds_lost(), verdicts_on_nodes(&alliance)), (1, vec![true]));
    assert_eq!(alliance.count(|event| matches!(event, Event::Suspended { .. } | Event::Convicted { .. })), 0);
    assert!((0..20).all(|site| alliance.standing(site) == Standing::Clear));
    assert_clean(&mut alliance);
}

#[test]
fn a_node_that_finds_a_true_proof_or_answer_false_convicts_nobody() {
    let (mut alliance, counted) = after_a_flip();
    let site = &alliance.hospitals[counted[0]];
    let membership = admit(site.me.name.as_str(), Role::Site, &site.me.key);
    let file = site.kept_upload.clone().unwrap();
    let (rest, length) = file.split_last_chunk().unwrap();
    let trailer: Trailer = codec::decode(&rest[rest.len() - u64::from_le_bytes(*length) as usize..]).unwrap();
    let mut flipped = trailer.clone();
    flipped.proof =
        flipped.proof.iter().enumerate().map(|(index, byte)| byte ^ u8::from(index == 0)).collect();
    assert!(flipped.verify().is_err());
    for trailer in [trailer, flipped] {
        let conviction = Conviction::false_proof(membership.clone(), trailer).into();
        assert_eq!(alliance.apply(Command::FalseProof { id: rand::random(), conviction }), Outcome::NotKept);
    }

    let FullAnswer { answer, .. } = answer(ask(&mut alliance, counted[0], |_| ()));
    let mut flipped = answer.clone();
    flipped.body.words[0] ^= 1;
    for answer in [answer, flipped] {
        let offence = Offence::FalseAnswer(answer.into());
        let finding = Finding::Guilty(vec![Conviction { round: 2, membership: membership.clone(), offence }]);
        assert_eq!(
            alliance.apply(Command::Examined { study: alliance.study(), round: 2, finding }),
            Outcome::NotKept
        );
    }
    assert_eq!(alliance.convicted(), NO_SITE);
}

/// Otherwise the site's neighbour would be asked to disclose a seed, against a signature that does not hold.
#[test]
fn a_flipped_bit_in_a_logged_edge_raises_no_dispute() {
    let (mut alliance, counted) = after_a_flip();
    let FullAnswer { mut edges, .. } = answer(ask(&mut alliance, counted[0], |_| ()));
    edges.body.points[0].1[0] ^= 1;
    let command = Command::Examined { study: alliance.study(), round: 2, finding: Finding::Answered(edges) };
    assert_eq!(alliance.apply(command), Outcome::NotKept);
}

#[test]
fn a_site_whose_answer_a_node_has_lost_gives_it_again_in_the_next_round() {
    let (mut alliance, counted) = after_a_flip();
    let lost = answer(ask(&mut alliance, counted[0], |_| ()));
    alliance.run_until(|alliance| alliance.count(|event| matches!(event, Event::Suspended { .. })) == 1);
    alliance.save(1);
    assert_eq!((alliance.suspended(), verdicts_on_nodes(&alliance)), (vec![], vec![true]));
    let name = &alliance.hospitals[counted[0]].me.name;
    assert!(alliance.ledger.examination(name, &Reply::Answer(lost.into())).unwrap().is_none());
    assert_clean(&mut alliance);
}

#[test]
fn no_changed_byte_of_a_reply_panics_a_node_or_counts_against_its_site() {
    let (mut alliance, counted) = after_a_flip();
    let reply = Reply::Answer(answer(ask(&mut alliance, counted[0], |_| ())).into());
    let (bytes, name) = (codec::encode(&reply), &alliance.hospitals[counted[0]].me.name);
    assert!(bytes.len() < alliance.ledger.answer_allowance() + 4096);
    let finding = |reply: &Reply| match alliance.ledger.examination(name, reply).ok()??.run().ok()? {
        Command::Examined { finding, .. } => Some(finding),
        other => panic!("{other:?}"),
    };
    let true_one = finding(&reply).unwrap();
    for index in (0..1000).chain((1000..bytes.len()).step_by(37)) {
        let mut changed = bytes.clone();
        changed[index] ^= 1 << (index % 8);
        let found = codec::decode(&changed).ok().and_then(|reply| finding(&reply));
        assert!(found.is_none_or(|found| found == true_one), "byte {index}");
    }
}
