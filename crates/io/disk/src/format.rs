//! The mark that says which format a folder is in. It is an empty file's name, such as `format-8`, so it has no bytes to rot.

use std::io;

use crate::Disk;

const PREFIX: &str = "format-";

impl Disk {
    /// The folder's format. A folder that has no mark yet gets `if_new`.
    pub fn format(&self, if_new: u32) -> io::Result<u32> {
        match self.marks()?.into_iter().max() {
            Some(format) => Ok(format),
            None => self.raise_format(if_new).map(|()| if_new),
        }
    }

    /// Whether the folder is there, and has a mark.
    pub fn has_format(&self) -> bool {
        self.marks().is_ok_and(|marks| !marks.is_empty())
    }

    /// Durably marks the folder with this format, unless it has a higher one. Call it before anything is written in
    /// that format. A crash may leave two marks, and then the higher one counts.
    pub fn raise_format(&self, format: u32) -> io::Result<()> {
        let marks = self.marks()?;
        if marks.iter().all(|&mark| mark < format) {
            self.write_atomically(&format!("{PREFIX}{format}"), &[])?;
            marks.iter().try_for_each(|mark| self.remove(&format!("{PREFIX}{mark}")))?;
        }
        Ok(())
    }

    fn marks(&self) -> io::Result<Vec<u32>> {
        Ok(self.list()?.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).collect())
    }
}
