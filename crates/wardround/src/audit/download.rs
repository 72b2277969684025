use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::timeout;
use wardround_protocol::AuditQuery;
use wardround_protocol::client::Client;

const SILENCE: Duration = Duration::from_secs(10);
const MAX_LINE_BYTES: usize = 16 << 20;
const MAX_BREAKS_WITHOUT_A_LINE: u32 = 10;

/// Visits each line of the audit log, with its newline.
///
/// All replicas hold the same lines, so a broken download goes on at any of them.
pub async fn each_line(
    client: &Client,
    unsigned: bool,
    visit: &mut impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let (mut from, mut breaks) = (0, 0);
    loop {
        let mut download = client.retry(SILENCE, |node| node.audit(AuditQuery { from, unsigned })).await?;
        let mut line = Vec::new();
        while let Ok(Ok(piece)) = timeout(SILENCE, download.next()).await {
            let Some(piece) = piece else {
                ensure!(line.is_empty(), "the log ends in the middle of line {from}; try another --replica");
                return Ok(());
            };
            for part in piece.split_inclusive(|byte| *byte == b'\n') {
                line.extend_from_slice(part);
                ensure!(line.len() <= MAX_LINE_BYTES, "line {from} has no end; try another --replica");
                if line.ends_with(b"\n") {
                    visit(&line)?;
                    line.clear();
                    (from, breaks) = (from + 1, 0);
                }
            }
        }
        breaks += 1;
        ensure!(
            breaks < MAX_BREAKS_WITHOUT_A_LINE,
            "the download keeps breaking at line {from}; try another --replica"
        );
    }
}
