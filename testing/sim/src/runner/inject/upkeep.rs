//! The operator's work on the cluster. The study and its faults go on meanwhile.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use wardround_coordinator::backup::Snapshot;
use wardround_identity::Root;
use wardround_protocol::{AllianceEvent, AuditQuery, Checkpoint, Event, Line, NodeChange, Operation};

use crate::record::Fact;
use crate::runner::processes::cluster::Cluster;
use crate::runner::stage::Stage;
use crate::scenario::UpkeepAction;

pub struct Upkeep {
    stage: Arc<Stage>,
    cluster: Arc<Cluster>,
    /// The cluster takes one change at a time, so each action waits for those before it. The root counts the rotations.
    turn: Arc<Mutex<Root>>,
    actions: JoinSet<anyhow::Result<()>>,
}

const ONE_REQUEST: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(100);

impl Upkeep {
    pub fn new(stage: Arc<Stage>, cluster: Arc<Cluster>) -> Self {
        let turn = Arc::new(Mutex::new(stage.root.clone()));
        Self { stage, cluster, turn, actions: JoinSet::new() }
    }

    pub fn begin(&mut self, action: UpkeepAction, newest_version: u64) {
        let (stage, cluster, turn) = (self.stage.clone(), self.cluster.clone(), self.turn.clone());
        self.actions.spawn(async move {
            let mut root = turn.lock().await;
            let done = match action {
                UpkeepAction::Replace { node } => replace(&stage, &cluster, node).await,
                UpkeepAction::Backup => back_up(&stage).await,
                UpkeepAction::Archive => archive(&stage, newest_version).await,
                UpkeepAction::RotateKey => rotate_key(&stage, &mut root).await,
            };
            done.inspect(|()| tracing::info!("{action:?} is done"))
                .with_context(|| format!("{action:?} failed"))
        });
    }

    pub async fn finish(&mut self, limit: Duration) -> anyhow::Result<()> {
        while let Some(done) = timeout(limit, self.actions.join_next()).await.context("upkeep stalled")? {
            done??;
        }
        Ok(())
    }
}

async fn replace(stage: &Stage, cluster: &Cluster, old: u64) -> anyhow::Result<()> {
    let newcomer = cluster.start_newcomer().await?;
    let new = newcomer.id;
    stage.recorder.note(Fact::Replacing { old, new });
    stage.operate(Operation::ChangeNodes(NodeChange { add: Some(newcomer), remove: Some(old) })).await?;
    while !stage.operator.cluster().await?.cluster_config.removed.contains(&old) {
        sleep(PAUSE).await;
    }
    stage.recorder.note(Fact::Replaced { old });
    cluster.retire(old).await;
    Ok(())
}

/// The rest of a backup is versions and audit lines, which are fetched as anyone fetches them.
async fn back_up(stage: &Stage) -> anyhow::Result<()> {
    let fetching = stage.operator.retry(ONE_REQUEST, |node| async {
        let (mut download, mut pieces) = (node.backup(rand::random()).await?, Vec::new());
        while let Some(piece) = download.next().await? {
            pieces.push(Ok(piece));
        }
        Ok(pieces)
    });
    let snapshot =
        Snapshot::receive(Box::pin(futures::stream::iter(fetching.await?)), |_, _, _| Ok(())).await?;
    let versions = snapshot.versions();
    for stage in stage.all() {
        let newest =
            *versions.get(stage.name()).and_then(|all| all.last()).context("the backup lacks a study")?;
        stage.recorder.note(Fact::BackedUp { audit_lines: snapshot.audit_lines(), newest });
    }
    Ok(())
}

/// The nodes that are yet to join get a copy too, since their kits were made at the start.
async fn rotate_key(stage: &Stage, root: &mut Root) -> anyhow::Result<()> {
    let removed = stage.operator.cluster().await?.cluster_config.removed;
    let nodes =
        stage.wiring.with_newcomers().into_iter().map(|node| node.id).filter(|id| !removed.contains(id));
    let anchor = last_checkpoint(stage).await?.into();
    stage.operate(Operation::RotateKey(Box::new(root.rotate(nodes, anchor)))).await?;
    Ok(())
}

async fn last_checkpoint(stage: &Stage) -> anyhow::Result<Checkpoint> {
    let mut last = None;
    let visit = |line: &[u8]| {
        if let Ok(Line { event: Event::Alliance(AllianceEvent::Checkpoint { checkpoint, .. }), .. }) =
            serde_json::from_slice(line)
        {
            last = Some(checkpoint.body);
        }
        ControlFlow::<()>::Continue(())
    };
    _ = stage.operator.each_audit_line(AuditQuery { from: 0, unsigned: false }, visit).await?;
    last.context("the audit log has no checkpoint")
}

async fn archive(stage: &Stage, before: u64) -> anyhow::Result<()> {
    while stage.operator.retry(ONE_REQUEST, |node| node.archive(before)).await? < before {}
    Ok(())
}
