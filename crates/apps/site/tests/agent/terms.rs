//! The agent holds to the terms that its hospital approved.

use wardround_identity::Digest;
use wardround_model::{DType, Model, Tensor};
use wardround_protocol::{Charter, Stage, WithdrawalCause};
use wardround_site::Stopped;

use crate::fake::Cluster;
use crate::play::PARAMETERS;
use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_delayed_download_does_not_shorten_training_below_the_signed_least() {
    let mut rig = Rig::new();
    rig.play.sign_charter(|charter| charter.least_training_ms = 40_000);
    rig.play.invitation.expected_training_ms = 60_000;
    rig.state().piece_time = 5 * SECOND;
    rig.boot();
    rig.invite().await;
    assert!(rig.until(|_| rig.script.borrow().begun == 1).await > 30 * SECOND);
    assert_eq!(rig.script.borrow().time_left, Some(40 * SECOND));
}

/// The sum of updates in half precision is easier to take apart, and a tensor's name decides its limit.
#[tokio::test(start_paused = true)]
async fn a_model_of_the_signed_length_with_another_layout_never_reaches_the_trainer() {
    for tensor in [Tensor::new("w", [2 * PARAMETERS], DType::F16), Tensor::new("v", [PARAMETERS], DType::F32)]
    {
        let mut rig = Rig::new();
        let crafted = Model::from_tensors([(tensor, vec![0x3c; 4 * PARAMETERS])]).unwrap().bytes().clone();
        assert_eq!(crafted.len(), rig.play.model.bytes().len());
        // Otherwise the hash of the header would stop this model before its layout is looked at.
        let fixed_part = wardround_protocol::fixed_part_digest(&Default::default(), &crafted);
        rig.play.sign_charter(|charter| charter.fixed_part = fixed_part);
        rig.play.invitation.base.hash = Digest::of(&crafted);
        rig.cluster = Cluster::new(rig.play.root.cluster.clone(), rig.play.kits[0].clone(), crafted);
        rig.boot();
        rig.announce(Stage::Keys, [rig.play.invitation()]);
        rig.until(|state| withdrew(state, WithdrawalCause::CoordinatorMisbehaved)).await;
        assert_eq!(rig.script.borrow().begun, 0);
    }
}

/// The agent's parser reads this header as the signed layout, and the Python package's raises an error. A coordinator
/// could so restart a trainer at will. With the patient as the unit, the next round then gets the site's whole update or
/// zeros, depending on how long its records take to load.
#[tokio::test(start_paused = true)]
async fn a_model_of_the_signed_layout_with_another_header_never_reaches_the_trainer() {
    let mut rig = Rig::new();
    let mut crafted = rig.play.model.bytes().to_vec();
    let header = 8..crafted.len() - 4 * PARAMETERS;
    let text = format!(r#"{{"w":["F32",[{PARAMETERS}],[0,{}]]}}"#, 4 * PARAMETERS);
    crafted[header.clone()].copy_from_slice(format!("{text:0$}", header.len()).as_bytes());
    assert_eq!(Model::parse(crafted.clone()).unwrap().layout(), rig.play.model.layout());
    rig.play.invitation.base.hash = Digest::of(&crafted);
    rig.state().model = crafted.into();
    rig.boot();
    rig.announce(Stage::Keys, [rig.play.invitation()]);
    let has_trained = || rig.script.borrow().begun > 0;
    rig.until(|state| withdrew(state, WithdrawalCause::CoordinatorMisbehaved) || has_trained()).await;
    assert!(!has_trained());
}

/// The hospital once approved a pilot as well, but this agent was started for the study.
#[tokio::test(start_paused = true)]
async fn an_agent_stops_rather_than_work_for_another_study_even_one_that_is_approved() {
    let (mut rig, _) = Rig::running().await;
    let pilot = Charter { name: "pilot".parse().unwrap(), ..rig.play.invitation.charter.body.clone() };
    rig.approvals().add(&pilot.name, pilot.digest()).unwrap();
    rig.play.invitation.charter = rig.play.root.sign(pilot);
    rig.announce(Stage::Keys, [rig.play.invitation()]);
    assert!(matches!(rig.exit().await, Err(Stopped::NotApproved { study, .. }) if study.as_str() == "pilot"));
    assert_eq!(rig.state().messages, []);
    assert_eq!(rig.script.borrow().begun, 0);
}

#[tokio::test(start_paused = true)]
async fn a_running_agent_joins_no_round_after_its_approval_is_withdrawn() {
    let (mut rig, _) = Rig::running().await;
    rig.upload().await;
    rig.approvals().withdraw(&rig.play.invitation.charter.body.name).unwrap();
    rig.next_round();
    let sent = rig.state().messages.len();
    rig.announce(Stage::Keys, [rig.play.invitation()]);
    assert!(matches!(rig.exit().await, Err(Stopped::ApprovalWithdrawn(_))));
    assert_eq!((rig.state().messages.len(), rig.script.borrow().begun), (sent, 1));
}
