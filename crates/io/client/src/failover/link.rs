//! One node, as the failover client sees it. Tests and simulators put their own links between an agent and its nodes.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use wardround_identity::{Certificate, NodeAddress, Signed};
use wardround_merkle::Hash;
use wardround_net::reqwest::Body;
use wardround_protocol::{
    ClusterConfig, ConsistencyQuery, ModelQuery, Offer, OfferQuery, Poll, SiteEvents, SiteMessage, SpeedTest,
    Upload, UploadQuery, Version,
};

use crate::{Error, Node};

/// A request's body. The agent takes each piece that is drawn as progress. An error breaks the connection.
pub type UploadPieces = BoxStream<'static, io::Result<Bytes>>;

/// A reply's body.
pub type ModelPieces = BoxStream<'static, Result<Bytes, Error>>;

/// Single attempts at one node, as [`Node`] makes them. A call may hang: the agent drops it when it has waited enough.
pub trait Link: Sized + Send + Sync + 'static {
    fn poll(
        &self,
        poll: &Poll,
        on_heartbeat: impl Fn() + Send + Sync,
    ) -> impl Future<Output = Result<SiteEvents, Error>> + Send;

    fn send(&self, message: &SiteMessage) -> impl Future<Output = Result<(), Error>> + Send;

    fn offer(
        &self,
        upload: &Signed<Upload>,
        hints: OfferQuery,
    ) -> impl Future<Output = Result<Offer, Error>> + Send;

    /// Whether the site may send this upload without offering it first. A link that watches offers learns of it here.
    fn may_skip_offer(&self, _: &Signed<Upload>) -> bool {
        true
    }

    fn upload(
        &self,
        query: UploadQuery,
        rest: UploadPieces,
    ) -> impl Future<Output = Result<Offer, Error>> + Send;

    fn test_speed(&self, body: Bytes) -> impl Future<Output = Result<SpeedTest, Error>> + Send;

    fn model(&self, query: ModelQuery) -> impl Future<Output = Result<ModelPieces, Error>> + Send;

    fn consistency(&self, query: ConsistencyQuery) -> impl Future<Output = Result<Vec<Hash>, Error>> + Send;

    /// The version with this number, if the cluster has saved it.
    fn version(&self, number: u64) -> impl Future<Output = Result<Option<Version>, Error>> + Send;

    fn renew(&self) -> impl Future<Output = Result<Certificate, Error>> + Send;

    /// From now on, a connection that has been idle for longer is not used again.
    fn limit_idleness(&self, _limit: Duration) {}

    /// Asks for the list of nodes. Without this and [`Self::beside`], the site keeps to the nodes that its kit lists.
    fn cluster_config(&self) -> impl Future<Output = Option<ClusterConfig>> + Send {
        async { None }
    }

    /// A link of the same kind to another node.
    fn beside(&self, _: NodeAddress) -> Option<Self> {
        None
    }
}

impl Link for Node {
    async fn poll(&self, poll: &Poll, on_heartbeat: impl Fn() + Send + Sync) -> Result<SiteEvents, Error> {
        self.poll_with_heartbeats(poll, on_heartbeat).await
    }

    async fn send(&self, message: &SiteMessage) -> Result<(), Error> {
        Node::send(self, message).await
    }

    async fn offer(&self, upload: &Signed<Upload>, hints: OfferQuery) -> Result<Offer, Error> {
        Node::offer_with(self, upload, hints).await
    }

    async fn upload(&self, query: UploadQuery, rest: UploadPieces) -> Result<Offer, Error> {
        Node::upload(self, query, Body::wrap_stream(rest)).await
    }

    async fn test_speed(&self, body: Bytes) -> Result<SpeedTest, Error> {
        Node::test_speed(self, body).await
    }

    async fn model(&self, query: ModelQuery) -> Result<ModelPieces, Error> {
        let pieces = stream::try_unfold(Node::model(self, query).await?, |mut download| async move {
            Ok(download.next().await?.map(|piece| (piece, download)))
        });
        Ok(pieces.boxed())
    }

    async fn consistency(&self, query: ConsistencyQuery) -> Result<Vec<Hash>, Error> {
        Node::consistency(self, query).await
    }

    async fn version(&self, number: u64) -> Result<Option<Version>, Error> {
        Node::version(self, Some(number)).await
    }

    async fn renew(&self) -> Result<Certificate, Error> {
        Node::renew(self).await
    }

    fn limit_idleness(&self, limit: Duration) {
        self.connections().limit_idleness(limit);
    }

    async fn cluster_config(&self) -> Option<ClusterConfig> {
        Node::cluster_config(self).await.ok()
    }

    fn beside(&self, address: NodeAddress) -> Option<Self> {
        Some(Node::beside(self, address))
    }
}
