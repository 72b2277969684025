//! A lead who signs and orders what her command line would not let her.

use std::time::Duration;

use wardround_fixtures::{CurrentStudy, delegation, lead, lead_key, make_the_leads, sign_charter};
use wardround_identity::{Digest, Membership, Role, Signed};
use wardround_ledger::{Command, Decision, Outcome, Rejection};
use wardround_plan::ClipNorm;
use wardround_protocol::{
    BadRevision, Charter, Delegation, Event, Exposed, LocalFrom, Mandate, MandateEnd, Operation, Refusal,
    Revision, Risk, Stage, Steering, TrainerTerms,
};

use crate::rig::*;

const WEIGHTS: [u32; 6] = [60, 50, 40, 30, 20, 10];

/// The mandate's teams are not those that the weights would give.
fn mandate_for(charter: &mut Charter) -> Mandate {
    charter.accepted_risks = [Risk::SameModel].into();
    let team = |sites: [usize; 3]| sites.map(|site| (name(site), WEIGHTS[site])).into();
    Mandate {
        expires_at: START + Duration::from_secs(600),
        ..make_the_leads(charter, &[team([0, 2, 4]), team([1, 3, 5])])
    }
}

/// The lead's order to start a study. The root has signed the mandate before the charter is edited.
fn start(rig: &Rig, edit: impl FnOnce(&mut Charter)) -> Command {
    let Command::StartStudy { charter, settings, bytes, storing_nodes, .. } = rig.start_study(&[0, 1]) else {
        unreachable!()
    };
    let mut charter = charter.body;
    charter.delegation = delegation(mandate_for(&mut charter));
    edit(&mut charter);
    Command::StartStudy { by: lead().body, charter: sign_charter(charter), settings, bytes, storing_nodes }
}

fn led() -> Rig {
    let mut rig = Rig::without_study(6, 3);
    assert_eq!(rig.apply(start(&rig, |_| {})), Outcome::Done);
    rig.operator = lead().body;
    rig
}

fn own_revision(rig: &mut Rig, edit: impl FnOnce(&mut Charter, &mut Revision)) -> Signed<Charter> {
    let chain = rig.ledger.study().unwrap().charter.body.delegation.clone();
    rig.revision(|charter, revision| {
        (charter.delegation, revision.exposes) = (chain, Exposed::NOBODY);
        edit(charter, revision)
    })
}

#[test]
fn no_charter_beyond_the_mandate_starts_or_verifies() {
    type Edit = fn(&mut Charter);
    let edits: [(&str, Edit); 15] = [
        ("must begin with", |it| it.name = "lenas".parse().unwrap()),
        ("`data`", |it| it.data = None),
        ("`sites` has no list", |it| it.members.sites = None),
        ("`readers` has no list", |it| it.members.readers = None),
        ("all or none", |it| it.members.sites = Some((0..5).map(name).collect())),
        ("fixes the weights", |it| it.max_weight += 1),
        ("fixes the clipping", |it| it.limits.clip_norm = ClipNorm::None),
        ("fixes the clipping", |it| it.outlier_factor = 2),
        ("changing_sites", |it| _ = it.accepted_risks.insert(Risk::ChangingSites)),
        ("`least_cell`", |it| it.disclosure.least_cell = 1),
        ("exact_metrics", |it| it.metrics.exact = true),
        ("[sums]", |it| it.sums = serde_json::from_str(r#"{"n": {"limit": 9.0, "shape": []}}"#).unwrap()),
        ("shown_sites", |it| _ = it.shown_sites.insert(name(0))),
        ("bytes", |it| it.model_bytes += 1),
        ("local tensors", |it| {
            it.local_from = Some(LocalFrom::Studies { studies: vec![name(0)], version: None })
        }),
    ];
    let mut rig = Rig::without_study(6, 3);
    for (cause, edit) in edits {
        let order = start(&rig, edit);
        let Command::StartStudy { charter, .. } = &order else { unreachable!() };
        assert!(charter.verify(&root().public()).is_err(), "{cause}");
        let outcome = rig.apply(order);
        let names_it = matches!(&outcome, Outcome::Rejected(Rejection::BeyondMandate(why)) if why.to_string().contains(cause));
        assert!(names_it, "{cause}: {outcome:?}");
    }
}

#[test]
fn no_link_of_the_chain_can_be_forged_or_borrowed() {
    let edits: [fn(&mut Delegation); 5] = [
        |it| it.mandate.body.total_rounds += 1,
        |it| it.mandate = lead_key().sign(it.mandate.body.clone()),
        |it| it.lead = lead_key().sign(it.lead.body.clone()),
        |it| it.lead = admit("otto", Role::Lead, &lead_key()),
        |it| it.lead = root().sign(Membership { role: Role::Reader, ..lead().body }),
    ];
    let mut rig = Rig::without_study(6, 3);
    for edit in edits {
        let order = start(&rig, |charter| edit(charter.delegation.as_mut().unwrap()));
        assert_eq!(rig.apply(order), Outcome::Rejected(Rejection::ForeignCharter));
    }
}

#[test]
fn the_teams_are_the_mandates_whatever_the_leader_says_of_the_sites() {
    let mut rig = led();
    rig.order(Decision::FormTeams(weighing(&[7; 4])));
    assert_eq!(rig.teams(), [[0, 2, 4], [1, 3, 5]]);
    assert_eq!(rig.ledger.study().unwrap().teams().weight_of(&name(1)), Some(50));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_leads_revision_keeps_the_sites_the_teams_and_the_totals() {
    let mut rig = led();
    let fewer = own_revision(&mut rig, |it, revision| {
        (it.members.sites, revision.settings.invite) = (Some([0, 2, 4].map(name).into()), 3)
    });
    let closed =
        |keys: &str| Outcome::Rejected(Rejection::BadRevision(BadRevision::ClosedToALead(keys.into())));
    assert_eq!(rig.propose(&fewer), closed("sites"));
    let cut_anew = own_revision(&mut rig, |it, _| {
        let teams = vec![(0..3).map(name).collect(), (3..6).map(name).collect()];
        it.delegation = delegation(Mandate { teams, ..it.mandate().unwrap().clone() })
    });
    assert_eq!(rig.propose(&cut_anew), closed("the teams or weights"));
    let edits: [fn(&mut Charter, &mut Revision); 3] = [
        |_, revision| revision.renews_teams = true,
        |_, revision| revision.exposes = Exposed::EverySite,
        |charter, _| charter.max_rounds = 2001,
    ];
    for edit in edits {
        let revision = own_revision(&mut rig, edit);
        assert!(matches!(rig.propose(&revision), Outcome::Rejected(Rejection::BeyondMandate(_))));
    }

    // Lowering the rounds again gives none back.
    for max_rounds in [2000, 10] {
        let revision = own_revision(&mut rig, |it, _| it.max_rounds = max_rounds);
        assert_eq!(rig.propose(&revision), Outcome::Done);
    }
    let another = start(&rig, |it| (it.name, it.max_rounds) = ("lena-more".parse().unwrap(), VERSIONS));
    assert!(matches!(rig.apply(another), Outcome::Rejected(Rejection::BeyondMandate(_))));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_lead_orders_nothing_outside_her_studies() {
    let mut rig = led();
    assert_eq!(rig.start_another("of-the-root"), Outcome::Done);
    let steer = |study: &str, act| Operation::Steer { study: study.parse().unwrap(), act };
    for (operation, refusal) in [
        (Operation::Revoke(name(0)), Refusal::Forbidden),
        (Operation::NoteBackup, Refusal::Forbidden),
        (steer("lena-sepsis", Steering::AbortRound { round: 1 }), Refusal::Forbidden),
        (steer("of-the-root", Steering::Stop), Refusal::NotInStudy),
        (steer("nothing", Steering::Stop), Refusal::NotInStudy),
    ] {
        assert!(matches!(rig.operate(operation), Outcome::Refused { reason, .. } if reason == refusal));
    }
    let archive = Command::Archive { by: lead().body, study: rig.study(), before: 0, location: "/".into() };
    assert!(matches!(rig.apply(archive), Outcome::Refused { reason: Refusal::Forbidden, .. }));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_lead_cannot_name_code_that_only_another_has_sent() {
    let (mut rig, code) = (Rig::without_study(6, 3), Digest::of(b"another's code"));
    let order =
        start(&rig, |it| it.trainer = Some(TrainerTerms { code, command: vec![], packages: vec![] }.into()));
    for (lead, outcome) in
        [(None, Outcome::Rejected(Rejection::NoCode)), (Some(lead().body.name), Outcome::Done)]
    {
        rig.apply(Command::KeepCode { code, storing_nodes: boot_ids(&[0, 1]), lead });
        assert_eq!(rig.apply(order.clone()), outcome);
    }
}

#[test]
fn no_round_begins_or_goes_on_once_the_mandate_has_expired() {
    for is_in_a_round in [false, true] {
        let mut rig = led();
        rig.order(Decision::FormTeams(weighing(&WEIGHTS)));
        if is_in_a_round {
            rig.play_until(Stage::Deal);
        }
        rig.now = START + Duration::from_secs(600);
        assert_eq!(rig.decide(Decision::Invite((0..6).map(name).collect())), Outcome::NoOp);
        assert!(rig.ledger.study().unwrap().is_finished() && rig.ledger.round().is_none());
        assert!(rig.events.contains(&Event::MandateEnded { cause: MandateEnd::Expired }));
        assert_eq!(flaw_in_the_log(&mut rig), None);
    }
}
