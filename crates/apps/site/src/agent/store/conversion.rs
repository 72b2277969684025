//! Reads a copy of the memory that an earlier release stored.
//!
//! The upgrade of the cluster aborted the open round and ended all inquests, so the secrets for those are dropped. What
//! keeps the site from joining an old round again, or from uploading too often on one model, is kept. The other files of
//! a state folder and of a kit have not changed.

use wardround_identity::{Digest, codec};
use wardround_legacy::site as old;
use wardround_legacy_0_5::site as v0_5;
use wardround_protocol::Version;

use super::Owner;
use crate::machine::{Joined, Memory};

pub(super) fn decode_0_3(body: &[u8]) -> Option<(Owner, Memory)> {
    let (owner, memory): (_, old::Memory) = codec::decode(body).ok()?;
    Some(convert(owner, memory.joined, memory.uploads))
}

pub(super) fn decode_0_5(body: &[u8]) -> Option<(Owner, Memory)> {
    let (owner, memory): (_, v0_5::Memory) = codec::decode(body).ok()?;
    Some(convert(owner, memory.joined, memory.uploads))
}

fn convert(
    old::Owner { root, site, study }: old::Owner,
    joined: Option<old::Joined>,
    uploads: Option<(Digest, u32)>,
) -> (Owner, Memory) {
    let joined = joined.map(|old::Joined { round, base, invitation }| Joined {
        round,
        base: Version { number: base.number, hash: base.hash, bytes: base.bytes },
        invitation,
    });
    (Owner { root, site, study }, Memory::without_secrets(joined, uploads))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use wardround_disk::Disk;
    use wardround_faulty_disk::{forget, lose_power, open, open_failing};
    use wardround_identity::Kit;
    use wardround_protocol::release::STATE_FORMATS;
    use wardround_samples::unpack_alliance;

    use super::super::{COPY_BYTES, FILE, MemoryFile, body_of, charter_served_by, hash_of};
    use super::*;
    use crate::machine::Identity;

    #[test]
    fn an_old_state_folder_loses_its_secrets_and_nothing_else() {
        for_each_old_folder(|folder, me| {
            let others = || {
                let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
                let is_other =
                    |path: &Path| !path.ends_with(FILE) && !path.to_string_lossy().contains("/format-");
                Vec::from_iter(
                    paths.filter(|path| is_other(path)).map(|path| (fs::read(&path).unwrap(), path)),
                )
            };
            let (before, others_before) = (fs::read(folder.join(FILE)).unwrap(), others());
            let (old_fields, secrets) = read_old(&before);

            let disk = Disk::open(folder).unwrap();
            let (_, memory) = MemoryFile::open(&disk, me, charter_served_by(folder).unwrap()).unwrap();

            let fields = serde_json::to_value(memory).unwrap();
            assert!(!old_fields["joined"].is_null() && !old_fields["uploads"].is_null());
            assert_eq!(
                [&fields["joined"], &fields["uploads"]],
                [&old_fields["joined"], &old_fields["uploads"]]
            );
            let after = fs::read(folder.join(FILE)).unwrap();
            assert!(!secrets.is_empty());
            for secret in secrets {
                let is_in = |file: &[u8]| file.windows(secret.len()).any(|bytes| bytes == secret);
                assert!(is_in(&before) && !is_in(&after));
            }
            assert_eq!(disk.format(0).unwrap(), STATE_FORMATS.newest);
            assert!(others_before.iter().all(|file| others().contains(file)));
        });
    }

    /// The fields of an old file's first copy, and each of its secrets as it is stored.
    fn read_old(file: &[u8]) -> (serde_json::Value, Vec<Vec<u8>>) {
        let body = body_of(&file[32..]).unwrap();
        if is_of_0_3(file) {
            let (_, old): (old::Owner, old::Memory) = codec::decode(body).unwrap();
            (serde_json::to_value(&old).unwrap(), old.secrets().map(codec::encode).collect())
        } else {
            let (_, old): (old::Owner, v0_5::Memory) = codec::decode(body).unwrap();
            (serde_json::to_value(&old).unwrap(), old.secrets().map(codec::encode).collect())
        }
    }

    fn is_of_0_3(file: &[u8]) -> bool {
        file[..32] == *Digest::of(&file[32..COPY_BYTES]).as_bytes()
    }

    /// The old agent may have died in a write too, so either of its two copies may be torn.
    #[test]
    fn a_conversion_that_is_killed_at_any_write_is_finished_at_the_next_start() {
        for_each_old_folder(|old_folder, me| {
            let (study, whole) =
                (charter_served_by(old_folder).unwrap(), fs::read(old_folder.join(FILE)).unwrap());
            // A killed write gets as far as a quarter of the page. So the copy must use more than that, or none would tear.
            let mut copy = whole[..COPY_BYTES].to_vec();
            copy[COPY_BYTES / 3] = 1;
            let hash = if is_of_0_3(&whole) { Digest::of(&copy[32..]) } else { hash_of(&copy[32..], 3) };
            let whole = [hash.as_bytes(), &copy[32..]].concat().repeat(whole.len() / COPY_BYTES);
            let (_, expected) = MemoryFile::open(&Disk::open(old_folder).unwrap(), me, study).unwrap();
            let converted = fs::read(old_folder.join(FILE)).unwrap();
            let cases = [None, Some(0), Some(1)].into_iter().flat_map(|torn| [(torn, false), (torn, true)]);
            for (torn_copy, loses_power) in cases {
                for killed_at in 0.. {
                    let scratch = tempfile::tempdir().unwrap();
                    let (folder, mut file) = (scratch.path().join("state"), whole.clone());
                    torn_copy.into_iter().for_each(|copy| file[copy * COPY_BYTES + 100] ^= 1);
                    fs::create_dir(&folder).unwrap();
                    fs::write(folder.join(FILE), &file).unwrap();
                    fs::write(folder.join("format-1"), []).unwrap();

                    let first =
                        MemoryFile::open(&open_failing(&folder, killed_at..usize::MAX).unwrap(), me, study);
                    let has_finished = first.map(drop).is_ok();
                    if loses_power {
                        lose_power(&folder).unwrap();
                    }
                    let disk = open(&folder).unwrap();
                    let keeps_old_agents_out = disk.format(0).unwrap() == STATE_FORMATS.newest;
                    assert!(keeps_old_agents_out || disk.read(FILE).unwrap() == file);
                    let case = format!("{torn_copy:?}, {loses_power}, {killed_at}");
                    assert_eq!(MemoryFile::open(&disk, me, study).expect(&case).1, expected, "{case}");
                    assert!(disk.read(FILE).unwrap() == converted, "{case}");
                    forget(&folder).unwrap();
                    if has_finished {
                        assert!(killed_at > 4, "both copies are written and synced, after the mark");
                        break;
                    }
                }
            }
        });
    }

    /// The stored alliances were killed in mid-round. Site a had uploaded by then, and site c had not.
    fn for_each_old_folder(check: impl Fn(&Path, &Identity)) {
        for release in ["0.2.0", "0.3.0", "0.4.0", "0.5.0"] {
            let alliance = tempfile::tempdir().unwrap();
            unpack_alliance(release, alliance.path());
            for site in ["a", "c"] {
                let kit = Kit::load(alliance.path().join(site)).unwrap();
                let me = Identity { name: kit.name(), key: kit.key.clone(), root: kit.root };
                check(&alliance.path().join(format!("open-{site}.state")), &me);
            }
        }
    }
}
