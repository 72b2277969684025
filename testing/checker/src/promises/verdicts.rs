//! Every acceptance and refusal, and every act of the operator, is in the audit log; and the log invents no acceptance.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use crate::Run;
use crate::findings::{Findings, require};
use crate::log::Event;
use crate::record::{Exchange, Reply, Request};
use crate::rounds::{self, Rounds};

pub fn check(run: &Run, found: &mut Findings) {
    let (rounds, mut told) = (rounds::of(&run.log), BTreeMap::new());
    for (_, exchange) in run.exchanges() {
        match (&exchange.request, &exchange.reply) {
            (_, Reply::Accepted { receipt }) => require!(
                found,
                "verdicts.acceptance_logged",
                run.log.lines.get(receipt.seq()).is_some_and(|line| line.text == receipt.line),
                "node {} told {} of an acceptance that is not at line {}",
                exchange.node,
                exchange.party,
                receipt.seq()
            ),
            (_, Reply::Refused { reason, seq }) => {
                let so_far = *told.entry(*seq).and_modify(|count| *count += 1).or_insert(1);
                refusal_logged(run, exchange, reason, *seq, so_far, found);
                duplicate_is_final(run, exchange, reason, found);
                seq.iter().for_each(|seq| refusal_true(&rounds, exchange, reason, *seq, found));
            }
            (Request::Operate { operation }, Reply::Done) => operation_logged(run, operation, found),
            _ => {}
        }
    }
    really_sent(run, found);
}

/// `told` is how many refusals have named this line, this one included.
fn refusal_logged(
    run: &Run,
    exchange: &Exchange,
    given: &str,
    seq: Option<usize>,
    told: usize,
    found: &mut Findings,
) {
    let Exchange { party, node, request, .. } = exchange;
    let line = seq.and_then(|seq| run.log.lines.get(seq));
    let logged = match line.map(|line| &line.event) {
        Some(Event::Refused { round, site, reason, count }) => {
            let names_party = site.as_ref().map_or(given == "unknown_credential", |site| site == party);
            let names_study = line.is_some_and(|line| !line.is_of_another_study);
            let names_round =
                site.is_none() || request.upload().is_none_or(|upload| names_study && upload.round == *round);
            names_party && names_round && reason == given && told <= *count
        }
        _ => false,
    };
    require!(
        found,
        "verdicts.refusal_logged",
        logged,
        "node {node} refused {party} as {given} and named line {seq:?}, which does not record that"
    );
}

/// The log's order decides, so the lines above a refusal must bear its reason out.
fn refusal_true(rounds: &Rounds, exchange: &Exchange, reason: &str, seq: usize, found: &mut Findings) {
    let Some(upload) = exchange.request.upload() else { return };
    let Some(round) = rounds.get(&upload.round) else { return };
    let (party, number) = (exchange.party.as_str(), upload.round);
    let borne_out = match reason {
        "late" => round.closed().is_some_and(|closed| closed < seq),
        "not_invited" => !round.invited.contains(party),
        _ => true,
    };
    require!(
        found,
        "verdicts.refusal_true",
        borne_out,
        "line {seq} refuses {party} as {reason}, which it was not"
    );
    // Once a round has ended, a node may forget its acceptances.
    let contradicts = matches!(reason, "late" | "duplicate")
        && round.ends.iter().all(|end| seq < *end)
        && round.standing(seq).any(|standing| standing == upload);
    require!(
        found,
        "verdicts.one_verdict",
        !contradicts,
        "line {seq} refuses as {reason} the very bytes of {party} that round {number} had accepted"
    );
}

fn duplicate_is_final(run: &Run, exchange: &Exchange, reason: &str, found: &mut Findings) {
    let Some(upload) = exchange.request.upload().filter(|_| reason == "duplicate") else { return };
    require!(
        found,
        "verdicts.one_verdict",
        run.log.acceptances().all(|(_, acceptance)| acceptance.upload != *upload),
        "node {} refused as a duplicate bytes of {} that the log accepts",
        exchange.node,
        exchange.party
    );
}

fn operation_logged(run: &Run, operation: &Value, found: &mut Findings) {
    let events = || run.log.lines.iter().map(|line| &line.event);
    if let Some(name) = operation["Revoke"].as_str() {
        let logged = events().any(|event| matches!(event, Event::Revoked { site } if site == name));
        require!(found, "verdicts.roster_logged", logged, "{name} was revoked, but not in the log");
    }
    for given in operation["Enrol"].as_array().into_iter().flatten() {
        let logged = events().any(
            |event| matches!(event, Event::Enrolled { membership, .. } if given["signature"] == membership.signature),
        );
        require!(
            found,
            "verdicts.roster_logged",
            logged,
            "{} was enrolled, but not in the log",
            given["body"]["name"]
        );
    }
}

fn really_sent(run: &Run, found: &mut Findings) {
    let sent = run.sent().filter_map(|(_, party, request)| match request {
        Request::Upload { upload } if upload.site == party => Some(upload),
        _ => None,
    });
    let sent: BTreeSet<_> = sent.collect();
    for (line, acceptance) in run.log.acceptances() {
        require!(
            found,
            "verdicts.really_sent",
            sent.contains(&acceptance.upload),
            "line {} accepts bytes that {} never sent",
            line.seq,
            acceptance.upload.site
        );
    }
}
