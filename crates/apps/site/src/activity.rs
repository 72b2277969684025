//! The site's own record of what it sent, for `wardround report`.
//!
//! It is written where the requests leave, so it shows repeats too. Nothing depends on it, so it is not synced, and a
//! power cut may take its last lines.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tracing::warn;
use wardround_client::Error;
use wardround_identity::{Certificate, NodeAddress, Signed, Time, codec};
use wardround_merkle::Hash;
use wardround_protocol::{
    ClusterConfig, ConsistencyQuery, ModelQuery, Offer, OfferQuery, Poll, Refusal, SiteEvent, SiteEvents,
    SiteMessage, SpeedTest, Upload, UploadQuery, Version, WithdrawalCause,
};

use crate::vitals::Vitals;
use crate::{Link, ModelPieces, UploadPieces};

/// `activity.jsonl` in the state folder.
pub struct Activity {
    file: File,
    has_failed: AtomicBool,
    vitals: Arc<Vitals>,
}

/// One line of the record.
#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub at: Time,
    /// `None` for a speed test.
    pub round: Option<u64>,
    #[serde(flatten)]
    pub act: Act,
    /// The bytes of the request's body that were handed to the network.
    pub bytes: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Act {
    Invited,
    /// The site joined the round, by publishing a key for it.
    Keys,
    /// Encrypted shares for the holders or, as a holder, a confirmation, released shares or a complaint.
    Shares,
    /// A reply to an inquest. An upload's proof counts as part of the upload.
    Proof,
    Withdrew {
        cause: WithdrawalCause,
    },
    /// The signed hash of a masked update.
    Offer,
    /// Some or all of a masked update.
    Upload,
    Refused {
        reason: Refusal,
    },
    SpeedTest,
}

/// A link whose requests are recorded.
pub struct Recorded<L> {
    link: L,
    activity: Arc<Activity>,
}

const FILE: &str = "activity.jsonl";
/// A long upload is recorded in parts of this size, so that little goes unrecorded if the agent is killed.
const PART_BYTES: u64 = 16 << 20;

impl Activity {
    pub fn open(state: &Path, vitals: Arc<Vitals>) -> io::Result<Arc<Self>> {
        let mut file = File::options().append(true).create(true).open(state.join(FILE))?;
        // This ends a line that a power cut has torn.
        if file.metadata()?.len() > 0 {
            file.write_all(b"\n")?;
        }
        Ok(Arc::new(Self { file, has_failed: false.into(), vitals }))
    }

    /// Skips torn lines.
    pub fn read(state: &Path) -> io::Result<impl Iterator<Item = Entry> + use<>> {
        let lines = BufReader::new(File::open(state.join(FILE))?).split(b'\n').map_while(Result::ok);
        Ok(lines.filter_map(|line| serde_json::from_slice(&line).ok()))
    }

    pub fn watch<L>(self: &Arc<Self>, link: L) -> Recorded<L> {
        Recorded { link, activity: self.clone() }
    }

    fn note(&self, round: Option<u64>, act: Act, bytes: u64) {
        self.vitals.change(|now| {
            now.sent_bytes += bytes;
            match act {
                Act::Invited => now.invitations.note(round),
                Act::Withdrew { cause } => now.withdrawals.entry(cause).or_default().note(round),
                Act::Refused { reason } => now.refusals.entry(reason).or_default().note(round),
                _ => {}
            }
        });
        let entry = Entry { at: Time::now(), round, act, bytes };
        let line = serde_json::to_string(&entry).expect("an entry holds only strings and numbers") + "\n";
        if let Err(error) = (&self.file).write_all(line.as_bytes())
            && !self.has_failed.swap(true, Relaxed)
        {
            warn!(%error, "cannot write {FILE}, so `wardround report` will show less than the site sent");
        }
    }

    fn note_verdict(&self, round: u64, answer: Result<Offer, Error>) -> Result<Offer, Error> {
        match answer {
            Ok(Offer::Accepted(_)) => self.vitals.change(|now| now.receipts.note(Some(round))),
            Err(Error::Refused { reason, .. }) => self.note(Some(round), Act::Refused { reason }, 0),
            _ => {}
        }
        answer
    }

    fn note_contact(&self, poll: &Poll) {
        self.vitals.change(|now| {
            (now.heard_at, now.refusal, now.is_resting) = (Some(Instant::now()), None, poll.resting)
        });
    }
}

impl<L: Link> Link for Recorded<L> {
    async fn poll(&self, poll: &Poll, on_heartbeat: impl Fn() + Send + Sync) -> Result<SiteEvents, Error> {
        let on_heartbeat = || {
            self.activity.note_contact(poll);
            on_heartbeat();
        };
        let site_events = self.link.poll(poll, on_heartbeat).await.inspect_err(|error| {
            if let Error::Refused { reason, .. } = error {
                self.activity.vitals.change(|now| now.refusal = Some(*reason));
            }
        })?;
        self.activity.note_contact(poll);
        self.activity.vitals.change(|now| now.round = site_events.cursor.round);
        if site_events.events.iter().any(|event| matches!(event, SiteEvent::Invited(_))) {
            self.activity.note(Some(site_events.cursor.round), Act::Invited, 0);
        }
        Ok(site_events)
    }

    async fn send(&self, message: &SiteMessage) -> Result<(), Error> {
        let act = match message {
            SiteMessage::Keys(_) | SiteMessage::Consent(_) => Act::Keys,
            SiteMessage::Deal(_)
            | SiteMessage::Confirm(_)
            | SiteMessage::Release(_)
            | SiteMessage::LockedRelease(_)
            | SiteMessage::Complain(_) => Act::Shares,
            SiteMessage::Withdraw(withdrawal) => Act::Withdrew { cause: withdrawal.cause },
            SiteMessage::Reply(_) => Act::Proof,
        };
        self.activity.note(
            Some(message.round()).filter(|&round| round > 0),
            act,
            codec::encode(message).len() as u64,
        );
        self.link.send(message).await
    }

    async fn offer(&self, upload: &Signed<Upload>, hints: OfferQuery) -> Result<Offer, Error> {
        self.activity.note(Some(upload.body.round), Act::Offer, codec::encode(upload).len() as u64);
        self.activity.note_verdict(upload.body.round, self.link.offer(upload, hints).await)
    }

    fn may_skip_offer(&self, upload: &Signed<Upload>) -> bool {
        self.link.may_skip_offer(upload)
    }

    async fn upload(&self, query: UploadQuery, rest: UploadPieces) -> Result<Offer, Error> {
        let mut meter = Meter { activity: self.activity.clone(), round: query.round, bytes: 0 };
        let rest = rest.inspect_ok(move |piece| meter.add(piece.len())).boxed();
        self.activity.note_verdict(query.round, self.link.upload(query, rest).await)
    }

    async fn test_speed(&self, body: Bytes) -> Result<SpeedTest, Error> {
        self.activity.note(None, Act::SpeedTest, body.len() as u64);
        self.link.test_speed(body).await
    }

    async fn model(&self, query: ModelQuery) -> Result<ModelPieces, Error> {
        self.link.model(query).await
    }

    async fn consistency(&self, query: ConsistencyQuery) -> Result<Vec<Hash>, Error> {
        self.link.consistency(query).await
    }

    async fn version(&self, number: u64) -> Result<Option<Version>, Error> {
        self.link.version(number).await
    }

    async fn renew(&self) -> Result<Certificate, Error> {
        let certificate = self.link.renew().await?;
        self.activity
            .vitals
            .change(|now| now.membership_ends = Some(certificate.membership().body.not_after));
        Ok(certificate)
    }

    fn limit_idleness(&self, limit: Duration) {
        self.link.limit_idleness(limit);
    }

    async fn cluster_config(&self) -> Option<ClusterConfig> {
        self.link.cluster_config().await
    }

    fn beside(&self, address: NodeAddress) -> Option<Self> {
        Some(self.activity.watch(self.link.beside(address)?))
    }
}

/// Counts the bytes of an upload as they are drawn, and records them however the request ends.
struct Meter {
    activity: Arc<Activity>,
    round: u64,
    bytes: u64,
}

impl Meter {
    fn add(&mut self, bytes: usize) {
        self.bytes += bytes as u64;
        if self.bytes >= PART_BYTES {
            self.record();
        }
    }

    fn record(&mut self) {
        if self.bytes > 0 {
            self.activity.note(Some(self.round), Act::Upload, std::mem::take(&mut self.bytes));
        }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.record();
    }
}
