//! What a hospital's security officer would run.

use wardround_audit::{Evidence, verify};

use super::Finding;
use crate::env::Env;

pub fn check(env: &Env) -> Finding {
    let report = verify(env.history.export.as_bytes(), &env.cast.authority.root, &Evidence::default());
    report.map(drop).map_err(|error| error.to_string())
}
