//! Finds the types that can be deserialized and have no sample, so that a new message cannot be forgotten.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use crate::Samples;

/// Panics if a type in these `crates`, such as `core/ledger`, derives `Deserialize` and is in none of the `samples`.
/// `exceptions` are the beginnings of the names of types that need none.
pub fn assert_every_type_is_sampled(samples: &[Samples], crates: &[&str], exceptions: &[&str]) {
    let is_in_a_path = |letter: char| letter.is_alphanumeric() || letter == '_' || letter == ':';
    let made = samples.iter().flat_map(|samples| &samples.maker.types);
    let made: BTreeSet<_> = made.flat_map(|name| name.split(|letter| !is_in_a_path(letter))).collect();
    let mut missing = Vec::new();
    for folder in crates {
        let name = folder.rsplit('/').next().unwrap().replace('-', "_");
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates").join(folder).join("src");
        find_types(&source, &name, &mut missing);
    }
    assert!(!missing.is_empty(), "no types were found in {crates:?}");
    missing.retain(|name| !made.contains(&*format!("wardround_{name}")));
    missing.retain(|name| !exceptions.iter().any(|exception| name.starts_with(exception)));
    assert!(
        missing.is_empty(),
        "{missing:?} have no samples. Add each to this test, or to its exceptions if it is never sent or stored"
    );
}

fn find_types(path: &Path, module: &str, found: &mut Vec<String>) {
    if path.is_dir() {
        for path in fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()) {
            match path.file_stem().unwrap().to_str().unwrap() {
                "tests" => {}
                "lib" | "mod" => find_types(&path, module, found),
                inner => find_types(&path, &format!("{module}::{inner}"), found),
            }
        }
        return;
    }
    let source = fs::read_to_string(path).unwrap();
    for item in source.split("\n#[derive(").skip(1) {
        let (derived, rest) = item.split_once(")]").unwrap();
        if derived.contains("Deserialize") {
            let mut words = rest.split(|letter: char| !letter.is_alphanumeric());
            words.find(|word| ["struct", "enum"].contains(word));
            found.push(format!("{module}::{}", words.next().unwrap()));
        }
    }
}
