//! Versions advance one at a time, each from the one before, and nobody is shown one that was not saved.

use wardround_identity::Digest;
use wardround_protocol::{Event, Line};

use super::{Finding, ensure};
use crate::env::Env;

pub fn check(env: &Env) -> Finding {
    let mut hashes = vec![env.cast.charter.body.first_model];
    for event in env.history.events() {
        match event {
            Event::Saved { version, hash, parent, .. } => {
                ensure!(*version == hashes.len() as u64, "version {version} follows {}", hashes.len() - 1);
                ensure!(hashes.last() == Some(parent), "version {version} has another parent");
                let is_a_file = env.history.files.get(hash).is_some_and(|bytes| Digest::of(bytes) == *hash);
                ensure!(is_a_file, "version {version} names no file that was made");
                hashes.push(*hash);
            }
            Event::Invited { round, .. } => {
                let bases = env.history.study.rounds.get(round).into_iter().flat_map(|round| &round.bases);
                for base in bases {
                    let is_newest =
                        base.number + 1 == hashes.len() as u64 && hashes.last() == Some(&base.hash);
                    ensure!(is_newest, "a site in round {round} was shown {base:?}, which is not the newest");
                }
            }
            _ => {}
        }
    }
    for &(number, served, lines) in &env.history.study.downloads {
        let saves_it = |line: &Line| matches!(line.event, Event::Saved { version, hash, .. } if (version, hash) == (number, served));
        ensure!(
            env.history.lines[..lines].iter().any(saves_it),
            "version {number} was served before it was saved"
        );
    }
    Ok(())
}
