//! The *founding ticket*, with which the first operator's first command founds an alliance's cluster.
//!
//! Nodes with empty folders wait for an operator's order, since they cannot tell a first start from missing volumes. Only
//! the root knows that an alliance is new. So a new root has one ticket, and moves it into the first operator's kit that it
//! issues. That kit gives the order by itself, and destroys the ticket as soon as a cluster answers.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Access, access};

use crate::files::Folder;
use crate::{KitError, Time};

const FILE: &str = "founding-ticket";
/// A ticket lapses, so that one in an early copy of a kit or of the root founds nothing years later.
const LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

pub struct FoundingTicket {
    dir: PathBuf,
    not_after: Time,
}

impl FoundingTicket {
    /// For the folder of a root that was made just now.
    pub fn create_in(dir: &Path, now: Time) -> Result<(), KitError> {
        write(Folder::at(dir).kept_by_the_writer(), now + LIFETIME)
    }

    /// The ticket in this folder, unless it has lapsed. One that could not be destroyed does not count either.
    pub fn find_in(dir: &Path, now: Time) -> Option<Self> {
        let not_after = Time(Folder::at(dir).read(FILE, str::parse).ok()?);
        (now <= not_after && access(dir, Access::WRITE_OK).is_ok())
            .then(|| Self { dir: dir.into(), not_after })
    }

    /// A crash between the two steps leaves no ticket, and never two.
    pub fn move_to(self, kit: &Path) -> Result<(), KitError> {
        self.destroy()?;
        write(Folder::at(kit), self.not_after)
    }

    pub fn destroy(&self) -> Result<(), KitError> {
        let folder = Folder::at(&self.dir);
        // Another command may have used the same kit meanwhile.
        folder.remove(FILE).or_else(|error| if folder.has(FILE) { Err(error) } else { Ok(()) })
    }
}

fn write(folder: Folder, not_after: Time) -> Result<(), KitError> {
    folder.write(FILE, &format!("{}\n", not_after.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_one_ticket_and_it_lapses_wherever_it_is() {
        let ([root, kit], now) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), Time(1_000));
        FoundingTicket::create_in(root.path(), now).unwrap();
        FoundingTicket::find_in(root.path(), now).unwrap().move_to(kit.path()).unwrap();
        assert!(FoundingTicket::find_in(root.path(), now).is_none());
        assert!(FoundingTicket::find_in(kit.path(), now + LIFETIME).is_some());
        assert!(FoundingTicket::find_in(kit.path(), now + 2 * LIFETIME).is_none());
    }
}
