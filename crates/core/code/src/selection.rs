//! Chooses which files of a data scientist's folder are the study's code.
//!
//! Every hospital gets the code, and the nodes keep it for good. So a file is taken only if it is source text, or if the
//! study file asks for it. What tools leave behind is left out, and anything else is refused, since it may hold records.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use ignore::Match;
use ignore::gitignore::{Gitignore, GitignoreBuilder};

use crate::{BadCode, Code, MAX_CODE_BYTES, MAX_FILES};

/// The patterns here and in a [`Selection`] are written as in `.gitignore`.
const LEFTOVERS: &str = ".* __pycache__/ __MACOSX/ *.py[co] *.egg-info/ node_modules/ *~ \\#*# *.bak *.orig \
    Thumbs.db desktop.ini";
/// A folder with one of these is a virtual environment, a conda environment, a cache or a trial of `wardround dev`.
const MARKS_OF_TOOLS: [&str; 4] = ["pyvenv.cfg", "conda-meta", "CACHEDIR.TAG", "made-by-dev.json"];
const SOURCES: &str = "*.py *.pyi *.pyx py.typed *.[rR] *.jl *.sh *.sql *.[ch] *.cc *.[ch]pp *.cu *.cuh *.toml \
    *.yaml *.yml *.cfg *.ini *.lock *.md *.rst requirements*.txt *config*.json README* LICEN[CS]E* NOTICE* \
    Makefile Dockerfile";
/// No path that fits in an archive lies deeper.
const MAX_DEPTH: usize = 128;

/// A folder, and the study file's patterns for it. `exclude` comes before `include`, and both before all else.
pub struct Selection<'a> {
    pub folder: &'a Path,
    pub include: &'a [String],
    pub exclude: &'a [String],
}

pub struct Selected {
    pub code: Code,
    /// The paths of the files and folders that are not in it.
    pub left_out: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum BadFolder {
    #[error("cannot read {path:?}: {error}; check `folder` under [trainer]")]
    Unreadable { path: PathBuf, error: io::Error },
    #[error("a pattern of files cannot be read: {0}")]
    Pattern(#[from] ignore::Error),
    #[error(
        "`include` under [trainer] has {0:?}, which matches no file of the code; correct it, or remove it"
    )]
    UnusedPattern(String),
    #[error(
        "{0:?} is a link or a special file; put a copy in its place, or list it in `exclude` under [trainer]"
    )]
    NotAFile(PathBuf),
    #[error("{0:?} holds a private key, and every hospital would get it; move it out of the code's folder")]
    PrivateKey(PathBuf),
    #[error(
        "{0:?} is not source code in UTF-8, and may hold records. Every hospital would get it, and the nodes would keep it \
         for good. Move it away, or list it in `exclude` under [trainer]. If the trainer needs it, list it in `include`"
    )]
    NotSource(PathBuf),
    #[error(
        "the folder {folder:?} cannot be a study's code, because {why}; check `folder` and `exclude` under [trainer]"
    )]
    Unfit { folder: PathBuf, why: BadCode },
}

struct Walk<'a> {
    root: &'a Path,
    include: Gitignore,
    exclude: Gitignore,
    leftovers: Gitignore,
    sources: Gitignore,
    /// The `.gitignore` files from the root down to the present folder. None above it counts, since a copy would lack them.
    ignored: Vec<Gitignore>,
    files: BTreeMap<String, Bytes>,
    bytes: usize,
    left_out: Vec<String>,
}

impl Selection<'_> {
    pub fn read(&self) -> Result<Selected, BadFolder> {
        let mut walk = Walk {
            root: self.folder,
            include: patterns(self.include.iter().map(String::as_str))?,
            exclude: patterns(self.exclude.iter().map(String::as_str))?,
            leftovers: patterns(LEFTOVERS.split_whitespace())?,
            sources: patterns(SOURCES.split_whitespace())?,
            ignored: Vec::new(),
            files: BTreeMap::new(),
            bytes: 0,
            left_out: Vec::new(),
        };
        walk.enter(Path::new(""))?;
        for pattern in self.include {
            let alone = patterns([pattern.as_str()])?;
            if walk.files.keys().all(|path| alone.matched_path_or_any_parents(path, false).is_none()) {
                return Err(BadFolder::UnusedPattern(pattern.clone()));
            }
        }
        let code = Code::pack(std::mem::take(&mut walk.files)).map_err(|why| walk.unfit(why))?;
        Ok(Selected { code, left_out: walk.left_out })
    }
}

impl Walk<'_> {
    /// `inside` is relative to the root.
    fn enter(&mut self, inside: &Path) -> Result<(), BadFolder> {
        if self.ignored.len() > MAX_DEPTH {
            return Err(self.unfit(BadCode::Path(inside.display().to_string())));
        }
        let folder = self.root.join(inside);
        let entries = fs::read_dir(&folder).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let mut entries = entries.map_err(unreadable(&folder))?;
        entries.sort_by_key(fs::DirEntry::file_name);
        self.ignored.push(gitignore_in(&folder)?);
        for entry in entries {
            let inside = inside.join(entry.file_name());
            let kind = entry.file_type().map_err(unreadable(&entry.path()))?;
            if self.leaves_out(&inside, entry.path().is_dir()) {
                self.left_out.push(inside.display().to_string());
            } else if kind.is_dir() {
                self.enter(&inside)?;
            } else if kind.is_file() {
                self.take(&inside)?;
            } else {
                return Err(BadFolder::NotAFile(entry.path()));
            }
        }
        self.ignored.pop();
        Ok(())
    }

    fn leaves_out(&self, inside: &Path, is_folder: bool) -> bool {
        if self.exclude.matched(inside, is_folder).is_ignore() {
            return true;
        }
        if self.include.matched(inside, is_folder).is_ignore() {
            return false;
        }
        let verdicts =
            self.ignored.iter().enumerate().rev().map(|(depth, rules)| {
                rules.matched(PathBuf::from_iter(inside.iter().skip(depth)), is_folder)
            });
        matches!({ verdicts }.find(|it| !it.is_none()), Some(Match::Ignore(_)))
            || self.leftovers.matched(inside, is_folder).is_ignore()
            || is_folder && MARKS_OF_TOOLS.iter().any(|mark| self.root.join(inside).join(mark).exists())
    }

    fn take(&mut self, inside: &Path) -> Result<(), BadFolder> {
        let (path, mut bytes) = (self.root.join(inside), Vec::new());
        let room = (MAX_CODE_BYTES - self.bytes) as u64;
        File::open(&path)
            .and_then(|it| it.take(room + 1).read_to_end(&mut bytes))
            .map_err(unreadable(&path))?;
        if has_private_key(&bytes) {
            return Err(BadFolder::PrivateKey(path));
        }
        let is_source = self.sources.matched(inside, false).is_ignore() || bytes.starts_with(b"#!");
        let is_text = str::from_utf8(&bytes).is_ok() && !bytes.contains(&0);
        if !(is_source && is_text || self.include.matched_path_or_any_parents(inside, false).is_ignore()) {
            return Err(BadFolder::NotSource(path));
        }
        self.bytes += bytes.len();
        let name = inside.to_str().ok_or_else(|| self.unfit(BadCode::Path(inside.display().to_string())))?;
        self.files.insert(name.into(), bytes.into());
        match (self.bytes > MAX_CODE_BYTES, self.files.len() > MAX_FILES) {
            (true, _) => Err(self.unfit(BadCode::TooLarge)),
            (_, true) => Err(self.unfit(BadCode::TooManyFiles)),
            _ => Ok(()),
        }
    }

    fn unfit(&self, why: BadCode) -> BadFolder {
        BadFolder::Unfit { folder: self.root.into(), why }
    }
}

fn patterns<'a>(lines: impl IntoIterator<Item = &'a str>) -> Result<Gitignore, ignore::Error> {
    let mut builder = GitignoreBuilder::new(".");
    for line in lines {
        builder.add_line(None, line)?;
    }
    builder.build()
}

fn gitignore_in(folder: &Path) -> Result<Gitignore, BadFolder> {
    let (path, mut builder) = (folder.join(".gitignore"), GitignoreBuilder::new("."));
    match path.is_file().then(|| builder.add(&path)).flatten() {
        Some(error) => Err(error.into()),
        None => Ok(builder.build()?),
    }
}

/// It finds keys in PEM form, which a kit's and the root's have.
fn has_private_key(bytes: &[u8]) -> bool {
    let text = String::from_utf8_lossy(bytes);
    let mut labels = text.split("-----BEGIN ").skip(1).filter_map(|rest| rest.split_once("-----"));
    labels.any(|(label, _)| label.contains("PRIVATE KEY"))
}

fn unreadable(path: &Path) -> impl FnOnce(io::Error) -> BadFolder {
    move |error| BadFolder::Unreadable { path: path.into(), error }
}
