//! Starts in which an operator chooses logs that may lack committed commands.

use wardround_replica::Config;

use crate::rig::Cluster;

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
