//! Writes a version as a folder that Hugging Face's `from_pretrained` loads: the weights, beside the configuration and the
//! tokenizer of the folder that the first model came from.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use wardround_client::Client;
use wardround_model::{DType, Header, Tensor, is_pooled, with_default_metadata};
use wardround_program::files::NewFile;
use wardround_protocol::{Version, weights_in_folder};

/// A folder that `save_pretrained` wrote, or that came from a hub.
#[derive(Clone)]
pub struct Original {
    folder: PathBuf,
}

/// The files that say what network a folder holds: that of Transformers and Diffusers, and that of PEFT.
const CONFIGURATIONS: [&str; 2] = ["config.json", "adapter_config.json"];
/// The extensions of configurations, tokenizers, chat templates and a network's own code. Nothing else beside the network is copied,
/// so that no loader can find the old weights in another format.
const COPIED: [&str; 8] = ["json", "txt", "model", "spm", "tiktoken", "codes", "jinja", "py"];

#[derive(Deserialize)]
struct ShardIndex {
    weight_map: BTreeMap<String, String>,
}

/// An entry of the `modules.json` of Sentence Transformers.
#[derive(Deserialize)]
struct Module {
    path: PathBuf,
}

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
        let names = self.files_to_copy()?;
        let weights = draft.path().join(self.name_of_weights());
        download_weights(client, version, &weights, progress).await?;
        let header = header_of(&weights).with_context(trouble)?;
        self.check_that_it_would_load(&header)?;
        let types = float_types(&header);
        for name in names {
            let (from, to) = (self.folder.join(&name), draft.path().join(&name));
            let mut bytes = fs::read(&from).with_context(|| format!("cannot read {}", from.display()))?;
            if name == Path::new("config.json") {
                let text =
                    String::from_utf8(bytes).with_context(|| format!("cannot read {}", from.display()))?;
                bytes = loading_exactly(&text, &types).into_bytes();
            }
            fs::create_dir_all(to.parent().unwrap_or(draft.path())).with_context(trouble)?;
            let mut copy = NewFile::create(&to)?;
            copy.append(&bytes)?;
            copy.finish()?;
        }
        fs::rename(draft.path(), &out).and_then(|()| fs::File::open(parent)?.sync_all()).with_context(trouble)
    }

    /// Transformers draws a tensor that it does not find at random, and only warns. So the version must have every tensor
    /// that this folder has.
    fn check_that_it_would_load(&self, version: &Header) -> Result<()> {
        const OTHER_WAY: &str =
            "fetch the version without --like, load it with `load_state_dict`, and call `save_pretrained`";
        let folder = self.folder.display();
        let own = self.headers().with_context(|| {
            format!("cannot tell which tensors `from_pretrained` needs; name a folder with weights in safetensors in place of {folder}, or {OTHER_WAY}")
        })?;
        // PEFT drops the word `default` as it saves an adapter, and loads it with or without.
        let is_adapter = self.folder.join("adapter_config.json").is_file();
        let known_as = |tensor: &Tensor| {
            let plain = tensor.name.replace(".default", "").trim_end_matches(".weight").to_owned();
            (if is_adapter { plain } else { tensor.name.clone() }, tensor.shape.clone())
        };
        let ours = BTreeSet::from_iter(version.layout().tensors().iter().map(known_as));
        let mut needed =
            own.iter().flat_map(|header| header.layout().tensors()).filter(|it| !is_pooled(&it.name));
        if let Some(Tensor { name, shape, .. }) = needed.find(|it| !ours.contains(&known_as(it))) {
            bail!(
                "{folder} has a tensor `{name}` of shape {shape:?} and the version has none, so `from_pretrained` would load \
                 a network with random weights. That happens with a wrapped network, such as a compiled one, a classifier on \
                 a base or one with PEFT adapters. Name a folder that this very network's `save_pretrained` wrote, or {OTHER_WAY}"
            );
        }
        ensure!(
            !ours.iter().any(|(name, _)| name.contains(".modules_to_save")),
            "the study's PEFT network has tensors that `from_pretrained` loads only under other names; {OTHER_WAY}"
        );
        Ok(())
    }

    /// The header of this folder's weights, or of each of their shards.
    fn headers(&self) -> Result<Vec<Header>> {
        let weights = weights_in_folder(&self.folder)?;
        if weights.extension().is_some_and(|it| it == "json") {
            let index: ShardIndex = serde_json::from_slice(&fs::read(weights)?)?;
            let shards = BTreeSet::from_iter(index.weight_map.into_values());
            return shards.into_iter().map(|shard| header_of(&self.folder.join(shard))).collect();
        }
        Ok(vec![header_of(&weights)?])
    }

    /// Their paths within the folder. Other subfolders stay behind, since they may hold the old weights, or anything else.
    fn files_to_copy(&self) -> Result<Vec<PathBuf>> {
        let is_configuration = |path: &PathBuf| {
            path.extension().is_some_and(|extension| COPIED.iter().any(|it| extension == *it))
                && !path.to_string_lossy().contains(".index.")
        };
        let (mut names, folders) = self.entries_of(Path::new(""))?;
        for folder in folders {
            let name = folder.to_string_lossy();
            if name == "additional_chat_templates" || name.contains("tokenizer") {
                names.extend(self.entries_of(&folder)?.0);
            }
        }
        names.retain(is_configuration);
        // The study has not trained these modules, so their own weights go with them.
        let mut folders = self.further_modules()?;
        while let Some(folder) = folders.pop() {
            let (files, within) = self.entries_of(&folder)?;
            names.extend(files);
            folders.extend(within.into_iter().filter(|it| !self.folder.join(it).is_symlink()));
        }
        Ok(names)
    }

    /// The files and the folders in a subfolder, without hidden ones.
    fn entries_of(&self, subfolder: &Path) -> Result<(Vec<PathBuf>, Vec<PathBuf>)> {
        let folder = self.folder.join(subfolder);
        let entries = fs::read_dir(&folder).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let entries = entries.with_context(|| format!("cannot read {}", folder.display()))?;
        let shown = || entries.iter().filter(|it| !it.file_name().to_string_lossy().starts_with('.'));
        let such_that = |is_wanted: fn(&Path) -> bool| {
            shown().filter(|it| is_wanted(&it.path())).map(|it| subfolder.join(it.file_name())).collect()
        };
        Ok((such_that(Path::is_file), such_that(Path::is_dir)))
    }

    /// The subfolders that Sentence Transformers loads after the network. A module without settings may have none.
    fn further_modules(&self) -> Result<Vec<PathBuf>> {
        let list = self.folder.join("modules.json");
        if !list.is_file() {
            return Ok(Vec::new());
        }
        let trouble = || format!("cannot read {}", list.display());
        let modules: Vec<Module> =
            serde_json::from_slice(&fs::read(&list).with_context(trouble)?).with_context(trouble)?;
        let (own, further): (Vec<_>, Vec<_>) = modules
            .into_iter()
            .map(|it| it.path)
            .partition(|it| it.components().all(|it| it == Component::CurDir));
        ensure!(
            !own.is_empty(),
            "{} keeps the network in a subfolder, so the result would load with the old weights; name that subfolder",
            list.display()
        );
        let is_within = |path: &PathBuf| {
            path.components().all(|it| matches!(it, Component::Normal(_) | Component::CurDir))
        };
        ensure!(
            further.iter().all(is_within),
            "{} names a module outside its folder; move it there",
            list.display()
        );
        Ok(further.into_iter().filter(|it| self.folder.join(it).is_dir()).collect())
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

fn header_of(weights: &Path) -> Result<Header> {
    let (mut file, mut length) = (fs::File::open(weights)?, [0; 8]);
    file.read_exact(&mut length)?;
    let (mut start, len) = (length.to_vec(), file.metadata()?.len());
    file.take(u64::from_le_bytes(length)).read_to_end(&mut start)?;
    Ok(Header::read(&mut start.as_slice(), len as usize)?)
}

/// PyTorch's names for the floating-point types of the weights in a file.
fn float_types(header: &Header) -> BTreeSet<&'static str> {
    let types =
        header.layout().tensors().iter().filter(|it| !is_pooled(&it.name)).filter_map(|it| match it.dtype {
            DType::F16 => Some("float16"),
            DType::BF16 => Some("bfloat16"),
            DType::F32 => Some("float32"),
            DType::F64 => Some("float64"),
            _ => None,
        });
    types.collect()
}

/// A configuration whose `dtype` holds weights of all these types. Transformers converts them to it as it loads them, or
/// else to the first one's type, which could round the training away.
///
/// It edits the text, because Python writes values such as `Infinity` there, which are not JSON.
fn loading_exactly(configuration: &str, types: &BTreeSet<&'static str>) -> String {
    let needed = match types.last() {
        None => return configuration.into(),
        Some(&widest) if types.len() == 1 || widest == "float64" => widest,
        Some(_) => "float32",
    };
    let is_too_narrow = |named: &str| match named {
        "float16" | "bfloat16" => named != needed,
        "float32" => needed == "float64",
        _ => false,
    };
    let mut pieces = Vec::from_iter(configuration.split('"'));
    let mut has_type = false;
    for value in 2..pieces.len() {
        if ["dtype", "torch_dtype"].contains(&pieces[value - 2]) && pieces[value - 1].trim() == ":" {
            has_type = true;
            if is_too_narrow(pieces[value]) {
                pieces[value] = needed;
            }
        }
    }
    let text = pieces.join("\"");
    match text.rsplit_once('}') {
        Some((entries, end)) if !has_type && types.len() > 1 => {
            let comma = if entries.contains(':') { "," } else { "" };
            format!("{}{comma}\n  \"dtype\": \"{needed}\"\n}}{end}", entries.trim_end())
        }
        _ => text,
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
