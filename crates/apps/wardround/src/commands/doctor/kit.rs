//! What the kit shows without a network.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use wardround_identity::{Kit, KitError, Membership, RENEWAL_NOTICE, Time};

use super::Finding;

const EXTEND: &str =
    "A site repeats `wardround enrol request` in this folder. Anyone else asks the alliance for a new kit.";

pub fn load(dir: &Path) -> (Option<Kit>, Vec<Finding>) {
    match Kit::load(dir) {
        Ok(kit) => (Some(kit), Vec::new()),
        Err(_) if dir.join(KEY).exists() && !dir.join("certificate.pem").exists() => {
            let fix = "Send the request to the alliance, and give its answer to `wardround enrol accept`.";
            (None, vec![Finding::problem("kit_incomplete", "the kit has a key, but no admission", fix)])
        }
        Err(error @ KitError::Damaged { .. }) => {
            (None, vec![Finding::problem("kit_unusable", error, "Mend or replace the file that is named.")])
        }
        Err(error) => {
            let fix = "Point --kit at the whole folder, as the user who owns it.";
            (None, vec![Finding::problem("kit_unusable", error, fix)])
        }
    }
}

pub fn check(kit: &Kit, dir: &Path) -> Vec<Finding> {
    [membership(&kit.membership().body)].into_iter().chain(exposed_key(dir)).collect()
}

const KEY: &str = "identity.key";

fn membership(Membership { name, role, not_after, .. }: &Membership) -> Finding {
    match not_after.since(Time::now()) {
        Duration::ZERO => {
            Finding::problem("kit_ended", format!("{name}'s membership ended at {not_after}"), EXTEND)
        }
        left if left < RENEWAL_NOTICE => {
            Finding::warning("kit_ending", format!("{name}'s membership ends at {not_after}"), EXTEND)
        }
        _ => Finding::ok("kit_ok", format!("{name} ({role}) is a member until {not_after}")),
    }
}

fn exposed_key(dir: &Path) -> Option<Finding> {
    let path = dir.join(KEY);
    let is_exposed = fs::metadata(&path).ok()?.permissions().mode() & 0o077 != 0;
    let fix = "Run `chmod 600` on it. If anyone may have copied it, ask the operator to revoke it.";
    is_exposed
        .then(|| Finding::warning("kit_key_exposed", format!("other users can read {}", path.display()), fix))
}
