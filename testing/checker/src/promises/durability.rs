//! A saved model survives: when the faults are over, every replica serves every version's very bytes.

use std::collections::BTreeSet;

use crate::Run;
use crate::findings::{Findings, require};
use crate::record::{Reply, Request};

pub fn check(run: &Run, found: &mut Findings) {
    let healed_us = run.faults.all_healed_us();
    let served = run.exchanges().filter_map(|(_, exchange)| match (&exchange.request, &exchange.reply) {
        (Request::Model { version, .. }, Reply::Model { hash: Some(hash) })
            if exchange.sent_us >= healed_us =>
        {
            Some((exchange.node, *version, hash))
        }
        _ => None,
    });
    let served: BTreeSet<_> = served.collect();
    for (_, saved) in run.log.saves() {
        for node in run.cluster_config.last_replicas() {
            require!(
                found,
                "durability.served",
                served.contains(&(node, saved.version, &saved.hash)),
                "after healing, node {node} did not serve version {}",
                saved.version
            );
        }
    }
}
