//! Old lines are judged by the rules of their own format, which were weaker in format 6.

use serde_json::json;
use wardround_audit::Flaw::{self, ByRulesOf0_3};
use wardround_legacy::audit::Flaw::{BeforeDeadline, NoDeadline, UnknownFormat, UnsafeRetry, UnsignedAct};
use wardround_legacy::protocol::{Restoration, RetryWaiver};

use crate::old_log::{DEADLINE_MS, OldLog};
use crate::story::model;

/// Round 1 has opened all five sites and aborted, and after this long a deadline has exempted d.
pub fn exempted_after(ms: u64) -> OldLog {
    let mut log = OldLog::new();
    log.open(1, 0, "a b c d e").abort(1).wait(ms).add("retry_deadline_passed", json!({"sites": ["d"]}));
    log
}

fn flaw_of_a_retry(log: &mut OldLog) -> Option<Flaw> {
    log.save(2, 1, "a b c e").flaw()
}

#[test]
fn the_deadline_exempts_a_site_only_once_it_has_passed_and_only_from_aborted_sums() {
    assert_eq!(flaw_of_a_retry(&mut exempted_after(DEADLINE_MS)), None);
    assert_eq!(flaw_of_a_retry(&mut exempted_after(DEADLINE_MS - 1)), Some(ByRulesOf0_3(BeforeDeadline)));
    let mut log = OldLog::new();
    log.save(1, 1, "a b c d").wait(DEADLINE_MS).add("retry_deadline_passed", json!({"sites": ["d"]}));
    assert_eq!(log.flaw(), Some(ByRulesOf0_3(NoDeadline)));
}

#[test]
fn one_misdated_line_does_not_make_the_deadline_pass() {
    let mut log = exempted_after(DEADLINE_MS);
    log.now.0 -= DEADLINE_MS;
    assert_eq!(flaw_of_a_retry(&mut log), Some(ByRulesOf0_3(BeforeDeadline)));

    let mut log = OldLog::new();
    log.wait(DEADLINE_MS).open(1, 0, "a b c d e").abort(1).now.0 -= DEADLINE_MS;
    log.add("retry_deadline_restarted", json!({})).wait(DEADLINE_MS);
    assert_eq!(
        log.add("retry_deadline_passed", json!({"sites": ["d"]})).flaw(),
        Some(ByRulesOf0_3(BeforeDeadline))
    );
}

#[test]
fn in_format_7_no_deadline_exempts_a_site_and_those_of_format_6_end() {
    let mut log = exempted_after(DEADLINE_MS);
    log.add("format_raised", json!({"format": 7})).wait(DEADLINE_MS);
    assert_eq!(flaw_of_a_retry(&mut log.clone()), Some(ByRulesOf0_3(UnsafeRetry(2))));
    assert_eq!(
        log.add("retry_deadline_passed", json!({"sites": ["d"]})).flaw(),
        Some(ByRulesOf0_3(NoDeadline))
    );
}

/// Round 3 repeats the saved set, or differs from the aborted one by a single site. Release 0.2.0 wrote such logs.
/// It forgot the aborted sum at the save, so raising the format brings back only the rule for the saved one.
#[test]
fn format_6_allows_these_sums_after_a_study_went_back() {
    for (sites, flaw_if_raised) in [("a d e", Some(ByRulesOf0_3(UnsafeRetry(3)))), ("a b c d", None)] {
        let mut log = OldLog::new();
        log.open(1, 0, "a b c").abort(1).save(2, 1, "a d e");
        let restoration = Restoration { study: log.charter.digest(), from_version: 0, version: 2 };
        let signature = log.root.sign(restoration).signature;
        log.add(
            "restored",
            json!({"version": 2, "from_version": 0, "hash": model(0), "signature": signature}),
        );
        assert_eq!(log.clone().open(3, 2, sites).flaw(), None, "{sites}");
        log.add("format_raised", json!({"format": 7}));
        assert_eq!(log.open(3, 2, sites).flaw(), flaw_if_raised, "{sites}");
    }
}

#[test]
fn in_format_6_a_restored_cluster_goes_on_without_a_gap() {
    let mut log = OldLog::new();
    log.add("cluster_restored", json!({})).add("restored_cluster_formed", json!({}));
    let waiver = RetryWaiver {
        study: log.charter.digest(),
        version: 0,
        sites: Vec::new(),
        after_backup: Some(log.now),
    };
    log.add("retry_allowed", json!({"waiver": log.root.sign(waiver)}));
    assert_eq!(log.save(1, 1, "a b c").flaw(), None);
}

#[test]
fn an_act_needs_its_order_from_format_7_on() {
    let mut log = OldLog::new();
    assert_eq!(log.add("backed_up", json!({})).flaw(), None);
    log.add("format_raised", json!({"format": 7})).add("backed_up", json!({}));
    assert_eq!(log.flaw(), Some(ByRulesOf0_3(UnsignedAct("operator".into()))));
}

#[test]
fn only_a_migration_leads_to_format_8() {
    assert_eq!(
        OldLog::new().add("format_raised", json!({"format": 8})).flaw(),
        Some(ByRulesOf0_3(UnknownFormat(8)))
    );
    assert_eq!(OldLog::new().add("founded", json!({"format": 8})).flaw(), Some(Flaw::MisplacedFormat));
}
