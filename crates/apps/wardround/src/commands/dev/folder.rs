//! The folder that `dev` works in. A new run replaces the cluster of the last one.
//!
//! The folder may hold the user's own files under any name, so `dev` deletes only the files that it has recorded as its
//! own. Before a run it records the paths that it will use, and after the run each file that it left there.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_local::Plan;
use wardround_program::files;
use wardround_protocol::Charter;

use super::own_files::is_wardrounds;

/// A folder that holds no cluster yet. No other `dev` can claim it until this is dropped.
pub struct Folder {
    path: PathBuf,
    studies: Vec<Name>,
    _lock: File,
}

const RECORD: &str = "made-by-dev.json";

/// All paths are relative to the folder.
#[derive(Default, Serialize, Deserialize)]
struct Record {
    /// The places of the last run's kits, nodes' data, sites' states and logs.
    cluster: BTreeSet<PathBuf>,
    /// The results as they were written, and the run's own files in those places when it ended, with the times of their
    /// last changes. A killed run lists none of the latter.
    files: BTreeMap<PathBuf, SystemTime>,
    /// The places of all runs' models and histories. They stay until a study of the same name replaces them.
    results: BTreeSet<PathBuf>,
    /// The studies whose last run finished. The user may since have moved any of its results away.
    #[serde(default)]
    finished: BTreeSet<Name>,
    /// The histories that this run has begun to write.
    #[serde(default)]
    histories: BTreeSet<PathBuf>,
}

impl Folder {
    /// Makes room for a run of these studies. It changes nothing if a file of the user's is in the way, or one of
    /// the `originals`, which are the Hugging Face folders that the run reads at its end.
    pub fn claim(path: &Path, plan: &Plan, charters: &[&Charter], originals: &[PathBuf]) -> Result<Self> {
        let lock = fs::create_dir_all(path).and_then(|()| File::open(path));
        let lock = lock.with_context(|| format!("cannot use the folder {}", path.display()))?;
        if lock.try_lock().is_err() {
            bail!(
                "another `wardround dev` is running in {}; stop it, or choose another --dir",
                path.display()
            );
        }
        let last = Record::read(&path.join(RECORD))?;
        let studies = Vec::from_iter(charters.iter().map(|charter| &charter.name));
        let (cluster, mut results) = (places_of(plan, &studies), Vec::new());
        for (charter, kind) in charters.iter().flat_map(|charter| [(charter, ""), (charter, EARLIER)]) {
            results.extend(results_of(&charter.name, kind));
            // Until a study has a rule for its best version, these names are the user's to use.
            let best = best_of(&charter.name, kind).into_iter();
            results.extend(best.filter(|name| charter.best.is_some() || last.results.contains(name)));
        }
        let is_foreign = |name: &&PathBuf| {
            let is_ours = last.cluster.contains(*name) || last.results.contains(*name);
            !is_ours && path.join(name).symlink_metadata().is_ok()
        };
        if let Some(name) = cluster.iter().chain(&results).find(is_foreign) {
            bail!(
                "{} was not made by `wardround dev`, and may be part of an earlier cluster; move it away, or choose \
                 another --dir",
                path.join(name).display()
            );
        }
        for original in originals.iter().filter_map(|original| original.canonicalize().ok()) {
            let holds_it =
                |result: &PathBuf| path.join(result).canonicalize().is_ok_and(|it| original.starts_with(it));
            ensure!(
                !results.iter().any(holds_it),
                "the first model {} is a result that this run would replace; copy its folder elsewhere, and name the copy",
                original.display()
            );
        }
        last.delete_or_set_aside(path, &Vec::from_iter(last.cluster.iter().cloned()), &results)
            .context("cannot remove the last run's cluster")?;
        let Record { mut files, results: mut all_results, finished, .. } = last;
        files.retain(|name, _| all_results.iter().any(|result| name.starts_with(result)));
        all_results.extend(results);
        let record = Record {
            cluster: cluster.into_iter().collect(),
            files,
            results: all_results,
            finished,
            histories: BTreeSet::new(),
        };
        files::write_json(&path.join(RECORD), &record)?;
        let studies = studies.iter().map(|&study| study.clone()).collect();
        Ok(Self { path: path.into(), studies, _lock: lock })
    }

    /// Records the files that this run leaves, so that the next may delete them. Call it when its processes have ended.
    pub fn release(self) -> Result<()> {
        Record::change(&self.path, |record| {
            let mut left = BTreeMap::new();
            for place in &record.cluster {
                list_files(&self.path, place, &mut left)?;
            }
            left.retain(|name, _| is_wardrounds(&self.path, &self.studies, name));
            record.files.append(&mut left);
            // A history grows until its run ends, however that ends.
            for history in std::mem::take(&mut record.histories) {
                list_files(&self.path, &history, &mut record.files)?;
            }
            Ok(())
        })
    }
}

/// Returns the places for a study's last version, its history and its Hugging Face folder, and then the file and the folder
/// for its best version. Those of the last finished run get other names,
/// so that a run which fails neither loses the old model nor leaves it beside the new history.
pub fn make_room_for_results(folder: &Path, study: &Name) -> Result<([PathBuf; 3], [PathBuf; 2])> {
    // This is recorded first, so that a run which is killed here does not leave the next one renaming nothing over them.
    let has_finished = Record::change(folder, |record| Ok(record.finished.remove(study)))?;
    Record::change(folder, |record| {
        let [new, earlier] = ["", EARLIER].map(|kind| {
            let names = results_of(study, kind).into_iter().chain(best_of(study, kind));
            Vec::from_iter(names.filter(|name| record.results.contains(name)))
        });
        let [_, history, _] = results_of(study, "");
        // A run that failed leaves only its history. Earlier releases did not record whether it had finished.
        if has_finished || new.iter().any(|result| *result != history && folder.join(result).exists()) {
            record.delete_or_set_aside(folder, &earlier, &[]).context("cannot remove the earlier results")?;
            for (from, to) in new.iter().zip(&earlier) {
                record
                    .rename(folder, from, to)
                    .with_context(|| format!("cannot rename {}", from.display()))?;
            }
        }
        record.histories.insert(history);
        Ok(())
    })?;
    let in_folder = |name| folder.join(name);
    Ok((results_of(study, "").map(in_folder), best_of(study, "").map(in_folder)))
}

/// Records a model or a Hugging Face folder that has just been written for a finished study, so that later runs keep it
/// as the earlier result, and then delete it. Whatever is added or changed afterwards is the user's.
pub fn note_result(folder: &Path, study: &Name, result: &Path) -> Result<()> {
    Record::change(folder, |record| {
        record.finished.insert(study.clone());
        Ok(list_files(folder, result.strip_prefix(folder)?, &mut record.files)?)
    })
}

const EARLIER: &str = ".earlier";

fn best_of(study: &Name, kind: &str) -> [PathBuf; 2] {
    ["safetensors", "pretrained"].map(|extension| format!("{study}{kind}.best.{extension}").into())
}

fn results_of(study: &Name, kind: &str) -> [PathBuf; 3] {
    ["safetensors", "history.jsonl", "pretrained"]
        .map(|extension| format!("{study}{kind}.{extension}").into())
}

/// All that a run makes apart from its results. That includes the state folders of sites that are started by hand.
fn places_of(plan: &Plan, studies: &[&Name]) -> Vec<PathBuf> {
    let fixed = ["root", "operator", "auditor", "reader", "charter.json", "cluster.json"].map(String::from);
    let nodes = (1..=plan.replicas + plan.aggregators)
        .flat_map(|id| [format!("node-{id}"), format!("replica-{id}"), format!("replica-{id}.log")]);
    let sites = (0..plan.site_regions.len())
        .flat_map(|site| [format!("site-{site}"), format!("site-{site}.log"), format!("state-{site}")]);
    let later_studies = studies.iter().skip(1).map(|study| format!("studies/{study}"));
    fixed.into_iter().chain(nodes).chain(sites).chain(later_studies).map(PathBuf::from).collect()
}

impl Record {
    fn read(path: &Path) -> Result<Self> {
        if path.exists() {
            files::read_json(path, "a record that `wardround dev` made")
        } else {
            Ok(Self::default())
        }
    }

    /// The trials of a run share one task, so nothing comes between the reading and the writing.
    fn change<T>(folder: &Path, change: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let mut record = Self::read(&folder.join(RECORD))?;
        let outcome = change(&mut record)?;
        files::write_json(&folder.join(RECORD), &record)?;
        Ok(outcome)
    }

    /// Renames a result, if it is there, with its files' records.
    fn rename(&mut self, folder: &Path, from: &Path, to: &Path) -> io::Result<()> {
        self.files.retain(|name, _| !name.starts_with(to));
        let renamed = |(name, changed): (PathBuf, SystemTime)| match name.strip_prefix(from) {
            Ok(inside) => (to.iter().chain(inside).collect(), changed),
            Err(_) => (name, changed),
        };
        self.files = std::mem::take(&mut self.files).into_iter().map(renamed).collect();
        if folder.join(from).exists() { fs::rename(folder.join(from), folder.join(to)) } else { Ok(()) }
    }

    /// Deletes the recorded files in these `places`. Whatever else has come to lie in them, or in those of the coming
    /// `results`, is moved to a new folder.
    fn delete_or_set_aside(&self, folder: &Path, places: &[PathBuf], results: &[PathBuf]) -> io::Result<()> {
        let numbered = (1..).map(|number| folder.join(format!("set-aside-{number}")));
        let aside = { numbered }.find(|path| !path.exists()).expect("the numbers do not end");
        let set_aside = |place: &Path| {
            let to = aside.join(place);
            fs::create_dir_all(to.parent().unwrap_or(&aside))?;
            fs::rename(folder.join(place), to)
        };
        for place in places {
            if !self.delete_recorded(folder, place)? {
                set_aside(place)?;
            }
        }
        for result in results {
            if metadata_of(&folder.join(result))?.is_some() && !self.is_recorded(folder, result)? {
                set_aside(result)?;
            }
        }
        if aside.exists() {
            eprintln!("Files that the last run did not record as its own are now in {}", aside.display());
        }
        Ok(())
    }

    /// Whether this is a recorded file, or a folder that is not empty and has only such files.
    fn is_recorded(&self, folder: &Path, name: &Path) -> io::Result<bool> {
        let metadata = folder.join(name).symlink_metadata()?;
        if !metadata.is_dir() {
            return Ok(self.files.get(name) == Some(&metadata.modified()?));
        }
        let entries = fs::read_dir(folder.join(name))?;
        let recorded = entries.map(|entry| self.is_recorded(folder, &name.join(entry?.file_name())));
        let recorded = recorded.collect::<io::Result<Vec<_>>>()?;
        Ok(!recorded.is_empty() && !recorded.contains(&false))
    }

    /// Returns whether nothing is left at `name`. It follows no symbolic link.
    fn delete_recorded(&self, folder: &Path, name: &Path) -> io::Result<bool> {
        let path = folder.join(name);
        let Some(metadata) = metadata_of(&path)? else { return Ok(true) };
        if !metadata.is_dir() {
            let is_recorded = self.files.get(name) == Some(&metadata.modified()?);
            return if is_recorded { fs::remove_file(path).map(|()| true) } else { Ok(false) };
        }
        let mut is_empty = true;
        for entry in fs::read_dir(&path)? {
            is_empty &= self.delete_recorded(folder, &name.join(entry?.file_name()))?;
        }
        if is_empty { fs::remove_dir(path).map(|()| true) } else { Ok(false) }
    }
}

fn list_files(folder: &Path, name: &Path, files: &mut BTreeMap<PathBuf, SystemTime>) -> io::Result<()> {
    let path = folder.join(name);
    match metadata_of(&path)? {
        Some(metadata) if metadata.is_dir() => {
            for entry in fs::read_dir(path)? {
                list_files(folder, &name.join(entry?.file_name()), files)?;
            }
        }
        Some(metadata) if name.to_str().is_some() => _ = files.insert(name.into(), metadata.modified()?),
        _ => {}
    }
    Ok(())
}

fn metadata_of(path: &Path) -> io::Result<Option<fs::Metadata>> {
    match path.symlink_metadata() {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        found => found.map(Some),
    }
}
