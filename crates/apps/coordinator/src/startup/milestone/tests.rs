use std::fs;
use std::path::PathBuf;

use wardround_identity::{NodeAddress, Root, Terms};

use wardround_replica::admission::Id;

use super::*;

/// The first term after a forced start, and after a later one.
const FORCED: u64 = 1_000_000;
const FORCED_AGAIN: u64 = 2_000_000;

fn at(term: u64, index: u64) -> Place {
    Place { term, index }
}

fn ending(term: u64, index: u64) -> Logs {
    Logs { last: at(term, index), ..Logs::default() }
}

impl Milestones {
    /// Whether the first replica may start from these logs, or found a cluster if it has no id.
    fn allow(&self, cluster: Option<&str>, logs: &Logs) -> bool {
        let id = cluster.map_or(Id::Missing { may_draw: true }, Id::Held);
        matches!(self.judge(Folder { id, ..Folder::default() }, logs), Verdict::Start | Verdict::Found)
    }
}

/// Node 3's kit, data folder and memory.
struct Third {
    folder: tempfile::TempDir,
    kit: Kit,
    disk: Disk,
    memory: Disk,
}

impl Third {
    fn new() -> Self {
        let address = |id| NodeAddress { id, url: format!("https://node-{id}"), voter: true };
        let folder = tempfile::tempdir().unwrap();
        let [kit, data, memory] = ["kit", "data", "memory"].map(|name| folder.path().join(name));
        Root::generate((1..=3).map(address).collect()).node_kit(3, &Terms::default()).save(&kit).unwrap();
        let [disk, memory] = [data, memory].map(|path| Disk::open(path).unwrap());
        Self { folder, kit: Kit::load(&kit).unwrap(), disk, memory }
    }

    fn open(&self) -> Milestones {
        Milestones::open(&self.disk, &self.kit, Some(&self.memory)).unwrap()
    }

    fn note(&self, cluster: &str, place: Place) {
        self.open().note(&self.kit, cluster.into(), place, BTreeSet::new());
    }

    fn reboot(&self) {
        self.memory.list().unwrap().iter().for_each(|name| self.memory.remove(name).unwrap());
    }

    fn file(&self) -> PathBuf {
        self.folder.path().join("kit/milestone.json")
    }

    /// Node 1, which is sure of its own kit and has heard node 3.
    fn heard(&self) -> Milestones {
        let at_start = Record { is_exact: true, ..Record::default() };
        let state = Mutex::new(State { at_start, ..State::default() });
        let first = Milestones { this_node: 1, state, ..Milestones::default() };
        first.hear(3, &HeaderMap::from_iter([(HEADER, self.open().header().unwrap())]));
        first
    }
}

#[test]
fn a_milestone_holds_up_only_lesser_logs_of_its_own_cluster_and_no_replay_lowers_it() {
    let third = Third::new();
    for places in
        [&[(at(1, 5), 3), (at(2, 1000), 4), (at(2, 2000), 5)][..], &[(at(1, 5), 3), (at(2, 1000), 4)]]
    {
        let started = third.open();
        for &(place, replicas) in places {
            started.note(&third.kit, "grown".into(), place, (1..=replicas).collect());
        }
    }
    let (ours, grown) = (third.heard(), Some("grown"));
    assert!(!ours.allow(grown, &ending(2, 1999)));
    assert_eq!((ours.silent_replicas(), ours.objections().ahead), (vec![2, 4, 5], vec![3]));
    assert!(!ours.allow(grown, &ending(1, 9000)), "a deposed leader's long tail does not hold the entry");
    assert!(ours.allow(grown, &ending(2, 2000)) && ours.objections().ahead.is_empty());
    assert!(ours.allow(grown, &ending(FORCED, 7)), "a forced start has given the entry up");
    assert!(ours.allow(Some("restored"), &ending(1, 0)));
}

#[test]
fn an_emptied_majority_needs_an_exact_milestone_of_each_or_an_operators_word() {
    let third = Third::new();
    let logs = |term| Logs { emptied: vec![1, 3], ..ending(term, 100) };
    let may_start = || third.heard().allow(Some("ours"), &logs(2));
    assert!(!may_start(), "a fresh copy of a kit knows nothing");
    assert!(third.heard().allow(Some("ours"), &logs(0)), "a restored backup spreads");
    third.note("former", at(1, 5));
    assert!(!may_start(), "the kit has noted nothing of this cluster");
    third.open().note_start(&third.disk, &third.kit, "ours".into(), &logs(0)).unwrap();
    assert!(may_start());
    third.note("ours", at(2, 50));
    third.reboot();
    assert!(!may_start(), "later notes may have been taken back");
    third.disk.write_atomically(ACCEPT_LOSS, &[]).unwrap();
    assert!(may_start());
    third.open().note_start(&third.disk, &third.kit, "ours".into(), &logs(2)).unwrap();
    assert!(!may_start(), "the operator's word serves for one start");
}

#[test]
fn a_milestone_that_is_put_back_from_a_copy_lets_no_lagging_log_pass() {
    let third = Third::new();
    third.note("ours", at(2, 50));
    let copy = fs::read(third.file()).unwrap();
    third.note("ours", at(2, 200));
    for reboots in [false, true] {
        fs::write(third.file(), &copy).unwrap();
        if reboots {
            third.reboot();
        }
        assert!(!third.heard().allow(Some("ours"), &Logs { emptied: vec![1, 3], ..ending(2, 100) }));
    }
}

#[test]
fn no_flipped_bit_holds_up_a_peer_or_lets_a_cluster_be_founded() {
    let third = Third::new();
    third.note("ours", at(2, 50));
    third.reboot();
    let sound = fs::read(third.file()).unwrap();
    for bit in 0..8 * (sound.trim_ascii_end().len() + 1) {
        let mut flipped = sound.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        fs::write(third.file(), flipped).unwrap();
        let first = third.heard();
        first.allow_founding();
        assert!(first.allow(Some("ours"), &ending(2, 50)), "bit {bit}");
        assert!(!first.allow(None, &Logs { is_new: true, ..Logs::default() }), "bit {bit}");
    }
}

#[test]
fn a_damaged_milestone_is_mended_from_memory_and_otherwise_needs_another_kit() {
    let third = Third::new();
    third.note("ours", at(2, 50));
    fs::write(third.file(), "rot").unwrap();
    assert!(third.open().allow(Some("ours"), &ending(2, 50)));
    third.reboot();
    assert!(!third.open().allow(Some("ours"), &ending(2, 49)), "the kit has its milestone again");
    fs::write(third.file(), "rot").unwrap();
    assert!(!third.open().allow(Some("ours"), &ending(2, 49)));
}

#[test]
fn a_milestone_of_release_0_4_0_still_holds_old_logs_up() {
    let third = Third::new();
    let stored = r#"{"cluster":"ours","index":64,"replicas":[1,2,3],"term":2,"machine_boot":"ab"}"#;
    third.kit.store_milestone(stored).unwrap();
    assert!(!third.open().allow(Some("ours"), &ending(2, 63)));
    assert!(third.open().allow(Some("ours"), &ending(2, 64)));
}

#[test]
fn folders_from_before_a_restore_do_not_start_beside_the_restored_clusters_kits() {
    let third = Third::new();
    third.note("restored", at(1, 5));
    assert!(!third.open().allow(Some("former"), &ending(7, 900)));
    assert!(third.open().allow(Some("restored again"), &ending(0, 9)));
}

#[test]
fn trusted_logs_undo_a_forced_start_only_if_they_hold_all_that_came_before_it() {
    let third = Third::new();
    third.note("ours", at(2, 500));
    third.disk.write_atomically(ACCEPT_LOSS, &[]).unwrap();
    let forced = third.open();
    forced.note_start(&third.disk, &third.kit, "ours".into(), &ending(2, 300)).unwrap();
    for place in [at(2, 300), at(FORCED, 400)] {
        forced.note(&third.kit, "ours".into(), place, BTreeSet::new());
    }
    third.note("ours", at(FORCED + 1, 600));
    let may_start = |index, trusted_in_term| {
        third.heard().allow(Some("ours"), &Logs { trusted_in_term, ..ending(2, index) })
    };
    assert!(may_start(500, Some(FORCED_AGAIN)));
    assert!(!may_start(499, Some(FORCED_AGAIN)), "these logs were old before the forced start");
    assert!(!may_start(500, None), "no operator has chosen them");
    assert!(!may_start(500, Some(FORCED)), "the milestone would be ahead of the new history");
}

#[test]
fn a_trusted_disk_undoes_a_forced_start_across_a_power_cut_but_not_the_power_cut_itself() {
    let third = Third::new();
    let trusted = |term, index| {
        let logs = Logs { trusted_in_term: Some(9 * FORCED), ..ending(term, index) };
        third.heard().allow(Some("ours"), &logs)
    };
    let after_a_power_cut = |history: u64| history * FORCED + FORCED / 2;
    third.note("ours", at(2, 50));
    third.note("ours", at(after_a_power_cut(1), 60));
    assert!(!trusted(2, 50));
    third.note("ours", at(FORCED_AGAIN, 70));
    third.note("ours", at(after_a_power_cut(3), 80));
    assert!(!trusted(FORCED_AGAIN, 70) && !trusted(2, 50));
    assert!(trusted(after_a_power_cut(1), 60));
}

#[test]
fn empty_folders_found_a_cluster_only_on_an_order_that_a_running_node_has_had() {
    let (third, empty) = (Third::new(), Logs { is_new: true, ..Logs::default() });
    let first = third.heard();
    assert!(!first.allow(None, &empty) && first.objections().is_unfounded);

    let ordered = third.open();
    ordered.allow_founding();
    let hear = |peer: &Milestones| first.hear(3, &HeaderMap::from_iter([(HEADER, peer.header().unwrap())]));
    hear(&ordered);
    assert!(first.allow(None, &empty));
    hear(&third.open());
    assert!(!first.allow(None, &empty), "a restart forgets the order");
    ordered.note_start(&third.disk, &third.kit, "ours".into(), &empty).unwrap();
    ordered.allow_founding();
    hear(&ordered);
    assert!(!first.allow(None, &empty), "a node that has started keeps no order");
}
