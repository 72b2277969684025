//! The verifier must accept whatever the real ledger writes.

use wardround_identity::{Membership, Role, Time};
use wardround_ledger::{Authority, BootId, Command, Decision, Entry, Ledger, Refused};
use wardround_protocol::release::formats;
use wardround_protocol::{AbortReason, Event, Operation, Refusal, Steering};

use crate::story::*;

#[test]
fn the_ledgers_log_verifies_at_every_entry_though_the_nodes_clocks_disagree() {
    let mut story = Story::new();
    let (root, cluster) = (story.root.public(), story.root.cluster.clone());
    let authority = Authority { root, cluster_key: cluster.key, cluster_membership: cluster.membership };
    let (mut ledger, mut lines) = (Ledger::default(), Vec::new());
    let mut clocks = [Time(START + 500), Time(START), Time(START + 90)].into_iter().cycle();
    let command = Command::Found { format: formats().newest, replicas: [1].into(), aggregators: [].into() };
    ledger.apply(&authority, Entry { at: Time(START), command });
    for command in two_aborted_rounds(&mut story) {
        for command in [command, Command::Checkpoint] {
            lines.extend(ledger.apply(&authority, Entry { at: clocks.next().unwrap(), command }).lines);
        }
        assert_eq!(story.verify(&text(&lines)).err(), None);
    }
    let tally = story.verify(&text(&lines)).unwrap().tally;
    assert_eq!((tally.aborted, tally.refused), (2, 7));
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
