//! A machine that comes back from the past with its memory is outside the threat model. Without that memory it does no harm.

use wardround_replica::{Config, NodeId};

use crate::rig::{Cluster, Machine};

/// B's forced start is on a second machine. C never hears that B ran again.
#[tokio::test(flavor = "multi_thread")]
async fn after_a_forced_start_on_another_machine_the_former_one_does_not_vote_once_it_is_rebooted() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    cluster.network.lose_messages();
    cluster.kill(b).await;
    let first_machine = cluster.copy_machine(b);
    cluster.lose_power(b);
    cluster.network.cut(&[c], &[a, b]);
    cluster.start_without_voting(Config { trust_disk: true, ..cluster.config(b) }).allow_voting();
    cluster.commit(b, 1).await;
    keeps_the_command_after_booting(&cluster, [a, b, c], &first_machine).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_is_booted_from_a_snapshot_without_its_memory_does_not_vote() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    cluster.network.lose_messages();
    cluster.until_status(b, |status| !status.recovering).await;
    let snapshot = cluster.copy_machine(b);
    cluster.network.cut(&[c], &[a, b]);
    cluster.commit(b, 1).await;
    keeps_the_command_after_booting(&cluster, [a, b, c], &snapshot).await;
}

/// Stops A, which alone has command 1 once B is put back to the `old` machine.
async fn keeps_the_command_after_booting(cluster: &Cluster, [a, b, c]: [NodeId; 3], old: &Machine) {
    cluster.kill(a).await;
    cluster.kill(b).await;
    cluster.go_back_to(old);
    cluster.lose_power(b);
    cluster.network.heal();
    cluster.start(b);
    cluster.until_status(b, |status| status.recovering && status.waiting_for == [a]).await;
    cluster.commits_nothing(&[b, c]).await;
    cluster.start(a);
    cluster.commit(b, 2).await;
    assert!(cluster.agree().await.contains(&1));
}
