//! A coordinator cannot revise a study beyond what the root and the hospitals have signed.

use wardround_audit::Flaw;
use wardround_protocol::{Charter, Consent, Event, Exposed, Revision};

use crate::story::*;
use crate::teams::{team, with_teams};

#[test]
fn a_revision_needs_the_signed_consent_of_each_exposed_site_that_stays() {
    assert_eq!(story(|_| {}).flaw(), None);
    let mut lacking = story(|_| {});
    lacking.remove("approve d");
    assert_eq!(lacking.flaw(), Some(Flaw::Unapproved(name("d"))));

    let mut forged = story(|_| {});
    let Event::Approved { weight, .. } = forged.event("approve d") else { unreachable!() };
    *weight = None;
    assert_eq!(forged.flaw(), Some(Flaw::ForgedConsent(name("d"))));
}

#[test]
fn a_revision_must_be_the_roots_and_keep_the_lasting_terms() {
    let mut forged = story(|_| {});
    let Event::RevisionProposed { charter, .. } = forged.event("propose") else { unreachable!() };
    charter.body.max_rounds += 1;
    assert_eq!(forged.flaw(), Some(Flaw::ForgedCharter));
    assert!(is_bad(&story(|charter| charter.first_model = model(7))));

    let mut unproposed = story(|_| {});
    for label in ["propose", "approve a", "approve b", "approve c", "approve d"] {
        unproposed.remove(label);
    }
    assert!(is_bad(&unproposed));
}

#[test]
fn the_root_and_the_line_must_name_every_exposed_site() {
    let only_the_leaver = Exposed::Sites([name("e")].into());
    assert!(is_bad(&story(|charter| charter.revision.as_mut().unwrap().exposes = only_the_leaver)));

    let mut silent = story(|_| {});
    let Event::Revised { exposed, .. } = silent.event("revise") else { unreachable!() };
    exposed.remove(&name("a"));
    assert!(is_bad(&silent));
}

fn is_bad(story: &Story) -> bool {
    matches!(story.flaw(), Some(Flaw::BadRevision(_)))
}

/// Site `e` leaves a team of five.
fn story(edit: impl FnOnce(&mut Charter)) -> Story {
    let mut story = Story::new();
    story.events.truncate(story.position("start") + 1);
    story.start_under(with_teams());
    story.add("teams", Event::TeamsFormed { teams: vec![team("a b c d e")], from_study: None });
    let Event::StudyStarted { digest: study, settings, .. } = story.event("start").clone() else {
        unreachable!()
    };
    let mut charter = with_teams();
    charter.members.sites = Some(names("a b c d").into_iter().collect());
    charter.revision = Some(Box::new(Revision {
        study,
        number: 1,
        predecessor: study,
        settings,
        exposes: Exposed::EverySite,
        renews_teams: false,
        began_as_v1: false,
    }));
    edit(&mut charter);
    let terms = charter.terms_digest();
    story.add(
        "propose",
        Event::RevisionProposed { charter: story.root.sign(charter).into(), by: name("operator") },
    );
    for site in names("a b c d") {
        let weight = Some(100);
        let signature =
            key(site.as_str()).sign(Consent { study, terms, site: site.clone(), weight }).signature;
        story.add(format!("approve {site}"), Event::Approved { site, terms, weight, signature });
    }
    let (teams, exposed) = (Some(vec![team("a b c d")]), names("a b c d e").into_iter().collect());
    story.add("revise", Event::Revised { revision: 1, terms, teams, exposed, frees_clipping: false });
    story.events.push(("checkpoint".into(), Step::Sign));
    story
}
