//! Without a majority of replicas nothing is saved, accepted, refused or otherwise decided.

use std::collections::BTreeMap;

use super::versions;
use crate::Run;
use crate::findings::{Findings, require};
use crate::record::{Exchange, Reply, Request};

/// A fault is noted when it is ordered. On a busy machine a signal or a cut takes some milliseconds more to bite.
const TAKING_HOLD_US: u64 = 50_000;

/// A line that was proposed before an outage may have been decided before it too, and be seen only later. So the
/// violation is a line both proposed and seen within one outage.
pub fn check(run: &Run, found: &mut Findings) {
    let outages = run.faults.without_majority(&run.alliance, &run.cluster_config);
    let saved_at: BTreeMap<_, _> = run.log.saves().map(|(line, saved)| (saved.version, line.seq)).collect();
    for (at_us, exchange) in run.exchanges() {
        let Some(outage) = outages.iter().find(|outage| outage.contains(&at_us)) else { continue };
        let lines = lines_revealed(exchange, &saved_at).into_iter().filter_map(|seq| run.log.lines.get(seq));
        for line in lines {
            require!(
                found,
                "majority.nothing_decided",
                line.proposed_us() < outage.start + TAKING_HOLD_US,
                "with no majority up, node {} decided and showed {:.120}",
                exchange.node,
                line.text
            );
        }
    }
}

fn lines_revealed(exchange: &Exchange, saved_at: &BTreeMap<u64, usize>) -> Vec<usize> {
    match (&exchange.request, &exchange.reply) {
        (Request::Audit { from }, Reply::Lines { lines }) => (*from..).take(lines.len()).collect(),
        (_, Reply::Accepted { receipt }) => vec![receipt.seq()],
        (_, Reply::Refused { seq, .. }) => Vec::from_iter(*seq),
        _ => {
            Vec::from_iter(versions::shown(exchange).and_then(|(version, _)| saved_at.get(&version).copied()))
        }
    }
}
