//! What becomes of the mechanisms that have gone: the calibration, the old inquests, and spoiled versions.

use serde_json::json;
use wardround_identity::{Name, Root, Time};
use wardround_ledger::{Command, Decision, Entry, Outcome, Study};
use wardround_legacy::ledger as old;
use wardround_plan::{Clipping, Forecast};
use wardround_protocol::{Act, Authorship, Operation, Order, Restoration, Standing, Steering};

use super::*;
use crate::convert;

#[tokio::test]
async fn the_sites_that_owed_an_inquest_are_excused_in_the_audit_log_and_a_conviction_stands() {
    let stored = Stored::unpack(IN_AN_INQUEST);
    let summary = stored.migrate(&[1, 2, 3, 4, 5], Vec::new(), &[]).await.unwrap();
    let (ledger, audit) = (stored.ledger(1), stored.audit(1));
    let standings = ledger.standings(ledger.studies().iter().next(), Time(0));
    let count = |wanted| standings.iter().filter(|(.., standing)| *standing == wanted).count();
    assert_eq!([Standing::Convicted, Standing::Clear].map(count), [1, 7]);
    // One of the eight was not in that sum.
    let new_lines = audit.split_once(r#""kind":"migrated""#).unwrap().1;
    assert_eq!(new_lines.matches(r#""kind":"excused""#).count(), 6);
    assert_eq!(summary.studies.values().next().unwrap().excused.len(), 6);
    wardround_audit::verify(audit.as_bytes(), &stored.kit(1).root, &Default::default()).unwrap();
}

#[test]
fn a_calibration_becomes_a_fresh_forecast_with_the_same_bound_whether_it_was_fixed_or_not() {
    for (bound, is_fixed, kept) in [(95, false, None), (70, false, Some(70)), (70, true, Some(70))] {
        let migrated = Migrated::new("open", |study| {
            let mut fields = serde_json::to_value(&study.calibration).unwrap();
            (fields["bound"], fields["is_fixed"]) = (bound.into(), is_fixed.into());
            fields["median"] = json!({ "class": 60, "position": 9 });
            study.calibration = serde_json::from_value(fields).unwrap();
        });
        let median = Some(wardround_plan::Median { class: 60, position: 9 });
        assert_eq!(
            *migrated.study().forecast(),
            Forecast::with_clipping(Clipping { bound: kept, median, is_fixed })
        );
    }
}

#[test]
fn a_restore_after_the_migration_clips_as_the_old_release_did_on_that_model() {
    let mut migrated = Migrated::new("open", |study| study.opened_sums.eras[0].clipping = fixed_at(&[]));
    migrated.restore(0);
    assert_eq!(
        migrated.study().forecast().plan.clipping,
        Clipping { bound: Some(70), median: None, is_fixed: true }
    );
}

#[test]
fn a_spoiled_version_is_not_built_on_until_the_study_is_resumed_and_the_end_of_a_pause_accepts_nothing() {
    let mut migrated = Migrated::with_version_1_spoiled(false);
    let spoiled = migrated.study().spoiled().unwrap();
    assert_eq!((spoiled.version, spoiled.sites, spoiled.waits), (1, vec![name("a")], true));
    migrated.steer(Steering::Pause { at_version: 0 });
    migrated.steer(Steering::Resume);
    assert!(!migrated.starts_a_round());
    migrated.steer(Steering::Resume);
    assert!(migrated.starts_a_round());
    assert_eq!([0, 1].map(|version| migrated.study().versions().spoiled_since(version)), [None, Some(1)]);
}

#[test]
fn only_a_restore_from_before_the_spoiled_version_ends_the_wait_and_the_mark() {
    for (from, since) in [(1, Some(1)), (0, None)] {
        let mut migrated = Migrated::with_version_1_spoiled(false);
        migrated.restore(from);
        assert_eq!(migrated.study().spoiled().map(|spoiled| spoiled.version), since);
        assert_eq!(migrated.starts_a_round(), since.is_none());
        assert_eq!(migrated.study().versions().spoiled_since(1), Some(1));
    }
}

#[test]
fn a_spoiled_version_that_an_operator_had_accepted_keeps_its_mark_and_holds_nothing_up() {
    let mut migrated = Migrated::with_version_1_spoiled(true);
    assert!(migrated.starts_a_round());
    assert_eq!(migrated.study().spoiled().map(|it| (it.version, it.waits)), Some((1, false)));
}

/// A stored alliance in which one study was changed before it was migrated.
struct Migrated {
    stored: Stored,
    ledger: Ledger,
    authority: Authority,
    study: Name,
    at: Time,
}

impl Migrated {
    fn new(study: &str, edit: impl FnOnce(&mut old::Study)) -> Self {
        let (stored, study) = (Stored::unpack_with(NEVER_RAISED, &["./root"]), name(study));
        let (mut old, _) = stored.prepare(1, &[]).log().unwrap().replay(&stored.kit(1)).unwrap();
        let edited = old.studies.iter_mut().find(|it| *it.name() == study).unwrap();
        (edited.pause_at_version, edited.settings.rounds) = (None, 100);
        edit(edited);
        let authority = wardround_coordinator::seed::authority(&stored.kit(1), old.rotation()).unwrap();
        let mut alliance = convert::alliance(old).unwrap();
        // A study whose weights are on record goes on as one team. Otherwise it would wait for a revision.
        alliance
            .studies
            .iter_mut()
            .for_each(|it| it.opened_sums.eras[0].weights = [(0, 10), (1, 20), (2, 30)].into());
        let at = alliance.last_line_at;
        let (old, _) = wardround_legacy_0_5::ledger::Ledger::import(
            alliance,
            &wardround_upgrade::old_authority(&authority),
        );
        Self { stored, ledger: upgraded(&old.to_snapshot(), &authority), authority, study, at }
    }

    fn with_version_1_spoiled(is_accepted: bool) -> Self {
        Self::new("open", |study| {
            study.archived_before = 0;
            let mark = study.spoiled_versions.marks.entry(1).or_default();
            (mark.sites, mark.is_accepted) = ([name("a")].into(), is_accepted);
        })
    }

    fn study(&self) -> &Study {
        self.ledger.studies().named(&self.study).unwrap()
    }

    fn starts_a_round(&mut self) -> bool {
        let (study, round) = (self.study().digest, self.study().cursor().round + 1);
        let decision = Decision::Invite(["a", "b", "c"].map(name).into());
        let entry = Entry::new(self.at, Command::Decide { term: 1, study, round, decision });
        self.ledger.apply(&self.authority, entry).outcome == Outcome::Done
    }

    fn restore(&mut self, from_version: u64) {
        let (study, version) = (self.study().digest, self.study().newest().number + 1);
        let root = Root::load(self.stored.0.path().join("root")).unwrap();
        self.steer(Steering::Restore(root.sign(Restoration { study, from_version, version })));
    }

    fn steer(&mut self, act: Steering) {
        let operator = Kit::load(self.stored.0.path().join("operator")).unwrap();
        let operation = Operation::Steer { study: self.study.clone(), act };
        let (origin, id) = (self.ledger.origin().unwrap(), self.ledger.audit_frontier().size());
        let order = operator.key.sign(Order { origin, id, act: Act::of(&operation) });
        let authorship =
            Some(Authorship::Order { operator: operator.membership().into(), order: order.into() });
        let command = Command::Operate { id, by: operator.membership().body, operation };
        let applied =
            self.ledger.apply(&self.authority, Entry { authorship, ..Entry::new(self.at, command) });
        assert_eq!(applied.outcome, Outcome::Done);
    }
}

/// How the old release remembered a sum that clipped some site.
fn fixed_at<T: serde::de::DeserializeOwned>(tensors_bounds: &[u8]) -> T {
    serde_json::from_value(json!({ "bound": 70, "fixed": tensors_bounds })).unwrap()
}
