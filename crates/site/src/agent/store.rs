//! The state machine's memory on disk, and the evidence that keeps a site stopped.

use std::io::ErrorKind;

use serde::{Deserialize, Serialize};
use wardround_disk::Disk;
use wardround_identity::{Digest, Name, PublicKey, codec};
use zeroize::Zeroizing;

use super::Stopped;
use crate::machine::{Identity, Memory};

#[derive(Clone)]
pub(super) struct Store {
    disk: Disk,
    owner: Owner,
}

/// Rounds are numbered by each alliance for itself, so another's memory would make the site refuse them.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Owner {
    root: PublicKey,
    site: Name,
}

const MEMORY: &str = "memory";
const EVIDENCE: &str = "evidence.json";

impl Store {
    pub fn open(disk: Disk, me: &Identity) -> Result<(Self, Memory), Stopped> {
        let store = Self { disk, owner: Owner { root: me.root, site: me.name.clone() } };
        if store.disk.list()?.iter().any(|name| name == EVIDENCE) {
            let evidence = store.disk.path().join(EVIDENCE);
            return Err(Stopped::HistoryRewritten { what: "an earlier run caught it".into(), evidence });
        }
        let memory = match store.disk.read(MEMORY) {
            Ok(bytes) => store.parse(&Zeroizing::new(bytes))?,
            Err(error) if error.kind() == ErrorKind::NotFound => Memory::default(),
            Err(error) => return Err(error.into()),
        };
        Ok((store, memory))
    }

    /// Returns once the memory would outlast a power cut.
    pub fn save(&self, memory: &Memory) -> Result<(), Stopped> {
        let body = Zeroizing::new(codec::encode(&(&self.owner, memory)));
        let file = Zeroizing::new([Digest::of(&body).as_bytes(), body.as_slice()].concat());
        Ok(self.disk.write_atomically(MEMORY, &file)?)
    }

    /// Keeps what shows that the coordinator took back its word, and returns the reason to stop.
    pub fn keep_evidence(&self, what: String, proof: serde_json::Value) -> Stopped {
        let text = format!("{:#}\n", serde_json::json!({ "what": what, "proof": proof }));
        if let Err(error) = self.disk.write_atomically(EVIDENCE, text.as_bytes()) {
            tracing::error!("the evidence cannot be stored ({error}), so here it is: {text}");
        }
        Stopped::HistoryRewritten { what, evidence: self.disk.path().join(EVIDENCE) }
    }

    /// The file starts with the hash of the rest: a flipped bit must not undo a pledge.
    fn parse(&self, file: &[u8]) -> Result<Memory, Stopped> {
        let (owner, memory): (Owner, Memory) = file
            .split_first_chunk()
            .filter(|(hash, body)| Digest::of(body).as_bytes() == *hash)
            .and_then(|(_, body)| codec::decode(body).ok())
            .ok_or_else(|| Stopped::DamagedState(self.disk.path().join(MEMORY)))?;
        if owner == self.owner { Ok(memory) } else { Err(Stopped::ForeignState(self.disk.path().into())) }
    }
}
