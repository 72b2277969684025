//! What the parties of the story sign, following `spec/audit.md`. A party's key is derived from its name.

use ed25519_dalek::{Signer, SigningKey};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

const NOT_AFTER: u64 = 1 << 40;

pub fn hash_of(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_string()
}

pub fn public_key(party: &str) -> String {
    hex::encode(key(party).verifying_key())
}

pub fn membership(name: &str, role: &str) -> Value {
    let (role, wire) = match role {
        "site" => (json!("site"), vec![0]),
        _ => (json!({"cluster": {"epoch": 1}}), vec![5, 1]),
    };
    let encoded = [text(name), wire, key(name).verifying_key().to_bytes().into(), vec![0], number(NOT_AFTER)];
    let body =
        json!({"name": name, "role": role, "key": public_key(name), "region": null, "not_after": NOT_AFTER});
    json!({"body": body, "signature": sign("root", "wardround membership v1", &encoded)})
}

pub fn upload_signature(round: u64, site: &str, context: &str, hash: &str) -> String {
    let study = hex::decode(hash_of("charter")).unwrap();
    let encoded =
        [study, number(round), text(site), hex::decode(context).unwrap(), hex::decode(hash).unwrap()];
    sign(site, "wardround upload v1", &encoded)
}

pub fn checkpoint(lines: &[String]) -> Value {
    let signature = sign("cluster", "wardround checkpoint v1", &[number(lines.len() as u64), root(lines)]);
    json!({"body": {"size": lines.len(), "root": hex::encode(root(lines))}, "signature": signature})
}

pub fn proof_of_last(lines: &[String]) -> Vec<String> {
    if lines.len() == 1 {
        return Vec::new();
    }
    let (left, right) = halves(lines);
    [proof_of_last(right), vec![hex::encode(root(left))]].concat()
}

fn root(lines: &[String]) -> Vec<u8> {
    let preimage = match lines {
        [line] => [&[0], line.as_bytes()].concat(),
        _ => [vec![1], root(halves(lines).0), root(halves(lines).1)].concat(),
    };
    Sha256::digest(preimage).to_vec()
}

fn halves(lines: &[String]) -> (&[String], &[String]) {
    lines.split_at(1 << (lines.len() - 1).ilog2())
}

fn key(party: &str) -> SigningKey {
    SigningKey::from_bytes(blake3::hash(party.as_bytes()).as_bytes())
}

fn sign(party: &str, domain: &str, encoded: &[Vec<u8>]) -> String {
    let message = [&b"wardround statement v1\0"[..], &blake3::derive_key(domain, &encoded.concat())].concat();
    hex::encode(key(party).sign(&message).to_bytes())
}

fn number(value: u64) -> Vec<u8> {
    if value < 128 { vec![value as u8] } else { [vec![value as u8 | 128], number(value >> 7)].concat() }
}

fn text(value: &str) -> Vec<u8> {
    [&[value.len() as u8], value.as_bytes()].concat()
}
