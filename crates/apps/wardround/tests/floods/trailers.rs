//! What a node does with the commitments and the proof that end an upload.

use std::fs;
use std::time::Duration;

use futures::future::join_all;
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use wardround_client::{Error, Node};
use wardround_fixtures::Steady;
use wardround_net::Pace;
use wardround_protocol::{AbortReason, Event, Line, Offer, Refusal, UploadQuery};

use crate::by_hand::{Dealt, Endless, PARAMETERS, send};
use crate::ward::{STALL, Ward};

const CHECKED: &str = "wardround_node_proofs_checked_total";

#[tokio::test(flavor = "multi_thread")]
async fn a_trailer_may_follow_its_words_after_a_longer_silence_than_any_request_may_have() {
    let ward = one_node_and_endless_sites().await;
    let (kit, node) = (&ward.alliance.sites[0], &Node::all(&ward.alliance.sites[0])[0]);
    let dealt = within(Dealt::wait_for(&ward, kit)).await;
    let ((upload, body), words) = (dealt.by_hand().upload(1), dealt.format.word_bytes());

    assert!(
        matches!(within(send(node, &upload, &body[..words as usize])).await, Ok(Offer::SendFrom(at)) if at == words)
    );
    sleep(Pace::default().slack + Duration::from_secs(1)).await;
    assert!(matches!(node.offer(&upload).await, Ok(Offer::SendFrom(at)) if at == words));
    assert!(
        ward.audit()
            .await
            .iter()
            .all(|line| !matches!(line.event, Event::Accepted { .. } | Event::Refused { .. }))
    );
    assert!(matches!(within(send(node, &upload, &body)).await, Ok(Offer::Accepted(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_is_cut_or_changed_on_its_way_is_refused_unverified_and_convicts_nobody() {
    let ward = one_node_and_endless_sites().await;
    let (kit, node) = (&ward.alliance.sites[0], &Node::all(&ward.alliance.sites[0])[0]);
    let dealt = within(Dealt::wait_for(&ward, kit)).await;
    let ((upload, body), words) = (dealt.by_hand().upload(1), dealt.format.word_bytes() as usize);
    let refusal = async |bytes: &[u8]| match within(send(node, &upload, bytes)).await {
        Err(Error::Refused { reason, .. }) => reason,
        other => panic!("{other:?}"),
    };

    // The last word, the first commitment, the proof and the signature.
    for at in [words - 1, words, body.len() - 100, body.len() - 1] {
        let mut changed = body.clone();
        changed[at] ^= 1;
        assert_eq!(refusal(&changed).await, Refusal::HashMismatch, "byte {at}");
    }
    for len in [words - 1, words + 1, body.len() - 1] {
        assert_eq!(refusal(&body[..len]).await, Refusal::WrongSize, "{len} bytes");
    }
    assert_eq!(ward.metric(CHECKED).await, 0);
    assert!(matches!(within(send(node, &upload, &body)).await, Ok(Offer::Accepted(_))));
    assert!(ward.audit().await.iter().all(|line| !matches!(line.event, Event::Convicted { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_site_that_sends_its_upload_again_and_again_has_it_verified_once() {
    let ward = one_node_and_endless_sites().await;
    for (index, is_false) in [(0, false), (1, true)] {
        let (kit, node) = (&ward.alliance.sites[index], &Node::all(&ward.alliance.sites[index])[0]);
        let dealt = within(Dealt::wait_for(&ward, kit)).await;
        let (upload, body) = dealt.by_hand().upload_with(1, |proven| proven.proof[40] ^= u8::from(is_false));
        for _ in 0..3 {
            let answers = within(join_all((0..8).map(|_| send(node, &upload, &body)))).await;
            assert!(answers.iter().all(|answer| answer.is_err() == is_false), "{answers:?}");
        }
        assert_eq!(ward.metric(CHECKED).await, index as u64 + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_request_that_waits_for_one_false_proof_is_counted_in_the_log() {
    let ward = one_node_and_endless_sites().await;
    let (kit, node) = (&ward.alliance.sites[0], &Node::all(&ward.alliance.sites[0])[0]);
    let dealt = within(Dealt::wait_for(&ward, kit)).await;
    let (upload, body) = dealt.by_hand().upload_with(1, |proven| proven.proof[40] ^= 1);
    let answers = within(join_all((0..8).map(|_| send(node, &upload, &body)))).await;
    let told = Vec::from_iter(answers.iter().filter_map(|answer| match answer {
        Err(Error::Refused { seq, .. }) => *seq,
        _ => None,
    }));
    assert!(!told.is_empty(), "{answers:?}");
    let lines = ward.audit().await;
    for seq in &told {
        let Event::Refused { count, .. } = lines[*seq as usize].event else {
            panic!("line {seq} is no refusal")
        };
        assert!(told.iter().filter(|it| *it == seq).count() <= count as usize, "{answers:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_proof_convicts_its_site_and_costs_no_round() {
    let ward = Ward::open_here(3, PARAMETERS, "expected_training_s = 600", |_| None).await;
    let (cheat, nodes) = (&ward.hostile_sites()[0], Node::all(&ward.hostile_sites()[0]));
    let _cheat = ward.start_agent(cheat, Endless);
    let _honest_too = ward.start_agent(&ward.hostile_sites()[1], Steady { samples: 10, step: 0.25 });
    let honest = ward.start_agents(|| Steady { samples: 10, step: 0.25 });
    let dealt = within(Dealt::wait_for(&ward, cheat)).await;
    let (upload, body) =
        dealt.by_hand().upload_with(1, |proven| *proven.proof.last_chunk_mut().unwrap() = [0; 32]);
    let Err(Error::Refused { reason, seq }) = within(send(&nodes[1], &upload, &body)).await else {
        panic!("the false proof was not refused")
    };
    within(join_all(honest)).await;

    let lines = ward.audit().await;
    assert!(
        matches!(lines[seq.unwrap() as usize].event, Event::Refused { reason: Refusal::FalseProof, .. }),
        "{reason:?}"
    );
    let mut convicted = Vec::new();
    for line in &lines {
        match &line.event {
            Event::Convicted { site, .. } => convicted.push(site.clone()),
            Event::Accepted { site, .. } => assert_ne!(*site, cheat.name()),
            Event::Aborted { .. } | Event::InquestOpened { .. } => panic!("{line:?}"),
            _ => {}
        }
    }
    assert_eq!(convicted, [cheat.name()]);
    assert_verifies(&ward).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_trailer_at_a_second_node_takes_no_accepted_upload_back() {
    let ward = Ward::open_here(3, PARAMETERS, "expected_training_s = 600", |_| None).await;
    ward.alliance.sites.iter().for_each(|kit| drop(ward.start_agent(kit, Endless)));
    let (kit, nodes) = (&ward.alliance.sites[0], Node::all(&ward.alliance.sites[0]));
    let dealt = within(Dealt::wait_for(&ward, kit)).await;
    let ((upload, body), words) = (dealt.by_hand().upload(1), dealt.format.word_bytes());
    let (_, false_body) = dealt.by_hand().upload_with(1, |proven| proven.proof[40] ^= 1);

    assert!(matches!(
        within(send(&nodes[1], &upload, &body[..words as usize])).await,
        Ok(Offer::SendFrom(_))
    ));
    assert!(matches!(within(send(&nodes[0], &upload, &body)).await, Ok(Offer::Accepted(_))));
    let query = UploadQuery::new(upload.body.study, upload.body.round, words);
    let answer = within(nodes[1].upload(query, false_body[words as usize..].to_vec())).await;
    assert!(matches!(answer, Err(Error::Refused { reason: Refusal::Duplicate, .. })), "{answer:?}");
    assert!(ward.audit().await.iter().all(|line| !matches!(line.event, Event::Voided { .. })));
}

/// Its proof is true. With its weight the sum is balanced, but would not be if an honest site were the one that kept still.
#[tokio::test(flavor = "multi_thread")]
async fn a_heavy_site_that_proves_an_update_of_zeros_has_no_sum_opened() {
    let ward = Ward::open_here(3, PARAMETERS, "expected_training_s = 600", |_| None).await;
    let _idle = ward.start_agent(&ward.hostile_sites()[0], Steady { samples: 300, step: 0.0 });
    let _honest_too = ward.start_agent(&ward.hostile_sites()[1], Steady { samples: 10, step: 0.25 });
    let _agents = ward.start_agents(|| Steady { samples: 10, step: 0.25 });
    let is_kept_closed =
        |it: &Line| matches!(it.event, Event::Aborted { reason: AbortReason::OneSiteOutweighs, .. });
    within(async {
        while !ward.audit().await.iter().any(is_kept_closed) {
            sleep(Duration::from_millis(200)).await;
        }
    })
    .await;
    assert!(ward.audit().await.iter().all(|line| !matches!(line.event, Event::Opened { .. })));
    assert_verifies(&ward).await;
}

async fn assert_verifies(ward: &Ward) {
    let (auditor, export) = (ward.alliance.kit_dir(&ward.alliance.auditor), ward.alliance.dir.join("export"));
    fs::write(&export, ward.export().await).unwrap();
    let mut verify = Command::new(env!("CARGO_BIN_EXE_wardround"));
    let verified =
        verify.args(["audit", "verify"]).arg(export).arg("--kit").arg(auditor).output().await.unwrap();
    assert!(verified.status.success(), "{verified:?}");
}

async fn one_node_and_endless_sites() -> Ward {
    let ward = Ward::open_here(1, PARAMETERS, "expected_training_s = 600", |_| None).await;
    ward.alliance.sites.iter().for_each(|kit| drop(ward.start_agent(kit, Endless)));
    ward
}

async fn within<T>(step: impl Future<Output = T>) -> T {
    timeout(STALL, step).await.expect("the test stalled")
}
