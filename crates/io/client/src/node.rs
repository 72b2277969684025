//! One attempt at one node.
//!
//! Most requests have no time limit here, since callers know how long they can wait. The *patient* ones may take any
//! time, as they move whole models. They fail once the node has been silent for too long.

mod patient;

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, iter};

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout};
use wardround_identity::{Certificate, Digest, Kit, Name, NodeAddress, Signed, SigningKey, codec};
use wardround_merkle::Hash;
use wardround_net::reqwest::{Body, RequestBuilder, Response, StatusCode};

use crate::Error;
use wardround_model::Stored;
use wardround_protocol::code::Code;
use wardround_protocol::{
    Act, AuditQuery, Charter, ClusterConfig, ClusterStatus, CodeQuery, ConsistencyQuery, Health,
    ListedVersion, MessageQuery, ModelQuery, NewStudy, Offer, OfferQuery, Operation, Order, OrderQuery,
    PADDING_BYTES, PADDING_HEADER, Poll, Problem, Progress, Recovery, Settings, SiteEvents, SiteMessage,
    SiteStatus, SpeedTest, Status, StatusQuery, Steering, StudyQuery, Timing, Upload, UploadQuery, Version,
    VersionQuery, route,
};

/// Bounds what a lying node can make a client hold. The largest honest reply holds the site events of a huge cohort.
const MAX_REPLY_BYTES: usize = 64 << 20;

#[derive(Clone)]
pub struct Node {
    address: NodeAddress,
    http: wardround_net::Client,
    /// Signs an operator's acts and a site's withdrawals.
    key: Arc<SigningKey>,
    about: StudyQuery,
    status_query: StatusQuery,
    timing: Timing,
    /// When a poll was last padded.
    padded_at: Arc<Mutex<Instant>>,
}

/// A long reply, read piece by piece.
pub struct Download {
    node: Node,
    response: Response,
    /// The first piece, if it has been read already.
    first: Option<Bytes>,
    /// The longest wait for a piece, in the reply to a patient request.
    silence: Option<Duration>,
}

impl Node {
    /// One for each address in the kit. Any node of the alliance may answer there, as behind a load balancer.
    pub fn all(kit: &Kit) -> Vec<Self> {
        let http = wardround_net::client(kit, None);
        kit.nodes.iter().map(|address| Self::new(kit, address, http.clone())).collect()
    }

    /// Like [`Self::all`], but each keeps to one node even if the kit has a single address, which may be a balancer's.
    pub fn distinct(kit: &Kit) -> Vec<Self> {
        let [address] = &kit.nodes[..] else { return Self::all(kit) };
        wardround_net::lanes(kit).map(|http| Self::new(kit, address, http)).into()
    }

    fn new(kit: &Kit, address: &NodeAddress, http: wardround_net::Client) -> Self {
        let (timing, padded_at) = (Timing::of(kit), Arc::new(Mutex::new(Instant::now())));
        Self {
            address: address.clone(),
            http,
            key: kit.key.clone().into(),
            about: StudyQuery::default(),
            status_query: StatusQuery::default(),
            timing,
            padded_at,
        }
    }

    /// Has requests for models, versions, the status, the round, the sites and archiving name this study.
    pub fn about(self, study: Name) -> Self {
        Self { about: StudyQuery { study: Some(study) }, ..self }
    }

    /// Has requests for the status and the studies fail, unless the node can make sure that its answer is current.
    pub fn through_a_majority(self) -> Self {
        Self { status_query: StatusQuery { current: true }, ..self }
    }

    pub fn connections(&self) -> &wardround_net::Client {
        &self.http
    }

    /// Another node, by the same connections.
    pub fn beside(&self, address: NodeAddress) -> Self {
        Self { address, ..self.clone() }
    }

    pub fn id(&self) -> u64 {
        self.address.id
    }

    pub fn url(&self) -> &str {
        self.address.url.trim_end_matches('/')
    }

    pub async fn poll(&self, poll: &Poll) -> Result<SiteEvents, Error> {
        self.poll_with_heartbeats(poll, || {}).await
    }

    /// A busy node may hold the poll for longer than it asks. It then sends a heartbeat after each [`Poll::hold_ms`].
    pub async fn poll_with_heartbeats(
        &self,
        poll: &Poll,
        on_heartbeat: impl Fn(),
    ) -> Result<SiteEvents, Error> {
        let mut request = self.http.post(self.at(route::POLL)).body(codec::encode(poll));
        if self.takes_turn_to_pad() || poll.hold_ms == 0 {
            request = request.header(PADDING_HEADER, "-".repeat(PADDING_BYTES));
        }
        let mut reply = self.start(request).await?;
        while let Some(piece) = reply.next().await? {
            // A heartbeat is the encoding of `None`, which is a zero. The site events follow as `Some`.
            let Some(start) = piece.iter().position(|&byte| byte != 0) else {
                on_heartbeat();
                continue;
            };
            let bytes = reply.rest_after(piece[start..].to_vec()).await?;
            let site_events: Option<_> = codec::decode(&bytes).map_err(|error| self.unavailable(error))?;
            return site_events.ok_or_else(|| self.unavailable("the reply has no site events"));
        }
        Err(self.unavailable("it broke the poll off"))
    }

    /// Padding costs a thin link something, so beside the probes, which ask for no hold, only some polls have it.
    fn takes_turn_to_pad(&self) -> bool {
        let mut padded_at = self.padded_at.lock();
        let is_due = padded_at.elapsed() >= self.timing.delayed_answer();
        if is_due {
            *padded_at = Instant::now();
        }
        is_due
    }

    /// Succeeds once the log has the message, or if it came too late to matter.
    pub async fn send(&self, message: &SiteMessage) -> Result<(), Error> {
        let signature = match message {
            SiteMessage::Withdraw(withdrawal) => Some(self.key.sign(withdrawal.clone()).signature),
            _ => None,
        };
        let request = self.http.post(self.at(route::MESSAGE)).query(&MessageQuery { signature });
        self.start(request.body(codec::encode(message))).await?.whole().await.map(drop)
    }

    pub async fn offer(&self, upload: &Signed<Upload>) -> Result<Offer, Error> {
        self.offer_with(upload, OfferQuery::default()).await
    }

    pub async fn offer_with(&self, upload: &Signed<Upload>, hints: OfferQuery) -> Result<Offer, Error> {
        let request = self.http.post(self.at(route::OFFER)).query(&hints).body(codec::encode(upload));
        codec::decode(&self.start(request).await?.whole().await?).map_err(|error| self.unavailable(error))
    }

    /// Sends the rest of the upload that was just offered here, and waits until its batch is accepted. `rest` may also end
    /// with the words, and the node then says where to go on once the site has its trailer.
    pub async fn upload(&self, query: UploadQuery, rest: impl Into<Body>) -> Result<Offer, Error> {
        let request = self.http.put(self.at(route::UPLOAD)).query(&query).body(rest);
        codec::decode(&self.start(request).await?.whole().await?).map_err(|error| self.unavailable(error))
    }

    /// Has the node time a body of at most `MAX_SPEED_TEST_BYTES`, whose content does not matter.
    pub async fn test_speed(&self, body: Bytes) -> Result<SpeedTest, Error> {
        let request = self.http.post(self.at(route::SPEED_TEST)).body(body);
        codec::decode(&self.start(request).await?.whole().await?).map_err(|error| self.unavailable(error))
    }

    pub async fn model(&self, query: ModelQuery) -> Result<Download, Error> {
        self.start(self.http.get(self.at(route::MODEL)).query(&self.about).query(&query)).await
    }

    /// Like [`Self::model`], but patient, since the node may first have to check the version in the archive.
    pub async fn model_patiently(&self, query: ModelQuery) -> Result<Download, Error> {
        let request = self.http.get(self.at(route::MODEL)).query(&self.about).query(&query);
        self.start_patiently(request, self.timing.silence()).await
    }

    /// The version with this number, or without one the newest that this node knows.
    pub async fn version(&self, number: Option<u64>) -> Result<Option<Version>, Error> {
        self.json(self.http.get(self.at(route::VERSION)).query(&self.about).query(&VersionQuery { number }))
            .await
    }

    pub async fn versions(&self) -> Result<Vec<ListedVersion>, Error> {
        self.get(route::VERSIONS, &self.about).await
    }

    /// One entry of that list, if this node has it.
    pub async fn listed_version(&self, number: u64) -> Result<Option<ListedVersion>, Error> {
        let query = VersionQuery { number: Some(number) };
        let request = self.http.get(self.at(route::VERSIONS)).query(&self.about).query(&query);
        Ok(self.json::<Vec<ListedVersion>>(request).await?.into_iter().find(|it| it.version == number))
    }

    pub async fn report_agent(&self, report: &wardround_protocol::AgentReport) -> Result<(), Error> {
        self.post(route::AGENT_REPORT, report).await
    }

    pub async fn studies(&self) -> Result<Vec<Status>, Error> {
        self.get(route::STUDIES, &self.status_query).await
    }

    pub async fn charters(&self) -> Result<Vec<wardround_protocol::Charters>, Error> {
        self.get(route::CHARTERS, &self.about).await
    }

    pub async fn status(&self) -> Result<Status, Error> {
        self.json(self.http.get(self.at(route::STATUS)).query(&self.about).query(&self.status_query)).await
    }

    pub async fn health(&self) -> Result<Health, Error> {
        self.get(route::HEALTH, &()).await
    }

    pub async fn recovery(&self) -> Result<Recovery, Error> {
        self.get(route::RECOVERY, &()).await
    }

    /// Succeeds once a cluster has formed. Until then it lets this node found one.
    pub async fn found(&self) -> Result<(), Error> {
        self.start(self.http.post(self.at(route::FOUND))).await?.whole().await.map(drop)
    }

    pub async fn progress(&self) -> Result<Option<Progress>, Error> {
        self.get(route::ROUND, &self.about).await
    }

    pub async fn sites(&self) -> Result<Vec<SiteStatus>, Error> {
        self.get(route::SITES, &self.about).await
    }

    pub async fn audit(&self, query: AuditQuery) -> Result<Download, Error> {
        self.start(self.http.get(self.at(route::AUDIT)).query(&query)).await
    }

    pub async fn consistency(&self, query: ConsistencyQuery) -> Result<Vec<Hash>, Error> {
        self.get(route::CONSISTENCY, &query).await
    }

    /// Works with an expired certificate too.
    pub async fn renew(&self) -> Result<Certificate, Error> {
        self.post(route::RENEW, &()).await
    }

    /// It is patient only if the operation [may move a model](Self::may_move_a_model), so that no node can hold up its own
    /// revocation with heartbeats.
    pub async fn operate(&self, id: u64, operation: &Operation) -> Result<(), Error> {
        let request = self.ordering(route::OPERATE, id, Act::of(operation)).await?;
        let request = request.body(codec::encode(operation));
        let reply = if Self::may_move_a_model(operation) {
            self.start_patiently(request, self.time_to_act()).await?
        } else {
            self.start(request).await?
        };
        reply.whole().await.map(drop)
    }

    /// A restore may first have to fetch its version from the archive.
    pub fn may_move_a_model(operation: &Operation) -> bool {
        matches!(operation, Operation::Steer { act, .. } if act.may_copy_a_version() || matches!(act, Steering::Amend(_)))
    }

    /// How long the node may be silent about an operator's act.
    fn time_to_act(&self) -> Duration {
        2 * self.timing.silence()
    }

    /// Begins the request for an operator's act, with the operator's signature.
    async fn ordering(&self, route: &str, id: u64, act: Act) -> Result<RequestBuilder, Error> {
        let origin: Option<Hash> = self.within(self.time_to_act(), self.get(route::ORIGIN, &())).await?;
        let signature = origin.map(|origin| self.key.sign(Order { origin, id, act }).signature);
        Ok(self.http.post(self.at(route)).query(&OrderQuery { id: Some(id), origin, signature }))
    }

    pub async fn cluster_config(&self) -> Result<ClusterConfig, Error> {
        self.get(route::NODES, &()).await
    }

    pub async fn cluster(&self) -> Result<ClusterStatus, Error> {
        self.get(route::CLUSTER, &()).await
    }

    /// Archives a few of the versions before this one, and returns the first that is not archived. It is patient.
    pub async fn archive(&self, before: u64) -> Result<u64, Error> {
        let study = match &self.about.study {
            Some(named) => named.clone(),
            None => self
                .within(self.time_to_act(), self.status())
                .await?
                .study
                .ok_or_else(|| Error::Rejected("the study has not been started".into()))?,
        };
        let request = self.ordering(route::ARCHIVE, rand::random(), Act::Archive { study, before }).await?;
        let request = request.query(&self.about).body(codec::encode(&before));
        let reply = self.start_patiently(request, self.time_to_act()).await?;
        codec::decode(&reply.whole().await?).map_err(|error| self.unavailable(error))
    }

    /// It is patient. The `id` must be new, and names the backup in [`Operation::ProlongBackup`] and [`Operation::EndBackup`].
    pub async fn backup(&self, id: u64) -> Result<Download, Error> {
        let request = self.ordering(route::BACKUP, id, Act::of(&Operation::NoteBackup)).await?;
        self.start_patiently(request, self.time_to_act()).await
    }

    /// See [`Client::start_study`](crate::Client::start_study). It is patient.
    pub async fn start_study(
        &self,
        study: &NewStudy<impl Stored + Clone + 'static>,
        progress: impl Fn(u64) + Send + 'static,
    ) -> Result<(), Error> {
        const PIECE_BYTES: u64 = 256 << 10;
        const PIECES_AHEAD: usize = 4;
        // This is the study's encoding, with the model read as it goes out.
        let model = Arc::new(study.first_model.clone());
        let terms = codec::encode(&(&study.charter, &study.settings, model.size()));
        let reads = stream::iter((0..model.size()).step_by(PIECE_BYTES as usize)).map(move |sent| {
            progress(sent);
            let model = model.clone();
            wardround_net::blocking(move || {
                let mut piece = vec![0; PIECE_BYTES.min(model.size() - sent) as usize];
                model.read_at(sent, &mut piece).map(|()| piece)
            })
        });
        let pieces = stream::iter([Ok(terms)]).chain(reads.buffered(PIECES_AHEAD));
        let act = Act::StartStudy { charter: study.charter.body.digest(), settings: study.settings.clone() };
        let request = self.ordering(route::STUDY, rand::random(), act).await?.body(Body::wrap_stream(pieces));
        let reply = self.start_patiently(request, self.time_to_act()).await?;
        codec::decode(&reply.whole().await?).map_err(|error| self.unavailable(error))
    }

    /// See [`Client::keep_code`](crate::Client::keep_code). It is patient.
    pub async fn keep_code(
        &self,
        charter: &Signed<Charter>,
        settings: &Settings,
        code: &Code,
    ) -> Result<(), Error> {
        let request =
            self.http.post(self.at(route::CODE)).body(codec::encode(&(charter, settings, code.archive())));
        self.start_patiently(request, self.time_to_act()).await?.whole().await.map(drop)
    }

    /// The archive with this digest. It is patient.
    pub async fn code(&self, digest: Digest) -> Result<Bytes, Error> {
        let request = self.http.get(self.at(route::CODE)).query(&CodeQuery { digest });
        let archive = self.start_patiently(request, self.timing.silence()).await?.whole().await?;
        if Digest::of(&archive) != digest {
            return Err(self.unavailable("the code that it sent is not the signed one"));
        }
        Ok(archive.into())
    }

    /// Sends any request, and tells a verdict from trouble.
    pub async fn start(&self, request: RequestBuilder) -> Result<Download, Error> {
        let download = self.begin(request).await?;
        self.judge(download.response.status(), download).await
    }

    pub(crate) async fn within<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        timeout(limit, work).await.unwrap_or_else(|_| Err(self.unavailable("it does not answer")))
    }

    async fn begin(&self, request: RequestBuilder) -> Result<Download, Error> {
        let response = self.http.send(request).await.map_err(|error| self.broken(&error))?;
        Ok(Download { node: self.clone(), response, first: None, silence: None })
    }

    async fn judge(&self, status: StatusCode, download: Download) -> Result<Download, Error> {
        if status.is_success() {
            return Ok(download);
        }
        Err(match serde_json::from_slice(&download.whole().await?) {
            Ok(Problem { reason: Some(reason), seq, .. }) => Error::Refused { reason, seq },
            Ok(Problem { detail, .. }) if status == StatusCode::UNPROCESSABLE_ENTITY => {
                Error::Rejected(detail)
            }
            Ok(Problem { detail, .. }) => self.unavailable(detail),
            Err(_) => self.unavailable(status),
        })
    }

    pub(super) fn unavailable(&self, why: impl fmt::Display) -> Error {
        Error::Unavailable(match self.id() {
            0 => format!("{}: {why}", self.url()),
            id => format!("node {id} at {}: {why}", self.url()),
        })
    }

    fn at(&self, route: &str) -> String {
        format!("{}{route}", self.url())
    }

    async fn post<T: Serialize + DeserializeOwned>(
        &self,
        route: &str,
        body: &impl Serialize,
    ) -> Result<T, Error> {
        let request = self.http.post(self.at(route)).body(codec::encode(body));
        codec::decode(&self.start(request).await?.whole().await?).map_err(|error| self.unavailable(error))
    }

    async fn get<T: DeserializeOwned>(&self, route: &str, query: &impl Serialize) -> Result<T, Error> {
        self.json(self.http.get(self.at(route)).query(query)).await
    }

    async fn json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        serde_json::from_slice(&self.start(request).await?.whole().await?)
            .map_err(|error| self.unavailable(error))
    }

    /// The innermost cause, such as "connection refused", is the one that tells people something.
    fn broken(&self, error: &dyn std::error::Error) -> Error {
        let cause = iter::successors(error.source(), |&cause| cause.source()).last();
        self.unavailable(cause.unwrap_or(error))
    }
}

impl Download {
    /// The next piece, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        if let Some(first) = self.first.take() {
            return Ok(Some(first));
        }
        let Self { node, response, silence, .. } = self;
        let piece = async { response.chunk().await.map_err(|error| node.broken(&error)) };
        match silence {
            Some(limit) => node.within(*limit, piece).await,
            None => piece.await,
        }
    }

    async fn whole(self) -> Result<Vec<u8>, Error> {
        self.rest_after(Vec::new()).await
    }

    /// Appends the rest of the reply to the `bytes` that have been read already.
    async fn rest_after(mut self, mut bytes: Vec<u8>) -> Result<Vec<u8>, Error> {
        while let Some(piece) = self.next().await? {
            if bytes.len() + piece.len() > MAX_REPLY_BYTES {
                return Err(self.node.unavailable("the reply is too long"));
            }
            bytes.extend_from_slice(&piece);
        }
        Ok(bytes)
    }
}
