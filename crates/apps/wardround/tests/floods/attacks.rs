//! Many callers, each of which repeats one bad request at one node as fast as it is answered.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use wardround_client::{Error, Node};
use wardround_identity::{Digest, Kit, Name, Role, Root, Signed, SigningKey, Terms};
use wardround_local::LocalAlliance;
use wardround_net::reqwest::Body;
use wardround_protocol::{Charter, Cursor, Keys, ModelQuery, Poll, Refusal, SiteMessage, Upload, route};
use wardround_secagg::Secrets;

/// How often each caller was given each verdict. Strangers have no name.
pub type Told = BTreeMap<(Option<Name>, Refusal), u64>;

pub struct Flood {
    callers: JoinSet<()>,
    told: watch::Sender<Told>,
}

#[derive(Clone, Copy)]
enum Attack {
    EndlessBody,
    BytePerSecond,
    Noise,
    EveryRound,
    /// Keys that only the log can refuse.
    ForgedKeys,
    ForgedKeysAndHangUp,
    LongPoll,
    UnreadDownload,
}

#[derive(Clone)]
struct Caller {
    study: Digest,
    kit: Kit,
    name: Option<Name>,
    node: Node,
    http: wardround_net::Client,
}

use Attack::*;

const ATTACKS: [Attack; 8] = [
    EndlessBody,
    BytePerSecond,
    Noise,
    EveryRound,
    ForgedKeys,
    ForgedKeysAndHangUp,
    LongPoll,
    UnreadDownload,
];
/// At each node. A member has just under its share of connections, so that it does not push out its own attacks.
const CALLERS_OF_EACH: usize = 6;
const SILENT_SOCKETS: usize = 200;
const PAUSE: Duration = Duration::from_millis(20);

impl Flood {
    pub fn start(alliance: &LocalAlliance, members: &[Kit]) -> Self {
        wardround_net::raise_open_file_limit();
        let mut flood = Self { callers: JoinSet::new(), told: watch::Sender::default() };
        let foreign = Root::generate(alliance.root.nodes.clone());
        let mut stranger = foreign.kit(members[0].name(), Role::Site, &Terms::default());
        stranger.root = alliance.root.public();
        let charter: Signed<Charter> =
            serde_json::from_slice(&std::fs::read(alliance.charter_file()).unwrap()).unwrap();
        let study = charter.body.digest();
        flood.add(study, &stranger, None);
        members.iter().for_each(|kit| flood.add(study, kit, Some(kit.name())));
        for address in alliance.replicas.iter().flat_map(|replica| [replica.listen; SILENT_SOCKETS]) {
            flood.callers.spawn(async move {
                while let Ok(mut socket) = TcpStream::connect(address).await {
                    _ = socket.read_u8().await;
                }
            });
        }
        flood
    }

    pub async fn until_told(&self, reasons: &[Refusal]) {
        let has_all =
            |told: &Told| reasons.iter().all(|reason| told.keys().any(|(_, given)| given == reason));
        self.told.subscribe().wait_for(has_all).await.unwrap();
    }

    pub async fn stop(mut self) -> Told {
        self.callers.shutdown().await;
        self.told.send_replace(Told::new())
    }

    fn add(&mut self, study: Digest, kit: &Kit, name: Option<Name>) {
        for node in Node::all(kit) {
            let caller = Caller {
                study,
                kit: kit.clone(),
                name: name.clone(),
                node,
                http: wardround_net::client(kit, None),
            };
            for attack in ATTACKS.repeat(CALLERS_OF_EACH) {
                self.callers.spawn(caller.clone().repeat(attack, self.told.clone()));
            }
        }
    }
}

impl Caller {
    async fn repeat(self, attack: Attack, told: watch::Sender<Told>) {
        for turn in 0.. {
            if let Err(Error::Refused { reason, .. }) = self.attack(attack, turn).await {
                told.send_modify(|told| *told.entry((self.name.clone(), reason)).or_default() += 1);
            }
            sleep(PAUSE).await;
        }
    }

    async fn attack(&self, attack: Attack, turn: u64) -> Result<(), Error> {
        let (node, hash) = (&self.node, Digest::of(b""));
        let pieces = |bytes| stream::repeat_with(move || io::Result::Ok(vec![0; bytes]));
        let slowly = async |piece| sleep(Duration::from_secs(1)).map(|()| piece).await;
        match attack {
            EndlessBody => self.post(Body::wrap_stream(pieces(64 << 10))).await,
            BytePerSecond => self.post(Body::wrap_stream(pieces(1).then(slowly))).await,
            Noise => self.post(vec![255; 100].into()).await,
            EveryRound => {
                let upload = Upload {
                    study: self.study,
                    round: 100 + turn,
                    site: self.kit.name(),
                    context: hash,
                    hash,
                };
                node.offer(&self.kit.key.sign(upload)).await.map(drop)
            }
            ForgedKeys => node.send(&self.forged_keys().await?).await,
            ForgedKeysAndHangUp => {
                let keys = self.forged_keys().await?;
                timeout(Duration::from_millis(2), node.send(&keys)).await.unwrap_or(Ok(()))
            }
            LongPoll => {
                let after = Cursor { round: u64::MAX, ..Cursor::default() };
                node.poll(&Poll { study: self.study, after, hold_ms: u32::MAX, ..Poll::default() })
                    .await
                    .map(drop)
            }
            UnreadDownload => {
                let _unread = node.model(ModelQuery { version: 0, offset: 0, compact: false }).await?;
                std::future::pending().await
            }
        }
    }

    async fn post(&self, body: Body) -> Result<(), Error> {
        self.node
            .start(self.http.post(format!("{}{}", self.node.url(), route::MESSAGE)).body(body))
            .await
            .map(drop)
    }

    /// Only the log checks the signature, so each of these costs an entry.
    async fn forged_keys(&self) -> Result<SiteMessage, Error> {
        let (round, share_key) = (self.node.status().await?.round, Secrets::from_seed([0; 32]).share_key());
        let keys = Keys { study: self.study, round, site: self.kit.name(), share_key };
        Ok(SiteMessage::Keys(SigningKey::from_seed([1; 32]).sign(keys)))
    }
}
