//! The record of a run: what each party sent and got back, and what was done to them. One JSON line for each entry.

mod exchange;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

pub use exchange::{Counted, Exchange, Pending, Reply, Request};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, PublicKey};
use wardround_protocol::{Sickness, Version};

use crate::own_failures;
use crate::scenario::{DiskOnReturn, FaultAction, Scenario, Sum};
use crate::world::{Cast, World, site_name, study_name};

/// One line of the record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Filed {
    /// Left out if the entry concerns every study, as all do in a run of one study.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub study: Option<Name>,
    #[serde(flatten)]
    pub entry: Entry,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Microseconds since the Unix epoch. The machines of a fleet must agree on the time.
    pub at_us: u64,
    #[serde(flatten)]
    pub fact: Fact,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "fact", rename_all = "snake_case")]
pub enum Fact {
    /// What the operator knows without asking a node.
    Founded {
        root: PublicKey,
        #[serde(rename = "voters")]
        replicas: u64,
        nodes: u64,
        quorum: usize,
    },
    /// A request that may change something is about to go out. Its sender may be killed before any exchange is noted.
    Sent {
        party: Name,
        node: u64,
        request: Request,
    },
    Exchange(Exchange),
    /// The simulator stopped holding back the first round of this version.
    Started {
        version: u64,
    },
    /// `attempt` counts from 0 for each version.
    Attempt {
        round: u64,
        version: u64,
        attempt: u64,
        ideal_s: f64,
        /// Each invited site, and how long its whole training would take.
        #[serde(default)]
        training_s: Vec<(Name, f64)>,
        /// The invited sites that `[dropouts]` will silence.
        #[serde(default)]
        dropouts: Vec<Name>,
    },
    /// The site's trainer has been given this base version.
    BeganTraining {
        site: Name,
        round: u64,
        version: u64,
    },
    Trained {
        site: Name,
        round: u64,
    },
    /// The value event with this index changes these sites' updates.
    Changed {
        round: u64,
        event: usize,
        sites: Vec<Name>,
    },
    /// A site heard that in this round no whole update may measure more than `bound`.
    Bounded {
        round: u64,
        bound: f64,
    },
    /// A sender of garbage made the bytes with this hash from `factor` times its update.
    Encoded {
        site: Name,
        round: u64,
        hash: Digest,
        factor: f32,
    },
    Forged(Forgery),
    Fault(Fault),
    /// A bit has changed in a sum that this node holds.
    Flipped {
        node: u64,
        sum: Sum,
    },
    Healed {
        fault: usize,
    },
    /// The operator has seen this node lead, in a later term than any leader before.
    Elected {
        node: u64,
        term: u64,
    },
    /// The operator has seen a node's status name a sick node that none named before.
    SteppedAside(Sickness),
    /// The operator is about to order it.
    Replacing {
        old: u64,
        new: u64,
    },
    /// The operator has seen that it is done, and stops the old node.
    Replaced {
        old: u64,
    },
    BackedUp {
        audit_lines: u64,
        newest: Version,
    },
    /// An event or a dropout hit a site.
    Struck {
        site: Name,
        round: u64,
        event: String,
        blow: String,
    },
    /// A site's silence or reboot is over.
    Recovered {
        site: Name,
    },
    /// A process or an agent ended although nobody told it to.
    Failed {
        party: String,
        detail: String,
    },
}

/// An upload that the simulator made in a hostile site's name, under its agent's masks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forgery {
    pub site: Name,
    pub round: u64,
    pub hash: Digest,
    /// It is a multiple of the site's update, or beyond its bound.
    pub is_boosted: bool,
    pub flaw: Option<Flaw>,
    /// The update is all zeros but for this value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spike: Option<Spike>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flaw {
    /// The proof does not hold.
    FalseProof,
    /// The proof holds, but the words under the masks differ from the commitments.
    OtherWords,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spike {
    pub tensor: usize,
    pub element: usize,
    pub value: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub fault: usize,
    pub event: String,
    pub round: u64,
    pub version: u64,
    pub moment: String,
    pub action: FaultAction,
    pub nodes: Vec<u64>,
    pub disk: DiskOnReturn,
    /// The one node that comes back on `disk`, if the others keep theirs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disk_lost: Option<u64>,
    /// The node that led when the fault began.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leader: Option<u64>,
    /// As in the scenario.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub factor: Option<f64>,
    /// As in the scenario.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub folder: Option<String>,
    /// As in the scenario.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hours: Option<f64>,
    /// As in the scenario.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sum: Option<Sum>,
    /// As in the scenario.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub free_mb: Option<f64>,
}

impl Fact {
    pub(crate) fn attempt(world: &World, cast: &Cast, round: u64) -> Self {
        Self::Attempt {
            round,
            version: cast.version,
            attempt: cast.attempt,
            ideal_s: cast.ideal_s(world),
            training_s: cast.parts.iter().map(|(site, part)| (site_name(*site), part.training_s)).collect(),
            dropouts: cast.dropouts.keys().copied().map(site_name).collect(),
        }
    }

    /// Whether it is about the nodes, the one audit log or a whole hospital.
    fn concerns_every_study(&self) -> bool {
        match self {
            Self::Exchange(exchange) => matches!(exchange.request, Request::Audit { .. }),
            Self::Struck { blow, .. } => blow.starts_with("reboot"),
            Self::Fault(_) | Self::Healed { .. } | Self::Elected { .. } | Self::SteppedAside(_) => true,
            Self::Replacing { .. } | Self::Replaced { .. } | Self::Flipped { .. } => true,
            _ => false,
        }
    }
}

impl Fault {
    /// A fault with no details, which no event of the scenario has caused.
    pub fn by_hand(action: FaultAction, nodes: Vec<u64>) -> Self {
        let (event, moment, disk) = ("by hand".into(), "any".into(), DiskOnReturn::Kept);
        let (fault, round, version, disk_lost, leader, factor, folder, hours, sum, free_mb) =
            Default::default();
        Self {
            fault,
            event,
            round,
            version,
            moment,
            action,
            nodes,
            disk,
            disk_lost,
            leader,
            factor,
            folder,
            hours,
            sum,
            free_mb,
        }
    }
}

/// Takes entries from any task. They reach the file at once, so a run that is killed leaves its record.
#[derive(Clone)]
pub struct Recorder {
    sink: Arc<dyn Fn(Filed) + Send + Sync>,
    study: Option<Name>,
}

impl Recorder {
    pub fn new(sink: impl Fn(Filed) + Send + Sync + 'static) -> Self {
        Self { sink: Arc::new(sink), study: None }
    }

    /// A recorder that files its entries under this study, if the scenario has several.
    pub fn about(&self, study: usize, whole: &Scenario) -> Self {
        Self { sink: self.sink.clone(), study: whole.studies().nth(1).map(|_| study_name(study)) }
    }

    pub fn create(path: &Path) -> io::Result<Self> {
        File::create_new(path)?;
        Self::append_to(path)
    }

    /// Several processes may, since each line is one write.
    pub fn append_to(path: &Path) -> io::Result<Self> {
        let file = File::options().append(true).open(path)?;
        Ok(Self::new(move |entry| {
            if let Err(error) = (&file).write_all(&json_line(&entry)) {
                own_failures::note(format!("the record is incomplete: {error}"));
            }
        }))
    }

    pub fn note(&self, fact: Fact) {
        let study = self.study.clone().filter(|_| !fact.concerns_every_study());
        self.add(Filed { study, entry: Entry { at_us: now_us(), fact } });
    }

    pub fn add(&self, filed: Filed) {
        (self.sink)(filed);
    }
}

/// The entries that concern this study, in order of time.
pub fn read(path: &Path, study: &Name) -> anyhow::Result<Vec<Entry>> {
    // A line's study comes first in it, so the many lines of other studies need no parsing.
    let own = format!(r#"{{"study":"{study}","#);
    let mut entries = Vec::<Entry>::new();
    for line in BufReader::new(File::open(path)?).lines() {
        let line = line?;
        if line.starts_with(&own) || !line.starts_with(r#"{"study":"#) {
            entries.push(serde_json::from_str(&line)?);
        }
    }
    entries.sort_by_key(|entry| entry.at_us);
    Ok(entries)
}

pub fn now_us() -> u64 {
    let own_us = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
    // A node's process writes to the record too, and a scenario may have moved its clock.
    own_us.saturating_add_signed(-1_000_000 * crate::clock::error_s())
}

pub(crate) fn json_line(value: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(value).expect("the simulator's messages have only strings for keys");
    line.push(b'\n');
    line
}
