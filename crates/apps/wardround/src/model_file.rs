//! Which files a fetched model may take the place of.

use std::fs;
use std::io::Read;
use std::path::Path;

use anyhow::{Result, ensure};
use wardround_identity::Digest;
use wardround_program::files;

/// Fails unless `out` is free, or is a model that the user keeps there. Those that wardround keeps may exist nowhere else.
pub fn check_replaceable(out: &Path, new: Digest) -> Result<()> {
    // A safetensors file begins with the length of its header, which is a JSON object.
    let mut start = [0; 9];
    files::check_replaceable(out, |mut file| {
        file.read_exact(&mut start).is_ok() && start[4..] == *b"\0\0\0\0{"
    })?;
    let Some(existing) = files::file_behind(out)?.and_then(|path| path.canonicalize().ok()) else {
        return Ok(());
    };
    // Backups and archives name each model by its hash.
    let hash = existing.file_name().and_then(|name| name.to_str()?.parse::<Digest>().ok());
    ensure!(
        hash.is_none_or(|hash| hash == new)
            && !existing.ancestors().skip(1).take(2).any(is_state_or_data_folder),
        "{} belongs to a site's state, a node's data or a backup, and would be lost; choose another name",
        out.display()
    );
    Ok(())
}

/// Each of those has an empty file whose name gives its format.
fn is_state_or_data_folder(folder: &Path) -> bool {
    let format = |file: fs::DirEntry| file.file_name().to_str()?.strip_prefix("format-")?.parse::<u32>().ok();
    fs::read_dir(folder).into_iter().flatten().flatten().find_map(format).is_some()
}
