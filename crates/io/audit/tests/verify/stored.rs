//! Logs outlive releases, so a line is judged as it was stored, and not as this release would write it.

use std::fs;
use std::path::Path;

use wardround_audit::{Evidence, Flaw, verify};
use wardround_identity::{PublicKey, Role};
use wardround_protocol::{AllianceEvent, Event, WithdrawalCause};

use crate::story::*;

const RENEW: &str = "WARDROUND_RENEW=1 cargo test --workspace --test verify stored";

/// The file's first line is the root key, and the rest is the export.
#[test]
fn the_stored_export_of_an_earlier_commit_still_verifies() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/verify/stored.jsonl");
    if std::env::var_os("WARDROUND_RENEW").is_some() {
        let story = story_with_many_kinds();
        let root_key = serde_json::to_string(&story.root.public()).unwrap();
        fs::write(&path, text(&[vec![root_key], story.lines()].concat())).unwrap();
    }
    let stored = fs::read_to_string(path).unwrap();
    let (root_key, export) = stored.split_once('\n').unwrap();
    let root_key: PublicKey = serde_json::from_str(root_key).unwrap();
    let report = verify(export.as_bytes(), &root_key, &Evidence::default()).unwrap_or_else(|error| {
        panic!("logs written before this change no longer verify: {error}\nIf that is meant, run: {RENEW}")
    });
    assert_eq!((report.tally.saved, report.tally.counted), (2, 7));
}

#[test]
fn a_line_from_before_a_key_was_added_verifies() {
    let story = Story::new();
    for (label, newer_key) in [("1 save", r#","metrics":null"#), ("enrol a", r#""region":null,"#)] {
        assert!(story.lines()[story.position(label)].contains(newer_key));
        let is_checkpoint = |line: &str| line.contains(r#""kind":"checkpoint""#);
        let older =
            story.respelled(|line| if is_checkpoint(&line) { line } else { line.replace(newer_key, "") });
        assert_eq!(story.verify(&text(&older)).err(), None);
    }
}

#[test]
fn a_setting_that_is_not_used_is_left_out_of_its_line() {
    let story = Story::new();
    let line = &story.lines()[story.position("start")];
    assert!(line.contains(r#""target":{}"#), "{line}");
}

#[test]
fn a_signed_line_that_another_parser_might_read_differently_is_rejected() {
    let story = Story::new();
    let spellings = [
        (r#""target":{}"#, r#""target":{},"Quorum":1"#),
        (r#""target":{}"#, r#""target":{"other":1,"other":2}"#),
        (r#""target":{}"#, r#""target":{ }"#),
        (r#""invite":5,"quorum":3"#, r#""quorum":3,"invite":5"#),
        (r#""quorum":3"#, r#""q\u0075orum":3"#),
    ];
    for (true_text, odd_text) in spellings {
        let lines = story.respelled(|line| line.replace(true_text, odd_text));
        assert_eq!(story.verify(&text(&lines)), Err((story.line_of("start"), Flaw::NotCanonical)));
    }
}

fn story_with_many_kinds() -> Story {
    let (mut story, by) = (Story::new(), || name("operator"));
    let Event::StudyStarted { settings, .. } = story.event("start").clone() else { unreachable!() };
    let between_rounds = [
        Event::Paused { at_version: 1, by: by() },
        Event::Amended { settings, by: by() },
        Event::SpotCheckRequested { by: by() },
        Event::Archived { from: 0, before: 1, location: "/archive".into(), by: by() },
        Event::Resumed { by: by() },
        AllianceEvent::StaffRevoked { role: Role::Auditor, name: name("auditor"), by: by() }.into(),
        AllianceEvent::NodeRevoked { node: 3, by: by() }.into(),
        AllianceEvent::NodeChangeCancelled { by: by() }.into(),
        AllianceEvent::NodesChanged { replicas: [1, 2].into(), aggregators: [].into() }.into(),
        AllianceEvent::NodeMoveOrdered { node: 2, url: "https://two:7700".into(), by: by() }.into(),
        AllianceEvent::NodeMoved { node: 2, url: "https://two:7700".into() }.into(),
        AllianceEvent::BackedUp { by: by() }.into(),
    ];
    for event in between_rounds {
        story.insert_before("2 invite", event);
    }
    story.insert_before(
        "2 abort",
        Event::Withdrew { round: 2, site: name("b"), cause: WithdrawalCause::TrainerFailed },
    );
    story
}
