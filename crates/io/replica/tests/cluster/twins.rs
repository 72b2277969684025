//! Two processes run as one node.

use futures::FutureExt;
use wardround_replica::Error;

use crate::rig::{Cluster, Command};

#[tokio::test(flavor = "multi_thread")]
async fn a_process_confirms_nothing_once_a_later_one_has_passed_the_gate() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    let (old, twin) = (cluster.replica(b), cluster.start_twin(b));
    cluster
        .until("the twin to pass the gate", async || (twin.replica.status().borrow().term > 0).then_some(()))
        .await;
    cluster.network.cut(&[c], &[a, b]);
    let confirmed = cluster.replica(a).propose(Command::new(1)).await;
    assert!(
        confirmed.is_err(),
        "the twin knows nothing of this command, and could elect a node that lacks it"
    );
    cluster.network.heal();
    assert_eq!(
        cluster.until("the old process to stop", async || old.failed().now_or_never()).await,
        Error::Replaced
    );
    cluster.move_address(twin);
    cluster.commit(b, 2).await;
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_address_leads_to_a_later_process_does_not_stall_the_others() {
    let cluster = Cluster::running(3).await;
    let [a, b, _] = cluster.roles().await;
    let old = cluster.replica(a);
    cluster.move_address(cluster.start_twin(a));
    cluster.commit(b, 1).await;
    assert_eq!(
        cluster.until("the old process to stop", async || old.failed().now_or_never()).await,
        Error::Replaced
    );
    cluster.agree().await;
}
