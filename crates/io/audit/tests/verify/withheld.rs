//! A site's export, in which the lines about other studies are only hashes.

use wardround_audit::{Evidence, Flaw, Report, SiteView, verify};
use wardround_protocol::Members;

use crate::story::*;

#[test]
fn a_site_verifies_its_study_as_an_auditor_would() {
    let story = Story::new();
    let whole = text(&story.lines());
    let own = view(&["sepsis"]).of(&whole).unwrap();
    let (by_site, by_auditor) = (as_a_site(&story, &own).unwrap(), story.verify(&whole).unwrap());
    assert_eq!(by_site.checkpoint, by_auditor.checkpoint);
    assert_eq!(
        (by_site.tally.counted, by_site.tally.newest),
        (by_auditor.tally.counted, by_auditor.tally.newest)
    );
}

#[test]
fn an_outsider_checks_the_same_tree_and_reads_nothing_of_the_study() {
    let story = Story::new();
    let export = view(&[]).of(&text(&story.lines())).unwrap();
    let shown = String::from_utf8(export.clone()).unwrap();
    assert!(!shown.contains("sepsis") && !shown.contains(r#""site":"b""#), "{shown}");
    assert!(as_a_site(&story, &export).unwrap().tally.newest.is_empty());
    assert_eq!(story.verify(&export).unwrap_err().1, Flaw::Withheld);

    let digit = shown.find(r#""leaf":""#).unwrap() + r#""leaf":""#.len();
    let mut changed = export;
    changed[digit] = if changed[digit] == b'0' { b'1' } else { b'0' };
    assert!(matches!(as_a_site(&story, &changed), Err(Flaw::CheckpointRoot { .. })));
}

fn view(studies: &[&str]) -> SiteView {
    SiteView {
        site: Some(name("a")),
        studies: studies.iter().map(|study| (name(study), Members::default())).collect(),
    }
}

fn as_a_site(story: &Story, export: &[u8]) -> Result<Report, Flaw> {
    let mut evidence = Evidence::default();
    evidence.allow_withheld_lines();
    rejection(verify(export, &story.root.public(), &evidence)).map_err(|(_, flaw)| flaw)
}
