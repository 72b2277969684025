//! Going back, where it meets named sums, revocations and deletions.

use std::ops::Range;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::Decision;
use wardround_model::Metrics;
use wardround_protocol::{Settings, Steering};

use crate::rig::*;

#[test]
fn a_study_of_sums_makes_up_for_undone_versions_as_far_as_its_charter_allows() {
    for has_sums in [true, false] {
        let mut rig = long_study(4, 4, |charter| {
            let sums = serde_json::from_str(r#"{"patients": {"limit": 1000.0, "shape": []}}"#).unwrap();
            charter.sums = if has_sums { sums } else { Default::default() };
        });
        let study = rig.ledger.study().unwrap();
        let (rounds, settings) = (study.charter.body.max_rounds - 6, study.settings().clone());
        rig.steer(Steering::Amend(Settings { rounds, ..settings }));
        // Versions 3, 6 and 9 are the copies. The second builds on the first, and the third gives up both.
        for (from_version, extra) in [(1, 2), (4, 4), (2, 6)] {
            (0..2).for_each(|_| save(&mut rig, 0..4, None));
            restore(&mut rig, from_version);
            assert_eq!(rig.ledger.study().unwrap().last_version(), rounds + if has_sums { extra } else { 0 });
        }
    }
}

/// Saves a version with these sites alone.
fn save(rig: &mut Rig, sites: Range<usize>, metrics: Option<Metrics>) {
    rig.proves = false;
    rig.order(Decision::Invite(sites.clone().map(name).collect()));
    rig.send_keys(sites.clone()).order(Decision::FormCommittee);
    rig.send_deals(sites.clone()).order(Decision::FormCohort);
    rig.seal_with(sites.clone());
    rig.send_confirmations(sites.clone()).send_mask_keys(sites.clone()).open();
    let new = rig.send_releases(sites).numbered_version();
    rig.order(Decision::Save(edited(new, |new| new.metrics = metrics)));
}
