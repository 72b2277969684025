//! A log across a rotation of the cluster key, and checkpoints that the old key signs afterwards.

use wardround_audit::{Evidence, Flaw, Report, verify};
use wardround_identity::{Anchor, ClusterKey, Rotation, Signed, Terms};
use wardround_merkle::{Hash, Tree};
use wardround_protocol::{AllianceEvent, Checkpoint, Event, Line};

use crate::story::{Story, name, rejection, text};

/// The key changes in the middle of round 2, and the root has seen round 1's checkpoint. Returns the new key too.
fn rotated() -> (Story, ClusterKey) {
    let mut story = Story::new();
    let (rotation, key) = rotate(&mut story, "1 checkpoint");
    story.insert_before("2 abort", key_rotated(rotation));
    (story, key)
}

/// Has the root sign a rotation that is anchored at this checkpoint of the true log.
fn rotate(story: &mut Story, checkpoint: &str) -> (Signed<Rotation>, ClusterKey) {
    let size = story.position(checkpoint);
    let anchor = Anchor { size: size as u64, root: Tree::new(&story.lines()[..size]).root() };
    let rotation = story.root.rotate([1], anchor);
    let keyring = story.root.node_kit(1, &Terms::default()).cluster.unwrap();
    let key = keyring.key_for(&rotation.body.membership).unwrap();
    (rotation, key)
}

fn key_rotated(rotation: Signed<Rotation>) -> Event {
    Event::Alliance(AllianceEvent::KeyRotated { rotation: rotation.into(), by: name("operator") })
}

/// `key` signs the checkpoints from this label on.
fn signed_from(story: &Story, label: &str, key: &ClusterKey) -> Vec<String> {
    let from = story.position(label) as u64;
    story.lines_with(|line| match &mut line.event {
        Event::Alliance(AllianceEvent::Checkpoint { checkpoint, signer }) if line.seq >= from => {
            (*checkpoint, *signer) = (key.key.sign(checkpoint.body), key.membership.clone());
        }
        _ => {}
    })
}

/// Checks the true log against one made-up root over `size` lines.
fn against_a_forgery(
    story: &Story,
    new: &ClusterKey,
    forger: &ClusterKey,
    size: u64,
    waived: bool,
) -> Result<Report, (u64, Flaw)> {
    let checkpoint = forger.key.sign(Checkpoint { size, root: Hash::default() });
    let event = Event::Alliance(AllianceEvent::Checkpoint { checkpoint, signer: forger.membership.clone() });
    let forgery =
        Line { seq: size, at: Default::default(), study: None, event, authorship: None, salt: None }
            .to_json();
    against(story, &signed_from(story, "new", new), &[forgery], waived)
}

fn against(story: &Story, export: &[String], held: &[String], waived: bool) -> Result<Report, (u64, Flaw)> {
    let (mut evidence, root_key) = (Evidence::default(), story.root.public());
    evidence.add(&text(held)[..], &root_key).unwrap();
    if waived {
        evidence.waive_retired_keys();
    }
    rejection(verify(&text(export)[..], &root_key, &evidence))
}

#[test]
fn each_key_signs_its_own_part_of_the_log_and_no_other() {
    let (story, key) = rotated();
    assert_eq!(story.verify(&text(&signed_from(&story, "new", &key))).unwrap().epoch, 2);
    let too_late = (story.line_of("3 checkpoint"), Flaw::WrongEpoch { current: 2, found: 1 });
    assert_eq!(story.verify(&text(&story.lines())), Err(too_late));
    let too_early = (story.line_of("1 checkpoint"), Flaw::WrongEpoch { current: 1, found: 2 });
    assert_eq!(story.verify(&text(&signed_from(&story, "start", &key))), Err(too_early));
}

#[test]
fn only_the_root_can_name_a_new_key_and_never_an_old_one() {
    let (mut story, _) = rotated();
    let (first, Event::Alliance(AllianceEvent::KeyRotated { rotation, .. })) =
        (story.root.cluster.clone(), story.event("new").clone())
    else {
        unreachable!()
    };
    let of_the_first_key = Rotation { membership: first.membership, ..rotation.body.clone() };
    for claimed in [first.key.sign(rotation.body), story.root.sign(of_the_first_key)] {
        *story.event("new") = key_rotated(claimed);
        assert_eq!(story.verify(&text(&story.lines())), Err((story.line_of("new"), Flaw::ForgedRotation)));
    }
}

#[test]
fn what_the_old_key_signs_for_later_lines_fails_the_check_unless_it_is_waived() {
    let (story, new) = rotated();
    let (old, before) = (&story.root.cluster, story.position("new") as u64);
    for waived in [false, true] {
        let forked = Err((before, Flaw::Forked { size: before }));
        assert_eq!(against_a_forgery(&story, &new, old, before, waived), forked);
    }
    for size in [before + 1, 1_000] {
        let disagrees = Flaw::RetiredKeyDisagrees { size, anchored: story.position("1 checkpoint") as u64 };
        assert_eq!(against_a_forgery(&story, &new, old, size, false).unwrap_err().1, disagrees);
        assert_eq!(against_a_forgery(&story, &new, old, size, true).unwrap().by_retired_keys, 1);
        assert!(against_a_forgery(&story, &new, &new, size, true).is_err());
    }
}

/// The coordinator moves the rotation to the beginning and drops every round. All that it signed before would then
/// be the work of a retired key. It also tries the rotation in a new node's kit, which the root signed as well.
#[test]
fn a_rotation_does_not_let_the_coordinator_deny_earlier_checkpoints() {
    let mut story = Story::new();
    let held = story.lines();
    let (rotation, key) = rotate(&mut story, "4 checkpoint");
    let in_a_kit = story.root.node_kit(1, &Terms::default()).cluster.unwrap().rotation().unwrap();
    for rotation in [rotation, in_a_kit] {
        let mut story = story.clone();
        story.insert_before("enrol a", key_rotated(rotation));
        story.events.drain(story.position("1 invite")..story.position("4 checkpoint"));
        let forged = signed_from(&story, "new", &key);
        for waived in [false, true] {
            assert_eq!(against(&story, &forged, &held, waived), Err((2, Flaw::MovedRotation)));
        }
        assert_eq!(story.verify(&text(&forged)), Err((2, Flaw::MovedRotation)));
    }
}

#[test]
fn a_rotation_fixes_every_line_above_its_anchor() {
    let mut story = Story::new();
    let (rotation, key) = rotate(&mut story, "2 checkpoint");
    story.insert_before("2 abort", key_rotated(rotation));
    *story.event("late") = Event::Resumed { by: name("operator") };
    let rewritten = text(&signed_from(&story, "new", &key));
    assert_eq!(story.verify(&rewritten), Err((story.line_of("new"), Flaw::MovedRotation)));
}

/// The coordinator shows the root an old checkpoint, puts the rotation right after it, and drops what followed.
#[test]
fn an_old_anchor_does_not_let_the_coordinator_deny_later_checkpoints() {
    let mut story = Story::new();
    let held = story.lines();
    let (rotation, key) = rotate(&mut story, "1 checkpoint");
    story.insert_before("1 void", key_rotated(rotation));
    story.events.drain(story.position("1 void")..story.position("4 checkpoint"));
    let (_, flaw) = against(&story, &signed_from(&story, "new", &key), &held, false).unwrap_err();
    assert!(matches!(flaw, Flaw::RetiredKeyDisagrees { .. }), "{flaw}");
}
