//! What the runner and its child processes say to each other: JSON lines on the child's standard input and output,
//! or on a connection from a host on another machine.
//!
//! Every decision is the runner's. A site stops at each [`Point`] until it is told to proceed, and any order that the
//! point triggers arrives first. That is what makes a fault hit its moment exactly.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use wardround_identity::{Certificate, NodeAddress, Time};

use crate::folder::RunFolder;
use crate::record::Filed;
use crate::scenario::{GarbageKind, Manner};
use crate::usage::Usage;
use crate::world::Part;

/// What a child process is, given as its one argument.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Role {
    /// A coordinator node, which reaches the others at `peers`.
    Node { folder: RunFolder, id: u64, listen: SocketAddr, peers: Vec<NodeAddress> },
    /// A host for site agents.
    Sites { folder: RunFolder },
}

/// The first line to a host on another machine: its part of the run's folder.
#[derive(Serialize, Deserialize)]
pub struct Welcome {
    pub files: BTreeMap<PathBuf, String>,
}

/// From the runner to a host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Start the site's agent, which works for these studies.
    Start {
        site: usize,
        studies: Vec<usize>,
    },
    /// Drop it on the spot. A site with a process to itself is killed instead.
    Stop {
        site: usize,
        studies: Vec<usize>,
    },
    /// For this site's work in this study.
    Site {
        study: usize,
        site: usize,
        order: SiteOrder,
    },
    Proceed {
        study: usize,
        ask: u64,
    },
    /// Let delayed uploads arrive, then exit.
    Finish,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SiteOrder {
    Play {
        round: u64,
        part: Part,
    },
    /// Nothing leaves or reaches a silent site, and its connections stay open.
    Silence(bool),
    /// The network holds this round's upload back, from wherever it has got to.
    DelayUpload {
        round: u64,
    },
    DeliverUpload {
        round: u64,
    },
    /// Replaces the site's certificate. No request to renew it gets through before `renew_from`.
    Certificate {
        certificate: Certificate,
        renew_from: Time,
    },
    Mischief(Mischief),
    /// Ends the mischief of this round.
    Calm {
        round: u64,
    },
}

/// What a site sends beside its agent, and how.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mischief {
    pub round: u64,
    pub deed: Deed,
    pub manner: Manner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deed {
    Garbage(GarbageKind),
    /// Its upload once more, to every node.
    UseOldCertificate,
    SendThoughRevoked,
}

/// From a host to the runner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Word {
    Note(Box<Filed>),
    /// The host cannot play its part, through no fault of the system.
    OwnFailure(String),
    Reached {
        ask: u64,
        study: usize,
        site: usize,
        round: u64,
        point: Point,
    },
    /// The agent is gone, and has let go of its files.
    Stopped,
    /// A host's last word.
    Used(Usage),
}

/// A place in a site's round. The scenario's moments are worked out from these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Point {
    Invited,
    BeforeKeys,
    /// The log has the site's deal.
    Dealt,
    /// The site has heard that this attempt sends only samples of its large tensors.
    PlacedWithoutWords,
    MidUpload,
    /// All but the end of the upload is out, which is the end of its proof.
    BeforeLastByte,
    /// The site has heard that its upload waits at a node for those of its mates.
    Parked,
    /// The site has its receipt.
    Accepted,
    /// The site has heard that the set is sealed.
    Closed,
    BeforeMaskKeys,
    /// The log has the site's shares of the absent sites' mask keys.
    MaskKeysReleased,
    BeforeRelease,
    /// The log has the site's shares of the self seeds.
    Released,
    /// The site has heard that the round is over.
    Ended,
}
