//! Writes a version as a folder that Hugging Face's `from_pretrained` loads: the weights, beside the configuration and the
//! tokenizer of the folder that the first model came from.

use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use wardround_client::Client;
use wardround_model::with_default_metadata;
use wardround_program::files::NewFile;
use wardround_protocol::{Version, weights_in_folder};

/// A folder that `save_pretrained` wrote, or that came from a hub.
#[derive(Clone)]
pub struct Original {
    folder: PathBuf,
}

/// The files that say what network a folder holds: that of Transformers and Diffusers, and that of PEFT.
const CONFIGURATIONS: [&str; 2] = ["config.json", "adapter_config.json"];
/// The extensions of configurations, tokenizers, chat templates and a network's own code. Nothing else is copied, so that
/// no loader can find the old weights in another format.
const COPIED: [&str; 8] = ["json", "txt", "model", "spm", "tiktoken", "codes", "jinja", "py"];

impl Original {
    /// `path` is the folder, or a file in it.
    pub fn at(path: &Path) -> Result<Self> {
        let folder = if path.is_file() { path.with_file_name(".") } else { path.into() };
        ensure!(
            CONFIGURATIONS.iter().any(|name| folder.join(name).is_file()),
            "there is no config.json in {}; name a folder that `from_pretrained` loads",
            folder.display()
        );
        Ok(Self { folder })
    }

    /// Downloads a version into a new folder, which takes its name once it is whole.
    pub async fn download(
        &self,
        client: &Client,
        version: Version,
        out: &Path,
        progress: impl Fn(u64),
    ) -> Result<()> {
        let is_free = fs::read_dir(out).map_or(!out.exists(), |mut entries| entries.next().is_none());
        ensure!(is_free, "{} exists already; name a new or empty folder", out.display());
        let trouble = || format!("cannot write {}", out.display());
        let out = std::path::absolute(out)?;
        let parent = out.parent().unwrap_or(&out);
        let draft = tempfile::Builder::new()
            .prefix(NewFile::UNFINISHED)
            .permissions(fs::Permissions::from_mode(0o777))
            .tempdir_in(parent)
            .with_context(trouble)?;
        for name in self.files_to_copy()? {
            let from = self.folder.join(&name);
            let mut copy = NewFile::create(&draft.path().join(name))?;
            copy.append(&fs::read(&from).with_context(|| format!("cannot read {}", from.display()))?)?;
            copy.finish()?;
        }
        download_weights(client, version, &draft.path().join(self.name_of_weights()), progress).await?;
        fs::rename(draft.path(), &out).and_then(|()| fs::File::open(parent)?.sync_all()).with_context(trouble)
    }

    fn files_to_copy(&self) -> Result<Vec<OsString>> {
        let mut names = Vec::new();
        for entry in
            fs::read_dir(&self.folder).with_context(|| format!("cannot read {}", self.folder.display()))?
        {
            let entry = entry?;
            let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
            let is_wanted =
                path.extension().is_some_and(|extension| COPIED.iter().any(|it| extension == *it));
            if is_wanted && path.is_file() && !name.starts_with('.') && !name.contains(".index.") {
                names.push(entry.file_name());
            }
        }
        Ok(names)
    }

    /// Each library looks for a name of its own. They read one file of any size, so there are no shards.
    fn name_of_weights(&self) -> String {
        let original = weights_in_folder(&self.folder).ok();
        let name = original.as_deref().and_then(|path| path.file_name()?.to_str());
        let usual = if self.folder.join("config.json").is_file() { "model" } else { "adapter_model" };
        // This drops `.index.json`, and a variant such as `.fp16`.
        format!("{}.safetensors", name.and_then(|name| name.split('.').next()).unwrap_or(usual))
    }
}

/// Transformers 4 refuses metadata that lacks the key `format`, so this adds it as the header arrives.
async fn download_weights(
    client: &Client,
    version: Version,
    out: &Path,
    progress: impl Fn(u64),
) -> Result<()> {
    let mut file = NewFile::create(out)?;
    // What has arrived so far, until the header is whole.
    let mut start = None::<Vec<u8>>;
    let write = |offset: u64, piece: &[u8]| {
        if offset == 0 {
            file.clear()?;
            start = Some(Vec::new());
        }
        progress(offset + piece.len() as u64);
        let Some(so_far) = &mut start else { return file.append(piece) };
        so_far.extend_from_slice(piece);
        // A damaged header fails the check of the download's hash, and another node is then tried.
        match with_default_metadata(so_far, "format", "pt") {
            Ok(None) => return Ok(()),
            Ok(Some(changed)) => file.append(&changed)?,
            Err(_) => file.append(so_far)?,
        }
        start = None;
        Ok(())
    };
    client.model(version, write).await?;
    file.finish()
}
