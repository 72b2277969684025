//! Whether more answers to the present stage of a small round are worth waiting for.

use std::collections::BTreeSet;

use wardround_identity::Name;
use wardround_protocol::RoundId;

use crate::log::LogView;
use crate::peers::presence::Presence;

/// Whether this node should go on holding these sites' answers. It must not hold any for longer than one round trip.
pub fn awaits_more_than(log: &LogView, presence: &Presence, round: RoundId, held: &BTreeSet<&Name>) -> bool {
    let leads = log.raft_status().borrow().is_leader;
    let (online, ledger) = (presence.online(Some(round.study)), log.ledger());
    let is_online = |site: &Name| {
        ledger.roster().get(site).is_some_and(|it| online.get(it.number as usize) == Some(&true))
    };
    leads && ledger.open_round(round).is_some_and(|it| it.is_small() && it.awaits_more_than(held, is_online))
}
