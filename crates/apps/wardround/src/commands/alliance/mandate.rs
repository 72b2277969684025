//! `wardround alliance mandate`: the root lets a lead start studies of her own.

use std::path::Path;

use anyhow::Result;
use serde_json::json;
use wardround_identity::{Root, Time};
use wardround_program::files;
use wardround_program::output::Output;

use crate::{mandate_file, plain_words};

pub fn sign(file: &Path, root: &Path, out: &Path, output: Output) -> Result<()> {
    let signed = Root::load(root)?.sign(mandate_file::define(file, Time::now())?);
    files::write_json(out, &signed)?;
    let (mandate, out) = (&signed.body, out.display());
    let text = format!(
        "{}\n\nThe lead keeps {out} in her kit as {}, and each hospital approves a copy with `wardround approve FILE`. If \
         she has had another mandate, keep its teams and weights, or she can subtract the sums under the two.",
        plain_words::mandate::describe(mandate),
        mandate_file::IN_KIT
    );
    output.print(json!({ "lead": mandate.lead, "digest": mandate.digest(), "terms": mandate }), text)
}
