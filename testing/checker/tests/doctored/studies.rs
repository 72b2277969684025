//! Several studies in one run.

use serde_json::{Value, json};
use wardround_checker::check_studies;

use crate::doctor::breaks;
use crate::story::Story;

#[test]
fn an_upload_from_a_site_that_the_charter_does_not_name_is_caught() {
    breaks("admission.in_study", |story| {
        story.line(json!({"kind": "study_started"}))["charter"]["body"]["members"] =
            json!({"sites": ["a", "b"]});
    });
}

#[test]
fn masks_that_serve_in_two_studies_are_caught() {
    let story = Story::honest();
    let filed_under = |study: &'static str| {
        story.record.iter().cloned().map(move |mut entry: Value| {
            entry["study"] = study.into();
            format!("{entry}\n")
        })
    };
    let broken = |record: String| {
        let violations = check_studies(&record, |_| Some(story.export())).unwrap();
        violations.iter().any(|violation| violation.rule == "masks.own_to_each_study")
    };
    assert!(!broken(filed_under("sepsis").collect()));
    assert!(broken(filed_under("sepsis").chain(filed_under("stroke")).collect()));
}
