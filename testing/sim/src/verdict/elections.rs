//! The changes of leader that no injected fault explains.

use std::collections::BTreeSet;

use super::timeline::{Outage, Timeline};
use crate::record::{Entry, Fact};
use crate::scenario::Scenario;

/// For how many of the declared round trips a fault that has ended can still cause an election. Nodes have to start
/// again or to notice, and the operator has to see the result.
const AFTERMATH_ROUND_TRIPS: u32 = 100;

/// A fault explains a change if it is on the old leader, if with others it takes the majority, or if it restarts a node,
/// since a leader gives up its term when a replica that it counted on restarts. So does replacing the old leader.
pub fn unexplained(scenario: &Scenario, timeline: &Timeline, record: &[Entry]) -> usize {
    let aftermath_us = (scenario.declared.round_trip.get() * AFTERMATH_ROUND_TRIPS).as_micros() as u64;
    let (mut leader, mut replaced, mut count) = (None, Vec::new(), 0);
    for Entry { at_us, fact } in record {
        match *fact {
            Fact::Replacing { old, .. } => replaced.push(old),
            Fact::Elected { node, .. } => {
                let Some(old) = leader.replace(node).filter(|old| *old != node) else { continue };
                let is_recent = |outage: &&Outage| {
                    (outage.from_us..outage.until_us.saturating_add(aftermath_us)).contains(at_us)
                };
                let faults: Vec<_> =
                    timeline.faults.iter().filter(is_recent).map(|outage| outage.fault).collect();
                let hit = BTreeSet::from_iter(faults.iter().flat_map(|fault| fault.nodes.iter().copied()));
                let is_explained = replaced.contains(&old)
                    || hit.contains(&old)
                    || hit.len() as u64 > (scenario.study.replicas - 1) / 2
                    || faults.iter().any(|fault| fault.action.stops_process());
                count += usize::from(!is_explained);
            }
            _ => {}
        }
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Fault;
    use crate::scenario::FaultAction;

    #[test]
    fn a_fault_explains_the_end_of_its_own_nodes_lead_and_only_for_a_while() {
        let scenario = r#"
            study = { enrolled = 4, quorum = 4, rounds = 1, replicas = 3 }
            model = { tensors = [{ name = "w", shape = [5], dist = "normal", scale = 0.01 }] }"#;
        let scenario = Scenario::parse(scenario).unwrap();
        let count = |hit, elected_at_s: u64| {
            let facts = [
                (0, Fact::Elected { node: 1, term: 1 }),
                (10, Fact::Fault(Fault::by_hand(FaultAction::HangDisk, vec![hit]))),
                (20, Fact::Healed { fault: 0 }),
                (elected_at_s, Fact::Elected { node: 3, term: 2 }),
            ];
            let record = facts.map(|(at_s, fact)| Entry { at_us: at_s * 1_000_000, fact });
            unexplained(&scenario, &Timeline::of(&record), &record)
        };
        assert_eq!([count(1, 21), count(2, 21), count(1, 60)], [0, 1, 1]);
    }
}
