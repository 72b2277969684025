//! After the faults have healed, every replica must give the same audit log and every saved model.

use std::fs;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep, timeout_at};
use wardround_audit::Evidence;
use wardround_client::Node;
use wardround_protocol::AuditQuery;

use super::lookout::{renew_if_expired, whole_audit};
use super::readers::fetch;
use crate::runner::stage::Stage;

const PAUSE: Duration = Duration::from_millis(200);

/// Writes each node's export, even if they never come to agree.
pub async fn export_audits(stage: &Stage, members: &[u64], deadline: Instant) -> anyhow::Result<()> {
    let nodes = nodes_among(stage, members);
    loop {
        let export = async |node| {
            timeout_at(deadline, whole_audit(node, AuditQuery { from: 0, unsigned: false })).await
        };
        let exports: Vec<_> =
            join_all(nodes.iter().map(export)).await.into_iter().map(|export| export.ok()?.ok()).collect();
        for (node, export) in nodes.iter().zip(&exports) {
            export.iter().try_for_each(|export| fs::write(stage.folder.audit(node.id()), export))?;
        }
        if let Some(agreed) =
            exports[0].as_ref().filter(|_| exports.iter().all(|export| *export == exports[0]))
        {
            let verified = wardround_audit::verify(&agreed[..], &stage.root.public(), &Evidence::default());
            return verified.map(drop).context("the audit log does not verify");
        }
        if Instant::now() + PAUSE >= deadline {
            let lengths: Vec<_> = exports.iter().map(|export| export.as_ref().map(Vec::len)).collect();
            bail!(
                "after healing, the nodes do not all export the same audit log; its length by node: {lengths:?}"
            );
        }
        sleep(PAUSE).await;
    }
}

/// Fetches each version from each replica, for the record, and keeps one copy.
pub async fn fetch_models(
    stage: &Stage,
    members: &[u64],
    newest: u64,
    timeout: Duration,
) -> anyhow::Result<()> {
    let mut replicas = nodes_among(stage, members);
    replicas.retain(|node| stage.replicas().iter().any(|replica| replica.id == node.id()));
    for version in 1..=newest {
        let deadline = Instant::now() + timeout;
        let copies =
            try_join_all(replicas.iter().map(|node| fetch_model(stage, node, version, deadline))).await?;
        fs::write(stage.folder.model(version), &copies[0])?;
        if copies.iter().any(|copy| *copy != copies[0]) {
            bail!("the replicas serve different bytes for version {version}");
        }
    }
    Ok(())
}

fn nodes_among(stage: &Stage, members: &[u64]) -> Vec<Node> {
    stage.operator.nodes().into_iter().filter(|node| members.contains(&node.id())).cloned().collect()
}

async fn fetch_model(stage: &Stage, node: &Node, version: u64, deadline: Instant) -> anyhow::Result<Vec<u8>> {
    loop {
        let mut bytes = Vec::new();
        let fetched =
            fetch(&stage.recorder, &stage.operator_name, node, version, |piece| bytes.extend(piece)).await;
        if fetched.is_ok() || Instant::now() >= deadline {
            let context = || format!("after healing, node {} does not serve version {version}", node.id());
            return fetched.map(|_| bytes).with_context(context);
        }
        renew_if_expired(stage, &fetched).await;
        sleep(PAUSE).await;
    }
}
