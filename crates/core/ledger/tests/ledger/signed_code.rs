//! No charter names code that a majority does not keep, and each version names the code that made it.

use std::collections::BTreeSet;

use wardround_identity::Digest;
use wardround_ledger::{Backup, Command, FileWatch, Outcome, Rejection};
use wardround_protocol::{Charter, Event, Exposed, Revision, TrainerTerms};

use crate::rig::*;

fn naming(code: Digest) -> Option<Box<TrainerTerms>> {
    Some(Box::new(TrainerTerms { code, command: vec!["python".into()], packages: Vec::new() }))
}

fn keep(rig: &mut Rig, code: Digest, nodes: &[u64]) -> Outcome {
    rig.apply(Command::KeepCode { code, storing_nodes: boot_ids(nodes), lead: None })
}

#[test]
fn a_study_starts_only_once_a_majority_has_its_code() {
    let (mut rig, code) = (Rig::without_study(INVITED, QUORUM), Digest::of(b"code"));
    let mut start = rig.start_study(&[0, 1]);
    let Command::StartStudy { charter, .. } = &mut start else { unreachable!() };
    *charter = root().sign(Charter { trainer: naming(code), ..charter.body.clone() });
    assert_eq!(keep(&mut rig, code, &[0]), Outcome::NotKept);
    assert_eq!(rig.apply(start.clone()), Outcome::Rejected(Rejection::NoCode));
    assert_eq!(keep(&mut rig, code, &[0, 2]), Outcome::Done);
    assert_eq!(rig.apply(start), Outcome::Done);
}

#[test]
fn a_revisions_code_is_kept_for_good_and_named_by_its_versions() {
    let (mut rig, mut watch) = (Rig::new(), FileWatch::default());
    let codes = [b"old", b"new"].map(|text| Digest::of(text));
    for code in codes {
        let edit = |charter: &mut Charter, revision: &mut Revision| {
            (charter.trainer, revision.exposes) = (naming(code), Exposed::NOBODY);
        };
        assert_eq!(rig.revise(&[], edit), Outcome::Rejected(Rejection::NoCode));
        keep(&mut rig, code, &[0, 1]);
        assert!(watch.look(rig.ledger.studies(), &mut BTreeSet::new()).contains(&code));
        assert_eq!(rig.revise(&[100; INVITED], edit), Outcome::Done);
        save_a_version(&mut rig);
        let saved = rig.events.iter().rfind(|it| matches!(it, Event::Saved { .. }));
        assert!(matches!(saved, Some(Event::Saved { code: named, .. }) if *named == Some(code)));
    }
    let (restored, _) = Backup::of(&rig.ledger).restore(&rig.authority);
    assert!(BTreeSet::from_iter(restored.studies().files()).is_superset(&codes.into()));
    assert!(watch.look(rig.ledger.studies(), &mut codes.into()).is_superset(&codes.into()));
}
