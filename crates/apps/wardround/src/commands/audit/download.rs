//! The audit log, for the commands that read it.

use std::ops::ControlFlow::{Break, Continue};

use anyhow::Result;
use wardround_client::Client;
use wardround_protocol::AuditQuery;

/// Visits each line of the audit log, with its newline, and stops at the first error.
pub async fn each_line(
    client: &Client,
    unsigned: bool,
    visit: &mut impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let visit = |line: &[u8]| visit(line).map_or_else(Break, Continue);
    client.each_audit_line(AuditQuery { from: 0, unsigned }, visit).await?.break_value().map_or(Ok(()), Err)
}
