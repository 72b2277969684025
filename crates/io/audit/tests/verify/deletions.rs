//! A coordinator cannot log a deletion that the root has not allowed.

use wardround_audit::Flaw;
use wardround_identity::{SigningKey, Time};
use wardround_protocol::{Event, Retention};

use crate::story::*;

#[test]
fn only_what_the_roots_rule_does_not_keep_may_be_deleted() {
    let story = Story::new();
    let flaw = |rule: Option<_>, before| {
        let mut story = story.clone();
        if let Some(rule) = rule {
            story.insert_before("4 invite", Event::DeletionAllowed { rule, by: name("operator") });
        }
        story.insert_before("4 invite", Event::Deleted { from: 0, before });
        story.flaw()
    };
    let (study, signed_at) = (charter().digest(), Time(1));
    let rule = Retention { study, signed_at, last: 2, every: None, versions: [].into(), finished_at: None };
    let signed = |rule| Some(story.root.sign(rule));
    assert_eq!(flaw(signed(rule.clone()), 1), None);
    for (rule, before) in [
        (None, 1),
        (Some(SigningKey::from_seed([1; 32]).sign(rule.clone())), 1),
        (signed(rule.clone()), 2),
        (signed(Retention { study: model(0), ..rule.clone() }), 1),
        (signed(Retention { every: Some(5), ..rule.clone() }), 1),
        (signed(Retention { finished_at: Some(2), ..rule }), 1),
    ] {
        assert_eq!(flaw(rule, before), Some(Flaw::UnsignedDeletion));
    }
}
