//! The rows of `status` on what an operator must keep up, so that nothing is lost.

use std::time::Duration;

use wardround_identity::{Role, Time};
use wardround_protocol::{RevokedInKit, Status};

pub fn suspended_rule(status: &Status) -> Option<String> {
    let text = "nothing since the restore, upgrade, forced start or power cut, which may have lost a later rule of the root; \
                give its latest to `wardround study keep` again";
    status.keep_rule_suspended.then(|| text.into())
}

pub fn backup(status: &Status, now: Time) -> Option<String> {
    let backup = status.backup?;
    let Some(taken_at) = backup.taken_at else {
        return Some("none yet; keep one current with `wardround cluster backup DIR --follow`".into());
    };
    let lacks = match backup.behind_since {
        None => "it lacks nothing".into(),
        Some(since) => format!("it lacks the changes of the last {}", in_minutes(now.since(since))),
    };
    Some(format!("at most {} old; {lacks}", in_minutes(now.since(taken_at))))
}

pub fn revoked_in_kits(status: &Status) -> Option<String> {
    let describe = |RevokedInKit { node, role, name }: &RevokedInKit| {
        let (effect, whom) = match role {
            Role::Node { id } => ("it still takes part", format!("{id} --role node")),
            Role::Site => ("it is refused", name.to_string()),
            role => ("it is refused", format!("{name} --role {role}")),
        };
        format!(
            "{name}, only by revoked.json in the kit of node {node}; {effect}. Repeat that with `wardround roster \
             revoke {whom}`"
        )
    };
    status.revoked_in_kits.iter().map(describe).reduce(|all, next| format!("{all}\n         {next}"))
}

/// It rounds up to whole minutes, so that `status --watch` does not show a change every second.
fn in_minutes(time: Duration) -> humantime::FormattedDuration {
    humantime::format_duration(Duration::from_secs(time.as_secs().div_ceil(60).max(1) * 60))
}
