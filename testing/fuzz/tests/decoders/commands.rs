//! Whatever a node may propose must be applied without failing, since a committed entry cannot be skipped.
//!
//! Every kind of command goes through the real ledger and audit store: with each of its numbers at an extreme, and with
//! each of its lists and texts as long as the limits allow. The kinds come from the types, so new ones are tried too.

use std::collections::BTreeSet;
use std::io;
use std::sync::LazyLock;

use wardround_audit::AuditStore;
use wardround_disk::Disk;
use wardround_fixtures::{operator, root, signed};
use wardround_identity::{NodeAddress, codec};
use wardround_ledger::{Command, Decision, Entry, Ledger, Outcome};
use wardround_protocol::release::formats;
use wardround_protocol::{NodeChange, Operation, Steering};
use wardround_replica::MAX_COMMAND_BYTES;
use wardround_samples::Maker;

use crate::story::{NOW, STORY};

/// More than it takes for every variant of every enum in a command to occur.
const COMMANDS_MADE: usize = 300;
const WIDEST_LIST_ENTRY_BYTES: usize = 300;

/// A command, and a ledger in which it has the most effect.
struct Case {
    bytes: Vec<u8>,
    ledger: &'static Ledger,
}

/// The story's ledger after each entry, and one with an open inquest.
static LEDGERS: LazyLock<Vec<Ledger>> =
    LazyLock::new(|| STORY.ledgers.iter().chain([&STORY.inquest.ledger]).cloned().collect());

static CASES: LazyLock<Vec<Case>> = LazyLock::new(|| {
    let mut maker = Maker::default();
    let made = (0..COMMANDS_MADE).flat_map(|_| about_the_story(&codec::encode(&authorized(maker.make()))));
    let told =
        STORY.entries.iter().map(|entry| &entry.command).chain(&STORY.inquest.commands).map(codec::encode);
    // The maker's change also removes a node, which the story's one replica does not allow.
    let add = Some(NodeAddress { id: 2, url: "https://a".into(), voter: false });
    let operation = Operation::ChangeNodes(NodeChange { add, remove: None });
    let told = told.chain([codec::encode(&Command::Operate { id: 1, by: operator(), operation })]);
    let case = |bytes: Vec<u8>| {
        let command = authorized(codec::decode(&bytes).ok()?);
        let effect = |ledger: &&Ledger| {
            let entry = entry_for(ledger, command.clone());
            let applied = Ledger::clone(ledger).apply(&STORY.authority, entry);
            (applied.outcome == Outcome::Done, applied.lines.len())
        };
        Some(Case { ledger: LEDGERS.iter().max_by_key(effect)?, bytes: codec::encode(&command) })
    };
    BTreeSet::from_iter(made.chain(told)).into_iter().filter_map(case).collect()
});

#[test]
fn no_command_with_a_number_at_its_extreme_stops_a_node() {
    let mut tried = 0;
    for Case { bytes, ledger } in &*CASES {
        for (at, extreme) in (0..bytes.len()).flat_map(|at| [(at, u64::from(u32::MAX)), (at, u64::MAX)]) {
            let Some(last) = bytes[at..].iter().take(10).position(|byte| *byte < 128) else { continue };
            let changed = [&bytes[..at], &codec::encode(&extreme), &bytes[at + last + 1..]].concat();
            // The entries of a long list are all alike, and some were changed at an earlier byte.
            let is_new = at < 400 && (at == 0 || bytes[at - 1] < 128);
            if let Some(command) = is_new.then(|| proposable(ledger, &changed)).flatten() {
                let what = format!("{command:?}");
                apply(ledger, command, None).unwrap_or_else(|error| panic!("{error}, after {what}"));
                tried += 1;
            }
        }
    }
    assert!(tried > 500, "{tried}");
}

#[test]
fn no_command_at_its_largest_stops_a_node() {
    let (mut tried, mut would_stop_a_node) = (BTreeSet::new(), BTreeSet::new());
    for Case { bytes, ledger } in &*CASES {
        let command: Command = codec::decode(bytes).unwrap();
        for list in lists_in(bytes) {
            let with_more = |more| codec::decode(&list.with_more(more)).ok().map(authorized);
            let most = (MAX_COMMAND_BYTES - bytes.len() - 32) / list.entry.len();
            // A name cannot grow this far.
            let (Some(long), Some(longer)) = (with_more(100), with_more(200)) else { continue };
            let growth = growth_of_lines(ledger, long, longer.clone());
            let folder = tempfile::tempdir().unwrap();
            let store = AuditStore::open(Disk::open(folder.path()).unwrap()).unwrap();
            let mut largest = Some(longer);
            // The full size takes seconds, so it is tried once for each way in which a line grows.
            if let Some((kind, _)) = growth.filter(|growth| tried.insert(growth.clone()))
                && let Some(longest) = with_more(most)
            {
                largest = Some(longest.clone());
                if !may_be_proposed(ledger, &longest) {
                    would_stop_a_node.extend(apply(ledger, longest, Some(&store)).is_err().then_some(kind));
                    largest = with_more(most_that_pass(ledger, &list, most));
                }
            }
            if let Some(largest) = largest.filter(|largest| may_be_proposed(ledger, largest)) {
                let applied = apply(ledger, largest, Some(&store));
                applied.unwrap_or_else(|error| panic!("{error}, with a longer {command:?}"));
            }
        }
    }
    // These show that the cases reach the store, and that they would fail without the limits.
    for kind in ["node_move_ordered", "node_change_ordered", "archived"] {
        assert!(would_stop_a_node.contains(kind), "no {kind} in {would_stop_a_node:?}, of {tried:?}");
    }
    assert!(tried.iter().all(|(kind, _)| kind != "convicted"), "padded evidence has convicted a site");
}

/// Padded evidence convicts nobody, so the test above cannot reach this limit.
#[test]
fn evidence_against_a_dealer_that_would_outgrow_a_line_may_not_be_proposed() {
    let blame = |command: &Command| matches!(command, Command::Decide { decision: Decision::BlameDealers(evidence), .. } if evidence.len() == 1);
    let is_limited = |Case { bytes, ledger }: &Case| {
        let longest = |list: List| list.with_more((MAX_COMMAND_BYTES - bytes.len() - 32) / list.entry.len());
        let mut padded = lists_in(bytes).filter_map(|list| codec::decode(&longest(list)).ok()).filter(blame);
        proposable(ledger, bytes).is_some() && padded.any(|command| !may_be_proposed(ledger, &command))
    };
    assert!(CASES.iter().filter(|case| blame(&codec::decode(&case.bytes).unwrap())).any(is_limited));
}

/// If a hundred more entries make a line longer: its kind, and whether each entry adds six bytes or more.
fn growth_of_lines(ledger: &Ledger, long: Command, longer: Command) -> Option<(String, bool)> {
    let longest_line = |command| {
        let lines = ledger.clone().apply(&STORY.authority, entry_for(ledger, command)).lines;
        lines.into_iter().max_by_key(String::len)
    };
    let (short, line) = (longest_line(long)?, longest_line(longer)?);
    let kind = serde_json::from_str::<serde_json::Value>(&line).unwrap()["kind"].as_str()?.to_owned();
    (line.len() >= short.len() + 100).then_some((kind, line.len() >= short.len() + 600))
}

/// Does what a node does with an entry. Without a store, it then plays the story on, in case the entry has left a trap.
fn apply(ledger: &Ledger, command: Command, store: Option<&AuditStore>) -> io::Result<()> {
    let mut ledger = ledger.clone();
    let applied = ledger.apply(&STORY.authority, entry_for(&ledger, command));
    store.map_or(Ok(()), |store| store.append(&applied.lines))?;
    codec::decode::<Outcome>(&codec::encode(&applied.outcome)).map_err(io::Error::other)?;
    if let Some(Err(unknown)) = ledger.format().map(|format| formats().check(format)) {
        return Err(io::Error::other(unknown.to_string()));
    }
    if applied.outcome == Outcome::Done && store.is_none() {
        for entry in STORY.entries.iter().filter(|entry| !matches!(entry.command, Command::Operate { .. })) {
            ledger.apply(&STORY.authority, signed(&ledger, entry.clone()));
        }
    }
    Ledger::from_snapshot(&ledger.to_snapshot()).map(drop).map_err(io::Error::other)
}

fn proposable(ledger: &Ledger, bytes: &[u8]) -> Option<Command> {
    codec::decode(bytes).ok().map(authorized).filter(|command| may_be_proposed(ledger, command))
}

fn may_be_proposed(ledger: &Ledger, command: &Command) -> bool {
    entry_for(ledger, command.clone()).check_limits().is_ok()
}

/// With its author's signature, if it needs one.
fn entry_for(ledger: &Ledger, command: Command) -> Entry {
    signed(ledger, Entry::new(NOW, command))
}

/// Has the real operator ask for it, and the root sign what it must.
fn authorized(mut command: Command) -> Command {
    match &mut command {
        Command::StartStudy { by, charter, .. } => {
            (*by, *charter) = (operator(), root().sign(charter.body.clone()))
        }
        Command::Archive { by, .. } => *by = operator(),
        Command::Operate { by, operation, .. } => {
            *by = operator();
            if let Operation::Steer { act: Steering::WaiveRestore(waiver), .. } = operation {
                *waiver = root().sign(waiver.body.clone());
            }
        }
        _ => {}
    }
    command
}

/// Replaces the maker's fixed values with the story's study, round and nodes, and with each kind of text.
fn about_the_story(made: &[u8]) -> Vec<Vec<u8>> {
    let made = replaced(made, &[8; 32], STORY.study.charter.body.digest().as_bytes());
    let mut variants = Vec::new();
    for number in [1u64, 2] {
        let made = replaced(&made, &codec::encode(&512u64), &codec::encode(&number));
        let texts = ["sepsis", "site-0", "https://a"].map(codec::encode);
        variants.extend(texts.map(|text| replaced(&made, &codec::encode("ab"), &text)));
        // A command that has both names and other texts.
        variants.push(made);
    }
    variants
}

fn replaced(mut bytes: &[u8], old: &[u8], new: &[u8]) -> Vec<u8> {
    let mut result = Vec::new();
    while let Some(at) = bytes.windows(old.len()).position(|window| window == old) {
        result.extend([&bytes[..at], new].concat());
        bytes = &bytes[at + old.len()..];
    }
    [&result, bytes].concat()
}

/// A list or a text in an encoded command.
struct List<'a> {
    before: &'a [u8],
    length: usize,
    entries: &'a [u8],
    /// What is added to make it longer.
    entry: &'a [u8],
    after: &'a [u8],
}

impl List<'_> {
    fn with_more(&self, more: usize) -> Vec<u8> {
        let length = codec::encode(&(self.length + more));
        [self.before, &length, self.entries, &self.entry.repeat(more), self.after].concat()
    }
}

/// Finds them by trial: a byte is a length if the command can still be read with more entries.
fn lists_in(bytes: &[u8]) -> impl Iterator<Item = List<'_>> {
    (0..bytes.len().min(1000)).filter(|&at| (1..16).contains(&bytes[at])).filter_map(|at| {
        let (before, length, rest) = (&bytes[..at], usize::from(bytes[at]), &bytes[at + 1..]);
        // A control character is the one that grows most in JSON.
        let text = rest.split_at_checked(length).map(|(entries, after)| List {
            before,
            length,
            entries,
            entry: &[1],
            after,
        });
        let widths = 1..=WIDEST_LIST_ENTRY_BYTES.min(rest.len());
        let lists =
            widths.map(|width| List { before, length, entries: &[], entry: &rest[..width], after: rest });
        let can_grow =
            |list: &List| [1, 7].iter().all(|&more| codec::decode::<Command>(&list.with_more(more)).is_ok());
        text.into_iter().chain(lists).find(can_grow)
    })
}

/// The most entries that may be added, to within 1/256 of `too_many`.
fn most_that_pass(ledger: &Ledger, list: &List, mut too_many: usize) -> usize {
    let mut enough = 0;
    for _ in 0..8 {
        let middle = usize::midpoint(enough, too_many);
        let passes = proposable(ledger, &list.with_more(middle)).is_some();
        *(if passes { &mut enough } else { &mut too_many }) = middle;
    }
    enough
}
