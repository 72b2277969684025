//! Finding and mending damage while the node runs.

use std::io::{self, ErrorKind};

use super::index::{Index, Position};
use super::read::leads_to;
use super::{AuditStore, Damaged};
use crate::line::read_line;

/// The first place where the files are wrong.
#[derive(Clone, Debug)]
pub struct Damage(Position);

impl Damage {
    /// The first line to fetch from a peer.
    pub fn seq(&self) -> u64 {
        self.0.seq()
    }
}

impl AuditStore {
    /// Reads and checks the whole log. Appends and reads go on meanwhile.
    pub fn find_damage(&self) -> io::Result<Option<Damage>> {
        let (_reading, tip) = self.begin_reading();
        let sound = self.files.agreeing_until(&Position::default(), tip.seq())?;
        Ok(match sound.seq() {
            _ if sound == tip => None,
            // The lines and their records were replaced together, from a point that nothing here can tell.
            seq if seq == tip.seq() => Some(Damage(Position::default())),
            _ => Some(Damage(sound)),
        })
    }

    /// Mends the damage if it is only to a newline or to the index, which needs no peer. Says whether it was.
    pub fn repair_alone(&self, Damage(start): &Damage) -> io::Result<bool> {
        let (_reading, tip) = self.begin_reading();
        if self.files.mend_newline(start)? {
            return Ok(true);
        }
        let are_lines_sound = self.files.hash_lines(start, tip.seq())? == tip;
        if are_lines_sound {
            self.files.reindex(start, tip.seq())?;
            self.files.sync()?;
        }
        Ok(are_lines_sound)
    }

    /// Durably overwrites the log from the damage on with a peer's [`AuditStore::lines`]. More damage may follow, so
    /// look again.
    ///
    /// Nothing is written unless the lines are proved to belong under the root in memory, which is the
    /// ledger's. The proof uses a few hashes of later lines, or else those lines themselves. If both are damaged too, the
    /// error is `InvalidInput`, and more lines should be offered.
    pub fn repair(&self, Damage(start): &Damage, peer_lines: &[u8]) -> io::Result<()> {
        let (_reading, tip) = self.begin_reading();
        let (mut end, mut records) = (start.clone(), Vec::new());
        let (mut unread, mut line) = (peer_lines, Vec::new());
        while end.seq() < tip.seq() && read_line(&mut unread, &mut line)? {
            end.advance(&line, &mut records);
        }
        let repaired = Index { patch_from_seq: start.seq(), patch: &records, ..self.index() };
        let is_proven = || match leads_to(&repaired, end.seq(), &end.frontier.root(), &tip) {
            Ok(true) => Ok(true),
            Err(error) if !Damaged::caused(&error) => Err(error),
            _ => Ok(self.files.hash_lines(&end, tip.seq())? == tip),
        };
        if end == *start || !is_proven()? {
            let message = format!(
                "cannot prove that the audit lines offered from seq {} are right; fetch more, or ask another node",
                start.seq()
            );
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        self.files.write(start, &peer_lines[..(end.offset - start.offset) as usize], &records)?;
        self.files.sync()
    }
}
