//! What a hospital's security officer would run.

use wardround_audit::{Evidence, verify};

use super::{Finding, ensure};
use crate::env::Env;
use crate::history::Export;

pub fn check(env: &Env) -> Finding {
    for Export { node, lines_due, bytes } in &env.history.exports {
        let lines = bytes.iter().filter(|&&byte| byte == b'\n').count();
        ensure!(env.history.export.as_bytes().starts_with(bytes), "node {node} exports another audit log");
        ensure!(lines >= *lines_due, "node {node} exports {lines} of {lines_due} audit lines");
    }
    let report = verify(env.history.export.as_bytes(), &env.cast.authority.root, &Evidence::default());
    report.map(drop).map_err(|error| error.to_string())
}
