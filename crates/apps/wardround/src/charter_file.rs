//! The file that `study sign` writes. It has the signed charter and the archive of any code, so that one file travels.

use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use wardround_identity::Signed;
use wardround_program::files;
use wardround_protocol::Charter;
use wardround_protocol::code::Code;

#[derive(Serialize, Deserialize)]
struct CharterFile {
    #[serde(flatten)]
    charter: Signed<Charter>,
    /// The charter has its hash.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    code_archive: Vec<u8>,
}

pub fn write(path: &Path, charter: &Signed<Charter>, code: Option<&Code>) -> Result<()> {
    let code_archive = code.map(|code| code.archive().to_vec()).unwrap_or_default();
    files::write_json(path, &CharterFile { charter: charter.clone(), code_archive })
}

/// The code in the file from which this charter was read, if the charter names any. It fails unless that is the signed code.
pub fn read_code(path: &Path, charter: &Charter) -> Result<Option<Code>> {
    let Some(signed) = charter.code() else { return Ok(None) };
    let CharterFile { code_archive, .. } = files::read_json(path, "a charter from `wardround study sign`")?;
    let code = Code::read_signed(code_archive.into(), signed).with_context(|| {
        format!("the code in {} was changed after the signing; get that file again", path.display())
    })?;
    Ok(Some(code))
}
