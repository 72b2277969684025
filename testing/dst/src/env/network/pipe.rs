//! One direction of an exchange: what has been written and is not yet delivered.

use std::collections::VecDeque;

use axum::http::{request, response};
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use super::{ExchangeId, Route};
use crate::env::Ms;

pub struct Pipe {
    /// Each with the time at which it is due. None overtakes another.
    queue: VecDeque<(Ms, Segment)>,
    burst: Option<Burst>,
    /// When the reader is to hear that the connection is closed. Nothing can be written once this is set.
    closes_at: Option<Ms>,
    /// `None` once the reader has heard that.
    reader: Option<(mpsc::UnboundedSender<Segment>, oneshot::Sender<()>)>,
}

pub enum Segment {
    Request(Box<Incoming>),
    /// The head of a reply, and the length of its body if that is known.
    Reply(Box<response::Parts>, Option<u64>),
    /// The permit is the room that these bytes take in the writer's window, until they are read.
    Data(Bytes, Option<OwnedSemaphorePermit>),
    /// The body is complete.
    End,
}

/// A request whose head has reached its server's machine.
pub struct Incoming {
    pub(super) id: ExchangeId,
    pub(super) route: Route,
    pub(super) head: request::Parts,
    pub(super) len: Option<u64>,
    pub(super) inbox: Inbox,
}

/// The reader's end of a pipe.
pub struct Inbox {
    pub segments: mpsc::UnboundedReceiver<Segment>,
    /// Resolves when the connection is closed, even if segments are still unread.
    pub closed: oneshot::Receiver<()>,
}

#[derive(Clone, Copy)]
struct Burst {
    began: Ms,
    latency: Ms,
    is_lost: bool,
}

impl Pipe {
    pub fn new() -> (Self, Inbox) {
        let ((writer, segments), (closer, closed)) = (mpsc::unbounded_channel(), oneshot::channel());
        let pipe =
            Self { queue: VecDeque::new(), burst: None, closes_at: None, reader: Some((writer, closer)) };
        (pipe, Inbox { segments, closed })
    }

    pub fn is_in_a_burst(&self, now: Ms) -> bool {
        self.burst.is_some_and(|burst| burst.began == now)
    }

    pub fn begin_burst(&mut self, now: Ms, latency: Ms, is_lost: bool) {
        self.burst = Some(Burst { began: now, latency, is_lost });
    }

    pub fn is_losing(&self) -> bool {
        self.burst.is_some_and(|burst| burst.is_lost)
    }

    pub fn push(&mut self, segment: Segment) {
        if let (Some(burst), None) = (self.burst, self.closes_at) {
            self.queue.push_back((burst.began + burst.latency, segment));
        }
    }

    /// Delivers nothing of what has been written before then.
    pub fn delay(&mut self, until: Ms) {
        self.queue.iter_mut().for_each(|(due, _)| *due = until.max(*due));
    }

    pub fn close(&mut self, due: Ms) {
        self.closes_at.get_or_insert(due);
    }

    pub fn is_due(&self, now: Ms) -> bool {
        let next = self.queue.front().map(|&(due, _)| due).or(self.closes_at);
        !self.is_spent() && next.is_some_and(|due| due <= now)
    }

    /// Whether nobody reads from it any more.
    pub fn is_spent(&self) -> bool {
        self.reader.as_ref().is_none_or(|(segments, closed)| segments.is_closed() && closed.is_closed())
    }

    /// Whether the caller gave up before its request began to arrive. Across a cut link, it is then not sent again.
    pub fn is_abandoned_request(&self) -> bool {
        self.closes_at.is_some() && matches!(self.queue.front(), Some((_, Segment::Request(_))))
    }

    /// Hands the reader what is due, up to `bytes` of the body. The head of a request has no reader yet, and is returned.
    pub fn deliver(&mut self, now: Ms, mut bytes: u64) -> Option<Incoming> {
        let (reader, _) = self.reader.as_ref()?;
        let mut incoming = None;
        while let Some((due, segment)) = self.queue.pop_front_if(|(due, _)| *due <= now) {
            match segment {
                Segment::Request(request) => incoming = Some(*request),
                Segment::Data(mut data, mut room) if data.len() as u64 > bytes => {
                    let freed = room.as_mut().and_then(|room| room.split(bytes as usize));
                    _ = reader.send(Segment::Data(data.split_to(bytes as usize), freed));
                    self.queue.push_front((due, Segment::Data(data, room)));
                    break;
                }
                segment => {
                    bytes -= segment.body_bytes();
                    _ = reader.send(segment);
                }
            }
        }
        if self.queue.is_empty() && self.closes_at.is_some_and(|due| due <= now) {
            self.reader = None;
        }
        incoming
    }
}

impl Segment {
    pub fn is_head(&self) -> bool {
        matches!(self, Self::Request(_) | Self::Reply(..))
    }

    fn body_bytes(&self) -> u64 {
        if let Self::Data(bytes, _) = self { bytes.len() as u64 } else { 0 }
    }
}
