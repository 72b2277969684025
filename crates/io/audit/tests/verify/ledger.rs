//! The verifier must accept whatever the real ledger writes.

use wardround_audit::Flaw;
use wardround_fixtures::signed_with;
use wardround_identity::{Membership, Role, Time};
use wardround_ledger::{Authority, BootId, Command, Decision, Entry, Ledger, Refused};
use wardround_protocol::release::formats;
use wardround_protocol::{AbortReason, Event, Line, Operation, Refusal, Steering, WithdrawalCause};

use crate::story::*;

#[test]
fn the_ledgers_log_verifies_at_every_entry_though_the_nodes_clocks_disagree() {
    let mut story = Story::new();
    let lines = write_log(&mut story);
    let tally = story.verify(&text(&lines)).unwrap().tally;
    assert_eq!((tally.aborted, tally.refused), (2, 7));
}

#[test]
fn an_act_that_its_operator_did_not_sign_is_noticed() {
    let mut story = Story::new();
    let lines = parsed(&write_log(&mut story));
    let ordered = Vec::from_iter((0..lines.len()).filter(|&seq| lines[seq].authorship.is_some()));
    assert_eq!(ordered.len(), 7);
    for seq in ordered {
        let flaw = flaw_of(
            &story,
            lines[..seq].iter().cloned().chain([Line { authorship: None, ..lines[seq].clone() }]),
        );
        assert!(matches!(flaw, Flaw::UnsignedAct(_)), "line {seq}: {flaw}");
    }
}

#[test]
fn an_order_that_is_used_again_or_for_another_act_is_noticed() {
    let mut story = Story::new();
    let lines = parsed(&write_log(&mut story));
    let pause = lines.iter().position(|line| matches!(line.event, Event::Paused { .. })).unwrap();
    let again = lines.iter().chain([&lines[pause]]).cloned();
    assert!(matches!(flaw_of(&story, again), Flaw::ReplayedAct(_)));
    let stop = Line { event: Event::Stopped { by: name("operator") }, ..lines[pause].clone() };
    assert!(matches!(flaw_of(&story, lines[..pause].iter().cloned().chain([stop])), Flaw::UnsignedAct(_)));
}

#[test]
fn a_withdrawal_that_its_site_did_not_sign_is_noticed() {
    let mut story = Story::new();
    let lines = parsed(&write_log(&mut story));
    let seq = lines.iter().position(|line| matches!(line.event, Event::Invited { .. })).unwrap();
    let event = Event::Withdrew { round: 1, site: name("a"), cause: WithdrawalCause::TrainerFailed };
    let withdrawal = Line { event, ..lines[seq].clone() };
    assert!(matches!(
        flaw_of(&story, lines[..=seq].iter().cloned().chain([withdrawal])),
        Flaw::UnsignedWithdrawal(_)
    ));
}

/// The real ledger's log, which is verified after each entry.
fn write_log(story: &mut Story) -> Vec<String> {
    let (root, cluster) = (story.root.public(), story.root.cluster.clone());
    let authority = Authority { root, cluster_key: cluster.key, cluster_membership: cluster.membership };
    let mut ledger = Ledger::default();
    let mut clocks = [Time(START + 500), Time(START), Time(START + 90)].into_iter().cycle();
    let command = Command::Found { format: formats().newest, replicas: [1].into(), aggregators: [].into() };
    let mut lines = ledger.apply(&authority, Entry::new(Time(START), command)).lines;
    for command in two_aborted_rounds(story) {
        for command in [command, Command::Checkpoint] {
            let entry = Entry::new(clocks.next().unwrap(), command);
            let entry =
                signed_with(&ledger, entry, |member| story.root.sign(member), |_| Some(key("operator")));
            lines.extend(ledger.apply(&authority, entry).lines);
        }
        assert_eq!(story.verify(&text(&lines)).err(), None);
    }
    lines
}

fn parsed(lines: &[String]) -> Vec<Line> {
    lines.iter().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// What the verifier says of the last of these lines, which a lying replica has added.
fn flaw_of(story: &Story, lines: impl Iterator<Item = Line>) -> Flaw {
    let lines = Vec::from_iter((0..).zip(lines).map(|(seq, line)| Line { seq, ..line }.to_json()));
    let (line, flaw) = story.verify(&text(&lines)).unwrap_err();
    assert_eq!(line, lines.len() as u64, "{flaw}");
    flaw
}

fn two_aborted_rounds(story: &mut Story) -> Vec<Command> {
    let Event::StudyStarted { charter, settings, .. } = story.event("start").clone() else { unreachable!() };
    let operator = || Membership { role: Role::Operator, ..membership("operator") };
    let ids = std::cell::Cell::new(0);
    let operate = |operation| Command::Operate { id: ids.replace(ids.get() + 1), by: operator(), operation };
    let steer = |act| operate(Operation::Steer { study: name("sepsis"), act });
    let study = charter.body.digest();
    let decide = |round, decision| Command::Decide { term: 1, study, round, decision };
    let enrol = |memberships: Vec<_>| {
        Operation::Enrol(memberships.into_iter().map(|body| story.root.sign(body)).collect())
    };
    let boot_id = BootId { node: 1, nonce: 1 };
    vec![
        Command::Refuse {
            id: 0,
            refusals: vec![Refused {
                caller: None,
                round: None,
                reason: Refusal::UnknownCredential,
                count: 7,
            }],
        },
        Command::Join { boot_id, replaces: None },
        operate(enrol(["a", "b", "c", "d"].map(membership).into())),
        Command::StartStudy { by: operator(), charter, settings, bytes: 100, storing_nodes: vec![boot_id] },
        decide(1, Decision::Invite(names("a b c d"))),
        operate(Operation::Revoke(name("d"))),
        decide(1, Decision::Abort(AbortReason::TooFewKeys)),
        steer(Steering::Pause { at_version: 0 }),
        operate(enrol(vec![Membership { key: key("d2").public(), ..membership("d") }])),
        steer(Steering::Resume),
        decide(2, Decision::Invite(names("a b d"))),
        steer(Steering::AbortRound { round: 2 }),
    ]
}
