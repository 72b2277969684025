//! A panic in the ledger would stop every node, and again at every restart.
//!
//! Random commands alone never get past the first signature. So these are mixed into a real study, along with its own
//! commands out of order, or changed and signed again by their senders.

use std::sync::LazyLock;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use wardround_fixtures::{CurrentStudy, MaskedSum, UnmaskAtOnce};
use wardround_identity::{Name, Signed, SigningKey, Statement, Time, codec};
use wardround_ledger::{Command, Decision, Entry, Ledger};
use wardround_protocol::{AbortReason, Poll, SiteMessage};
use wardround_secagg::Pass;

use crate::repeats::eventful_study;
use crate::rig::*;

static STUDY: LazyLock<Rig> = LazyLock::new(eventful_study);

/// What comes before one of the study's entries.
#[derive(Clone, Debug)]
enum Noise {
    Arbitrary(Vec<u8>),
    Decision(Decision),
    OutOfOrder(Index),
    AtAnotherTime(u64),
    /// Bytes of that entry's encoding, replaced.
    Mutated(Vec<(usize, u8)>),
}

fn noise() -> impl Strategy<Value = Noise> {
    let byte = || prop_oneof![0..8u8, Just(0x7f), Just(0xff), any::<u8>()];
    let decision = prop_oneof![
        vec((0..12usize).prop_map(name), 0..12).prop_map(Decision::Invite),
        Just(Decision::FormCommittee),
        Just(Decision::FormCohort),
        Just(Decision::Close),
        Just(Decision::Abort(AbortReason::WindowRule)),
    ];
    prop_oneof![
        2 => vec(byte(), 0..100).prop_map(Noise::Arbitrary),
        1 => decision.prop_map(Noise::Decision),
        2 => any::<Index>().prop_map(Noise::OutOfOrder),
        1 => prop_oneof![Just(0), Just(u64::MAX), any::<u64>()].prop_map(Noise::AtAnotherTime),
        8 => vec((prop_oneof![0..128usize, 0..4096usize], byte()), 1..4).prop_map(Noise::Mutated),
    ]
}

proptest! {
    #[test]
    fn no_commands_make_the_ledger_panic_or_skip_a_version(noises in vec((any::<Index>(), noise()), 1..24)) {
        let (mut ledger, mut leader) = (Ledger::default(), Leader::new(0..INVITED));
        for (index, honest) in STUDY.entries.iter().enumerate() {
            let here = noises.iter().filter(|(at, _)| at.index(STUDY.entries.len()) == index);
            let noisy: Vec<_> = here.filter_map(|(_, noise)| noise.entry(honest, &ledger)).collect();
            for entry in noisy.into_iter().chain([honest.clone()]) {
                screen(&ledger, &entry);
                ledger.apply(&STUDY.authority, wardround_fixtures::signed(&ledger, entry));
                leader.now += Duration::from_secs(1);
                leader.look(&ledger, START);
                read_everything(&ledger);
            }
        }
        let versions = ledger.study().into_iter().flat_map(|study| study.versions().iter());
        prop_assert!(versions.zip(0..).all(|(version, number)| version.number == number));
    }
}

impl Noise {
    fn entry(&self, next: &Entry, ledger: &Ledger) -> Option<Entry> {
        let command = match self {
            Self::Arbitrary(bytes) => (0..=bytes.len()).find_map(|len| codec::decode(&bytes[..len]).ok())?,
            Self::Decision(decision) => {
                let round = ledger.cursor().round + u64::from(ledger.round().is_none());
                Command::Decide { term: 1, study: ledger.study()?.digest, round, decision: decision.clone() }
            }
            Self::OutOfOrder(index) => index.get(&STUDY.entries).command.clone(),
            Self::AtAnotherTime(at) => return Some(Entry { at: Time(*at), ..next.clone() }),
            Self::Mutated(changes) => {
                let mut bytes = codec::encode(&next.command);
                let len = bytes.len();
                changes.iter().for_each(|&(at, byte)| bytes[at % len] = byte);
                signed_again(codec::decode(&bytes).ok()?)
            }
        };
        Some(Entry::new(next.at, command))
    }
}

fn signed_again(mut command: Command) -> Command {
    fn sign<T: Statement + Clone>(signed: &mut Signed<T>, key: &SigningKey) {
        *signed = key.sign(signed.body.clone());
    }
    let key_of = |site: &Name| key((0..INVITED).find(|&number| name(number) == *site).unwrap_or(INVITED));
    match &mut command {
        Command::StartStudy { charter, .. } => sign(charter, &root()),
        Command::Site { sender, message, .. } => match message {
            SiteMessage::Reply(_) => {}
            SiteMessage::Keys(keys) => sign(keys, &key_of(sender)),
            SiteMessage::Deal(deal) => sign(&mut deal.dealing, &key_of(sender)),
            SiteMessage::Confirm(confirm) => {
                sign(&mut confirm.confirmation, &key_of(sender));
                sign(&mut confirm.report_seeds, &key_of(sender));
            }
            SiteMessage::LockedRelease(release) => sign(release, &key_of(sender)),
            SiteMessage::Release(release) => sign(release, &key_of(sender)),
            SiteMessage::Complain(complaint) => sign(complaint, &key_of(sender)),
            SiteMessage::Consent(consent) => sign(consent, &key_of(sender)),
            SiteMessage::Withdraw(_) => {}
        },
        _ => {}
    }
    command
}

fn screen(ledger: &Ledger, entry: &Entry) {
    if let Command::Site { sender, message, .. } = &entry.command {
        _ = (ledger.screen(sender, message), ledger.screen_upload(sender, message.round_id()));
    }
}

fn read_everything(ledger: &Ledger) {
    Ledger::from_snapshot(&ledger.to_snapshot()).expect("a snapshot restores");
    let study = ledger.study().map(|study| study.digest).unwrap_or_default();
    (0..INVITED).for_each(|site| _ = ledger.site_events(&name(site), Poll { study, ..Poll::default() }));
    _ = ledger.round().map(|round| round.progress());
    let Some(unmasking) = ledger.unmasking_after(Pass::Reports) else { return };
    let Ok(format) = unmasking.format(&STUDY.model) else { return };
    let mut sum = MaskedSum::default();
    for site in unmasking.counted.batches.iter().flat_map(|(_, sites)| sites) {
        let body = STUDY.bodies.get(&(unmasking.round, site.clone()));
        let Some(body) = body.filter(|body| body.len() as u64 == format.body_bytes(10)) else { return };
        sum.add(&format, site, body);
    }
    if unmasking.counted.total(&format, 0..0, |site| sum.commitments.get(site)).is_ok() {
        _ = unmasking.unmask_reports(&sum, &STUDY.model);
        _ = unmasking.unmask_updates(&sum, &STUDY.model, None);
    }
}
