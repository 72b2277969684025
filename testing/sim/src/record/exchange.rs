//! One request to one node, and what came of it.

use serde::{Deserialize, Serialize};
use wardround_client::Error;
use wardround_identity::{Digest, Name};
use wardround_protocol::{
    Confirmation, Cursor, Offer, Operation, Receipt, Refusal, Release, Seal, SiteEvent, SiteEvents,
    SiteMessage, Upload, Version, WithdrawalCause,
};
use wardround_secagg::{RingIndex, Secret};

use super::{Fact, Recorder, now_us};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exchange {
    pub party: Name,
    /// 0 if the party's client chose the node.
    pub node: u64,
    pub sent_us: u64,
    pub request: Request,
    pub reply: Reply,
    /// The sizes of the bodies.
    pub up_bytes: u64,
    pub down_bytes: u64,
    /// When the last byte of an upload's body left the site.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_byte_us: Option<u64>,
    /// The first words of an upload, each scaled to 32 bits, which show whether it was masked.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub first_words: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Request {
    Poll {
        after: Cursor,
    },
    Keys {
        round: u64,
    },
    Deal {
        round: u64,
        weight: u32,
    },
    /// `ring_indices` has a `1` for each place of whose report seed it gives a share, and a `0` for each other.
    Confirm {
        round: u64,
        context: Digest,
        seal: Digest,
        ring_indices: String,
    },
    /// `shares` names the shares without showing them, so that two different releases can be told apart.
    /// With noise, the locked shares of both sides count as those of the self seeds, since they too open the updates.
    Release {
        round: u64,
        context: Digest,
        secret: Secret,
        ring_indices: String,
        shares: Digest,
    },
    /// An answer to an inquest, signed edges, or the disclosure of one.
    Answer {
        round: u64,
    },
    Complain {
        round: u64,
        ring_index: RingIndex,
    },
    Withdraw {
        round: u64,
        cause: WithdrawalCause,
    },
    Consent,
    Offer(Upload),
    Upload {
        upload: Upload,
        offset: u64,
    },
    /// Without a number, the newest.
    Version {
        number: Option<u64>,
    },
    Model {
        version: u64,
        offset: u64,
    },
    Audit {
        from: u64,
    },
    Renew,
    SpeedTest,
    /// Random bytes.
    Noise {
        route: String,
    },
    Operate {
        operation: Operation,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Reply {
    Done,
    /// `base` is the version to train on, if the site events hold an invitation. `sealed` names the set to confirm.
    SiteEvents {
        cursor: Cursor,
        base: Option<Version>,
        sealed: Option<Digest>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        counted: Option<Counted>,
        finished: bool,
    },
    SendFrom {
        offset: u64,
    },
    Wait,
    Parked,
    Accepted {
        receipt: Box<Receipt>,
    },
    Version {
        version: Option<Version>,
    },
    /// The hash of the bytes that came, where the party worked it out for the record.
    Model {
        hash: Option<Digest>,
    },
    Lines {
        lines: Vec<String>,
    },
    Refused {
        reason: Refusal,
        seq: Option<u64>,
    },
    /// No verdict.
    Trouble {
        detail: String,
    },
    /// The party stopped waiting.
    Abandoned,
}

/// A seal as a holder was shown it, in brief.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Counted {
    /// For each place on the ring, `1` if it is counted and `0` if not.
    pub ring_indices: String,
    /// Of the counted names, sorted and joined by newlines.
    pub sites: Digest,
}

/// An exchange under way. It is recorded when dropped, so a cancelled request is recorded too.
pub struct Pending {
    recorder: Recorder,
    pub exchange: Exchange,
}

impl Recorder {
    pub fn begin(&self, party: &Name, node: u64, request: Request) -> Pending {
        let party = party.clone();
        let sent_us = now_us();
        if request.changes_something() {
            self.note(Fact::Sent { party: party.clone(), node, request: request.clone() });
        }
        let reply = Reply::Abandoned;
        let exchange = Exchange {
            party,
            node,
            sent_us,
            request,
            reply,
            up_bytes: 0,
            down_bytes: 0,
            last_byte_us: None,
            first_words: Vec::new(),
        };
        Pending { recorder: self.clone(), exchange }
    }
}

impl Pending {
    pub fn end<T>(mut self, result: &Result<T, Error>, describe: impl FnOnce(&T) -> Reply) {
        self.exchange.reply = match result {
            Ok(value) => describe(value),
            Err(Error::Refused { reason, seq }) => Reply::Refused { reason: *reason, seq: *seq },
            Err(trouble) => Reply::Trouble { detail: trouble.to_string() },
        };
    }

    /// [`Self::end`], which passes the result on.
    pub fn end_with<T>(
        self,
        result: Result<T, Error>,
        describe: impl FnOnce(&T) -> Reply,
    ) -> Result<T, Error> {
        self.end(&result, describe);
        result
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        self.recorder.note(Fact::Exchange(self.exchange.clone()));
    }
}

impl Request {
    fn changes_something(&self) -> bool {
        !matches!(
            self,
            Self::Poll { .. }
                | Self::Version { .. }
                | Self::Model { .. }
                | Self::Audit { .. }
                | Self::SpeedTest
        )
    }
}

impl From<&SiteMessage> for Request {
    fn from(message: &SiteMessage) -> Self {
        let round = message.round();
        match message {
            SiteMessage::Keys(_) => Self::Keys { round },
            SiteMessage::Deal(deal) => Self::Deal { round, weight: deal.dealing.body.weight },
            SiteMessage::Confirm(confirm) => {
                let Confirmation { context, seal, .. } = confirm.confirmation.body;
                Self::Confirm {
                    round,
                    context,
                    seal,
                    ring_indices: ring_indices_of(&confirm.report_seeds.body.shares),
                }
            }
            SiteMessage::Release(signed) => {
                let shares = Digest::of_value("wardround sim release", &signed.body.shares);
                let Release { context, secret, .. } = signed.body;
                Self::Release {
                    round,
                    context,
                    secret,
                    ring_indices: ring_indices_of(&signed.body.shares),
                    shares,
                }
            }
            SiteMessage::LockedRelease(signed) => Self::Release {
                round,
                context: signed.body.context,
                secret: Secret::SelfSeed,
                ring_indices: ring_indices_of(&signed.body.shares),
                shares: Digest::of_value("wardround sim release", &signed.body.shares),
            },
            SiteMessage::Consent(_) => Self::Consent,
            SiteMessage::Reply(_) => Self::Answer { round },
            SiteMessage::Complain(signed) => Self::Complain { round, ring_index: signed.body.ring_index },
            SiteMessage::Withdraw(withdrawal) => Self::Withdraw { round, cause: withdrawal.cause },
        }
    }
}

impl Reply {
    pub fn of_site_events(site_events: &SiteEvents) -> Self {
        let (mut base, mut sealed, mut counted) = (None, None, None);
        for event in &site_events.events {
            match event {
                SiteEvent::Invited(invitation) => base = Some(invitation.base),
                SiteEvent::KeepUp(advice) => base = Some(advice.base),
                SiteEvent::Sealed(seal) => (sealed, counted) = (Some(seal.digest()), Some(Counted::of(seal))),
                _ => {}
            }
        }
        Self::SiteEvents { cursor: site_events.cursor, base, sealed, counted, finished: site_events.finished }
    }

    pub fn of_offer(offer: &Offer) -> Self {
        match offer {
            Offer::Accepted(receipt) => Self::Accepted { receipt: Box::new(Receipt::clone(receipt)) },
            Offer::SendFrom(offset) => Self::SendFrom { offset: *offset },
            Offer::Wait => Self::Wait,
            Offer::Parked => Self::Parked,
        }
    }
}

impl Counted {
    fn of(seal: &Seal) -> Self {
        let mut sites: Vec<_> =
            seal.uploads.iter().flatten().map(|upload| upload.body.site.as_str()).collect();
        sites.sort_unstable();
        Self { ring_indices: ring_indices_of(&seal.uploads), sites: Digest::of(sites.join("\n").as_bytes()) }
    }
}

fn ring_indices_of<T>(by_place: &[Option<T>]) -> String {
    by_place.iter().map(|entry| if entry.is_some() { '1' } else { '0' }).collect()
}
