//! A new study's state, for as long as another study's trainer can still reach its folder.
//!
//! That trainer is started again, with the folder hidden, only once its task is done. The kit is hidden from it already.
//! So the new study begins in a folder inside the kit, and moves to its own between two rounds. The folder in the kit is
//! the one that counts until it has the mark that all of it was copied.

use std::io;
use std::path::{Path, PathBuf};

use wardround_disk::Disk;
use wardround_identity::Name;

use crate::agent::{erase_round_secrets, memory_on};

const PREFIX: &str = "state-of-";
const COPIED: &str = "copied";
const PIECE_BYTES: u64 = 1 << 20;

pub fn folder(kit: &Path, study: &Name) -> PathBuf {
    kit.join(format!("{PREFIX}{study}"))
}

/// Whether this folder in the kit holds the study's state.
pub fn is_in_use(folder: &Path) -> bool {
    Disk::look_at(folder).list().is_ok_and(|files| is_state(&files))
}

/// Moves the state to the study's own folder, or finishes a move that a crash has interrupted. It leaves `from` empty.
pub fn move_out(from: &Disk, to: &Disk) -> io::Result<()> {
    let files = from.list()?;
    if is_state(&files) {
        let last_round = |disk| memory_on(disk).and_then(|memory| memory.last_round());
        if last_round(to) > last_round(from) {
            return Err(io::Error::other(format!(
                "{} is older than {}, as in a kit that was put back from a copy; delete the older one",
                from.path().display(),
                to.path().display()
            )));
        }
        files.iter().try_for_each(|name| copy(name, from, to))?;
        from.write_atomically(COPIED, &[])?;
    }
    erase_round_secrets(from)?;
    from.list()?.iter().filter(|name| *name != COPIED).try_for_each(|name| from.remove(name))?;
    from.sync_dir()?;
    from.remove(COPIED)?;
    from.sync_dir()
}

/// The folder is empty if a crash came just before its removal.
fn is_state(files: &[String]) -> bool {
    !files.is_empty() && files.iter().all(|name| name != COPIED)
}

fn copy(name: &str, from: &Disk, to: &Disk) -> io::Result<()> {
    let file = from.open_file(name)?;
    let bytes = file.len()?;
    let piece = |offset: u64| {
        let mut piece = vec![0; PIECE_BYTES.min(bytes - offset) as usize];
        file.read_at(offset, &mut piece).map(|()| piece)
    };
    to.write_pieces_atomically(name, (0..bytes).step_by(PIECE_BYTES as usize).map(piece))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use wardround_faulty_disk::{forget, lose_power, open_failing};

    use super::*;

    fn contents(folder: &Path) -> BTreeMap<String, Vec<u8>> {
        let disk = Disk::open(folder).unwrap();
        disk.list().unwrap().into_iter().map(|name| (name.clone(), disk.read(&name).unwrap())).collect()
    }

    #[test]
    fn a_power_cut_at_any_write_of_the_move_leaves_the_whole_state_in_the_folder_that_counts() {
        let files = [("format-3", 0), ("local-1.safetensors", PIECE_BYTES + 7), ("receipts.jsonl", 90)];
        let files =
            BTreeMap::from(files.map(|(name, bytes)| (name.to_owned(), vec![bytes as u8; bytes as usize])));
        for failing_side in 0..2 {
            for killed_at in 0.. {
                let scratch = tempfile::tempdir().unwrap();
                let folders = ["interim", "own"].map(|name| scratch.path().join(name));
                let [from, to] = &folders;
                let disk = Disk::open(from).unwrap();
                files.iter().for_each(|(name, bytes)| disk.write_atomically(name, bytes).unwrap());
                drop((disk, Disk::open(to)));
                let open = |side: usize| {
                    open_failing(
                        &folders[side],
                        if side == failing_side { killed_at..usize::MAX } else { 0..0 },
                    )
                };
                let has_moved = open(0).and_then(|from| move_out(&from, &open(1)?)).is_ok();
                folders.iter().for_each(|folder| _ = lose_power(folder).and_then(|()| forget(folder)));

                drop(Disk::open(from));
                assert!(
                    contents(if is_in_use(from) { from } else { to }) == files,
                    "{failing_side}, {killed_at}"
                );
                move_out(&Disk::open(from).unwrap(), &Disk::open(to).unwrap()).unwrap();
                assert!(contents(from).is_empty());
                assert!(contents(to) == files, "{failing_side}, {killed_at}");
                if has_moved {
                    assert!(killed_at > 3);
                    break;
                }
            }
        }
    }
}
