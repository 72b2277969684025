//! Edits by someone who has the file but not the cluster key.

use proptest::prelude::*;
use wardround_audit::{Flaw, Tally};
use wardround_identity::{Membership, Role};
use wardround_protocol::{AllianceEvent, Event};

use crate::story::{Story, key, membership, model, text};

#[test]
fn a_true_log_passes_and_accounts_for_every_accepted_update() {
    let story = Story::new();
    let report = story.verify(&text(&story.lines())).unwrap();
    let tally = Tally {
        saved: 2,
        aborted: 1,
        measured: 0,
        accepted: 12,
        counted: 7,
        in_aborted_rounds: 2,
        voided: 2,
        pending: 1,
        refused: 2,
        newest: [("sepsis".parse().unwrap(), (2, model(2)))].into(),
    };
    assert_eq!(report.tally, tally);
    assert_eq!(report.checkpoint.size + 1, story.events.len() as u64);
}

#[test]
fn a_change_to_any_byte_is_rejected_at_its_line_or_by_the_next_checkpoint() {
    let story = Story::new();
    let (lines, mut export) = (story.lines(), text(&story.lines()));
    let mut changed_line = 1;
    for at in 0..export.len() {
        export[at] ^= 1;
        let (line, flaw) = story.verify(&export).expect_err("a changed byte");
        export[at] ^= 1;
        let to_checkpoint =
            lines[changed_line as usize - 1..].iter().position(|line| line.contains("checkpoint"));
        assert!(
            (changed_line..=changed_line + to_checkpoint.unwrap() as u64).contains(&line),
            "{line}: {flaw}"
        );
        if let Flaw::CheckpointRoot { from_line } = flaw {
            assert!(from_line <= changed_line);
        }
        changed_line += u64::from(export[at] == b'\n');
    }
}

#[test]
fn any_line_dropped_repeated_or_moved_is_rejected_where_the_order_breaks() {
    let story = Story::new();
    let lines = story.lines();
    let check = |edited: Vec<String>, expected: usize, found: usize| {
        let flaw = Flaw::OutOfSequence { expected: expected as u64, found: found as u64 };
        assert_eq!(story.verify(&text(&edited)), Err((expected as u64 + 1, flaw)));
    };
    for from in 0..lines.len() {
        check([&lines[..=from], &lines[from..]].concat(), from + 1, from);
        let without = [&lines[..from], &lines[from + 1..]].concat();
        for to in (0..lines.len()).filter(|to| *to != from) {
            let moved = [&without[..to], &lines[from..=from], &without[to..]].concat();
            if to < from { check(moved, to, from) } else { check(moved, from, from + 1) }
        }
        if from + 1 < lines.len() {
            check(without, from, from + 1);
        }
    }
}

#[test]
fn renumbering_does_not_hide_a_dropped_line() {
    let story = Story::new();
    let (mut lines, gone) = (story.lines(), story.position("late"));
    lines.remove(gone);
    for (seq, line) in lines.iter_mut().enumerate().skip(gone) {
        *line = line.replace(&format!("\"seq\":{},", seq + 1), &format!("\"seq\":{seq},"));
    }
    let flaw = Flaw::CheckpointRoot { from_line: story.line_of("1 checkpoint") };
    assert_eq!(story.verify(&text(&lines)), Err((story.line_of("2 checkpoint") - 1, flaw)));
}

#[test]
fn a_cut_is_rejected_unless_it_leaves_a_true_earlier_export() {
    let story = Story::new();
    let lines = story.lines();
    for kept in 0..lines.len() {
        let (mut export, last) = (text(&lines[..kept]), kept.max(1) as u64);
        if kept > 0 && lines[kept - 1].contains("checkpoint") {
            assert!(story.verify(&export).is_ok());
        } else {
            assert_eq!(story.verify(&export), Err((last, Flaw::NoFinalCheckpoint)));
        }
        export.extend(lines[kept].as_bytes());
        assert_eq!(story.verify(&export), Err((kept as u64 + 1, Flaw::Unfinished)));
    }
}

#[test]
fn the_last_line_has_one_spelling_and_no_free_field() {
    let story = Story::new();
    let last = story.events.len() as u64;
    for respelled in ["{ ", "{\"extra\":1,"] {
        let mut lines = story.lines();
        lines[last as usize - 1].replace_range(..1, respelled);
        assert_eq!(story.verify(&text(&lines)), Err((last, Flaw::NotCanonical)));
    }
    let later = story.lines_with(|line| line.at.0 += u64::from(line.seq + 1 == last));
    assert_eq!(story.verify(&text(&later)), Err((last, Flaw::CheckpointTime)));
}

#[test]
fn only_a_cluster_key_of_this_root_can_sign_a_log() {
    let story = Story::new();
    let rejected = Err((story.line_of("1 checkpoint"), Flaw::CheckpointSignature));
    let as_cluster = Membership { role: Role::Cluster { epoch: 1 }, ..membership("a") };
    let real_cluster = story.root.cluster.membership.clone();
    for claimed in [story.root.sign(membership("a")), key("a").sign(as_cluster), real_cluster] {
        let lines = story.lines_with(|line| {
            if let Event::Alliance(AllianceEvent::Checkpoint { checkpoint, signer }) = &mut line.event {
                (*checkpoint, *signer) = (key("a").sign(checkpoint.body), claimed.clone());
            }
        });
        assert_eq!(story.verify(&text(&lines)), rejected);
    }
}

#[test]
fn an_endless_line_is_rejected_without_being_read_to_its_end() {
    let endless = std::io::BufReader::new(std::io::repeat(b'['));
    let result = wardround_audit::verify(endless, &Story::new().root.public(), &Default::default());
    assert_eq!(crate::story::rejection(result), Err((1, Flaw::Unfinished)));
}

proptest! {
    #[test]
    fn no_splice_passes_or_panics(at: prop::sample::Index, cut in 0..40usize, new in "[\\[\\]{}\",:0-9a-f.\n-]{0,24}") {
        let story = Story::new();
        let export = text(&story.lines());
        let at = at.index(export.len() - cut);
        let spliced = [&export[..at], new.as_bytes(), &export[at + cut..]].concat();
        prop_assert_eq!(story.verify(&spliced).is_ok(), spliced == export);
    }
}
