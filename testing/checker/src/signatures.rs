//! Signed statements, encoded by hand from "Checking without our program" in `spec/audit.md`.

use ed25519_dalek::{Signature, VerifyingKey};
use serde::Deserialize;
use serde_json::Value;

#[derive(PartialEq, Eq, Deserialize)]
pub struct Signed<T> {
    pub body: T,
    pub signature: String,
}

#[derive(PartialEq, Eq, Deserialize)]
pub struct Membership {
    pub name: String,
    pub role: Value,
    pub key: String,
    pub region: Option<String>,
    pub not_after: u64,
}

#[derive(PartialEq, Eq, Deserialize)]
pub struct Checkpoint {
    pub size: usize,
    pub root: String,
}

#[derive(Deserialize)]
pub struct Charter {
    pub name: String,
    pub first_model: String,
    pub colluders: usize,
    #[serde(default)]
    pub members: Members,
    #[serde(default)]
    pub accepted_risks: Vec<String>,
    pub privacy: Option<Value>,
}

#[derive(Default, Deserialize)]
pub struct Members {
    pub sites: Option<Vec<String>>,
}

impl Charter {
    pub fn has_teams(&self) -> bool {
        self.privacy.is_none() && !self.accepted_risks.iter().any(|risk| risk == "changing_sites")
    }
}

impl Signed<Membership> {
    pub fn is_site(&self, root: &str) -> bool {
        self.body.role == "site" && self.is_signed(number(0), root)
    }

    fn is_cluster(&self, root: &str) -> bool {
        let epoch = self.body.role["cluster"]["epoch"].as_u64();
        epoch.is_some_and(|epoch| self.is_signed([number(5), number(epoch)].concat(), root))
    }

    /// `role` is as on the wire.
    fn is_signed(&self, role: Vec<u8>, root: &str) -> bool {
        let Membership { name, key, region, not_after, .. } = &self.body;
        let region = region.as_deref().map_or(vec![0], |region| [vec![1], text(region)].concat());
        let encoded = [text(name), role, bytes(key), region, number(*not_after)];
        verify(root, &self.signature, "wardround membership v1", &encoded)
    }
}

impl Signed<Checkpoint> {
    pub fn is_by_cluster(&self, signer: &Signed<Membership>, root: &str) -> bool {
        let encoded = [number(self.body.size as u64), bytes(&self.body.root)];
        signer.is_cluster(root)
            && verify(&signer.body.key, &self.signature, "wardround checkpoint v1", &encoded)
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Upload {
    pub round: u64,
    pub site: String,
    pub context: String,
    pub hash: String,
}

impl Upload {
    pub fn is_signed_by(&self, study: &str, key: &str, signature: &str) -> bool {
        let encoded =
            [bytes(study), number(self.round), text(&self.site), bytes(&self.context), bytes(&self.hash)];
        verify(key, signature, "wardround upload v1", &encoded)
    }
}

fn verify(key: &str, signature: &str, domain: &str, encoded: &[Vec<u8>]) -> bool {
    let message = [&b"wardround statement v1\0"[..], &blake3::derive_key(domain, &encoded.concat())].concat();
    match (VerifyingKey::try_from(&bytes(key)[..]), Signature::from_slice(&bytes(signature))) {
        (Ok(key), Ok(signature)) => key.verify_strict(&message, &signature).is_ok(),
        _ => false,
    }
}

/// What is not hexadecimal gives no bytes, and so fails whatever check it is used in.
fn bytes(hexadecimal: &str) -> Vec<u8> {
    hex::decode(hexadecimal).unwrap_or_default()
}

fn number(value: u64) -> Vec<u8> {
    if value < 128 { vec![value as u8] } else { [vec![value as u8 | 128], number(value >> 7)].concat() }
}

fn text(value: &str) -> Vec<u8> {
    [&number(value.len() as u64), value.as_bytes()].concat()
}
