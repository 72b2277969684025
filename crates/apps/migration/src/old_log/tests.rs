//! The logs are those of the stored alliances, which the two releases wrote themselves.

use std::fs;
use std::process::Command;

use super::pages::{Mark, Record, from, unseal, value_at};
use super::*;

const RELEASES: [&str; 2] = ["0.2.0", "0.3.0"];

#[test]
fn every_sampled_record_decodes_and_encodes_to_the_same_bytes() {
    for release in RELEASES {
        let samples = fs::read_to_string(stored(release).join("raft-records.tsv")).unwrap();
        let records = samples.lines().filter_map(|line| line.strip_prefix("Record\t")?.split('\t').next());
        assert_eq!(records.clone().count(), 3);
        for bytes in records.map(|text| hex::decode(text).unwrap()) {
            let record: Record = postcard::from_bytes(&bytes).unwrap();
            assert_eq!(postcard::to_stdvec(&record).unwrap(), bytes);
        }
    }
}

#[test]
fn the_logs_of_both_stored_alliances_open_and_agree() {
    for release in RELEASES {
        let logs = [1, 2, 3].map(|node| read_files(&stored_files(release, node), &[]).unwrap());
        for log in &logs {
            assert_eq!(log.doubt, None);
            assert!(!log.snapshot.as_ref().unwrap().state.is_empty());
            assert_eq!(log.membership().unwrap().electorates, [[1, 2, 3].into()]);
            assert!(log.vote.unwrap().term >= log.last().unwrap().term);
            let (index, command) = log.entries.iter().flat_map(Entry::commands).next().unwrap();
            let has_it =
                |log: &&OldLog| log.entries.iter().flat_map(Entry::commands).any(|it| it == (index, command));
            assert!(logs.iter().filter(has_it).count() > 1, "{release}");
        }
    }
}

#[test]
fn either_file_of_0_3_0_makes_up_for_any_page_or_all_of_the_other() {
    let [file, _] = stored_files("0.3.0", 1);
    let whole = read_files(&[file.clone(), file.clone()], &[]).unwrap();
    let pages = Mark::read(&file, 0).unwrap().end as usize / PAGE_BYTES + 1;
    for page in 0..pages {
        let [one, other] = [page, (page + 1) % pages].map(|page| erased(&file, &[page]));
        assert_eq!(read_files(&[one.clone(), other.clone()], &[]).unwrap(), whole, "page {page}");
        assert_eq!(read_files(&[other, one], &[]).unwrap(), whole, "page {page}");
    }
    assert_eq!(read_files(&[erased(&file, &[0]), Vec::new()], &[]).unwrap(), whole);
    assert_eq!(read_files(&[Vec::new(), file], &[]).unwrap(), whole);
}

#[test]
fn a_log_that_has_lost_a_durable_record_is_refused_with_or_without_its_first_page() {
    for release in RELEASES {
        let [file, copy] = stored_files(release, 1);
        for page in 1..value_at::<u64>(&file, 0).unwrap() as usize / PAGE_BYTES {
            let cut = &file[..page * PAGE_BYTES];
            for harmed in [erased(&file, &[page]), erased(&file, &[0, page]), cut.to_vec(), erased(cut, &[0])]
            {
                let harmed_copy = if copy.is_empty() { Vec::new() } else { harmed.clone() };
                for files in [[harmed.clone(), Vec::new()], [harmed, harmed_copy]] {
                    assert!(matches!(read_files(&files, &[]), Err(Error::Damaged(_))), "{release}, {page}");
                }
            }
        }
    }
}

/// That release moved the end in its first page only once a record was durable.
#[test]
fn a_torn_write_of_0_2_0_loses_only_itself() {
    let [file, _] = stored_files("0.2.0", 1);
    let read = |durable_end: usize, file: &[u8]| {
        let file = [&sealed(&(1_u8, durable_end as u64)), &file[PAGE_BYTES..], &[0; PAGE_BYTES]].concat();
        read_files(&[file, Vec::new()], &[]).unwrap()
    };
    let next = |&at: &usize| Some(at + unseal::<Record>(from(&file, at)).ok()??.1);
    let ends = Vec::from_iter(std::iter::successors(next(&PAGE_BYTES), next));
    assert!(ends.len() > 2);
    for (&start, &end) in ends.iter().zip(&ends[1..]) {
        let (earlier, later) = (read(start, &file[..start]), read(end, &file[..end]));
        assert_ne!(earlier, later);
        assert_eq!(read(start, &file[..end]), later);
        for page in start / PAGE_BYTES..end / PAGE_BYTES {
            assert_eq!(read(start, &erased(&file[..end], &[page])), earlier, "page {page}");
        }
    }
}

#[test]
fn a_whole_but_old_file_neither_replaces_a_later_one_nor_stands_in_for_it() {
    let [file, _] = stored_files("0.3.0", 1);
    let first_end = PAGE_BYTES + unseal::<Record>(from(&file, PAGE_BYTES)).ok().unwrap().unwrap().1;
    let old = [&sealed(&(1_u8, first_end as u64)), &file[PAGE_BYTES..first_end]].concat();
    let [short, whole] = [&old, &file].map(|file| read_files(&[file.clone(), Vec::new()], &[]).unwrap());
    assert!(short.last() < whole.last());
    assert_eq!(read_files(&[old.clone(), file.clone()], &[]).unwrap(), whole);
    for pages in [&[first_end / PAGE_BYTES][..], &[0, first_end / PAGE_BYTES]] {
        let outcome = read_files(&[old.clone(), erased(&file, pages)], &[]);
        assert!(matches!(outcome, Err(Error::Damaged(_))), "{pages:?}");
    }
}

#[test]
fn a_log_of_0_2_0_opens_beside_what_a_crash_left_of_a_purge() {
    let [file, none] = stored_files("0.2.0", 1);
    let unfinished = file[..2 * PAGE_BYTES].to_vec();
    assert_eq!(
        read_files(&[file.clone(), unfinished], &[]).unwrap(),
        read_files(&[file, none], &[]).unwrap()
    );
}

#[test]
fn a_log_that_the_gate_would_not_have_trusted_says_why() {
    let record = Record { head: Default::default(), from: None, entries: Vec::new(), snapshot: None };
    let empty = [[sealed(&(1_u8, 2 * PAGE_BYTES as u64)), sealed(&(1_u8, record))].concat(), Vec::new()];
    let full = stored_files("0.3.0", 1);
    let doubt = |files, others| read_files(files, others).unwrap().doubt;
    assert_eq!(read_files(&Default::default(), &[]).unwrap().doubt, Some(Doubt::Missing));
    assert_eq!(doubt(&empty, &[]), Some(Doubt::Empty));
    assert_eq!(doubt(&empty, &SET_ASIDE[..1]), Some(Doubt::Refilling));
    assert_eq!(doubt(&full, &[NOTE_OF_LOSS]), Some(Doubt::Refilling));
    assert_eq!(doubt(&full, &SET_ASIDE), None);
}

#[test]
fn a_record_of_another_format_is_not_taken_for_damage() {
    let file = [sealed(&(1_u8, 2 * PAGE_BYTES as u64)), sealed(&(2_u8, "later"))].concat();
    assert!(matches!(read_files(&[file, Vec::new()], &[]), Err(Error::Unknown(_))));
}

fn stored(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../testing/samples/stored").join(release)
}

/// A file that the release did not write has no bytes.
fn stored_files(release: &str, node: u64) -> [Vec<u8>; 2] {
    let files = FILES.map(|name| {
        let mut tar = Command::new("tar");
        tar.arg("-xOf").arg(stored(release).join("alliance.tar.xz")).arg(format!("./data-{node}/log/{name}"));
        tar.output().unwrap().stdout
    });
    assert!(!files[0].is_empty());
    files
}

/// Reads a folder with these two files, unless they have no bytes, and with some `others` that are empty.
fn read_files(files: &[Vec<u8>; 2], others: &[&str]) -> Result<OldLog, Error> {
    let folder = tempfile::tempdir().unwrap();
    for (name, bytes) in FILES.iter().zip(files).filter(|(_, bytes)| !bytes.is_empty()) {
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    others.iter().for_each(|name| fs::write(folder.path().join(name), []).unwrap());
    read(folder.path())
}

fn erased(file: &[u8], pages: &[usize]) -> Vec<u8> {
    let mut file = file.to_vec();
    pages.iter().for_each(|page| file[page * PAGE_BYTES..][..PAGE_BYTES].fill(0));
    file
}

fn sealed(value: &impl serde::Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).unwrap();
    let mut page = [blake3::hash(&body).as_bytes(), &(body.len() as u64).to_le_bytes()[..], &body].concat();
    page.resize(PAGE_BYTES, 0);
    page
}
