//! No agent and no node here lies, so whoever is caught at it shows a bug: a wrong sum, for one, looks like garbage.

use wardround_protocol::{AbortReason, Event, Refusal};

use super::{Finding, ensure};
use crate::env::Env;

pub fn check(env: &Env) -> Finding {
    if let Some((site, lie)) = env.history.accusations.first() {
        return Err(format!("site-{site} says that the coordinator lied: {lie}"));
    }
    for event in env.history.events() {
        let accuses = matches!(
            event,
            Event::Aborted { reason: AbortReason::Garbage | AbortReason::BadShares, .. }
                | Event::Convicted { .. }
                | Event::Refused {
                    reason: Refusal::BadSignature
                        | Refusal::Malformed
                        | Refusal::WrongSender
                        | Refusal::WrongContext,
                    ..
                }
        );
        let was_provoked = matches!(event, Event::Refused { site: Some(site), reason, .. }
            if env.history.provoked.contains(&(site.clone(), *reason)));
        ensure!(!accuses || was_provoked, "the log blames honest sites: {event:?}");
    }
    Ok(())
}
