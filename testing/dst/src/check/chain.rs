//! Versions advance one at a time, each from the one before, and nobody is shown one that was not saved.

use std::collections::BTreeMap;

use wardround_identity::Digest;
use wardround_protocol::{Event, Line};

use super::{Finding, ensure};
use crate::env::Env;

pub fn check(env: &Env) -> Finding {
    let mut hashes = BTreeMap::from([(0, env.cast.charter.body.first_model)]);
    for event in env.history.events() {
        let (&newest, &newest_hash) = hashes.last_key_value().expect("it begins with version 0");
        match event {
            Event::Saved { version, hash, parent, .. } => {
                ensure!(*version == newest + 1, "version {version} follows {newest}");
                ensure!(newest_hash == *parent, "version {version} has another parent");
                let is_a_file = env.history.files.get(hash).is_some_and(|bytes| Digest::of(bytes) == *hash);
                ensure!(is_a_file, "version {version} names no file that was made");
                hashes.insert(*version, *hash);
            }
            Event::Restored { version, from_version, hash, .. } => {
                ensure!(*version == newest + 1, "version {version} follows {newest}");
                ensure!(
                    hashes.get(from_version) == Some(hash),
                    "version {version} is no copy of {from_version}"
                );
                hashes.insert(*version, *hash);
            }
            Event::VersionsLost { after, version } => {
                ensure!(*after == newest && *version > newest, "version {newest} goes on as {version}");
                hashes.insert(*version, newest_hash);
            }
            Event::Invited { round, .. } => {
                let bases = env.history.study.rounds.get(round).into_iter().flat_map(|round| &round.bases);
                for base in bases {
                    let is_newest = (base.number, base.hash) == (newest, newest_hash);
                    ensure!(is_newest, "a site in round {round} was shown {base:?}, which is not the newest");
                }
            }
            _ => {}
        }
    }
    for &(number, served, lines) in &env.history.study.downloads {
        let saves_it = |line: &Line| matches!(line.event, Event::Saved { version, hash, .. } | Event::Restored { version, hash, .. } if (version, hash) == (number, served));
        ensure!(
            env.history.lines[..lines].iter().any(saves_it),
            "version {number} was served before it was saved"
        );
    }
    Ok(())
}
