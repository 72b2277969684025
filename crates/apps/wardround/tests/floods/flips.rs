//! A bit flips in a node's memory. No wrong step is saved, no site is blamed, and the study goes on.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use wardround_client::Node;
use wardround_coordinator::{OnSum, SumPlace};
use wardround_model::Model;
use wardround_protocol::{Event, ModelQuery};

use crate::ward::{HERE_ROUNDS, Ward};

const MISCOMPUTED: &str = "wardround_node_miscomputations_total";
const PARAMETERS: usize = 3000;

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_changes_in_memory_is_read_back_from_the_only_disk() {
    let (ward, lost) = run_with_flips(1, SumPlace::HeldBatch, 3).await;
    assert_eq!((lost, ward.metric(MISCOMPUTED).await), (Vec::new(), 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_that_change_in_memory_whenever_they_are_used_cost_no_round() {
    let (ward, lost) = run_with_flips(3, SumPlace::HeldBatch, usize::MAX).await;
    assert_eq!(lost, []);
    assert!(ward.metric(MISCOMPUTED).await >= HERE_ROUNDS);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_that_changes_before_its_check_is_made_again_by_another_replica() {
    let (ward, lost) = run_with_flips(3, SumPlace::Unmasked, 1).await;
    assert_eq!((lost, ward.metric(MISCOMPUTED).await), (Vec::new(), 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_that_changes_after_its_check_is_not_decoded() {
    // The second flip is in the range that another replica then checks.
    let (ward, lost) = run_with_flips(3, SumPlace::Range, 2).await;
    assert_eq!((lost, ward.metric(MISCOMPUTED).await), (Vec::new(), 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_miscomputes_every_range_costs_no_round_whichever_node_leads() {
    for faulty in 1..=3 {
        let flip = |id| (id == faulty).then(|| flipping(SumPlace::Unmasked, &Arc::new(usize::MAX.into())));
        let ward = Ward::open_here(3, PARAMETERS, "expected_training_s = 1", flip).await;
        assert_eq!(finish(&ward).await, []);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_step_that_changes_on_its_way_to_a_replica_is_outvoted_or_made_again() {
    for flips in [1, 3] {
        let (ward, lost) = run_with_flips(3, SumPlace::Step, flips).await;
        assert_eq!(lost, []);
        assert!(flips == 1 || ward.metric(MISCOMPUTED).await > 0);
    }
}

/// Every copy is wrong alike, so only the sites' answers can show whose fault it is.
#[tokio::test(flavor = "multi_thread")]
async fn a_sum_that_changes_before_it_is_a_batch_costs_one_round_and_is_blamed_on_a_node() {
    let (ward, lost) = run_with_flips(3, SumPlace::NewBatch, 1).await;
    assert!(matches!(lost[..], [Event::Aborted { round: 1, .. }]), "{lost:?}");
    let blames_a_node = |event| matches!(event, Event::InquestClosed { round: 1, node_at_fault: true });
    assert!(ward.audit().await.into_iter().any(|line| blames_a_node(line.event)));
    assert_eq!(
        ward.metric(r#"wardround_inquests_total{study="flood"}"#).await,
        3,
        "each node counts it once"
    );
    assert_eq!(ward.metric(r#"wardround_inquests_blaming_nodes_total{study="flood"}"#).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_step_that_changes_in_the_only_replica_is_not_saved() {
    let (ward, lost) = run_with_flips(1, SumPlace::Step, 1).await;
    assert_eq!((lost, ward.metric(MISCOMPUTED).await), (Vec::new(), 1));
}

/// A small sum passes the place twice whenever its rotation is undone.
#[tokio::test(flavor = "multi_thread")]
async fn a_sum_that_changes_while_its_rotation_is_undone_is_not_saved() {
    let terms = "expected_training_s = 2\nleast_training_s = 2\n\
                 [privacy]\nunit = 'hospital'\nepsilon = 8\ndelta = 1e-6\nclip = 1.0";
    for faulty_pass in [0, 3] {
        let passes = AtomicUsize::new(0);
        let flip: OnSum = Arc::new(move |place, bytes| {
            if place == SumPlace::Unrotated && passes.fetch_add(1, Relaxed) == faulty_pass {
                let (values, _) = bytes.as_chunks_mut::<8>();
                // This makes a value above 2 larger by a factor of 2^32.
                values.iter_mut().find(|it| f64::from_le_bytes(**it) > 2.0).unwrap()[7] ^= 2;
            }
        });
        let ward = Ward::open_here(3, PARAMETERS, terms, |_| Some(flip.clone())).await;
        let largest = last_values(&ward).await.into_iter().map(f32::abs).fold(0.0, f32::max);
        assert!(largest < 1000.0, "the last model has {largest}");
        assert_eq!(ward.metric(MISCOMPUTED).await, 1);
    }
}

/// No commitment covers the metrics, which are the last words of a sum.
#[tokio::test(flavor = "multi_thread")]
async fn metrics_that_change_in_a_new_batch_or_in_the_leader_are_made_again() {
    for faulty_place in [SumPlace::NewBatch, SumPlace::LastRows] {
        let left = Arc::new(AtomicUsize::new(3));
        let flip: OnSum = Arc::new(move |place, words| {
            if place == faulty_place && left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok() {
                words[words.len() - 1] ^= 1;
            }
        });
        let ward = Ward::open_here(3, PARAMETERS, "expected_training_s = 1", |_| Some(flip.clone())).await;
        assert_eq!(
            (finish(&ward).await, ward.metric(MISCOMPUTED).await),
            (Vec::new(), 3),
            "{faulty_place:?}"
        );
    }
}

/// Flips a bit of the first so many sums that pass this place, at any node.
async fn run_with_flips(replicas: usize, place: SumPlace, flips: usize) -> (Ward, Vec<Event>) {
    let left = Arc::new(AtomicUsize::new(flips));
    let ward =
        Ward::open_here(replicas, PARAMETERS, "expected_training_s = 1", |_| Some(flipping(place, &left)))
            .await;
    let lost = finish(&ward).await;
    assert!(left.load(Relaxed) < flips, "no bit flipped");
    (ward, lost)
}

/// The bit is in the first word, and large enough to show in the model. The next flip is of another, so it undoes nothing.
fn flipping(place: SumPlace, left: &Arc<AtomicUsize>) -> OnSum {
    let left = left.clone();
    Arc::new(move |at, words| {
        if at == place
            && let Ok(left) = left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1))
        {
            // A piece of a step has 21 bytes before its first value.
            words[if place == SumPlace::Step { 23 } else { 7 }] ^= 1 << (left % 7);
        }
    })
}

/// Runs the study, checks its last model and that no site was blamed, and returns the rounds and receipts that were lost.
async fn finish(ward: &Ward) -> Vec<Event> {
    for value in last_values(ward).await {
        assert!((value - 0.25 * HERE_ROUNDS as f32).abs() < 1e-5, "{value}");
    }
    let mut events = Vec::from_iter(ward.audit().await.into_iter().map(|line| line.event));
    assert!(!events.iter().any(|event| matches!(event, Event::Convicted { .. } | Event::Suspended { .. })));
    events.retain(|event| matches!(event, Event::Aborted { .. } | Event::Voided { .. }));
    events
}

/// Runs the study, and returns its last model.
async fn last_values(ward: &Ward) -> Vec<f32> {
    ward.run_study().await;
    let query = ModelQuery { version: HERE_ROUNDS, offset: 0, compact: false };
    let (mut download, mut bytes) =
        (Node::all(&ward.alliance.reader)[0].model(query).await.unwrap(), Vec::new());
    while let Some(piece) = download.next().await.unwrap() {
        bytes.extend(piece);
    }
    let model = Model::parse(bytes).unwrap();
    model.tensors().next().unwrap().1.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes)).collect()
}
