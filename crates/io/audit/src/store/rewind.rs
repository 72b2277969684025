//! Bringing the store level with a snapshot of the ledger.

use std::io;

use wardround_merkle::{Frontier, Subtrees};

use super::index::Position;
use super::{AuditStore, Damaged};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Rewound {
    /// The store durably holds the snapshot's lines and no others.
    Complete,
    /// The store holds `from_seq` lines, which is too few. Append some or all of the rest from a peer, and
    /// rewind again.
    Fetch { from_seq: u64 },
}

impl AuditStore {
    /// Keeps exactly the lines that a snapshot covers, or says which are missing. Call it at every start, with
    /// the empty frontier if there is no snapshot, and on installing one. It may be repeated at any point.
    ///
    /// What follows a damaged line stays on disk and counts again once that line is fetched, so nodes that are
    /// damaged in different places can mend each other. Lines that are cut off are set aside: see
    /// [`Self::review_set_aside`].
    pub fn rewind(&self, snapshot: &Frontier) -> io::Result<Rewound> {
        let _no_readers = self.reading.write();
        let mut tip = self.tip();
        let size = snapshot.size();
        let known = if tip.seq() < size { tip.clone() } else { self.locate(snapshot)?.unwrap_or_default() };
        *tip = self.files.sound_until(&known, size)?;
        if self.files.hash_lines(&tip, size)?.frontier == *snapshot {
            // Any disagreement was the index's fault, and that needs no peer.
            *tip = self.files.reindex(&tip, size)?;
            self.cut(&tip)?;
            self.files.sync()?;
            return Ok(Rewound::Complete);
        }
        if tip.seq() == size {
            // Sound lines with the wrong root are another log's, from a point that nothing here can tell.
            *tip = Position::default();
            self.cut(&tip)?;
        }
        Ok(Rewound::Fetch { from_seq: tip.seq() })
    }

    /// Finds the snapshot's end by the index, to spare reading the whole log again.
    fn locate(&self, snapshot: &Frontier) -> io::Result<Option<Position>> {
        let Some(last) = snapshot.size().checked_sub(1) else { return Ok(None) };
        let by_index = || -> io::Result<Position> {
            let offset = self.index().line_offset(last)?;
            let mut end = Position { frontier: self.index().frontier_at(last)?, offset };
            end.advance(&self.checked_line(last)?, &mut Vec::new());
            Ok(end)
        };
        match by_index() {
            Err(error) if Damaged::caused(&error) => Ok(None),
            end => Ok(Some(end?).filter(|end| end.frontier == *snapshot)),
        }
    }
}
