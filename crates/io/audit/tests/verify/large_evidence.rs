//! A false proof can have megabytes. Evidence up to the limit gets from the log's entry to an auditor, and more is refused.

use tempfile::TempDir;
use wardround_audit::{AuditStore, Logged, SiteView};
use wardround_disk::Disk;
use wardround_fixtures::{START, admit, authority, define, founding, root, signed, start_study, zeros};
use wardround_identity::{Digest, Role, codec};
use wardround_ledger::{BootId, Command, Entry, Ledger, Outcome};
use wardround_proofs::{Layout, Limits, Proven, Run, Statement};
use wardround_protocol::{Conviction, Event, Line, Obligation, Upload};
use wardround_secagg::RingIndex;

use crate::story::{key, name};

const NODE: BootId = BootId { node: 0, nonce: 0 };
const STUDY: &str = "name = 's'\nmodel = 'm'\nrounds = 9\ninvite = 3\nquorum = 3\nexpected_training_s = 1\n\
                     max_abs_update = 1\nmax_samples = 9";

#[test]
fn the_false_proof_of_a_billion_parameters_fits_a_line_with_noise_or_without() {
    let run = Run { values: 1_300_000_000, word_bits: 64, value_bits: 64, weight: 1 };
    let layout = |classes| Layout::new(&[vec![run]], classes).unwrap();
    for statement in [
        Statement::new(&layout(64), Limits::Reported { classes: vec![1 << 124; 64], further: vec![] }),
        Statement::new(&layout(0), Limits::Noised { update: 1 << 100, noise: 1 << 100 }),
    ] {
        let statement = statement.unwrap();
        let lengths = (statement.commitment_bytes(), statement.proof_bytes());
        assert!(conviction(Digest::default(), statement, lengths).fits_a_line(), "{lengths:?}");
    }
}

#[test]
fn the_longest_evidence_is_logged_stored_exported_and_verified() {
    let study = define(STUDY, &zeros(10), START);
    let (digest, members) = (study.charter.digest(), study.charter.members.clone());
    let run = Run { values: 10, word_bits: 64, value_bits: 64, weight: 1 };
    let statement = Statement::new(&Layout::new(&[vec![run]], 0).unwrap(), Limits::Public(vec![1])).unwrap();
    let of = |proof_bytes| conviction(digest, statement.clone(), (32, proof_bytes));
    let frame = codec::encode(&of(4 << 20).offence).len() - (4 << 20);
    let longest = Conviction::MAX_EVIDENCE_BYTES - frame;
    assert!(of(longest).fits_a_line() && !of(longest + 1).fits_a_line());

    let mut commands =
        founding(&[NODE], ["a", "b", "c"].map(|site| admit(site, Role::Site, &key(site))).into());
    let false_proof = Command::FalseProof { id: 1, conviction: of(longest).into() };
    commands.extend([start_study(study, vec![NODE]), false_proof, Command::Checkpoint]);
    let folder = TempDir::new().unwrap();
    let open = || AuditStore::open(Disk::open(folder.path()).unwrap()).unwrap();
    let (mut ledger, authority, store) = (Ledger::default(), authority(), open());
    for command in commands {
        let entry = signed(&ledger, Entry::new(START, command));
        assert_eq!(entry.check_limits(), Ok(()));
        let applied = ledger.apply(&authority, entry);
        assert!(matches!(applied.outcome, Outcome::Done | Outcome::Refused { .. }), "{:?}", applied.outcome);
        store.append(&applied.lines).unwrap();
    }
    store.sync().unwrap();
    drop(store);

    let (store, mut export, mut seq) = (open(), Vec::new(), 0);
    while seq < store.len() {
        let page = store.lines(seq, u64::MAX, 1 << 20).unwrap();
        seq += page.iter().filter(|&&byte| byte == b'\n').count() as u64;
        export.extend(page);
    }
    wardround_audit::verify(&export[..], &root().public(), &Default::default()).unwrap();
    let shown =
        SiteView { site: Some(name("b")), studies: [(name("s"), members)].into() }.of(&export).unwrap();
    let line = shown.split(|&byte| byte == b'\n').max_by_key(|line| line.len()).unwrap();
    assert!((2 * Conviction::MAX_EVIDENCE_BYTES..Line::MAX_BYTES).contains(&line.len()));
    assert!(matches!(Logged::line(line).unwrap().event, Event::Convicted { .. }));
}

/// Site a has signed a trailer of zeros, with so many bytes of commitments and of proof.
fn conviction(study: Digest, statement: Statement, (commitments, proof): (usize, usize)) -> Conviction {
    let upload =
        Upload { study, round: 1, site: name("a"), context: Digest::default(), hash: Digest::default() };
    let owed = Obligation { upload, ring_index: RingIndex(0), pledge: None, statement };
    let trailer = owed.sign(Proven { commitments: vec![0; commitments], proof: vec![0; proof] }, &key("a"));
    Conviction::false_proof(admit("a", Role::Site, &key("a")), trailer)
}
