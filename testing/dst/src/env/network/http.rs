//! The two ends of an exchange, as the real client and the real router see them.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::header::CONTENT_LENGTH;
use axum::http::{Method, Request, Response, StatusCode, request};
use bytes::Bytes;
use futures::future::{BoxFuture, FusedFuture};
use futures::{FutureExt, StreamExt};
use http_body::{Frame, SizeHint};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use wardround_coordinator::simulation::peer_route;
use wardround_net::{Client, reqwest};

use super::pipe::{Inbox, Incoming, Segment};
use super::{Direction, ExchangeId, Route, handshake};
use crate::env::{self, Party, TICK, wiretap};

/// The writer's end of a pipe. Dropping it closes the connection, so a crash does too.
struct Outbox {
    id: ExchangeId,
    direction: Direction,
    window: Arc<Semaphore>,
    window_bytes: usize,
}

/// A body as it arrives.
struct Arriving {
    segments: mpsc::UnboundedReceiver<Segment>,
    /// The bytes still to come, if the writer declared its length.
    left: Option<u64>,
    has_ended: bool,
    /// A client keeps its connection open for as long as it holds the reply.
    _connection: Option<Arc<Outbox>>,
    /// The rest of a request, which goes on while its reply brings heartbeats.
    _sending: JoinSet<io::Result<()>>,
}

/// Sends a request from the machine that is running. See [`wardround_net::simulate`].
pub fn call(client: &Client, request: reqwest::Request) -> BoxFuture<'static, io::Result<reqwest::Response>> {
    let client = client.clone();
    Box::pin(async move {
        let node = request.url().host_str().and_then(|host| host.strip_prefix("node-")?.parse().ok());
        let server = Party::Node(node.expect("kits list only the simulated nodes"));
        let (mut head, body) =
            Request::<reqwest::Body>::try_from(request).map_err(io::Error::other)?.into_parts();
        head.extensions.insert(client.kit().certificate());
        let route = env::with(|env| Route::new(env.running, server, head.uri.path()));
        handshake::check_server(&client, route)?;
        exchange(route, head, Body::new(body)).await
    })
}

async fn exchange(route: Route, head: request::Parts, body: Body) -> io::Result<reqwest::Response> {
    let (id, [to_server, Inbox { mut segments, .. }]) = env::with(|env| env.open_exchange(route));
    let outbox = Arc::new(Outbox::new(id, route, Direction::Request));
    let is_duplicated = env::with(|env| env.chance(env.weather_for(route.traffic).duplication));
    let mut copy = is_duplicated.then(|| (head.clone(), Vec::new()));
    let incoming = Incoming::new(id, route, head, body.size_hint().exact(), to_server);
    outbox.write(Segment::Request(incoming.into()));
    let connection = outbox.clone();
    let send_body = async move {
        outbox.write_body(body, |piece| copy.iter_mut().for_each(|(_, bytes)| bytes.extend(piece))).await?;
        if let Some((head, bytes)) = copy {
            env::with(|env| env.duplicate(route, head, bytes.into()));
        }
        io::Result::Ok(())
    };
    let mut send_body = send_body.boxed().fuse();
    let first = tokio::select! {
        biased;
        Err(error) = &mut send_body => return Err(error),
        first = segments.recv() => first,
    };
    let Some(Segment::Reply(head, len)) = first else { return Err(reset()) };
    let mut _sending = JoinSet::new();
    if head.status == StatusCode::ACCEPTED && !send_body.is_terminated() {
        _sending.spawn(send_body);
    }
    let body = Arriving { segments, left: len, has_ended: false, _connection: Some(connection), _sending };
    Ok(Response::from_parts(*head, reqwest::Body::wrap(body)).into())
}

impl Incoming {
    pub fn server(&self) -> Party {
        self.route.server
    }

    /// Call it on the server's runtime. `router` is the server's API, if it is up.
    pub fn accept(self, router: Option<Router>) {
        let outbox = Outbox::new(self.id, self.route, Direction::Reply);
        let fetches_a_model = self.head.uri.path() == peer_route::FILE && self.head.method != Method::PUT;
        let fails = fetches_a_model
            && env::with(|env| env.now < env.ailments_of(self.route.client).cut_off_from_models);
        if let Some(router) = router.filter(|_| !fails) {
            tokio::spawn(self.serve(router, outbox));
        }
    }

    pub(super) fn new(
        id: ExchangeId,
        route: Route,
        head: request::Parts,
        len: Option<u64>,
        inbox: Inbox,
    ) -> Self {
        Self { id, route, head, len, inbox }
    }

    /// As in a real server, the handler is dropped soon after its caller hangs up.
    async fn serve(mut self, router: Router, outbox: Outbox) {
        let certificate = self.head.extensions.remove().expect("every caller shows a certificate");
        self.head.extensions.insert(handshake::identify_client(&certificate, self.route));
        let Inbox { segments, closed } = self.inbox;
        let body = Arriving {
            segments,
            left: self.len,
            has_ended: false,
            _connection: None,
            _sending: JoinSet::new(),
        };
        let handler = async {
            let response = wiretap::serve(router, Request::from_parts(self.head, Body::new(body))).await;
            let (head, body) = response.into_parts();
            let declared = head.headers.get(CONTENT_LENGTH).and_then(|len| len.to_str().ok()?.parse().ok());
            outbox.write(Segment::Reply(head.into(), declared.or(body.size_hint().exact())));
            outbox.write_body(body, |_| {}).await
        };
        let hung_up = async {
            _ = closed.await;
            tokio::time::sleep(Duration::from_millis(env::with(|env| env.draw(1..TICK)))).await;
        };
        tokio::select! {
            biased;
            _ = handler => {}
            () = hung_up => {}
        }
    }
}

impl Outbox {
    fn new(id: ExchangeId, route: Route, direction: Direction) -> Self {
        let window_bytes = env::with(|env| env.window_bytes(route));
        Self { id, direction, window: Semaphore::new(window_bytes).into(), window_bytes }
    }

    fn write(&self, segment: Segment) {
        env::with(|env| env.write(self.id, self.direction, segment));
    }

    /// Draws the body only as fast as the other end reads it. `note` sees each piece.
    async fn write_body(&self, body: Body, mut note: impl FnMut(&[u8])) -> io::Result<()> {
        let mut pieces = body.into_data_stream();
        while let Some(mut piece) = pieces.next().await.transpose().map_err(io::Error::other)? {
            note(&piece);
            while !piece.is_empty() {
                let part = piece.split_to(piece.len().min(self.window_bytes / 2));
                let room = self.window.clone().acquire_many_owned(part.len() as u32).await;
                self.write(Segment::Data(part, room.ok()));
            }
        }
        self.write(Segment::End);
        Ok(())
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        env::with(|env| env.hang_up(self.id, self.direction));
    }
}

impl HttpBody for Arriving {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        while !self.has_ended {
            match ready!(self.segments.poll_recv(context)) {
                Some(Segment::Data(bytes, _)) if bytes.is_empty() => {}
                Some(Segment::Data(bytes, _)) => {
                    self.left = self.left.map(|left| left.saturating_sub(bytes.len() as u64));
                    return Poll::Ready(Some(Ok(Frame::data(bytes))));
                }
                Some(Segment::End) => self.has_ended = true,
                _ => return Poll::Ready(Some(Err(reset()))),
            }
        }
        Poll::Ready(None)
    }

    fn size_hint(&self) -> SizeHint {
        self.left.map(SizeHint::with_exact).unwrap_or_default()
    }
}

fn reset() -> io::Error {
    ErrorKind::ConnectionReset.into()
}
