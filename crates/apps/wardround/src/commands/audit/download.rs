//! The audit log, for the commands that read it.

use std::fs::File;
use std::io::{BufWriter, Seek, Write};
use std::ops::ControlFlow::{Break, Continue};

use anyhow::Result;
use wardround_client::{Client, Error};
use wardround_protocol::{AuditQuery, Refusal};

/// Visits each line of the audit log, with its newline, and stops at the first error.
pub async fn each_line(
    client: &Client,
    unsigned: bool,
    visit: &mut impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let visit = |line: &[u8]| visit(line).map_or_else(Break, Continue);
    client.each_audit_line(AuditQuery { from: 0, unsigned }, visit).await?.break_value().map_or(Ok(()), Err)
}

/// The log up to its last checkpoint, in a temporary file.
pub async fn download(client: &Client) -> Result<File> {
    let mut out = BufWriter::new(tempfile::tempfile()?);
    each_line(client, false, &mut |line| Ok(out.write_all(line)?)).await?;
    let mut file = out.into_inner()?;
    file.rewind()?;
    Ok(file)
}

/// Settles on a node that is no older than what the kit has been shown.
pub async fn settle(client: &Client) -> Result<()> {
    match client.status().await {
        Ok(_) | Err(Error::Refused { reason: Refusal::NotInStudy, .. }) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
