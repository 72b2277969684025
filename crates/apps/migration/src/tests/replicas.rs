//! The replicas are seeded from one log, which has all that the old cluster committed.

use super::*;
use crate::replay::Log;
use crate::report::Content;

#[tokio::test]
async fn every_machine_comes_to_the_same_cluster_id_and_audit_log() {
    let (apart, together) = (Stored::unpack(FORMAT_7), Stored::unpack(FORMAT_7));
    together.migrate(&ALL, Vec::new(), &[]).await.unwrap();
    let reports = ALL.map(|_| Vec::from(ALL.map(|node| apart.prepare(node, &[]))));
    for (node, reports) in ALL.into_iter().zip(reports) {
        apart.migrate(&[node], reports, &[]).await.unwrap();
        assert!(apart.files(node) == together.files(node));
        assert_eq!(cluster_id(&apart, node), cluster_id(&together, 1));
        assert_eq!(apart.audit(node), together.audit(1));
    }
    assert_ne!(cluster_id(&together, 1), cluster_id(&Stored::unpack(FORMAT_7), 1));
}

#[tokio::test]
async fn a_later_term_wins_over_a_longer_log() {
    let stored = Stored::unpack(FORMAT_7);
    let before = stored.audit(1);
    let mut reports = ALL.map(|node| stored.prepare(node, &[]));
    for report in &mut reports[1..] {
        let log = log_of(report);
        (log.last.term, log.last.index) = (log.last.term - 1, log.last.index + 100);
        log.commands.clear();
    }
    stored.migrate(&[1], reports.into(), &[]).await.unwrap();
    assert!(stored.audit(1).starts_with(&before));
}

#[tokio::test]
async fn logs_that_are_older_than_some_audit_lines_or_a_kit_are_refused() {
    let stored = Stored::unpack(FORMAT_7);
    let mut reports = [2, 3].map(|node| stored.prepare(node, &[1]));
    for report in &mut reports {
        log_of(report).commands.clear();
        let start = log_of(report).replay(&stored.kit(1)).unwrap().1.start;
        report.audit = (start.size(), start.root());
    }
    stored.assert_refused(&[1], reports.into(), &[1], "node 1 has audit lines").await;

    let stored = Stored::unpack(FORMAT_7);
    let milestone =
        format!(r#"{{"cluster":"{}","index":1000000,"replicas":[1,2,3,4]}}"#, cluster_id(&stored, 1));
    stored.kit(2).store_milestone(&milestone).unwrap();
    stored.assert_refused(&ALL, Vec::new(), &[], "the kit of node 2").await;
}

/// As after `--cancel`, if the old cluster has run again and the first attempt's reports are still on the machine.
#[tokio::test]
async fn most_reports_cannot_be_from_before_the_last_election() {
    let stored = Stored::unpack(FORMAT_7);
    let with_stale = |nodes: &[u64]| {
        let mut reports = ALL.map(|node| stored.prepare(node, &[]));
        for log in reports.iter_mut().filter(|report| nodes.contains(&report.node)).map(log_of) {
            log.last.term -= 1;
            log.term = log.last.term;
        }
        Vec::from(reports)
    };
    stored.assert_refused(&[1], with_stale(&[2, 3]), &[], "nodes 2,3 are from before").await;
    stored.migrate(&[1], with_stale(&[3]), &[]).await.unwrap();
}

#[tokio::test]
async fn a_replica_that_is_absent_empty_or_damaged_must_be_declared_lost() {
    let stored = Stored::unpack(FORMAT_7);
    stored.assert_refused(&[1, 2], Vec::new(), &[], "missing: 3").await;
    stored.assert_refused(&[1], Vec::new(), &[2, 3], "no majority").await;
    assert!(crate::prepare(&stored.folder(1), &[2, 3].into()).is_err());
    for name in ["log/log.wal", "log/log.wal.fresh"] {
        fs::write(stored.data(3).join(name), [7; 20_000]).unwrap();
    }
    stored.assert_refused(&ALL, Vec::new(), &[], "--lost 3").await;
    fs::remove_dir_all(stored.data(3).join("log")).unwrap();
    stored.assert_refused(&ALL, Vec::new(), &[], "--lost 3").await;
    stored.migrate(&ALL, Vec::new(), &[3]).await.unwrap();
    assert_eq!(cluster_id(&stored, 3), cluster_id(&stored, 1));
}

#[tokio::test]
async fn five_replicas_can_do_without_two_and_an_aggregator_makes_up_for_none() {
    let stored = Stored::unpack(IN_AN_INQUEST);
    stored.assert_refused(&[1, 2, 3, 6], Vec::new(), &[5], "missing: 4").await;
    stored.assert_refused(&[1, 2, 6], Vec::new(), &[3, 4, 5], "no majority").await;
    stored.migrate(&ALL, Vec::new(), &[4, 5]).await.unwrap();
    stored.migrate(&[6], vec![stored.prepare(2, &[])], &[]).await.unwrap();
    assert_eq!((cluster_id(&stored, 6), stored.audit(6)), (cluster_id(&stored, 1), stored.audit(1)));
}

#[tokio::test]
async fn machines_cannot_choose_among_different_logs() {
    let stored = Stored::unpack(FORMAT_7);
    let [first, _, third] = ALL.map(|node| stored.prepare(node, &[]));
    stored.assert_refused(&[1], vec![stored.prepare(2, &[])], &[3], "node 2 was told of other lost").await;
    stored.migrate(&[1], vec![stored.prepare(2, &[3])], &[3]).await.unwrap();
    // Node 2 has let node 1 do without the third log, so it may no longer use the earlier reports.
    stored.assert_refused(&[2], vec![first, third], &[], "node 1 was told of other lost").await;
    stored.migrate(&[2, 3], vec![stored.prepare(1, &[])], &[]).await.unwrap();
    assert!(ALL.iter().all(|&node| cluster_id(&stored, node) == cluster_id(&stored, 1)));
}

#[tokio::test]
async fn a_change_of_replicas_needs_a_majority_of_the_old_and_of_the_next() {
    let stored = Stored::unpack(FORMAT_7);
    let in_a_change = |lost| {
        let mut reports = ALL.map(|node| stored.prepare(node, lost));
        let log = log_of(&mut reports[1]);
        log.last.index += 10;
        log.membership.electorates.push([2, 3, 4].into());
        log.membership.nodes.insert(4);
        Vec::from(reports)
    };
    stored.assert_refused(&[1], in_a_change(&[]), &[], "missing: 4").await;
    stored.assert_refused(&[1], in_a_change(&[4]), &[3, 4], "no majority").await;
    assert_eq!(stored.migrate(&[1], in_a_change(&[4]), &[4]).await.unwrap().replicas, [2, 3, 4].into());
}

#[tokio::test]
async fn an_aggregator_has_no_say() {
    let stored = Stored::unpack(FORMAT_7);
    let [_, _, mut lie] = ALL.map(|node| stored.prepare(node, &[]));
    lie.node = 4;
    let log = log_of(&mut lie);
    (log.last.term, log.membership.electorates) = (1000, vec![[4].into()]);
    let mut kit = stored.kit(1);
    kit.nodes.push(wardround_identity::NodeAddress { id: 4, voter: false, ..kit.nodes[0].clone() });
    let folders =
        [Folder::new(kit, Disk::open(stored.data(1)).unwrap()).unwrap(), stored.folder(2), stored.folder(3)];
    assert_eq!(crate::migrate(&folders, vec![lie], &[].into()).await.unwrap().replicas, ALL.into());
}

#[tokio::test]
async fn a_file_that_no_replica_has_is_named_and_stops_the_migration_if_a_node_needs_it() {
    let migrated = Stored::unpack(FORMAT_7);
    migrated.migrate(&ALL, Vec::new(), &[]).await.unwrap();
    let ledger = migrated.ledger(1);
    let [_, open, private] = Vec::from_iter(ledger.studies().iter())[..] else { panic!() };
    let without = |hash| {
        let stored = Stored::unpack(FORMAT_7);
        ALL.iter().for_each(|&node| _ = fs::remove_file(stored.data(node).join(format!("models/{hash}"))));
        stored
    };
    for hash in [open.newest().hash, open.versions().optimizer_state().unwrap(), private.newest().hash] {
        without(hash).assert_refused(&ALL, Vec::new(), &[], &hash.to_string()).await;
    }
    let summary = without(open.versions()[1].hash).migrate(&ALL, Vec::new(), &[]).await.unwrap();
    assert_eq!(summary.studies[open.name()].missing_versions, [1]);
}

#[tokio::test]
async fn a_folder_or_a_report_that_does_not_belong_is_refused() {
    let (stored, other) = (Stored::unpack(FORMAT_7), Stored::unpack(NEVER_RAISED));
    let root = stored.kit(1).root;
    let mut file = crate::prepare(&stored.folder(2), &[].into()).unwrap();
    let refusal = |file: &[u8]| Report::from_file(file, &root).err().unwrap().to_string();
    assert!(refusal(&crate::prepare(&other.folder(2), &[].into()).unwrap()).contains("another alliance"));
    assert!(refusal(b"").contains("not made by"));
    assert!(refusal(&file[..file.len() / 2]).contains("damaged"));
    file[2000] ^= 1;
    assert!(refusal(&file).contains("damaged"));
    stored.assert_refused(&[1], vec![stored.prepare(2, &[]), stored.prepare(2, &[])], &[3], "twice").await;

    let id = cluster_id(&stored, 3);
    for folder in [stored.data(3), stored.data(3).join("log")] {
        fs::rename(folder.join(format!("cluster-{id}")), folder.join(format!("cluster-{id}0"))).unwrap();
    }
    stored.assert_refused(&ALL, Vec::new(), &[], "different clusters").await;
    fs::rename(stored.data(3).join("format-7"), stored.data(3).join("notes.txt")).unwrap();
    stored.assert_refused(&ALL, Vec::new(), &[], "not a node's data folder").await;
}

#[tokio::test]
async fn folders_without_a_cluster_id_are_refused_with_the_kits_of_another_alliance() {
    let (stored, other) = (Stored::unpack(FORMAT_6), Stored::unpack(FORMAT_7));
    let folder = Folder::new(other.kit(1), Disk::open(stored.data(1)).unwrap()).unwrap();
    let error = format!("{:#}", crate::prepare(&folder, &[].into()).unwrap_err());
    assert!(error.contains("another alliance"), "{error}");
}

fn log_of(report: &mut Report) -> &mut Log {
    let Content::Log(log) = &mut report.content else { panic!("the report has no log") };
    log
}

fn cluster_id(stored: &Stored, node: u64) -> String {
    stored.files(node).keys().find_map(|name| name.strip_prefix("cluster-")).unwrap().to_owned()
}
