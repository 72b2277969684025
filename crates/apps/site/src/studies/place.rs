//! Where a study's state lies.
//!
//! An agent for several studies gives each a subfolder with the study's name, which no revision of its charter changes.
//! A study that has a folder already, from an agent of its own or of an earlier release, keeps that one where it is. So
//! taking over moves nothing, and no crash can leave it half done.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Result;
use wardround_disk::Disk;
use wardround_identity::{Approval, Kit};
use wardround_protocol::Origin;

use super::listed_folders::{self, folder_of_run, folders_in};
use crate::agent::{has_served, has_worked_for, is_state_folder, stored_memory};

/// Holds the subfolders, if `--state` is itself one study's folder. A study's name could be that of one of its files.
const BESIDE_A_STUDY: &str = "studies";

/// The folder for this study, of an agent for all studies whose `--state` is `state`.
pub fn folder_for(state: &Path, approval: &Approval) -> Result<PathBuf> {
    let (kit, study) = (Kit::load(approval.kit())?, &approval.study);
    let [plain, beside] = subfolders(state, approval);
    let listed = listed_folders::last_used_for(approval.kit(), study)?;
    let known = [plain.clone(), beside.clone(), state.into()].into_iter().chain(listed.clone());
    let served = known.filter(|folder| has_served(folder, &kit, approval.charter));
    // Of two copies the one that got further counts, and otherwise the one in `state`.
    let found = served.rev().max_by_key(|folder| stored_memory(folder).and_then(|it| it.last_round()));
    // Earlier releases removed the memory on accepting a restore.
    let restored =
        listed.filter(|folder| !is_state_folder(folder) && has_worked_for(folder, approval.charter));
    let is_a_studys = Disk::look_at(state).has_format() || is_state_folder(state);
    Ok(found.or(restored).unwrap_or(if is_a_studys && !plain.is_dir() { beside } else { plain }))
}

/// The folder of an agent for this study alone. It is `state`, unless an agent for all studies has made the study one in there.
pub fn folder_of_single(state: &Path, approval: &Approval) -> Result<PathBuf> {
    let kit = Kit::load(approval.kit())?;
    let mut known = [state.into()].into_iter().chain(subfolders(state, approval));
    Ok(known.find(|folder| has_served(folder, &kit, approval.charter)).unwrap_or(state.into()))
}

/// `state` and every folder in it that could be a study's.
pub fn folders_under(state: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(state)?;
    let inside = folders_in(state).chain(folders_in(&state.join(BESIDE_A_STUDY)));
    let mut folders = Vec::from_iter(inside.chain([state.into()]));
    folders.sort();
    Ok(folders)
}

/// Finds the folders in which this site has worked for an earlier study. They are only read.
pub fn earlier_folders(kit_dir: PathBuf, kit: Kit, state: PathBuf) -> impl Fn(&Origin) -> Vec<PathBuf> {
    move |origin| {
        let listed = listed_folders::all_on_disk(&kit_dir).unwrap_or_default();
        // A read-only kit lists nothing, and its hospital keeps all state folders in one.
        let near =
            state.parent().into_iter().flat_map(folders_in).chain(folders_under(&state).unwrap_or_default());
        listed.into_iter().chain(near).filter(|folder| has_served(folder, &kit, origin.charter)).collect()
    }
}

fn subfolders(state: &Path, approval: &Approval) -> [PathBuf; 2] {
    [state, &state.join(BESIDE_A_STUDY)].map(|parent| folder_of_run(parent, &approval.study))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use wardround_faulty_disk::{forget, lose_power, open_failing};
    use wardround_identity::Approvals;

    use super::super::listed_folders::StateFolder;
    use super::*;
    use crate::agent::store::MemoryFile;
    use crate::machine::Identity;

    /// Where an old folder lies, and under which name the kit has listed it.
    const LAYOUTS: [(&str, &str); 4] =
        [("state", "state"), ("state/open", "state/open"), ("other", "other"), ("renamed", "state")];

    fn files_of(folder: &Path) -> BTreeMap<String, Vec<u8>> {
        let disk = Disk::look_at(folder);
        let names =
            disk.list().unwrap().into_iter().filter(|it| it != "memory" && !it.starts_with("format-"));
        names.map(|name| (name.clone(), disk.read(&name).unwrap())).collect()
    }

    /// Its only writes are a line of the kit's list, which may be torn, and the conversion of the memory.
    #[test]
    fn the_folder_of_every_release_is_taken_over_whole_although_any_write_may_be_the_last() {
        for release in ["0.2.0", "0.3.0", "0.4.0", "0.5.0"] {
            let alliance = tempfile::tempdir().unwrap();
            wardround_samples::unpack_alliance(release, alliance.path());
            let (kit_dir, stored) = (alliance.path().join("a"), alliance.path().join("open-a.state"));
            let (kit, list) = (Kit::load(&kit_dir).unwrap(), kit_dir.join("state-folders.jsonl"));
            let approval = Approvals::in_kit(&kit_dir).choose(Some(&"open".parse().unwrap())).unwrap();
            let me = Identity { name: kit.name(), key: kit.key.clone(), root: kit.root };
            let (files, round) = (files_of(&stored), stored_memory(&stored).unwrap().last_round());
            assert!(round.is_some() && files.keys().any(|name| name.starts_with("local-")));
            for (place, listed_as) in LAYOUTS {
                for killed_at in 0.. {
                    let scratch = tempfile::tempdir().unwrap();
                    let home = scratch.path().canonicalize().unwrap();
                    let [state, folder, listed] = ["state", place, listed_as].map(|it| home.join(it));
                    fs::create_dir_all(&listed).unwrap();
                    for file in fs::read_dir(&stored).unwrap().map(Result::unwrap) {
                        fs::copy(file.path(), listed.join(file.file_name())).unwrap();
                    }
                    let line = serde_json::to_string(
                        &StateFolder::new(approval.study.clone(), listed.clone()).unwrap(),
                    )
                    .unwrap();
                    fs::write(&list, format!("{line}\n{}", &line[..line.len().min(9 * killed_at + 1) - 1]))
                        .unwrap();
                    fs::rename(listed, &folder).unwrap();

                    let case = format!("{release}, {place}, {killed_at}");
                    assert_eq!(folder_for(&state, &approval).unwrap(), folder, "{case}");
                    let disk = open_failing(&folder, killed_at..usize::MAX);
                    let has_finished =
                        disk.is_ok_and(|disk| MemoryFile::open(&disk, &me, approval.charter).is_ok());
                    lose_power(&folder).and_then(|()| forget(&folder)).unwrap();

                    assert_eq!(folder_for(&state, &approval).unwrap(), folder, "{case}");
                    let (_, memory) =
                        MemoryFile::open(&Disk::open(&folder).unwrap(), &me, approval.charter).unwrap();
                    assert!(memory.last_round() == round && files_of(&folder) == files, "{case}");
                    if has_finished {
                        break;
                    }
                }
            }
        }
    }
}
