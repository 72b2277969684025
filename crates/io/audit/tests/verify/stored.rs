//! Logs outlive releases, so a line is judged as it was stored, and not as this release would write it.

use wardround_audit::{Evidence, Flaw, verify};
use wardround_identity::PublicKey;

use crate::story::*;

/// The file's first line is the root key, and the rest is an export in format 6.
#[test]
fn the_stored_export_of_an_earlier_commit_still_verifies() {
    let (root_key, export) = include_str!("stored.jsonl").split_once('\n').unwrap();
    let root_key: PublicKey = serde_json::from_str(root_key).unwrap();
    let report = verify(export.as_bytes(), &root_key, &Evidence::default()).unwrap();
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
