//! What a thief with a node's kit can put into the log in a site's name, and who notices.
//!
//! Only the node that receives a site's message checks its signature, and the replicas take that node's word. These
//! tests carry out what `docs/threat-model.md` says that this allows.

use std::sync::Arc;

use serde_json::Value;
use wardround_client::Node;
use wardround_identity::{Digest, Kit, Name, Signed, Time, codec};
use wardround_ledger::{Batch, BootId, Command, Decision, Entry, Outcome, ShareCheck, SharePlace, Verdict};
use wardround_net::reqwest::RequestBuilder;
use wardround_protocol::{
    Charter, Committee, Deal, Dealing, Keys, Operation, Poll, Refusal, SiteEvent, SiteMessage, Upload,
    WrongSecret,
};
use wardround_secagg::{EncryptedShares, Secret};

use super::SITES;
use crate::cluster::Cluster;
use crate::credentials::verdict;
use crate::office::eventually;
use crate::sites::{agent_with, run_site};
use crate::studies::Endless;

const VICTIM: &str = "d";
/// The length of a forged sum, which is more than an upload has in this study.
const WORDS: usize = 1 << 14;
/// These bytes are no point of the curve, which the replicas also leave to the receiving node to check.
const INVALID_KEY: [u8; 32] = [0xff; 32];
/// The curve's base point.
const VALID_KEY: &[u8; 32] =
    b"\xe2\xf2\xae\x0a\x6a\xbc\x4e\x71\xa8\x84\xa9\x61\xc5\x00\x51\x5f\x58\xe3\x0b\x6a\xa5\x82\xdd\x8d\xb6\xa6\x59\x45\xe0\x8d\x2d\x76";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upload_that_a_node_forges_is_accepted_but_never_counted_and_one_that_a_site_forges_is_refused() {
    let thief = Thief::in_first_round().await;
    let (cluster, study) = (&thief.cluster, thief.study);
    let _victim = tokio::spawn(agent_with(cluster, VICTIM, Endless).run());
    let context = serde_json::from_value(thief.line("accepted").await["context"].clone()).unwrap();
    let upload = Upload { study, round: 1, site: victim(), context, hash: Digest::of(b"forged") };

    let [other_site, victims] = ["a", VICTIM].map(|name| cluster.office.kit(name));
    let forged = other_site.key.sign(upload);
    for (sender, refusal) in [(&other_site, Refusal::WrongSender), (&victims, Refusal::BadSignature)] {
        let node = &Node::all(sender)[0];
        assert_eq!(verdict(async || node.offer(&forged).await.map(drop)).await, Err(refusal));
    }

    let batch = |serial, were_admitted| Batch {
        study,
        round: 1,
        maker: BootId { node: 9, nonce: 0 },
        serial,
        parent: None,
        uploads: vec![forged.clone()],
        were_admitted,
        projections: vec![Default::default()],
        storing_nodes: Vec::new(),
    };
    let refused = Outcome::Judged(vec![Verdict::Refused(Refusal::BadSignature)]);
    assert_eq!(thief.propose(Command::Batch(batch(1, false))).await, refused);
    let mut batch = batch(2, true);
    let sum = format!("batch?id={}&maker_nonce=0&serial=2&words={WORDS}", batch.id());
    batch.storing_nodes = thief.have_kept(&sum, vec![0; 4 * WORDS]).await;
    let outcome = thief.propose(Command::Batch(batch)).await;
    assert!(matches!(&outcome, Outcome::Judged(it) if matches!(it[..], [Verdict::Accepted { .. }])));

    assert_eq!(thief.why_the_round_failed().await, "too_few_confirmations");
    let complaint = thief.verify_log().await.unwrap_err();
    assert!(complaint.contains("d did not sign this upload"), "{complaint}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_that_a_node_forges_are_noticed_by_the_sites_alone() {
    let thief = Thief::in_first_round().await;
    thief.victim_hears(|event| matches!(event, SiteEvent::Invited(_)).then_some(())).await;
    let other_site = thief.cluster.office.kit("a");
    let forged = SiteMessage::Keys(other_site.key.sign(thief.victims_keys(&INVALID_KEY)));

    for (sender, refusal) in [("a", Refusal::WrongSender), (VICTIM, Refusal::BadSignature)] {
        let node = &Node::all(&thief.cluster.office.kit(sender))[0];
        assert_eq!(verdict(async || node.send(&forged).await).await, Err(refusal));
    }
    assert_eq!(thief.vouch_for(forged, ShareCheck::Unchecked).await, Outcome::Done);

    thief.is_caught_by_the_sites().await;
    thief.verify_log().await.expect("the audit log holds no keys");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deal_that_a_node_forges_is_noticed_by_the_sites_alone() {
    let thief = Thief::in_first_round().await;
    let (cluster, study) = (&thief.cluster, thief.study);
    let (victims, committee) = (cluster.office.kit(VICTIM), thief.committee_with_the_victim().await);
    let dealing = thief.kit.key.sign(Dealing {
        study,
        round: 1,
        site: victim(),
        signer: victims.key.public(),
        committee: committee.digest(),
        mask_key: codec::decode(&INVALID_KEY).unwrap(),
        possession: codec::decode_start(&[0; 64]).unwrap(),
        weight: 1,
        terms: codec::decode_start(&[0; 256]).unwrap(),
    });
    let ciphertexts = vec![vec![0u8; EncryptedShares::BYTES]; SITES.len()];
    let file = codec::encode(&(committee.share_keys(), vec![(dealing.body.binding(), ciphertexts)]));
    let place = SharePlace { file: Digest::of(&file), index: 0 };
    let storing_nodes = thief.have_kept(&format!("shares?hash={}", place.file), file).await;
    let deal = SiteMessage::Deal(Deal { dealing, encrypted_shares: Default::default() });
    let shares = ShareCheck::Stored { place, storing_nodes };
    assert_eq!(thief.vouch_for(deal, shares).await, Outcome::Done);
    thief.line("cohort_formed").await;
    thief.is_caught_by_the_sites().await;
    thief.verify_log().await.expect("the audit log holds no deals");
}

/// The replicas have always taken a node's word for these two.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_can_frame_a_site_which_the_auditor_notices_and_act_as_an_operator_which_it_does_not() {
    let thief = Thief::in_first_round().await;
    let (cluster, study) = (&thief.cluster, thief.study);
    let _victim = tokio::spawn(agent_with(cluster, VICTIM, Endless).run());
    let dealing = thief
        .victim_hears(|event| match event {
            SiteEvent::Placement(placement) => Some(placement.own.member.dealing),
            _ => None,
        })
        .await;

    cluster.enrol("bystander").await;
    let by = cluster.office.kit("operator").membership().body;
    let operation = Operation::Revoke("bystander".parse().unwrap());
    assert_eq!(thief.propose(Command::Operate { id: 1, by, operation }).await, Outcome::Done);
    assert_eq!(thief.line("revoked").await["by"], "operator");
    thief.verify_log().await.expect("an operator does not sign what it does");

    let evidence = vec![WrongSecret { dealing, secret: Secret::SelfSeed, shares: Vec::new() }];
    let decision = Decision::BlameDealers(evidence);
    let blame = |term| Command::Decide { term, study, round: 1, decision: decision.clone() };
    let mut term = 0;
    while thief.propose(blame(term)).await == Outcome::NoOp {
        term += 1;
        assert!(term < 100, "the round is over");
    }
    assert_eq!(thief.line("convicted").await["site"], VICTIM);
    let complaint = thief.verify_log().await.unwrap_err();
    assert!(complaint.contains("does not show that d did anything wrong"), "{complaint}");
}

/// A study that needs all four sites, and a thief who calls the true nodes. All sites but the victim run.
struct Thief {
    cluster: Cluster,
    study: Digest,
    /// The kit of a node that never joined. Like an aggregator's, it has no vote.
    kit: Kit,
}

impl Thief {
    async fn in_first_round() -> Self {
        let cluster = Cluster::start("1h").await;
        // The round waits for the victim for as long as the thief needs.
        let study = cluster.office.read("study.toml").replace("training_s = 1", "training_s = 600");
        cluster.office.write("study.toml", study);
        for name in SITES {
            cluster.enrol(name).await;
        }
        cluster.start_study().await;
        SITES.into_iter().filter(|&name| name != VICTIM).for_each(|name| drop(run_site(&cluster, name)));
        cluster.issue_node(9).await;
        let charter: Signed<Charter> = serde_json::from_str(&cluster.office.read("charter.json")).unwrap();
        Self { study: charter.body.digest(), kit: cluster.office.kit("node-9"), cluster }
    }

    /// Sends the leader what a follower sends when it passes a command on.
    async fn propose(&self, command: Command) -> Outcome {
        const PROPOSE: u8 = 5;
        let (format, incarnations) = (1u8, [0u8; 0].as_slice());
        let entries = vec![codec::encode(&Entry { at: Time::now(), command })];
        let request = codec::encode(&(format, incarnations, PROPOSE, entries));
        let reply = eventually("the leader takes the command", async || {
            let leader = self.cluster.leader().await;
            let node = Node::all(&self.kit).into_iter().find(|node| node.id() == leader)?;
            let request = node.connections().post(format!("{}/peer/raft", node.url())).body(request.clone());
            answer(request).await
        });
        // The format, the incarnations, the kind of reply, the place in the log and the outcomes.
        type Reply = (u8, Vec<(u64, u64, Vec<u64>)>, u8, u64, Vec<Vec<u8>>);
        let (.., outcomes): Reply = codec::decode(&reply.await).unwrap();
        codec::decode(&outcomes[0]).unwrap()
    }

    /// Says that the message came from the victim, and that its signature is the victim's.
    async fn vouch_for(&self, message: SiteMessage, shares: ShareCheck) -> Outcome {
        let verified_key = Some(self.cluster.office.kit(VICTIM).key.public());
        self.propose(Command::Site { id: 1, sender: victim(), message, shares, verified_key }).await
    }

    /// Has each true node keep a sum or a file for the first round, and returns their promises.
    async fn have_kept(&self, what: &str, bytes: Vec<u8>) -> Vec<BootId> {
        let path = format!("/peer/{what}&study={}&round=1", self.study);
        let mut promises = Vec::new();
        for node in Node::all(&self.kit).iter().filter(|node| self.cluster.running().contains(&node.id())) {
            let request = || node.connections().put(format!("{}{path}", node.url()));
            let promise =
                eventually("the node keeps it", async || answer(request().body(bytes.clone())).await).await;
            promises.push(codec::decode(&promise).unwrap());
        }
        promises
    }

    /// Polls as the victim, which also makes it count as online.
    async fn victim_hears<T>(&self, pick: impl Fn(SiteEvent) -> Option<T>) -> T {
        let node = &Node::all(&self.cluster.office.kit(VICTIM))[0];
        let poll = Poll { study: self.study, hold_ms: 1_000, ..Poll::default() };
        let hear = async || node.poll(&poll).await.ok()?.events.into_iter().find_map(&pick);
        eventually("the victim hears of its round", hear).await
    }

    fn victims_keys(&self, share_key: &[u8; 32]) -> Keys {
        Keys { study: self.study, round: 1, site: victim(), share_key: codec::decode(share_key).unwrap() }
    }

    /// The victim answers its invitation itself, and has yet to deal.
    async fn committee_with_the_victim(&self) -> Arc<Committee> {
        self.victim_hears(|event| matches!(event, SiteEvent::Invited(_)).then_some(())).await;
        let kit = self.cluster.office.kit(VICTIM);
        let (node, keys) =
            (&Node::all(&kit)[0], SiteMessage::Keys(kit.key.sign(self.victims_keys(VALID_KEY))));
        verdict(async || node.send(&keys).await).await.unwrap();
        self.victim_hears(|event| match event {
            SiteEvent::Committee(committee) => Some(committee),
            _ => None,
        })
        .await
    }

    async fn line(&self, kind: &str) -> Value {
        let first = async || self.cluster.audit(&format!("--kind {kind}")).await.into_iter().next();
        eventually(&format!("the audit log has a line of the kind {kind}"), first).await
    }

    async fn is_caught_by_the_sites(&self) {
        assert_eq!(self.line("withdrew").await["cause"], "coordinator_misbehaved");
        self.why_the_round_failed().await;
    }

    /// Also checks that nothing was unmasked, nobody was convicted and every node still serves.
    async fn why_the_round_failed(&self) -> Value {
        let aborted = self.line("aborted").await;
        for kind in ["confirmed", "saved", "convicted"] {
            assert_eq!(self.cluster.audit(&format!("--kind {kind}")).await, [""; 0]);
        }
        self.cluster.leader().await;
        aborted["reason"].clone()
    }

    async fn verify_log(&self) -> Result<String, String> {
        let office = &self.cluster.office;
        office.write("audit.jsonl", &self.cluster.run("audit export --kit auditor").await);
        office.attempt("audit verify audit.jsonl --kit auditor").await
    }
}

async fn answer(request: RequestBuilder) -> Option<Vec<u8>> {
    Some(request.send().await.ok()?.error_for_status().ok()?.bytes().await.ok()?.into())
}

fn victim() -> Name {
    VICTIM.parse().unwrap()
}
