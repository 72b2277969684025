//! The signed code that a hospital has approved, in a folder of its kit. No trainer can reach it there.
//!
//! An approval has only the digests of charters. So this folder has each approved charter that names code, under that
//! digest, and the code's archive. Both are checked against their digests whenever they are read.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use wardround_identity::{Approval, Approvals, Digest, give_to_owner_of};
use wardround_program::files::{NewFile, read_json};
use wardround_protocol::code::Code;
use wardround_protocol::{Charter, StartFailure};

pub struct ApprovedCode {
    kit: PathBuf,
    folder: PathBuf,
}

/// While this is held, nothing is removed from the folder.
pub struct Kept {
    _lock: File,
}

/// A copy of the charter with code that was approved last. It outlasts its approval, so that later code can be compared with it.
const LAST: &str = "last.json";

impl ApprovedCode {
    pub const FOLDER: &str = "signed-code";

    pub fn in_kit(kit: &Path) -> Self {
        Self { kit: kit.into(), folder: kit.join(Self::FOLDER) }
    }

    /// Stores the code of these charters, which are one study's or the runs of a series. Hold the result until they are approved.
    pub fn keep(&self, charters: &[&Charter], code: &Code) -> Result<Kept> {
        let open = || {
            let is_new = fs::create_dir(&self.folder).is_ok();
            let folder = File::open(&self.folder)?;
            if is_new {
                give_to_owner_of(&self.kit, &folder)?;
            }
            folder.lock().map(|()| folder)
        };
        let _lock = open().with_context(|| format!("cannot write {}", self.folder.display()))?;
        self.write(&format!("{}.tar", code.digest()), code.archive())?;
        for charter in charters {
            self.write(&format!("{}.json", charter.terms_digest()), &serde_json::to_vec(charter)?)?;
        }
        self.write(LAST, &serde_json::to_vec(charters[0])?)?;
        Ok(Kept { _lock })
    }

    /// The charter of this study that was approved last, if that names code.
    pub fn charter_of(&self, approval: &Approval) -> Result<Option<Charter>> {
        let Some(&terms) = approval.terms.last() else { return Ok(None) };
        let read = self.charter(terms).with_context(|| approve_again(approval.study.as_str(), terms));
        read.context(StartFailure::ChangedCode)
    }

    pub fn code_of(&self, charter: &Charter) -> Result<Code> {
        let digest = charter.code().context("the charter names no code")?;
        let path = self.folder.join(format!("{digest}.tar"));
        let read = || Ok(Code::read_signed(fs::read(&path)?.into(), digest)?);
        Result::<Code>::with_context(read(), || format!("{} is not the approved code", path.display()))
            .with_context(|| approve_again(charter.name.as_str(), charter.terms_digest()))
            .context(StartFailure::ChangedCode)
    }

    /// The charter whose code a hospital would compare this one's with: its own study's last, or else the last of any study.
    pub fn approved_before(&self, charter: &Charter) -> Option<Charter> {
        let approval = Approvals::in_kit(&self.kit).get(&charter.name).ok().flatten();
        let own = approval.filter(|it| it.charter == charter.digest()).map(|it| it.terms).unwrap_or_default();
        let own = own.into_iter().rev().filter_map(|terms| self.charter(terms).ok()?);
        own.chain(self.last()).find(|it| it.terms_digest() != charter.terms_digest())
    }

    /// Removes what no approval needs any more.
    pub fn tidy(&self) -> Result<()> {
        let folder = match File::open(&self.folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            folder => folder?,
        };
        folder.lock()?;
        let approvals = Approvals::in_kit(&self.kit);
        let mut needed = BTreeSet::from_iter(self.last().and_then(|it| it.code()));
        for study in approvals.studies()? {
            for terms in approvals.get(&study)?.map(|it| it.terms).unwrap_or_default() {
                needed.insert(terms);
                needed.extend(self.charter(terms)?.and_then(|it| it.code()));
            }
        }
        for entry in fs::read_dir(&self.folder)? {
            let path = entry?.path();
            let digest = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            if digest.is_some_and(|digest| !needed.contains(&digest)) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    fn last(&self) -> Option<Charter> {
        read_json(&self.folder.join(LAST), "a charter").ok()
    }

    fn charter(&self, terms: Digest) -> Result<Option<Charter>> {
        let path = self.folder.join(format!("{terms}.json"));
        if !path.try_exists()? {
            return Ok(None);
        }
        let charter: Charter = read_json(&path, "a charter")?;
        ensure!(charter.terms_digest() == terms, "{} is not the approved charter", path.display());
        Ok(Some(charter))
    }

    fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let path = self.folder.join(name);
        // Root may be running this, and must not write through a link of the kit's owner.
        ensure!(
            !path.is_symlink() && !self.folder.is_symlink(),
            "{} is behind a link; remove that",
            path.display()
        );
        let mut file = NewFile::secret(&path)?;
        give_to_owner_of(&self.kit, file.as_file())?;
        file.append(bytes)?;
        file.finish()
    }
}

fn approve_again(study: &str, terms: Digest) -> String {
    format!("fetch the code again with `wardround approve --study {study} --digest {terms}`")
}
