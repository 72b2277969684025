//! Readers: each read goes to the next replica, whether or not it is cut off.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use wardround_client::{Error, Node};
use wardround_identity::{Digest, Kit, Name};
use wardround_protocol::{ModelQuery, Refusal};

use crate::record::{Recorder, Reply, Request};
use crate::runner::stage::Stage;
use crate::world::seconds;

/// A frozen replica costs a reader this long.
const TIMEOUT: Duration = Duration::from_secs(2);

/// Records every answer as it came. Like any reader, it fetches only versions above the highest that it holds.
pub async fn read(stage: Arc<Stage>, kit: Kit, first_node: usize, saw_a_save: watch::Sender<()>) {
    let (name, recorder) = (kit.name(), &stage.recorder);
    let replicas = Vec::from_iter(Node::all(&kit).into_iter().map(|node| node.about(stage.name().clone())));
    let mut held = 0;
    for node in replicas.iter().cycle().skip(first_node) {
        sleep(seconds(stage.world.scenario.readers.poll_s)).await;
        let exchange = recorder.begin(&name, node.id(), Request::Version { number: None });
        let Ok(newest) = timeout(TIMEOUT, node.version(None)).await else { continue };
        exchange.end(&newest, |version| Reply::Version { version: *version });
        renew_if_expired(&kit, node, &newest).await;
        if let Some(newest) = newest.ok().flatten().filter(|newest| newest.number > held) {
            saw_a_save.send_replace(());
            if fetch(recorder, &name, node, newest.number, |_| {}).await.is_ok() {
                held = newest.number;
            }
        }
    }
}

/// Keeps asking one replica for the version after its newest, which it must not serve until that is saved.
///
/// The first byte would already be too much, so the rest is not downloaded.
pub async fn pry(stage: Arc<Stage>, kit: Kit, replica: usize) {
    let (name, recorder, node) =
        (kit.name(), &stage.recorder, &Node::all(&kit).swap_remove(replica).about(stage.name().clone()));
    let mut version = 1;
    loop {
        sleep(seconds(stage.world.scenario.readers.poll_s)).await;
        let exchange = recorder.begin(&name, node.id(), Request::Model { version, offset: 0 });
        let Ok(answer) =
            timeout(TIMEOUT, node.model(ModelQuery { version, offset: 0, compact: false })).await
        else {
            continue;
        };
        let answer = exchange.end_with(answer, |_| Reply::Model { hash: None }).map(drop);
        renew_if_expired(&kit, node, &answer).await;
        if answer.is_ok() {
            version += 1;
            let exchange = recorder.begin(&name, node.id(), Request::Version { number: None });
            if let Ok(newest) = timeout(TIMEOUT, node.version(None)).await {
                exchange.end(&newest, |version| Reply::Version { version: *version });
            }
        }
    }
}

/// Downloads a version from one node, and records the hash of what came.
pub async fn fetch(
    recorder: &Recorder,
    party: &Name,
    node: &Node,
    version: u64,
    mut take: impl FnMut(&[u8]),
) -> Result<Digest, Error> {
    let mut exchange = recorder.begin(party, node.id(), Request::Model { version, offset: 0 });
    let silent = |_| Error::Unavailable("the node went silent".into());
    let download = async {
        let mut download = timeout(TIMEOUT, node.model(ModelQuery { version, offset: 0, compact: false }))
            .await
            .map_err(silent)??;
        let mut hasher = blake3::Hasher::new();
        while let Some(piece) = timeout(TIMEOUT, download.next()).await.map_err(silent)?? {
            exchange.exchange.down_bytes += piece.len() as u64;
            hasher.update(&piece);
            take(&piece);
        }
        Ok(Digest::from(hasher.finalize()))
    };
    let hash = download.await;
    exchange.end(&hash, |hash| Reply::Model { hash: Some(*hash) });
    hash
}

/// A rotation of the cluster key ends every certificate. If this attempt fails, the next refusal brings another.
async fn renew_if_expired<T>(kit: &Kit, node: &Node, answer: &Result<T, Error>) {
    if let Err(Error::Refused { reason: Refusal::CertificateExpired, .. }) = answer
        && let Ok(Ok(certificate)) = timeout(TIMEOUT, node.renew()).await
    {
        _ = kit.renewed(certificate);
    }
}
