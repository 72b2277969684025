//! Costs that only a process itself can count.
//!
//! A fault may kill a child at any moment, so each keeps its counts in a file of its own, and the verdict adds them up.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use crate::folder::RunFolder;

#[derive(Clone, Copy)]
pub enum Tally {
    BytesBetweenNodes,
    ProvingMicroseconds,
}

/// What a process counts in the last this long of its life is lost.
const WRITING_GAP: Duration = Duration::from_millis(200);

impl Tally {
    /// Writes this process's count whenever it has changed. It returns only if it cannot.
    pub async fn keep(self, folder: &RunFolder) -> io::Result<()> {
        fs::create_dir_all(self.folder(folder))?;
        let file = File::create(self.folder(folder).join(format!("{:016x}", rand::random::<u64>())))?;
        let mut written = None;
        loop {
            let count = self.count();
            if written.replace(count) != Some(count) {
                file.write_all_at(format!("{count:20}\n").as_bytes(), 0)?;
            }
            tokio::time::sleep(WRITING_GAP).await;
        }
    }

    /// The sum over all processes, in millions. It is `None` if they ran on other machines.
    pub fn millions(self, folder: &RunFolder) -> Option<f64> {
        let files = fs::read_dir(self.folder(folder)).ok()?.flatten();
        let counts =
            files.filter_map(|file| fs::read_to_string(file.path()).ok()?.trim().parse::<u64>().ok());
        Some(counts.sum::<u64>() as f64 / 1e6)
    }

    fn count(self) -> u64 {
        match self {
            Self::BytesBetweenNodes => wardround_net::bytes_with_calling_nodes(),
            Self::ProvingMicroseconds => wardround_site::proving_time().as_micros() as u64,
        }
    }

    fn folder(self, run: &RunFolder) -> PathBuf {
        run.root.join(match self {
            Self::BytesBetweenNodes => "tallies/bytes-between-nodes",
            Self::ProvingMicroseconds => "tallies/proving-us",
        })
    }
}
