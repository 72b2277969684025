//! Old, empty and damaged disks.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;
use wardround_faulty_disk as faulty;
use wardround_replica::{Config, Error, NodeId};

use crate::rig::{A_WHILE, Backup, Cluster, Command};

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_voter_does_not_help_to_forget_a_command() {
    only_a_remembers(|cluster, b, _| cluster.wipe(b)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolled_back_voter_does_not_help_to_forget_a_command() {
    only_a_remembers(Cluster::roll_back).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_voter_does_not_help_to_forget_a_command() {
    only_a_remembers(|cluster, b, _| cluster.corrupt(b)).await;
}

/// A new, empty cluster would overwrite the audit log, and would have forgotten every revocation.
#[tokio::test(flavor = "multi_thread")]
async fn voters_whose_logs_are_all_damaged_found_no_new_cluster() {
    let cluster = Cluster::running(3).await;
    cluster.commit(1, 1).await;
    cluster.agree().await;
    for id in 1..=3 {
        cluster.kill(id).await;
    }
    (1..=3).for_each(|id| cluster.corrupt(id));
    cluster.start_all();

    let failure = async || (1..=3).find_map(|id| cluster.replica(id).failed().now_or_never());
    assert!(matches!(cluster.until("a node stops", failure).await, Error::Damaged(_)));
    cluster.commits_nothing(&[1, 2, 3]).await;
}

/// Commits on A and B only, harms B, and cuts A off.
async fn only_a_remembers(harm: impl FnOnce(&Cluster, NodeId, &Backup)) {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    let backup = cluster.back_up(b);
    cluster.network.cut(&[c], &[a, b]);
    cluster.commit(a, 1).await;
    cluster.kill(b).await;
    harm(&cluster, b, &backup);
    cluster.network.cut(&[a], &[b]);
    cluster.network.mend(b, c);
    cluster.start(b);

    cluster.commits_nothing(&[b, c]).await;
    cluster.until_status(b, |status| status.recovering && status.waiting_for == [a]).await;
    cluster.network.heal();
    cluster.commit(b, 2).await;
    assert!(cluster.agree().await.contains(&1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_has_heard_of_a_better_log_elects_no_worse_one() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    cluster.network.cut(&[a], &[c]);
    cluster.commit(a, 1).await;
    cluster.kill(b).await;
    cluster.wipe(b);
    // With no vote for it, A answers B's probes but never leads again, so B stays behind.
    cluster.kill(a).await;
    cluster.start_without_voting(cluster.config(a));
    cluster.start(b);
    cluster.commits_nothing(&[b, c]).await;

    cluster.network.heal();
    cluster.replica(a).allow_voting();
    assert!(cluster.agree().await.contains(&1));
}

/// B's old log is as good as C's, so C would vote for it.
#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_has_heard_of_a_better_log_does_not_stand() {
    let (cluster, [_, b, c]) = only_a_has_the_entry().await;
    cluster.commits_nothing(&[b, c]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_voter_does_not_go_back_to_a_deposed_leader() {
    let cluster = Cluster::running(3).await;
    let [deposed, b, c] = cluster.roles().await;
    // A leader with a slow disk is patient, so it still believes that it leads when it is next heard.
    faulty::set_slow(cluster.folder(deposed), Duration::from_millis(1200)).unwrap();
    cluster.commit(deposed, 1).await;
    sleep(A_WHILE).await;
    cluster.network.cut(&[deposed], &[b, c]);
    cluster.commit(b, 2).await;
    let leader = cluster.leader_among(&[b, c]).await;
    let follower = if leader == b { c } else { b };
    cluster.kill(leader).await;
    cluster.start_without_voting(cluster.config(leader));
    cluster.kill(follower).await;
    cluster.wipe(follower);
    faulty::set_slow(cluster.folder(deposed), Duration::ZERO).unwrap();
    cluster.network.mend(deposed, follower);
    cluster.start(follower);
    cluster.commits_nothing(&[deposed, follower]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_wiped_voters_of_five_do_not_vouch_for_each_other() {
    let cluster = Cluster::running(5).await;
    let [a, b, c, d, e] = cluster.roles().await;
    cluster.network.cut(&[a], &[d, e]);
    cluster.commit(a, 1).await;
    cluster.network.cut(&[a], &[b, c]);
    for id in [b, c] {
        cluster.kill(id).await;
        cluster.wipe(id);
    }
    cluster.start(b);
    cluster.start(c);
    cluster.commits_nothing(&[b, c, d, e]).await;
    cluster.network.heal();
    assert!(cluster.agree().await.contains(&1));
}

/// The execution of Michael et al.: B acknowledges, forgets, and recovers from three voters that have yet to see
/// the entry. If the leader then counts B and C, the other three go on to overwrite a committed command.
#[tokio::test(flavor = "multi_thread")]
async fn a_leader_does_not_count_an_acknowledgement_from_an_earlier_incarnation() {
    let cluster = Cluster::running(5).await;
    let [a, b, c, d, e] = cluster.roles().await;
    cluster.network.cut(&[a], &[c, d, e]);
    let leader = cluster.replica(a);
    let faults = async {
        sleep(Duration::from_millis(100)).await;
        cluster.network.cut(&[a], &[b]);
        cluster.kill(b).await;
        cluster.wipe(b);
        cluster.start(b);
        cluster.until_status(b, |status| status.term > 0).await;
        cluster.network.cut(&[c], &[b, d, e]);
        cluster.network.mend(a, c);
    };
    let _ = tokio::join!(leader.propose(Command::new(1)), faults);
    cluster.commit(d, 2).await;
    assert_eq!(cluster.witness.violations(), [""; 0]);
    cluster.network.heal();
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_floor_that_nobody_holds_any_more_does_not_stall_the_cluster() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    let backup = cluster.back_up(a);
    for id in [b, c] {
        cluster.kill(id).await;
        cluster.lose_power(id);
    }
    assert!(cluster.replica(a).propose(Command::new(1)).await.is_err());
    cluster.kill(a).await;
    // B and C hear of the entry that only A holds, and then A loses it.
    cluster.start_without_voting(cluster.config(a));
    for id in [b, c] {
        cluster.start(id);
    }
    for id in [b, c] {
        cluster.until_status(id, |status| status.term > 0).await;
    }
    cluster.kill(a).await;
    cluster.roll_back(a, &backup);
    cluster.start(a);
    cluster.commit(a, 2).await;
    cluster.agree().await;
}

/// The coordinator refuses logs that end before a milestone.
#[tokio::test(flavor = "multi_thread")]
async fn the_floor_does_not_fall_to_logs_that_the_machine_would_not_start_from() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    cluster.network.cut(&[a], &[c]);
    let backups = [a, b].map(|id| cluster.back_up(id));
    cluster.commit(a, 1).await;
    cluster.kill(b).await;
    cluster.roll_back(b, &backups[1]);
    cluster.kill(a).await;
    cluster.start_without_voting(cluster.config(a));
    cluster.start(b);
    cluster.until_status(b, |status| status.term > 0).await;

    cluster.machine(b).refuses_the_logs.store(true, SeqCst);
    cluster.kill(a).await;
    cluster.roll_back(a, &backups[0]);
    cluster.start_without_voting(cluster.config(a));
    cluster.commits_nothing(&[b, c]).await;
    cluster.machine(b).refuses_the_logs.store(false, SeqCst);
    cluster.until_status(b, |status| status.may_vote).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn power_loss_on_every_node_at_once_loses_nothing_and_needs_no_operator() {
    for voters in [1, 3, 5] {
        let cluster = Cluster::running(voters).await;
        cluster.commit(1, 1).await;
        futures::future::join_all(cluster.voters.iter().map(|&id| cluster.kill(id))).await;
        cluster.voters.iter().for_each(|&id| cluster.lose_power(id));
        cluster.start_all();
        assert!(cluster.agree().await.contains(&1));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn with_one_of_five_gone_for_good_a_wiped_voter_still_rejoins() {
    let cluster = Cluster::running(5).await;
    cluster.kill(5).await;
    cluster.kill(1).await;
    cluster.wipe(1);
    cluster.start(1);
    cluster.commit(1, 1).await;
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_one_of_three_gone_for_good_a_power_loss_waits_for_the_operators_word() {
    let cluster = Cluster::running(3).await;
    cluster.kill(3).await;
    cluster.kill(1).await;
    cluster.lose_power(1);
    cluster.start(1);
    cluster.commits_nothing(&[1, 2]).await;
    cluster.kill(1).await;
    cluster.start_without_voting(Config { trust_disk: true, ..cluster.config(1) }).allow_voting();
    cluster.commit(1, 1).await;
    cluster.agree().await;
}

/// The nodes cannot tell this from the next test's case, in which B's disk is old.
#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_voter_beside_one_that_lost_power_waits_for_the_operators_word() {
    let cluster = Cluster::running(3).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.wipe(1);
    cluster.lose_power(2);
    cluster.start(1);
    cluster.start(2);
    cluster.until_status(2, |status| status.waiting_for == [1]).await;
    cluster.kill(2).await;
    cluster.start_without_voting(Config { trust_disk: true, ..cluster.config(2) }).allow_voting();
    cluster.commit(1, 1).await;
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_voter_beside_an_old_disk_does_not_help_to_forget_a_command() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    let backup = cluster.back_up(b);
    cluster.network.cut(&[c], &[a, b]);
    cluster.commit(a, 1).await;
    cluster.kill(a).await;
    cluster.kill(b).await;
    let lost = cluster.back_up(a);
    cluster.wipe(a);
    cluster.lose_power(b);
    cluster.roll_back(b, &backup);
    cluster.network.heal();
    cluster.start(a);
    cluster.start(b);
    cluster.commits_nothing(&[a, b, c]).await;

    // The lost disk is found again.
    cluster.kill(a).await;
    cluster.roll_back(a, &lost);
    cluster.start(a);
    assert!(cluster.agree().await.contains(&1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_voter_beside_two_that_only_crashed_needs_no_operator() {
    let cluster = Cluster::running(3).await;
    for id in 1..=3 {
        cluster.kill(id).await;
    }
    cluster.wipe(1);
    cluster.start_all();
    cluster.commit(1, 1).await;
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operators_word_does_not_cover_a_damaged_disk() {
    let cluster = Cluster::running(3).await;
    cluster.kill(3).await;
    cluster.kill(1).await;
    cluster.corrupt(1);
    cluster.start_without_voting(Config { trust_disk: true, ..cluster.config(1) }).allow_voting();
    cluster.commits_nothing(&[1, 2]).await;
    assert!(cluster.folder(1).join("log.wal.damaged").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operators_word_does_not_cover_a_damaged_log_that_is_refilled_only_in_part() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    let part = cluster.back_up(b);
    cluster.network.cut(&[c], &[a, b]);
    cluster.commit(a, 1).await;
    cluster.kill(b).await;
    cluster.kill(a).await;
    cluster.corrupt(b);
    cluster.start(b);
    cluster.until_status(b, |status| status.waiting_for.contains(&a)).await;
    cluster.kill(b).await;
    // This is the file that B would have if A had died after it had sent the first entries again.
    cluster.roll_back(b, &part);
    cluster.network.heal();
    cluster.start_without_voting(Config { trust_disk: true, ..cluster.config(b) }).allow_voting();
    cluster.commits_nothing(&[b, c]).await;
    let failure = async || cluster.replica(b).failed().now_or_never();
    assert_eq!(cluster.until("it stops", failure).await, Error::NothingToTrust);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operators_word_covers_a_damaged_log_once_it_has_caught_up() {
    let cluster = Cluster::running(3).await;
    cluster.kill(1).await;
    cluster.corrupt(1);
    cluster.start(1);
    cluster.agree().await;
    let note = cluster.folder(1).join("log.wal.lost");
    cluster.until("the loss to be mended", async || (!note.exists()).then_some(())).await;
    cluster.kill(3).await;
    cluster.kill(1).await;
    cluster.lose_power(1);
    cluster.start_without_voting(Config { trust_disk: true, ..cluster.config(1) }).allow_voting();
    cluster.commit(1, 1).await;
    cluster.agree().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_bit_in_the_last_record_after_a_power_cut_is_not_taken_for_a_torn_write() {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    cluster.network.cut(&[c], &[a, b]);
    cluster.commit(a, 1).await;
    cluster.kill(b).await;
    cluster.kill(a).await;
    cluster.lose_power(b);
    let mut log = cluster.back_up(b);
    for file in &mut log.0 {
        // The last page that is in use has the mark, and the last record ends before it.
        let mark = file.iter().rposition(|&byte| byte != 0).unwrap() / 4096 * 4096;
        *file[..mark].iter_mut().rfind(|byte| **byte != 0).unwrap() ^= 1;
    }
    cluster.roll_back(b, &log);

    let replica = cluster.start_without_voting(Config { trust_disk: true, ..cluster.config(b) });
    cluster.network.mend(b, c);
    let has_passed = cluster.until_status(b, |status| status.term > 0);
    tokio::select! {
        error = replica.failed() => assert_eq!(error, Error::NothingToTrust),
        () = has_passed => panic!("it has dropped a durable record, and goes on"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operators_word_does_not_cover_an_empty_disk() {
    let cluster = Cluster::running(3).await;
    cluster.kill(3).await;
    cluster.kill(1).await;
    cluster.wipe(1);
    cluster.start_without_voting(Config { trust_disk: true, ..cluster.config(1) }).allow_voting();
    let failure = async || cluster.replica(1).failed().now_or_never();
    assert!(matches!(cluster.until("it stops", failure).await, Error::NothingToTrust));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_voter_and_a_wiped_one_do_not_follow_the_third() {
    let cluster = Cluster::running(3).await;
    cluster.commit(1, 1).await;
    cluster.agree().await;
    for id in [1, 2] {
        cluster.kill(id).await;
    }
    cluster.corrupt(1);
    cluster.wipe(2);
    cluster.start(1);
    cluster.start(2);
    let failure = async || (1..=2).find_map(|id| cluster.replica(id).failed().now_or_never());
    assert!(matches!(cluster.until("a node stops", failure).await, Error::MostLogsLost(ids) if ids == [1]));
    cluster.commits_nothing(&[1, 2, 3]).await;
}

/// B cannot tell whether A committed the entry with help that B has forgotten, so this wait is needed.
#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_floor_only_a_lost_peer_holds_says_whom_it_waits_for() {
    let (cluster, [a, b, _]) = only_a_has_the_entry().await;
    cluster.until_status(b, |status| status.term > 0).await;
    cluster.kill(a).await;
    cluster.until_status(b, |status| status.waiting_for == [a]).await;
    cluster.network.heal();
    cluster.start(a);
    assert!(cluster.agree().await.contains(&1));
    assert!(cluster.status(b).waiting_for.is_empty());
}

/// A and B commit an entry that C does not get, and B's disk is put back to before it. A then answers probes, but does
/// not vote. Returns A, B and C.
async fn only_a_has_the_entry() -> (Cluster, [u64; 3]) {
    let cluster = Cluster::running(3).await;
    let [a, b, c] = cluster.roles().await;
    cluster.network.cut(&[a], &[c]);
    let backup = cluster.back_up(b);
    cluster.commit(a, 1).await;
    cluster.kill(b).await;
    cluster.roll_back(b, &backup);
    cluster.kill(a).await;
    cluster.start_without_voting(cluster.config(a));
    cluster.start(b);
    (cluster, [a, b, c])
}
