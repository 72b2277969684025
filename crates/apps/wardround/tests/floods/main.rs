//! Floods against real nodes. They stall no round, fill neither disk nor memory, and no refusal goes uncounted.
//!
//! The same nodes also get uploads that are made by hand, and have bits flipped in their sums.

mod attacks;
mod by_hand;
mod duplicates;
mod flips;
mod resuming;
mod trailers;
mod ward;

use std::collections::BTreeMap;
use std::time::Instant;

use futures::future::join_all;
use wardround_client::Node;
use wardround_identity::{Digest, Time};
use wardround_model::{DType, Model, Opaque, Tensor};
use wardround_protocol::{Event, ModelQuery, Refusal};

use crate::attacks::Flood;
use crate::ward::Ward;

const MB: u64 = 1 << 20;

#[tokio::test(flavor = "multi_thread")]
async fn a_study_goes_on_through_floods_of_strangers_and_members_and_each_refusal_is_counted() {
    const NODES: u64 = 3;
    let (ward, began) = (Ward::open(NODES as usize, 100_000, 8).await, Instant::now());
    let flood = Flood::start(&ward.alliance, ward.hostile_sites());
    let kinds = [Refusal::UnknownCredential, Refusal::WrongSize, Refusal::Malformed, Refusal::WrongRound];
    flood.until_told(&kinds).await;
    let study_began = Instant::now();
    ward.run_study().await;
    let study = study_began.elapsed();
    let told = flood.stop().await;

    let (mut counts, mut lines) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    for line in ward.audit().await {
        assert!(!matches!(line.event, Event::Aborted { .. }), "{line:?}");
        if let Event::Refused { site, reason, count, .. } = line.event {
            *counts.entry((site.clone(), reason)).or_default() += count;
            *lines.entry(site).or_default() += 1;
        }
    }
    let (memory, disk) = (ward.largest_memory("VmHWM:"), ward.largest_disk());
    println!(
        "study {study:?}; told {told:?}; lines {lines:?}; {} MB of memory, {} of disk",
        memory / MB,
        disk / MB
    );
    for (refusal, times) in &told {
        assert!(counts.get(refusal) >= Some(times), "{refusal:?} was told {times} times; logged: {counts:?}");
    }
    // At each node: a burst of 64 and two a second, both for its own refusals and for the ledger's, and one last drain.
    let allowed = NODES * (2 * (64 + 2 * (began.elapsed().as_secs() + 1)) + 32);
    assert!(lines.values().all(|lines| *lines <= allowed), "{lines:?}, with {allowed} allowed");
    assert!(memory < 400 * MB && disk < 100 * MB, "{memory} bytes of memory and {disk} of disk");
}

/// `study sign` refuses this too, so the charter is changed afterwards.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_starts_no_study_that_would_average_an_fp8_tensor() {
    let tensors = [Tensor::new("w", [1], DType::F32), Tensor::new("x", [4], DType::Opaque(Opaque::F8E4M3))];
    let model = Model::from_tensors(tensors.map(|tensor| (tensor, [0; 4]))).unwrap();
    let study = "name = 'fp8'\nmodel = 'model'\nrounds = 1\ninvite = 6\nquorum = 4\nexpected_training_s = 1\n\
                 max_abs_update = 1.0\nmax_samples = 100\nfrozen = ['x']";
    let mut definition = wardround_fixtures::define(study, &model, Time::now());
    definition.charter.tensors.frozen.clear();
    let ward = Ward::open(1, 100, 1).await;
    let refusal = format!("{:#}", ward.alliance.start_study(definition).await.unwrap_err());
    assert!(refusal.contains("cannot be used") && refusal.contains("frozen"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn downloads_of_old_versions_that_are_never_read_hold_little_memory() {
    const VERSIONS: u64 = 16;
    const MODEL_BYTES: u64 = 16 * MB;
    let ward = Ward::open(1, MODEL_BYTES as usize / 4, VERSIONS).await;
    ward.run_study().await;
    let (node, before) = (&Node::all(&ward.hostile_sites()[0])[0], ward.largest_memory("VmRSS:"));
    let ask = |version| node.model(ModelQuery { version, offset: 0, compact: false });
    let mut unread = join_all((1..=VERSIONS).cycle().take(48).map(ask)).await;
    let growth = ward.largest_memory("VmRSS:").saturating_sub(before);
    println!("{} MB more memory", growth / MB);
    assert!(growth < VERSIONS / 2 * MODEL_BYTES, "{growth} bytes");

    let (mut first, mut bytes) = (unread.swap_remove(0).unwrap(), Vec::new());
    while let Some(piece) = first.next().await.unwrap() {
        bytes.extend(piece);
    }
    assert_eq!(Digest::of(&bytes), node.version(Some(1)).await.unwrap().unwrap().hash);
}
