//! An update is sent again only within its *training*, which is the attempts at one version that the log gives one number.
//!
//! Two sums on one model must not differ by one site's second training. So once a seal has counted a site, every later
//! seal of that training has the same update from it. The trainers' own record says which update a site had.

use std::collections::BTreeMap;

use crate::Run;
use crate::findings::{Findings, require};
use crate::log::Event;
use crate::record::Fact;

const MOST_SEALS: usize = 4;

/// One call of a site's trainer.
#[derive(Clone, Copy, PartialEq)]
struct Call {
    at_us: u64,
    round: u64,
    version: u64,
}

/// The training of the round under way.
#[derive(Default)]
struct Training<'a> {
    number: u64,
    base_version: u64,
    seals: usize,
    sealed: BTreeMap<&'a str, Call>,
}

pub fn check(run: &Run, found: &mut Findings) {
    let (calls, mut training) = (calls_behind_uploads(run), Training::default());
    for line in &run.log.lines {
        let seq = line.seq;
        match &line.event {
            Event::Invited { round, base_version, training: None, .. } => {
                training = Training { number: *round, base_version: *base_version, ..Training::default() };
            }
            Event::Invited { base_version, training: Some(number), .. } => {
                let goes_on = (*number, *base_version) == (training.number, training.base_version);
                require!(
                    found,
                    "again.same_inputs",
                    goes_on,
                    "line {seq} goes on with a training that is over"
                );
            }
            Event::Revised { .. } | Event::Saved(_) => training = Training::default(),
            Event::Sealed { round, sites } => {
                training.seals += 1;
                let is_allowed = training.seals <= MOST_SEALS;
                require!(found, "again.four_seals", is_allowed, "line {seq} seals a training once too often");
                for site in sites {
                    let Some(&call) = calls.get(&(*round, site.as_str())) else { continue };
                    let is_its_own = call.round >= training.number && call.version == training.base_version;
                    require!(
                        found,
                        "again.own_training",
                        is_its_own,
                        "line {seq} has an older update of {site}"
                    );
                    let is_same = *training.sealed.entry(site).or_insert(call) == call;
                    require!(found, "again.same_update", is_same, "line {seq} has a second update of {site}");
                }
            }
            _ => {}
        }
    }
}

/// By round and site, the last call that had begun when the site first offered an upload.
fn calls_behind_uploads(run: &Run) -> BTreeMap<(u64, &str), Call> {
    let (mut newest, mut calls) = (BTreeMap::new(), BTreeMap::new());
    for entry in &run.record {
        match &entry.fact {
            Fact::BeganTraining { site, round, version } => {
                newest.insert(site, Call { at_us: entry.at_us, round: *round, version: *version });
            }
            Fact::Sent { party, request } => {
                let own = request.upload().filter(|it| !run.hostile.may_have_forged(party, it, entry.at_us));
                if let Some((upload, call)) = own.zip(newest.get(party)) {
                    calls.entry((upload.round, party.as_str())).or_insert(*call);
                }
            }
            _ => {}
        }
    }
    calls
}
