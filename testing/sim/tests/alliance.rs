//! The simulator's part of the `alliance` suite, whose other tests are in `crates/apps/wardround`.
//!
//! The fleet test there needs both programs, and Cargo builds a package's program only for that package's tests. With
//! this file's name, `cargo test --workspace --test alliance` builds both, and never runs a stale simulator.

use std::process::Command;

#[test]
fn the_usage_names_the_command_that_people_type() {
    let help = Command::new(env!("CARGO_BIN_EXE_wardround-sim")).args(["fleet", "--help"]).output().unwrap();
    assert!(String::from_utf8(help.stdout).unwrap().contains("Usage: wardround fleet"));
}
