//! A full study's log, through the store and the verifier. It prints the figures in `journal/audit-log.md`.

use std::fs::{self, File};
use std::io::BufReader;
use std::time::Instant;

use wardround_audit::{AuditStore, Evidence, Rewound, verify};
use wardround_disk::Disk;
use wardround_identity::{Root, Time};
use wardround_merkle::{Frontier, verify_inclusion};
use wardround_protocol::{AllianceEvent, Charter, Checkpoint, Event, Upload};

use crate::story::*;

const ROUNDS: u64 = 3_000;
const SITES: u32 = 250;

#[test]
#[ignore = "writes 370 MB and takes over a minute; `make searches` runs it"]
fn three_thousand_rounds_are_stored_proved_and_verified() {
    let (folder, root) = (tempfile::tempdir().unwrap(), Root::generate(Vec::new()));
    let disk = Disk::open(folder.path()).unwrap();
    let frontier = write_study(&AuditStore::open(disk.clone()).unwrap(), &root);
    let (size, path) = (frontier.size(), folder.path().join("audit.jsonl"));
    println!("{size} lines, {} bytes", fs::metadata(&path).unwrap().len());

    let store = timed("open", || AuditStore::open(disk).unwrap());
    assert_eq!(timed("rewind", || store.rewind(&frontier).unwrap()), Rewound::Complete);
    timed("1,000 inclusion proofs", || {
        for seq in (0..1_000).map(|step| step * size / 1_000) {
            let (line, proof) = (store.line(seq).unwrap(), store.inclusion_path(seq, size).unwrap());
            assert!(verify_inclusion(line.as_bytes(), seq, size, &proof, &frontier.root()));
        }
    });
    let export = BufReader::new(File::open(path).unwrap());
    let report = timed("verify", || verify(export, &root.public(), &Evidence::default()).unwrap());
    assert_eq!((report.tally.saved, report.tally.counted), (ROUNDS, ROUNDS * u64::from(SITES)));
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    println!("peak memory {:?}", status.lines().find(|line| line.starts_with("VmHWM")));
}

fn write_study(store: &AuditStore, root: &Root) -> Frontier {
    let sites: Vec<_> = (0..SITES).map(|site| format!("site-{site}")).collect();
    let enrol = |site: &String| enrolled(root.sign(membership(site)));
    // A story signs the operator's acts.
    let mut opening = Story::new();
    (opening.root, opening.events) = (root.clone(), Vec::new());
    let acts =
        [founded()].into_iter().chain(sites.iter().map(enrol)).chain([started(root.sign(long_charter()), 3)]);
    acts.for_each(|event| opening.add("opening", event));
    let opening = opening.lines();
    let (mut frontier, mut appending) = (Frontier::default(), std::time::Duration::ZERO);
    opening.iter().for_each(|line| frontier.push(line.as_bytes()));
    store.append(&opening).unwrap();
    let mut record = |frontier: &mut Frontier, event| {
        let line = line(frontier.size(), Time(START + opening.len() as u64), event).to_json();
        frontier.push(line.as_bytes());
        let began = Instant::now();
        store.append(&[line]).unwrap();
        appending += began.elapsed();
    };
    for events in (1..=ROUNDS).map(|round| round_events(round, &sites)) {
        events.into_iter().for_each(|event| record(&mut frontier, event));
        let checkpoint = root.cluster.key.sign(Checkpoint { size: frontier.size(), root: frontier.root() });
        record(
            &mut frontier,
            Event::Alliance(AllianceEvent::Checkpoint {
                checkpoint,
                signer: root.cluster.membership.clone(),
            }),
        );
    }
    println!("append, a line at a time: {appending:.2?}");
    store.sync().unwrap();
    frontier
}

fn long_charter() -> Charter {
    Charter { max_rounds: ROUNDS, ..charter() }
}

fn round_events(round: u64, sites: &[String]) -> Vec<Event> {
    let (all, context) = (sites.join(" "), context(round));
    let mut events = vec![
        Event::Invited { round, base_version: round - 1, quorum: SITES, sites: names(&all), training: None },
        Event::CohortFormed { round, context, sites: SITES, holders: 128, threshold: 72, neighbours: 48 },
    ];
    let study = long_charter().digest();
    for site in sites {
        let mut event = accepted(round, site);
        if let Event::Accepted { hash, signature, .. } = &mut event {
            *signature =
                key(site).sign(Upload { study, round, site: name(site), context, hash: *hash }).signature;
        }
        events.push(event);
    }
    events.extend([
        Event::Sealed { round, sites: names(&all) },
        Event::Confirmed { round },
        Event::Opened { round, is_zero: false },
        saved(round, round, &all),
    ]);
    events
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    println!("{what}: {:.2?}", began.elapsed());
    result
}
