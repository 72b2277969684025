//! The store serves the ledger's lines or nothing, and always finds its way back to them.

mod aside;
mod bad_blocks;
mod power;

use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use tempfile::TempDir;
use wardround_audit::{AuditStore, Damaged, Rewound};
use wardround_disk::Disk;
use wardround_merkle::{Frontier, Subtrees, Tree};

const FILES: [&str; 2] = ["audit.jsonl", "audit.index"];

fn log(size: u64) -> Vec<String> {
    (0..size).map(|seq| format!(r#"{{"seq":{seq},"kind":"{}"}}"#, "x".repeat(seq as usize % 7))).collect()
}

fn text(lines: &[String]) -> Vec<u8> {
    lines.iter().flat_map(|line| format!("{line}\n").into_bytes()).collect()
}

fn snapshot(size: u64) -> Frontier {
    Tree::new(log(size)).frontier_at(size).unwrap()
}

struct Node {
    folder: TempDir,
    disk: Disk,
    store: AuditStore,
}

impl Node {
    fn with(lines: &[String]) -> Self {
        let folder = TempDir::new().unwrap();
        let disk = Disk::open(folder.path()).unwrap();
        let store = AuditStore::open(disk.clone()).unwrap();
        store.append(lines).unwrap();
        Self { folder, disk, store }
    }

    fn restart(&mut self) {
        self.store = AuditStore::open(self.disk.clone()).unwrap();
    }

    fn path(&self, file: &str) -> PathBuf {
        self.folder.path().join(file)
    }

    fn files(&self) -> [Vec<u8>; 2] {
        FILES.map(|file| fs::read(self.path(file)).unwrap())
    }

    fn edit(&self, file: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = fs::read(self.path(file)).unwrap();
        edit(&mut bytes);
        fs::write(self.path(file), bytes).unwrap();
    }

    fn spoil_line(&self, seq: usize) {
        self.edit("audit.jsonl", |bytes| bytes[text(&log(seq as u64)).len() + 3] ^= 1);
    }

    /// Fetches one line at a time, and returns how many it took.
    fn catch_up(&self, size: u64) -> u64 {
        for fetched in 0..=2 * size {
            match self.store.rewind(&snapshot(size)).unwrap() {
                Rewound::Complete => return fetched,
                Rewound::Fetch { from_seq } => {
                    self.store.append(&log(from_seq + 1)[from_seq as usize..]).unwrap()
                }
            }
        }
        panic!("fetching makes no progress")
    }
}

/// Asks all that can be asked of a store of `size` lines. An answer that is neither right nor `Damaged` panics.
fn count_damaged_answers(store: &AuditStore, size: u64) -> usize {
    fn damaged<T: PartialEq + std::fmt::Debug>(answer: io::Result<T>, truth: T) -> usize {
        match answer {
            Ok(answer) => assert_eq!(answer, truth),
            Err(error) if Damaged::caused(&error) => return 1,
            Err(error) => panic!("{error}"),
        }
        0
    }
    let (lines, tree) = (log(size), Tree::new(log(size)));
    let mut count = 0;
    for upper in 1..=size {
        let last = upper as usize - 1;
        count += damaged(store.line(upper - 1), lines[last].clone());
        count += damaged(
            store.lines(upper - 1, size, 9999).map(|page| text(&lines[last..]).starts_with(&page)),
            true,
        );
        count += damaged(store.root_at(upper), tree.frontier_at(upper).unwrap().root());
        for lower in 0..upper {
            count += damaged(store.inclusion_path(lower, upper), tree.inclusion_path(lower, upper).unwrap());
            count +=
                damaged(store.consistency_path(lower, upper), tree.consistency_path(lower, upper).unwrap());
        }
    }
    count
}

#[test]
fn lines_roots_and_proofs_of_every_size_come_back_after_a_restart() {
    let mut node = Node::with(&log(20));
    node.restart();
    node.store.append(&log(37)[20..]).unwrap();
    assert_eq!(count_damaged_answers(&node.store, 37), 0);
    assert_eq!(node.files()[0], text(&log(37)));
}

#[test]
fn pages_hold_whole_lines_within_the_limit_but_never_none() {
    let (store, lines) = (Node::with(&log(9)).store, log(9));
    let two = text(&lines[2..4]);
    assert_eq!(store.lines(2, 9, two.len()).unwrap(), two);
    assert_eq!(store.lines(2, 9, two.len() - 1).unwrap(), text(&lines[2..3]));
    assert_eq!(store.lines(2, 9, 0).unwrap(), text(&lines[2..3]));
    assert_eq!(store.lines(2, 4, usize::MAX).unwrap(), two);
    assert_eq!(store.lines(2, u64::MAX, usize::MAX).unwrap(), text(&lines[2..]));
    assert_eq!(store.lines(u64::MAX, u64::MAX, 100).unwrap(), b"");
}

#[test]
fn asking_beyond_the_end_is_not_damage() {
    let store = Node::with(&log(5)).store;
    let errors = [
        store.line(u64::MAX).err(),
        store.root_at(6).err(),
        store.inclusion_path(3, 3).err(),
        store.inclusion_path(3, u64::MAX).err(),
        store.consistency_path(4, 3).err(),
        store.consistency_path(4, 6).err(),
    ];
    assert_eq!(errors.map(|error| error.unwrap().kind()), [ErrorKind::NotFound; 6]);
}

#[test]
fn a_batch_with_a_newline_inside_a_line_is_refused_whole() {
    let store = Node::with(&[]).store;
    assert!(store.append(&["one".into(), "two\nthree".into()]).is_err());
    assert!(store.is_empty());
}

#[test]
fn a_rewind_keeps_exactly_the_snapshots_lines() {
    for size in 0..=13 {
        let node = Node::with(&log(13));
        assert_eq!(node.catch_up(size), 0);
        assert_eq!(node.files(), Node::with(&log(size)).files());
        node.store.append(&log(15)[size as usize..]).unwrap();
        assert_eq!(node.files(), Node::with(&log(15)).files());
    }
}

#[test]
fn a_tail_torn_at_any_byte_costs_only_the_lines_that_are_gone() {
    let whole = Node::with(&log(6)).files();
    for (file, bytes) in FILES.into_iter().zip(&whole) {
        for len in 0..bytes.len() {
            let mut node = Node::with(&log(6));
            node.edit(file, |bytes| bytes.truncate(len));
            node.restart();
            let left = node.files()[0].iter().filter(|&&byte| byte == b'\n').count() as u64;
            assert_eq!(node.catch_up(6), 6 - left, "{file} cut at {len}");
            assert_eq!(node.files(), whole);
        }
    }
}

#[test]
fn no_flipped_bit_is_served_and_each_is_mended_while_running_or_at_the_next_start() {
    let mut node = Node::with(&log(7));
    let whole = node.files();
    for (file, bytes) in FILES.into_iter().zip(&whole) {
        for (at, &byte) in bytes.iter().enumerate() {
            node.edit(file, |bytes| bytes[at] ^= 1 << (at % 8));
            let noticed = count_damaged_answers(&node.store, 7);
            assert!(noticed > 0 || file == "audit.index");
            let damage = node.store.find_damage().unwrap().expect("the flipped bit");
            node.store.repair(&damage, format!("{}\n", log(7)[damage.seq() as usize]).as_bytes()).unwrap();
            assert_eq!(node.files(), whole, "byte {at} of {file}");
            assert!(node.store.find_damage().unwrap().is_none());

            node.edit(file, |bytes| bytes[at] ^= 1 << (at % 8));
            node.restart();
            assert_eq!(node.catch_up(7), u64::from(file == "audit.jsonl" && byte != b'\n'));
            assert_eq!(node.files(), whole, "byte {at} of {file}");
        }
    }
}

#[test]
fn a_repair_takes_only_the_true_lines_even_with_both_files_gone() {
    let node = Node::with(&log(11));
    let whole = node.files();
    node.spoil_line(4);
    let (spoiled, damage) = (node.files(), node.store.find_damage().unwrap().unwrap());
    let wrong_later = [text(&log(6)[4..]), b"forged\n".to_vec()].concat();
    for offer in [Vec::new(), b"forged\n".to_vec(), text(&log(11)[5..]), wrong_later] {
        assert!(node.store.repair(&damage, &offer).is_err());
        assert_eq!(node.files(), spoiled);
    }
    FILES.iter().for_each(|file| node.edit(file, Vec::clear));
    assert!(count_damaged_answers(&node.store, 11) > 0);
    node.store.repair(&node.store.find_damage().unwrap().unwrap(), &text(&log(14))).unwrap();
    assert_eq!(node.files(), whole);
}

#[test]
fn another_logs_lines_are_dropped_whether_found_here_or_fetched() {
    for held in [3, 8, 12] {
        let mut other = log(held);
        other[1] = "forged".into();
        let mut node = Node::with(&other);
        node.restart();
        node.catch_up(8);
        assert_eq!(node.files(), Node::with(&log(8)).files());
    }
}

#[test]
fn a_fetch_that_breaks_off_resumes_where_it_stopped() {
    let mut node = Node::with(&log(3));
    assert_eq!(node.store.rewind(&snapshot(9)).unwrap(), Rewound::Fetch { from_seq: 3 });
    node.store.append(&log(5)[3..]).unwrap();
    node.restart();
    assert_eq!(node.store.rewind(&snapshot(9)).unwrap(), Rewound::Fetch { from_seq: 5 });
    node.store.append(&log(12)[5..]).unwrap();
    assert_eq!(node.catch_up(9), 0);
    assert_eq!(node.store.len(), 9);
}

#[test]
fn two_nodes_damaged_in_different_ring_indices_mend_each_other() {
    let nodes = [2, 6].map(|seq| {
        let mut node = Node::with(&log(10));
        node.spoil_line(seq);
        node.restart();
        node
    });
    for (node, peer) in [(&nodes[0], &nodes[1]), (&nodes[1], &nodes[0])] {
        let Rewound::Fetch { from_seq } = node.store.rewind(&snapshot(10)).unwrap() else {
            panic!("damaged")
        };
        let page = String::from_utf8(peer.store.lines(from_seq, 10, usize::MAX).unwrap()).unwrap();
        node.store.append(&page.lines().map(String::from).collect::<Vec<_>>()).unwrap();
        assert_eq!(node.store.rewind(&snapshot(10)).unwrap(), Rewound::Complete);
    }
}

#[test]
fn readers_see_only_true_prefixes_while_the_writer_appends_and_rewinds() {
    let node = Node::with(&[]);
    let (store, lines) = (&node.store, log(300));
    let whole = text(&lines);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for size in (10..=300).step_by(10) {
                lines[store.len() as usize..size].chunks(3).for_each(|chunk| store.append(chunk).unwrap());
                assert_eq!(store.rewind(&snapshot(size as u64 - 5)).unwrap(), Rewound::Complete);
            }
        });
        while !writer.is_finished() {
            assert!(whole.starts_with(&store.lines(0, u64::MAX, usize::MAX).unwrap()));
            assert!(store.find_damage().unwrap().is_none());
        }
    });
}

#[test]
fn a_damaged_newline_is_mended_without_a_peer() {
    for seq in [0, 4, 9] {
        let mut node = Node::with(&log(10));
        let whole = node.files();
        node.edit("audit.jsonl", |bytes| bytes[text(&log(seq + 1)).len() - 1] ^= 1);
        node.restart();
        assert_eq!(node.store.rewind(&snapshot(10)).unwrap(), Rewound::Complete);
        assert_eq!(node.files(), whole);
    }
}

#[test]
fn damage_at_both_ends_of_the_index_is_mended_while_the_node_runs() {
    for is_a_line_spoiled in [false, true] {
        let node = Node::with(&log(100));
        let whole = node.files();
        node.edit("audit.index", |bytes| {
            let len = bytes.len();
            bytes[..40].fill(0);
            bytes[len - 200..].fill(0);
        });
        if is_a_line_spoiled {
            node.spoil_line(1);
        }
        while let Some(damage) = node.store.find_damage().unwrap() {
            if !node.store.repair_alone(&damage).unwrap() {
                assert!(is_a_line_spoiled, "it has every line itself");
                node.store.repair(&damage, &text(&log(damage.seq() + 3)[damage.seq() as usize..])).unwrap();
            }
        }
        assert_eq!(node.files(), whole);
    }
}
