//! Starts in which an operator chooses logs that may lack committed commands.

use tokio::time::timeout;
use wardround_replica::Config;

use crate::rig::{A_WHILE, Cluster};

/// B alone knows the new term, and the third voter alone may lead.
#[tokio::test(flavor = "multi_thread")]
async fn a_voter_with_a_better_log_leads_in_the_history_that_a_trusted_one_began() {
    let cluster = Cluster::running(3).await;
    let [a, b, _] = cluster.roles().await;
    cluster.kill(b).await;
    cluster.lose_power(b);
    cluster.commit(a, 1).await;
    cluster.kill(a).await;
    cluster.start_without_voting(Config { trust_disk: true, ..cluster.config(b) }).allow_voting();
    cluster.commit(b, 2).await;
    assert!(cluster.agree().await.contains(&1));

    // Nothing was given up, so a voter that missed the start rejoins as it is.
    cluster.start(a);
    cluster.commit(a, 3).await;
    cluster.agree().await;
}

/// A and B have gone through terms that C never heard of.
#[tokio::test(flavor = "multi_thread")]
async fn a_forced_start_uses_no_term_that_a_lost_disk_may_have_used() {
    for trusts_an_old_disk in [true, false] {
        let cluster = Cluster::running(3).await;
        let [a, b, c] = cluster.roles().await;
        cluster.network.cut(&[c], &[a, b]);
        cluster.kill(b).await;
        let old = cluster.back_up(b);
        cluster.kill(a).await;
        [a, b].into_iter().for_each(|id| cluster.start(id));
        let lost_term = cluster.status(cluster.leader_among(&[a, b]).await).term;
        for id in [a, b] {
            cluster.kill(id).await;
            cluster.lose_power(id);
        }
        cluster.wipe(a);
        if trusts_an_old_disk {
            cluster.roll_back(b, &old)
        } else {
            cluster.wipe(b)
        }
        cluster.network.heal();
        cluster.start(a);
        cluster
            .start_without_voting(Config { trust_disk: trusts_an_old_disk, ..cluster.config(b) })
            .allow_voting();
        cluster.commit(c, 1).await;
        assert!(cluster.status(c).term / 1_000_000 > lost_term / 1_000_000);
        cluster.agree().await;
    }
}

/// The operator's word is true when it is given. But C, which has B's farewell, never hears that B ran again.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_does_not_vote_beside_a_replica_that_missed_a_forced_start() {
    let mut cluster = Cluster::stopped(3, 0);
    cluster.timers.farewell_lifetime = 3 * A_WHILE;
    cluster.start_all();
    cluster.commit(1, 0).await;
    cluster.agree().await;
    let [a, b, c] = cluster.roles().await;
    cluster.network.lose_messages();
    cluster.network.cut(&[a], &[b]);
    cluster.stop(b).await;
    cluster.lose_power(b);
    let old = cluster.copy_machine(b);
    cluster.network.cut(&[c], &[a, b]);
    cluster.network.mend(a, b);
    cluster.start_without_voting(Config { trust_disk: true, ..cluster.config(b) }).allow_voting();
    cluster.commit(b, 1).await;
    cluster.kill(a).await;
    cluster.kill(b).await;
    cluster.go_back_to(&old);
    cluster.network.heal();
    cluster.start(b);
    let votes = timeout(10 * A_WHILE, cluster.until_status(b, |status| !status.recovering)).await.is_ok();
    assert!(!votes, "a disk that lacks command 1 may vote");
}

/// Nothing outside the disk remembers here, as when a machine's kit is put back with its data after a reboot.
#[tokio::test(flavor = "multi_thread")]
async fn entries_after_a_return_to_an_old_disk_get_ids_that_no_given_up_entry_has() {
    let cluster = Cluster::running(1).await;
    cluster.kill(1).await;
    let backup = cluster.back_up(1);
    let term_of = async |command| {
        cluster.lose_power(1);
        cluster.start(1);
        cluster.commit(1, command).await;
        let term = cluster.replica(1).status().borrow().term;
        cluster.kill(1).await;
        term
    };
    let given_up = term_of(1).await;
    cluster.roll_back(1, &backup);
    assert_ne!(term_of(2).await, given_up, "two entries have one id");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_general_power_cut_begins_a_history_and_that_of_one_voter_does_not() {
    let cluster = Cluster::running(3).await;
    for (cut, command) in [(&[3][..], 1), (&[1, 2, 3], 2)] {
        for &id in cut {
            cluster.kill(id).await;
            cluster.lose_power(id);
        }
        cut.iter().for_each(|&id| cluster.start(id));
        cluster.commit(3, command).await;
        assert_eq!(cluster.status(3).term >= 1_000_000, cut.len() == 3);
    }
    cluster.agree().await;
}
