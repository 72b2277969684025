//! What one export cannot show about itself: that it was cut short, or that others saw a different log.

use wardround_audit::{Evidence, Flaw, VerifyError, verify};
use wardround_merkle::Tree;
use wardround_protocol::{AllianceEvent, Event, Line, Receipt};

use crate::story::{Story, rejection, text};

/// For the last acceptance of a round, as a line of a site's receipts file.
fn receipt(story: &Story, round: u64) -> String {
    let (lines, size) = (story.lines(), story.position(&format!("{round} checkpoint")));
    let line: Line = serde_json::from_str(&lines[size]).unwrap();
    let Event::Alliance(AllianceEvent::Checkpoint { checkpoint, signer }) = line.event else {
        unreachable!()
    };
    let path = Tree::new(&lines[..size]).prove(size as u64 - 1);
    serde_json::to_string(&Receipt { line: lines[size - 1].clone(), path, checkpoint, signer }).unwrap()
}

fn check(story: &Story, export: &[String], held: &[String]) -> Result<(), (u64, Flaw)> {
    let (mut evidence, root_key) = (Evidence::default(), story.root.public());
    rejection(evidence.add(&text(held)[..], &root_key))?;
    rejection(verify(&text(export)[..], &root_key, &evidence)).map(drop)
}

/// A receipt, an export and a lone checkpoint line, all from round 2.
fn held_since_round_2(story: &Story) -> [Vec<String>; 3] {
    let (lines, end) = (story.lines(), story.position("2 checkpoint"));
    [vec![receipt(story, 1), receipt(story, 2)], lines[..=end].to_vec(), lines[end..=end].to_vec()]
}

/// The coordinator erases a refusal, and signs the rest afresh.
fn rewritten(story: &Story) -> Story {
    let mut story = story.clone();
    story.remove("late");
    story
}

#[test]
fn a_log_that_only_grew_agrees_with_all_that_was_handed_out() {
    let story = Story::new();
    for held in held_since_round_2(&story).into_iter().chain([story.lines()]) {
        assert_eq!(check(&story, &story.lines(), &held), Ok(()));
    }
}

#[test]
fn a_rewritten_log_passes_alone_but_not_against_evidence() {
    let story = Story::new();
    let (export, size) = (rewritten(&story).lines(), story.position("2 checkpoint") as u64);
    assert!(story.verify(&text(&export)).is_ok());
    for held in held_since_round_2(&story) {
        assert_eq!(check(&story, &export, &held), Err((size, Flaw::Forked { size })));
    }
}

#[test]
fn a_cut_at_a_checkpoint_shows_against_later_evidence() {
    let story = Story::new();
    let (end, size) = (story.line_of("1 checkpoint"), story.position("2 checkpoint") as u64);
    for held in held_since_round_2(&story) {
        assert_eq!(
            check(&story, &story.lines()[..end as usize], &held),
            Err((end, Flaw::Truncated { size }))
        );
    }
}

#[test]
fn two_receipts_that_contradict_each_other_show_a_fork() {
    let story = Story::new();
    let mut fork = story.clone();
    *fork.event("late") = Event::Resumed { by: crate::story::name("operator") };
    let flaw = Flaw::Forked { size: story.position("2 checkpoint") as u64 };
    assert_eq!(check(&story, &story.lines(), &[receipt(&story, 2), receipt(&fork, 2)]), Err((2, flaw)));
}

#[test]
fn a_witness_cannot_frame_the_coordinator() {
    let story = Story::new();
    let foreign = receipt(&Story::new(), 2);
    assert_eq!(check(&story, &story.lines(), &[foreign]), Err((1, Flaw::CheckpointSignature)));
    let edited = receipt(&story, 2).replace(":100,", ":999,");
    assert_eq!(check(&story, &story.lines(), &[edited]), Err((1, Flaw::ReceiptPath)));
}

#[test]
fn a_file_without_checkpoints_does_not_pass_for_evidence() {
    let story = Story::new();
    let added = Evidence::default().add(&text(&story.lines()[..3])[..], &story.root.public());
    assert!(matches!(added, Err(VerifyError::NoEvidence)));
}
