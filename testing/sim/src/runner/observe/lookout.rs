//! The operator's view: every node's status, and the audit log as it grows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use wardround_client::{Error, Node};
use wardround_identity::Name;
use wardround_protocol::{AuditQuery, Line, Refusal, Status};

use crate::record::{Fact, Reply, Request};
use crate::runner::stage::Stage;

/// Each node is asked by a task of its own, so a frozen one delays nothing.
pub struct Lookout {
    view: Arc<Mutex<View>>,
    hurry: watch::Sender<()>,
    _tasks: JoinSet<()>,
}

#[derive(Default)]
struct View {
    /// Of the nodes that answered the last time they were asked.
    statuses: BTreeMap<u64, Status>,
    lines_seen: u64,
    /// The latest term whose leader is in the record.
    term: u64,
}

struct Watcher {
    stage: Arc<Stage>,
    node: Node,
    view: Arc<Mutex<View>>,
    /// By study.
    lines: BTreeMap<Name, mpsc::UnboundedSender<Line>>,
}

const SHORTEST_GAP: Duration = Duration::from_millis(2);
const LONGEST_GAP: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(5);

impl Lookout {
    /// Each audit line about a study comes out of that study's channel once, in order.
    pub fn start(stage: &Arc<Stage>) -> (Self, Vec<mpsc::UnboundedReceiver<Line>>) {
        let (view, hurry, mut tasks) =
            (Arc::<Mutex<View>>::default(), watch::Sender::new(()), JoinSet::new());
        let (lines, heard): (Vec<_>, _) = stage.all().map(|_| mpsc::unbounded_channel()).unzip();
        let lines: BTreeMap<_, _> = stage.all().map(|stage| stage.name().clone()).zip(lines).collect();
        for node in stage.operator.nodes() {
            let watcher = Watcher {
                stage: stage.clone(),
                node: node.clone(),
                view: view.clone(),
                lines: lines.clone(),
            };
            tasks.spawn(watcher.run(hurry.subscribe()));
        }
        (Self { view, hurry, _tasks: tasks }, heard)
    }

    /// Says that something has happened, so the nodes should be asked now.
    pub fn hurry(&self) {
        self.hurry.send_replace(());
    }

    pub fn hurrier(&self) -> watch::Sender<()> {
        self.hurry.clone()
    }

    /// The one node among these that says it leads and hears from a majority.
    pub fn leader(&self, among: &[u64]) -> Option<u64> {
        let statuses = self.statuses(among).into_iter().flatten();
        let leaders = statuses.filter(|status| status.in_touch && status.leader == Some(status.node));
        <[Status; 1]>::try_from(leaders.collect::<Vec<_>>()).ok().map(|[leader]| leader.node)
    }

    /// The leader's status, if all these nodes follow it, have `version` and have not stepped aside.
    pub fn agreement(&self, leader: u64, nodes: &[u64], version: u64) -> Option<Status> {
        let agrees =
            |status: &Status| status.in_touch && status.leader == Some(leader) && status.version >= version;
        let works = |status: &Status| status.sick_nodes.iter().all(|sick| sick.node != status.node);
        let all_agree = self
            .statuses(nodes)
            .iter()
            .all(|status| status.as_ref().is_some_and(|it| agrees(it) && works(it)));
        self.statuses(&[leader]).pop()?.filter(|status| all_agree && agrees(status))
    }

    fn statuses(&self, nodes: &[u64]) -> Vec<Option<Status>> {
        let view = self.view.lock();
        nodes.iter().map(|id| view.statuses.get(id).cloned()).collect()
    }
}

impl Watcher {
    async fn run(self, mut hurry: watch::Receiver<()>) {
        let mut gap = LONGEST_GAP;
        loop {
            let _ = timeout(TIMEOUT, self.read_new_lines()).await;
            let status = timeout(TIMEOUT, self.node.status()).await;
            if let Ok(status) = &status {
                renew_if_expired(&self.stage, status).await;
            }
            match status {
                Ok(Ok(status)) => self.note(status),
                _ => _ = self.view.lock().statuses.remove(&self.node.id()),
            }
            gap = if timeout(gap, hurry.changed()).await.is_ok() {
                SHORTEST_GAP
            } else {
                LONGEST_GAP.min(2 * gap)
            };
        }
    }

    fn note(&self, status: Status) {
        let mut view = self.view.lock();
        if let Some(node) = status.leader.filter(|_| status.term > view.term) {
            view.term = status.term;
            self.stage.recorder.note(Fact::Elected { node, term: status.term });
        }
        for sick in &status.sick_nodes {
            if !view
                .statuses
                .values()
                .flat_map(|other| &other.sick_nodes)
                .any(|known| known.node == sick.node)
            {
                self.stage.recorder.note(Fact::SteppedAside(sick.clone()));
            }
        }
        view.statuses.insert(self.node.id(), status);
    }

    async fn read_new_lines(&self) -> Result<(), Error> {
        let from = self.view.lock().lines_seen;
        let bytes = whole_audit(&self.node, AuditQuery { from, unsigned: true }).await?;
        let texts: Vec<_> = String::from_utf8_lossy(&bytes).lines().map(String::from).collect();
        let mut view = self.view.lock();
        let before = view.lines_seen;
        for line in texts.iter().map_while(|text| serde_json::from_str::<Line>(text).ok()) {
            if line.seq == view.lines_seen {
                view.lines_seen += 1;
                if let Some(lines) = line.study.as_ref().and_then(|study| self.lines.get(study)) {
                    let _ = lines.send(line);
                }
            }
        }
        if view.lines_seen > before {
            let exchange =
                self.stage.recorder.begin(&self.stage.operator_name, self.node.id(), Request::Audit { from });
            exchange.end(&Ok(()), |()| Reply::Lines { lines: texts });
        }
        Ok(())
    }
}

/// A rotation of the cluster key ends every certificate, and wrong clocks issue wrongly dated ones. The operator's client
/// renews its own when it is refused, which a request to one node does not. If this fails, the next refusal tries again.
pub async fn renew_if_expired<T>(stage: &Stage, answer: &Result<T, Error>) {
    if let Err(Error::Refused { reason: Refusal::CertificateExpired, .. }) = answer {
        let _ = timeout(TIMEOUT, stage.operator.cluster()).await;
    }
}

pub async fn whole_audit(node: &Node, query: AuditQuery) -> Result<Vec<u8>, Error> {
    let (mut download, mut bytes) = (node.audit(query).await?, Vec::new());
    while let Some(piece) = download.next().await? {
        bytes.extend_from_slice(&piece);
    }
    Ok(bytes)
}
