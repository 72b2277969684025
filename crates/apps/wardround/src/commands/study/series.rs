//! The option `--run`, which takes one study out of the charter or the study file of a series.

use std::path::Path;

use anyhow::{Context, Result, bail};
use wardround_identity::Signed;
use wardround_program::files;
use wardround_protocol::{Charter, StudyFile};

/// Picks one run of a series.
#[derive(clap::Args, Clone, Copy)]
pub struct Run {
    /// Which run, from 1, if the study file has `runs`
    #[arg(long, value_name = "N")]
    run: Option<u32>,
}

impl Run {
    pub fn is_given(self) -> bool {
        self.run.is_some()
    }

    pub fn charter(self, path: &Path) -> Result<Signed<Charter>> {
        let Signed::<Charter> { body, signature } =
            files::read_json(path, "a charter from `wardround study sign`")?;
        let body = match (&body.series, self.run) {
            _ if body.revision.is_some() => Some(body),
            (None, None) => Some(body),
            (None, Some(_)) => bail!("{} is for one study, and no series; leave out --run", path.display()),
            (Some(_), run) => run.and_then(|run| body.of_run(run)),
        };
        let body = body.with_context(|| {
            format!("{} is for a series; choose one of its runs with --run N", path.display())
        })?;
        Ok(Signed { body, signature })
    }

    pub fn file(self, path: &Path) -> Result<StudyFile> {
        self.pick(StudyFile::load(path)?, path)
    }

    /// The same for a file that has been loaded from `path` already.
    pub fn pick(self, file: StudyFile, path: &Path) -> Result<StudyFile> {
        match (file.runs, self.run) {
            (None, None) => Ok(file),
            (Some(runs), Some(run)) if (1..=runs).contains(&run) => Ok(file.of_run(run)?),
            (Some(runs), _) => {
                bail!("{} is a series; choose a run from 1 to {runs} with --run N", path.display())
            }
            (None, Some(_)) => bail!("{} has no `runs`; leave out --run", path.display()),
        }
    }
}
