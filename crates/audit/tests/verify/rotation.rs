//! A log across a rotation of the cluster key, and checkpoints that the old key signs afterwards.

use wardround_audit::{Evidence, Flaw, Report, verify};
use wardround_identity::{ClusterKey, Terms};
use wardround_merkle::Hash;
use wardround_protocol::{Checkpoint, Event, Line};

use crate::story::{Story, name, rejection, text};

/// The key changes in the middle of round 2. Returns the story and the new key.
fn rotated() -> (Story, ClusterKey) {
    let mut story = Story::new();
    let rotation = story.root.rotate([1]);
    let keyring = story.root.node_kit(1, &Terms::default()).cluster.unwrap();
    let key = keyring.key_for(&rotation.body.membership).unwrap();
    story.insert_before("2 abort", key_rotated(&key));
    (story, key)
}

fn key_rotated(key: &ClusterKey) -> Event {
    Event::KeyRotated { signer: key.membership.clone(), nodes: [1].into(), by: name("operator") }
}

/// `key` signs the checkpoints from this label on.
fn signed_from(story: &Story, label: &str, key: &ClusterKey) -> Vec<String> {
    let from = story.position(label) as u64;
    story.lines_with(|line| match &mut line.event {
        Event::Checkpoint { checkpoint, signer } if line.seq >= from => {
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
) -> Result<Report, (u64, Flaw)> {
    let checkpoint = forger.key.sign(Checkpoint { size, root: Hash::default() });
    let event = Event::Checkpoint { checkpoint, signer: forger.membership.clone() };
    let forgery = Line { seq: size, at: Default::default(), event }.to_json();
    let (mut evidence, root_key) = (Evidence::default(), story.root.public());
    evidence.add(&text(&[forgery])[..], &root_key).unwrap();
    rejection(verify(&text(&signed_from(story, "new", new))[..], &root_key, &evidence))
}

#[test]
fn each_key_signs_its_own_part_of_the_log_and_no_other() {
    let (story, key) = rotated();
    assert_eq!(story.verify(&text(&signed_from(&story, "new", &key))).unwrap().generation, 2);
    let too_late = (story.line_of("3 checkpoint"), Flaw::WrongGeneration { current: 2, found: 1 });
    assert_eq!(story.verify(&text(&story.lines())), Err(too_late));
    let too_early = (story.line_of("1 checkpoint"), Flaw::WrongGeneration { current: 1, found: 2 });
    assert_eq!(story.verify(&text(&signed_from(&story, "start", &key))), Err(too_early));
}

#[test]
fn only_the_root_can_name_a_new_key_and_never_an_old_one() {
    let (mut story, mut key) = rotated();
    let first = story.root.cluster.clone();
    key.membership = first.key.sign(key.membership.body);
    for claimed in [key, first] {
        *story.event("new") = key_rotated(&claimed);
        assert_eq!(story.verify(&text(&story.lines())), Err((story.line_of("new"), Flaw::ForgedRotation)));
    }
}

#[test]
fn the_old_key_is_evidence_only_about_the_lines_before_its_rotation() {
    let (story, new) = rotated();
    let (old, before) = (&story.root.cluster, story.position("new") as u64);
    assert_eq!(against_a_forgery(&story, &new, old, before), Err((before, Flaw::Forked { size: before })));
    for size in [before + 1, 1_000] {
        assert_eq!(against_a_forgery(&story, &new, old, size).unwrap().by_retired_keys, 1);
        assert!(against_a_forgery(&story, &new, &new, size).is_err());
    }
}
