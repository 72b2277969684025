//! An honest run, small enough to know by heart.
//!
//! Sites `a` to `h` are invited to each round, `x` never is, and `y` is revoked. Q is 4. Round 1 saves version 1 from
//! `a` to `e` while node 3 is down, and refuses `f` as late. Round 2 opens the same set and is aborted. Then nodes 1
//! and 2 are paused for a while, and round 3 saves version 2. Node 1 serves the sites, and node 2 the reader.

use serde_json::{Value, json};

use crate::signing::{self, hash_of};

pub const COUNTED: [&str; 5] = ["a", "b", "c", "d", "e"];
const INVITED: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];
const STEP_US: u64 = 100_000;

#[derive(Default)]
pub struct Story {
    pub log: Vec<Value>,
    pub record: Vec<Value>,
    now_us: u64,
}

impl Story {
    pub fn honest() -> Self {
        let mut story = Self::default();
        story.found_alliance();
        story.note(json!({"fact": "fault", "fault": 0, "action": "kill", "nodes": [3]}));
        story.round(1, 0);
        story.refuse("f", upload(1, "f"), "late");
        story.save(1, 1);
        story.note(json!({"fact": "healed", "fault": 0}));
        story.round(2, 1);
        story.append(json!({"kind": "aborted", "round": 2, "reason": "too_few_shares"}));
        story.note(json!({"fact": "fault", "fault": 1, "action": "pause", "nodes": [1, 2]}));
        story.read_newest(3, 1);
        story.note(json!({"fact": "healed", "fault": 1}));
        story.round(3, 1);
        story.save(3, 2);
        story.append(json!({"kind": "study_finished", "version": 2}));
        story.wind_up();
        story
    }

    pub fn lines(&self) -> Vec<String> {
        self.log.iter().map(Value::to_string).collect()
    }

    pub fn note(&mut self, mut fact: Value) {
        self.now_us += STEP_US;
        fact["at_us"] = self.now_us.into();
        self.record.push(fact);
    }

    pub fn exchange(&mut self, party: &str, node: u64, request: Value, reply: Value) -> &mut Value {
        self.note(json!({"fact": "sent", "party": party, "node": node, "request": request}));
        self.note(json!({
            "fact": "exchange", "party": party, "node": node, "sent_us": self.now_us,
            "request": request, "reply": reply, "up_bytes": 100,
        }));
        self.record.last_mut().unwrap()
    }

    pub fn append(&mut self, mut line: Value) {
        self.now_us += STEP_US;
        (line["seq"], line["at"]) = (self.log.len().into(), (self.now_us / 1000).into());
        if line.get("round").is_some() || line["kind"].as_str().is_some_and(|kind| kind.starts_with("study_"))
        {
            line["study"] = "sepsis".into();
        }
        self.log.push(line);
    }

    pub fn read_newest(&mut self, node: u64, number: u64) {
        let reply = json!({"kind": "version", "version": {"number": number, "hash": model(number)}});
        self.exchange("reader", node, json!({"kind": "version", "number": null}), reply);
    }

    pub fn download(&mut self, party: &str, node: u64, version: u64) {
        let reply = json!({"kind": "model", "hash": model(version)});
        self.exchange(party, node, json!({"kind": "model", "version": version}), reply);
    }

    fn found_alliance(&mut self) {
        let root = signing::public_key("root");
        self.note(json!({"fact": "founded", "root": root, "voters": 3, "nodes": 3, "quorum": 4}));
        for site in INVITED.into_iter().chain(["x", "y"]) {
            let membership = signing::membership(site, "site");
            self.append(json!({"kind": "enrolled", "site": site, "membership": membership}));
            self.operate(json!({"Enrol": [membership]}));
        }
        self.append(json!({"kind": "revoked", "site": "y"}));
        self.operate(json!({"Revoke": "y"}));
        let terms = json!({
            "name": "sepsis", "first_model": model(0), "colluders": 1, "accepted_risks": ["changing_sites"],
        });
        let charter = json!({"body": terms, "signature": ""});
        self.append(json!({"kind": "study_started", "digest": hash_of("charter"), "charter": charter}));
    }

    fn operate(&mut self, operation: Value) {
        self.exchange(
            "operator",
            0,
            json!({"kind": "operate", "operation": operation}),
            json!({"kind": "done"}),
        );
    }

    pub fn round(&mut self, round: u64, base: u64) {
        self.append(json!({"kind": "invited", "round": round, "base_version": base, "sites": INVITED}));
        for site in INVITED {
            self.exchange(
                site,
                1,
                json!({"kind": "deal", "round": round, "weight": 7}),
                json!({"kind": "done"}),
            );
            self.note(json!({"fact": "trained", "site": site, "round": round}));
        }
        self.append(json!({
            "kind": "cohort_formed", "round": round, "context": context(round),
            "holders": 5, "threshold": 4, "neighbours": 6,
        }));
        COUNTED.into_iter().for_each(|site| self.accept(round, site));
        self.append(json!({"kind": "sealed", "round": round, "sites": COUNTED}));
        self.confirm(round);
        for (line, secret, ring_indices) in
            [("confirmed", "mask_key", "00100101"), ("opened", "self_seed", "11011010")]
        {
            self.append(json!({"kind": line, "round": round}));
            for holder in COUNTED {
                let release = json!({
                    "kind": "release", "round": round, "context": context(round),
                    "secret": secret, "ring_indices": ring_indices, "shares": format!("{holder} {secret}"),
                });
                self.exchange(holder, 1, release, json!({"kind": "done"}));
            }
        }
    }

    /// The site uploads, and then offers the same bytes to another node.
    fn accept(&mut self, round: u64, site: &str) {
        let (upload, hash) = (upload(round, site), hash_of(&format!("{site} {round}")));
        let signature = signing::upload_signature(round, site, &context(round), &hash);
        self.append(merged(&upload, json!({"kind": "accepted", "weight": 7, "signature": signature})));
        let lines = self.lines();
        let receipt = json!({
            "line": lines.last(), "proof": signing::proof_of_last(&lines),
            "checkpoint": signing::checkpoint(&lines), "signer": signing::membership("cluster", "cluster"),
        });
        let reply = json!({"kind": "accepted", "receipt": receipt});
        let words =
            (0..32).map(|index| u32::from_str_radix(&hash_of(&format!("{hash}{index}"))[..8], 16).unwrap());
        self.exchange(site, 1, json!({"kind": "upload", "upload": upload}), reply.clone())["first_words"] =
            words.collect();
        self.exchange(site, 2, merged(&upload, json!({"kind": "offer"})), reply);
    }

    fn refuse(&mut self, site: &str, upload: Value, reason: &str) {
        self.append(
            json!({"kind": "refused", "round": upload["round"], "site": site, "reason": reason, "count": 1}),
        );
        let reply = json!({"kind": "refused", "reason": reason, "seq": self.log.len() - 1});
        self.exchange(site, 1, merged(&upload, json!({"kind": "offer"})), reply);
    }

    fn confirm(&mut self, round: u64) {
        let counted = json!({"ring_indices": "11011010", "sites": hash_of(&COUNTED.join("\n"))});
        for holder in COUNTED {
            let site_events = json!({"kind": "site_events", "cursor": {"round": round}, "sealed": "seal", "counted": counted});
            self.exchange(holder, 1, json!({"kind": "poll"}), site_events);
            let confirm = json!({
                "kind": "confirm", "round": round, "context": context(round), "seal": "seal", "ring_indices": "11011010",
            });
            self.exchange(holder, 1, confirm, json!({"kind": "done"}));
        }
    }

    fn save(&mut self, round: u64, version: u64) {
        self.append(json!({
            "kind": "saved", "round": round, "version": version,
            "hash": model(version), "parent": model(version - 1), "sites": COUNTED,
        }));
        self.read_newest(2, version);
        self.download("reader", 2, version);
        let lines = json!({"kind": "lines", "lines": self.lines()});
        self.exchange("operator", 1, json!({"kind": "audit", "from": 0}), lines);
    }

    fn wind_up(&mut self) {
        for version in 1..=2 {
            (1..=3).for_each(|node| self.download("operator", node, version));
        }
        let (checkpoint, signer) =
            (signing::checkpoint(&self.lines()), signing::membership("cluster", "cluster"));
        self.append(json!({"kind": "checkpoint", "checkpoint": checkpoint, "signer": signer}));
    }
}

pub fn upload(round: u64, site: &str) -> Value {
    json!({"round": round, "site": site, "context": context(round), "hash": hash_of(&format!("{site} {round}"))})
}

pub fn merged(object: &Value, more: Value) -> Value {
    object.as_object().unwrap().clone().into_iter().chain(more.as_object().unwrap().clone()).collect()
}

fn context(round: u64) -> String {
    hash_of(&format!("context {round}"))
}

fn model(version: u64) -> String {
    hash_of(&format!("model {version}"))
}
