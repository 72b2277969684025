//! Lines that a rewind cuts off are kept until the log has them again.

use std::fs;

use wardround_identity::Digest;

use super::{Node, log, text};

#[test]
fn lines_that_are_replayed_leave_nothing_behind_even_after_a_torn_write() {
    let mut node = Node::with(&log(9));
    node.edit("audit.jsonl", |bytes| bytes.extend(b"{\"seq\":9,\0\0\0\"}\n{\"se"));
    node.restart();
    node.catch_up(4);
    assert_eq!(node.store.review_set_aside().unwrap().files.len(), 1);
    node.store.append(&log(9)[4..]).unwrap();
    assert!(node.store.review_set_aside().unwrap().files.is_empty());
    assert_eq!(node.disk.list().unwrap(), ["audit.index", "audit.jsonl"]);
}

#[test]
fn lines_of_another_history_outlast_restarts_and_name_their_models() {
    let hash = Digest::of(b"a model");
    let own = [log(4), vec![format!(r#"{{"seq":4,"kind":"saved","hash":"{hash}"}}"#)]].concat();
    for size in [3, 5, 9] {
        let mut node = Node::with(&own);
        for _ in 0..2 {
            node.catch_up(size);
            node.store.append(&log(12)[size as usize..]).unwrap();
            let forgotten = node.store.review_set_aside().unwrap();
            assert_eq!((forgotten.files.len(), forgotten.hashes), (1, [hash].into()));
            let kept = fs::read_to_string(&forgotten.files[0]).unwrap();
            assert!(kept.contains(str::from_utf8(&text(&own[3..])).unwrap()));
            node.restart();
        }
    }
}

#[test]
fn no_flipped_bit_in_a_line_that_is_replayed_counts_as_forgotten() {
    let mut node = Node::with(&log(6));
    for bit in 8 * text(&log(4)).len()..8 * text(&log(5)).len() {
        node.edit("audit.jsonl", |bytes| bytes[bit / 8] ^= 1 << (bit % 8));
        node.restart();
        node.catch_up(3);
        node.store.append(&log(6)[3..]).unwrap();
        assert!(node.store.review_set_aside().unwrap().files.is_empty(), "bit {bit}");
    }
}
