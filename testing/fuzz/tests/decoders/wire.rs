//! What goes between sites, operators and nodes, and what nodes log.

use rand::SeedableRng;
use rand::rngs::StdRng;
use ron::extensions::Extensions;
use serde::Serialize;
use serde::de::DeserializeOwned;
use wardround_fixtures::CurrentStudy;
use wardround_fuzz::{Shape, fuzz};
use wardround_identity::codec;
use wardround_ledger::Command;
use wardround_protocol::Steering;
use wardround_protocol::*;
use wardround_site::machine::Input;

use crate::story::{self, NOW, STORY};

#[test]
fn no_message_from_a_site_upsets_a_node_at_any_stage() {
    let sender = "site-0".parse().unwrap();
    let messages = commands(|command| match command {
        Command::Site { message, .. } => Some(message.clone()),
        _ => None,
    });
    fuzz_value("site message", &messages, |message| {
        STORY.ledgers.iter().for_each(|ledger| _ = ledger.screen(&sender, &message));
    });
    let uploads: Vec<_> = STORY.uploads.iter().map(|sent| sent.upload.clone()).collect();
    fuzz_value("offer", &uploads, |upload| {
        let is_welcome =
            STORY.ledgers.iter().rev().step_by(4).any(|ledger| ledger.admit(&upload, NOW).is_ok());
        assert!(!is_welcome || uploads.contains(&upload));
    });
    fuzz_value(
        "poll",
        &[Poll { study: STORY.study.charter.body.digest(), hold_ms: 1000, ..Poll::default() }],
        |poll| {
            STORY.ledgers.iter().for_each(|ledger| _ = ledger.site_events(&sender, poll));
        },
    );
}

#[test]
fn no_site_events_upsets_a_site_at_any_stage() {
    let mut rng = StdRng::seed_from_u64(0);
    for (memory, site_events) in &STORY.site_events {
        fuzz_value(
            &format!("site events at {:?}", site_events.cursor.stage),
            std::slice::from_ref(site_events),
            |site_events| {
                story::step(&mut story::site(0, memory.clone()), Input::SiteEvents(site_events), &mut rng);
            },
        );
    }
}

#[test]
fn no_changed_receipt_verifies() {
    let upload = &STORY.uploads[0].upload.body;
    let line = STORY.lines.iter().find(|line| line.contains("\"accepted\"")).unwrap().clone();
    let root = wardround_merkle::Tree::new([&line]).root();
    let checkpoint = STORY.authority.cluster_key.sign(Checkpoint { size: 1, root });
    let genuine =
        Receipt { line, path: Vec::new(), checkpoint, signer: STORY.authority.cluster_membership.clone() };
    let offers = [Offer::Accepted(genuine.clone().into()), Offer::SendFrom(4096), Offer::Wait, Offer::Parked];
    fuzz_value("answer to an offer", &offers, |offer| {
        if let Offer::Accepted(receipt) = offer {
            assert_eq!(receipt.verify(upload, &STORY.authority.root).is_ok(), *receipt == genuine);
        }
    });
}

#[test]
fn no_request_from_an_operator_upsets_a_node() {
    let mut operations = commands(|command| match command {
        Command::Operate { operation, .. } => Some(operation.clone()),
        _ => None,
    });
    operations.extend([
        Operation::Revoke("site-1".parse().unwrap()),
        Operation::Steer {
            study: STORY.study.charter.body.name.clone(),
            act: Steering::Pause { at_version: 3 },
        },
    ]);
    fuzz_value("operation", &operations, drop);
    fuzz_value("new study", std::slice::from_ref(&STORY.study), |study| {
        _ = study.settings.check(&study.charter.body)
    });
}

#[test]
fn no_reply_in_json_upsets_a_client() {
    let problem = Problem { detail: "no".into(), reason: Some(Refusal::Late), seq: Some(7) };
    fuzz_json("problem", &[problem], drop);
    let rounds = STORY.ledgers.iter().filter_map(|ledger| Some(ledger.round()?.progress()));
    fuzz_json("progress", &Vec::from_iter(rounds), drop);
    fuzz_json("version", STORY.ledgers.last().unwrap().study().unwrap().versions(), drop);
}

#[test]
fn no_entry_snapshot_or_memory_upsets_its_reader() {
    fuzz_value("log entry", &STORY.entries, drop);
    fuzz_value("snapshot", &STORY.ledgers, |ledger| _ = (ledger.cursor(), ledger.audit_frontier().root()));
    let memories: Vec<_> = STORY.site_events.iter().map(|(memory, _)| memory.clone()).collect();
    fuzz_value("site's memory", &memories, |memory| _ = story::site(0, memory));
}

#[test]
fn a_megabyte_of_one_byte_entries_is_refused() {
    const ENTRIES: usize = 1 << 20;
    let list = |entry: Vec<u8>| [codec::encode(&ENTRIES), entry.repeat(ENTRIES)].concat();
    let site_events =
        [codec::encode(&Cursor::default()), list(codec::encode(&SiteEvent::Closed)), vec![0]].concat();
    assert!(codec::decode::<SiteEvents>(&site_events).is_err());
    assert!(codec::decode::<Seal>(&list(vec![0])).is_err());
    assert!(codec::decode::<Release>(&[vec![0; 35], list(vec![0])].concat()).is_err());
}

fn commands<T>(pick: impl Fn(&Command) -> Option<T>) -> Vec<T> {
    STORY.entries.iter().filter_map(|entry| pick(&entry.command)).collect()
}

/// Mutates the bytes. Then mutates the values, written as text, so that every field is reached in a valid encoding.
pub fn fuzz_value<T: Serialize + DeserializeOwned>(name: &str, values: &[T], mut take: impl FnMut(T)) {
    let seeds: Vec<_> = values.iter().map(codec::encode).collect();
    fuzz(name, Shape::Binary, &seeds, |bytes| codec::decode(bytes).map(&mut take).is_ok());
    let ron = ron::Options::default().with_default_extension(Extensions::UNWRAP_NEWTYPES);
    let text = |value| ron.to_string_pretty(value, Default::default()).unwrap().into_bytes();
    fuzz(&format!("{name}, by value"), Shape::Text, &Vec::from_iter(values.iter().map(text)), |text| {
        let value = ron.from_bytes::<T>(text);
        value.is_ok_and(|value| codec::decode(&codec::encode(&value)).map(&mut take).is_ok())
    });
}

fn fuzz_json<T: Serialize + DeserializeOwned>(name: &str, values: &[T], mut take: impl FnMut(T)) {
    let seeds: Vec<_> = values.iter().map(|value| serde_json::to_vec_pretty(value).unwrap()).collect();
    fuzz(name, Shape::Text, &seeds, |text| serde_json::from_slice(text).map(&mut take).is_ok());
}
