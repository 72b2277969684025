//! The verifier accepts a true log and rejects every other, naming the line and the reason.

mod choosing;
mod deletions;
mod evidence;
mod forgeries;
mod inquests;
mod large_evidence;
mod ledger;
mod migrated;
mod old_log;
mod old_rules;
mod retries;
mod revisions;
mod rotation;
mod scale;
mod stored;
mod story;
mod studies;
mod tampering;
mod teams;
mod trainings;
mod weights;
mod withheld;
