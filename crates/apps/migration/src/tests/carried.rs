//! What outlives a round is in the new ledger.

use wardround_identity::Time;
use wardround_protocol::{RetryWait, Standing};

use super::*;
use crate::convert;

#[tokio::test]
async fn audit_lines_that_a_power_cut_took_from_every_node_come_back_byte_for_byte() {
    for sample in [FORMAT_6, FORMAT_7, NEVER_RAISED] {
        let stored = Stored::unpack(sample);
        let before = stored.audit(1);
        for node in ALL {
            let (_, tail) = stored.prepare(node, &[]).log().unwrap().replay(&stored.kit(node)).unwrap();
            stored.keep_audit_lines(node, tail.start.size());
            assert!(stored.audit(node).len() < before.len());
        }
        stored.migrate(&ALL, Vec::new(), &[]).await.unwrap();
        for node in ALL {
            let after = stored.audit(node);
            assert!(
                after.strip_prefix(&before).unwrap().lines().next().unwrap().contains(r#""kind":"migrated""#)
            );
        }
    }
}

#[tokio::test]
async fn the_versions_the_budget_and_the_roster_are_those_of_the_old_audit_log() {
    for sample in [FORMAT_6, FORMAT_7, NEVER_RAISED] {
        let stored = Stored::unpack(sample);
        let before = stored.audit(1);
        stored.migrate(&ALL, Vec::new(), &[]).await.unwrap();
        let ledger = stored.ledger(1);
        let (mut saved, mut standings) = (0, BTreeMap::new());
        for line in before.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()) {
            let study = line["study"].as_str().map(|study| ledger.studies().named(&name(study)).unwrap());
            match (line["kind"].as_str().unwrap(), study) {
                ("saved", Some(study)) => {
                    let version = study.version(line["version"].as_u64().unwrap()).unwrap();
                    assert_eq!(line["hash"], version.hash.to_string());
                    assert_eq!(
                        line["epsilon_spent"].as_f64(),
                        study.privacy_spent().map(|it| it.epsilon_spent)
                    );
                    saved += 1;
                }
                ("study_started", Some(study)) => {
                    assert_eq!(line["digest"], study.digest.to_string());
                    study.charter.verify(&stored.kit(1).root).unwrap();
                }
                ("archived", Some(study)) => assert_eq!(line["before"], study.versions().archived_before()),
                ("enrolled", _) => {
                    _ = standings.insert(name(line["site"].as_str().unwrap()), Standing::Clear)
                }
                ("revoked", _) => {
                    _ = standings.insert(name(line["site"].as_str().unwrap()), Standing::Revoked)
                }
                _ => {}
            }
        }
        assert_eq!(saved, 5);
        let found =
            ledger.standings(None, Time(0)).into_iter().map(|(site, _, standing)| (site.clone(), standing));
        assert_eq!(BTreeMap::from_iter(found), standings);
    }
}

#[tokio::test]
async fn the_opened_sum_of_an_aborted_round_stays_on_record() {
    let stored = Stored::unpack(NEVER_RAISED);
    stored.migrate(&ALL, Vec::new(), &[]).await.unwrap();
    let ledger = stored.ledger(1);
    let (roster, abc) = (ledger.roster(), ["a", "b", "c"].map(name));
    let [sealed, open] = ["sealed", "open"].map(|study| ledger.studies().named(&name(study)).unwrap());
    assert_eq!(sealed.sites_of_opened_sums(roster), Vec::from_iter(&abc));
    assert_eq!(open.sites_of_opened_sums(roster), Vec::<&Name>::new());

    // Beside the sum of a, b and c, that of a, b and d would show the difference of two updates.
    let c = roster.get(&name("c")).unwrap().number;
    assert_eq!(sealed.teams().names(), [abc]);
    assert_eq!(sealed.site_wait(roster, Time(0), |site| site != c).unwrap().sites, [name("c")]);
    assert_eq!(open.retry_wait(roster, Time(0), |_| true), Some(RetryWait::RevisionAfterUpgrade));
}

#[test]
fn a_set_that_was_saved_in_format_6_is_outdated_and_its_waiver_is_used_up() {
    let stored = Stored::unpack(FORMAT_6);
    let (mut old, _) = stored.prepare(1, &[]).log().unwrap().replay(&stored.kit(1)).unwrap();
    let first = &mut old.studies.iter_mut().next().unwrap().opened_sums.eras[0];
    first.exempt = first.opened[0].clone();
    let alliance = convert::alliance(old).unwrap();
    let first = &alliance.studies[0].opened_sums.eras[0];
    assert_eq!((first.opened.len(), first.outdated), (1, 1));
    assert_eq!(first.exempt.len(), 0);
}
