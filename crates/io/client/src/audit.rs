//! The audit log, a line at a time.

use std::ops::ControlFlow;

use tokio::time::timeout;

use crate::{Client, Error};
use wardround_protocol::{AuditQuery, Line};

const MAX_BREAKS_WITHOUT_A_LINE: u32 = 10;

impl Client {
    /// Visits each line, with its newline, until the log ends or `visit` breaks off.
    ///
    /// All replicas hold the same lines, so a broken download goes on at any of them.
    pub async fn each_audit_line<B>(
        &self,
        mut query: AuditQuery,
        mut visit: impl FnMut(&[u8]) -> ControlFlow<B>,
    ) -> Result<ControlFlow<B>, Error> {
        let trouble = |what, seq| Error::Unavailable(format!("{what} line {seq}; try another --replica"));
        let silence = 2 * self.timing().silence();
        let mut breaks = 0;
        while breaks < MAX_BREAKS_WITHOUT_A_LINE {
            let mut download = self.retry(silence, |node| node.audit(query)).await?;
            let mut line = Vec::new();
            while let Ok(Ok(piece)) = timeout(silence, download.next()).await {
                let piece = match piece {
                    Some(piece) => piece,
                    None if line.is_empty() => return Ok(ControlFlow::Continue(())),
                    None => return Err(trouble("the log ends in the middle of", query.from)),
                };
                for part in piece.split_inclusive(|byte| *byte == b'\n') {
                    line.extend_from_slice(part);
                    if line.len() > Line::MAX_BYTES {
                        return Err(trouble("there is no end to", query.from));
                    }
                    if line.ends_with(b"\n") {
                        if let ControlFlow::Break(result) = visit(&line) {
                            return Ok(ControlFlow::Break(result));
                        }
                        line.clear();
                        (query.from, breaks) = (query.from + 1, 0);
                    }
                }
            }
            breaks += 1;
        }
        Err(trouble("the download keeps breaking at", query.from))
    }
}
