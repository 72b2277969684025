//! The state machine against an honest coordinator, a lying one, and its own reboots.

mod attempts;
mod cohort_lies;
mod committee_lies;
mod encrypted_shares;
mod honest_round;
mod invitation_lies;
mod keys_ahead;
#[path = "../play/mod.rs"]
mod play;
mod proofs;
mod reboots;
mod scoring;
mod seal_lies;
mod teams;
mod weight_caps;

use wardround_protocol::{SiteMessage, WithdrawalCause};
use wardround_site_machine::{Effect, Misbehaviour};

/// The site named the lie, and all that it sent was its withdrawal.
#[track_caller]
fn assert_caught(effects: &[Effect], expected: Misbehaviour) {
    let lies = effects.iter().filter_map(|effect| match effect {
        Effect::Caught { lie, .. } => Some(lie),
        _ => None,
    });
    assert_eq!(lies.collect::<Vec<_>>(), [&expected]);
    assert_eq!(withdrawal(effects), Some(WithdrawalCause::CoordinatorMisbehaved));
    let answer: Vec<_> =
        kinds(effects).into_iter().filter(|&kind| kind != "persist" && kind != "over").collect();
    assert_eq!(answer, ["caught", "stop", "withdraw"]);
}

/// The site blamed nobody, and all that it sent was its withdrawal.
#[track_caller]
fn assert_keys_lost(effects: &[Effect]) {
    assert_eq!(withdrawal(effects), Some(WithdrawalCause::KeysLost));
    assert_eq!(kinds(effects), ["persist", "stop", "withdraw"]);
}

fn withdrawal(effects: &[Effect]) -> Option<WithdrawalCause> {
    effects.iter().find_map(|effect| match effect {
        Effect::Send(SiteMessage::Withdraw(withdrawal)) => Some(withdrawal.cause),
        _ => None,
    })
}

/// One word for each effect, so that a test can state their order.
fn kinds(effects: &[Effect]) -> Vec<&'static str> {
    let kind = |effect: &Effect| match effect {
        Effect::Persist(_) => "persist",
        Effect::Send(SiteMessage::Keys(_)) => "keys",
        Effect::Send(SiteMessage::Deal(_)) => "deal",
        Effect::Send(SiteMessage::Confirm(_)) => "confirm",
        Effect::Send(SiteMessage::Release(_) | SiteMessage::LockedRelease(_)) => "release",
        Effect::Send(SiteMessage::Withdraw(_)) => "withdraw",
        Effect::Send(SiteMessage::Reply(_)) | Effect::Reply(_) => "reply",
        Effect::CannotAnswer { .. } => "cannot answer",
        Effect::Send(SiteMessage::Complain(_)) => "complain",
        Effect::Send(SiteMessage::Consent(_)) => "consent",
        Effect::Train(_) => "train",
        Effect::KeepUp(_) => "keep up",
        Effect::DrawNoise(_) => "draw noise",
        Effect::Prepare(_) => "prepare",
        Effect::Prove(_) => "prove",
        Effect::Trailer { .. } => "trailer",
        Effect::Mask(_) => "mask",
        Effect::Upload(_) => "upload",
        Effect::UploadedAgain { .. } => "again",
        Effect::KeepTraining { .. } => "keep training",
        Effect::StopTraining => "stop training",
        Effect::StopWork => "stop",
        Effect::RoundOver => "over",
        Effect::Caught { .. } => "caught",
        Effect::NotApproved { .. } => "not approved",
        Effect::Finished => "finished",
    };
    effects.iter().map(kind).collect()
}

const NOTHING: [&str; 0] = [];
