//! No site or node here lies but a script's liar. Anyone else who is caught at it shows a bug: a wrong sum, for one,
//! looks like garbage.

use wardround_protocol::{AbortReason, Event, Refusal};

use super::{Finding, ensure};
use crate::env::Env;
use crate::plan::Lie;

pub fn check(env: &Env) -> Finding {
    if let Some((site, lie)) = env.history.accusations.first() {
        return Err(format!("site-{site} says that the coordinator lied: {lie}"));
    }
    for event in env.history.events() {
        let accuses = matches!(
            event,
            Event::Aborted { reason: AbortReason::Garbage | AbortReason::BadShares, .. }
                | Event::Convicted { .. }
                | Event::AggregatorBarred { .. }
                | Event::InquestClosed { node_at_fault: true, .. }
                | Event::Refused {
                    reason: Refusal::BadSignature
                        | Refusal::Malformed
                        | Refusal::WrongSender
                        | Refusal::WrongContext
                        | Refusal::FalseProof,
                    ..
                }
        );
        let was_provoked = match event {
            Event::Refused { site: Some(site), reason: Refusal::FalseProof, .. } => {
                env.is_liar(site) && env.plan.lie == Some(Lie::FalseProof)
            }
            Event::Refused { site: Some(site), reason, .. } => {
                env.history.provoked.contains(&(site.clone(), *reason))
            }
            Event::Convicted { site, .. } => env.is_liar(site),
            Event::Aborted { round, reason: AbortReason::Garbage, .. } => counted_garbage(*round, env),
            Event::AggregatorBarred { node, false_sum: true, .. } => {
                env.aggregator_faults.liar == Some(*node)
            }
            // It could not be asked, about a row that somebody did spoil.
            Event::AggregatorBarred { round, .. } => counted_garbage(*round, env),
            _ => false,
        };
        ensure!(!accuses || was_provoked, "the log blames honest sites: {event:?}");
    }
    Ok(())
}

fn counted_garbage(number: u64, env: &Env) -> bool {
    let counts_the_liar = |event: &Event| matches!(event, Event::Sealed { round, sites } if *round == number && sites.iter().any(|site| env.is_liar(site)));
    let bars_the_liar = |event: &Event| {
        matches!(*event, Event::AggregatorBarred { round, node, .. }
            if round == number && env.aggregator_faults.liar == Some(node))
    };
    env.plan.lie.is_some_and(Lie::is_in_uploads) && env.history.events().any(counts_the_liar)
        || env.history.events().any(bars_the_liar)
}
