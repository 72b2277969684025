//! The mandates that a hospital has approved, and what their leads have used of them.
//!
//! Each lead has a file in the kit. It outlasts a withdrawal and a new mandate, so that neither gives her anything back. A
//! study is written there before it is approved, so no crash lets one run that is not counted.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wardround_identity::{Approvals, Digest, Name, Time, give_to_owner_of, open_in_kit};
use wardround_program::files::{NewFile, read_json};
use wardround_protocol::{Charter, Claims, Mandate, TrainerTerms};

/// One lead's file. While this value lives, no other process changes any lead's.
pub struct LeadFile {
    kit: PathBuf,
    path: PathBuf,
    pub record: Record,
    _lock: File,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    /// It is `None` once the hospital has withdrawn its approval.
    pub mandate: Option<Mandate>,
    /// The hospital's own budget to which the studies are charged too, if they add noise.
    pub data_set: Option<Name>,
    pub claims: Claims,
    studies: BTreeMap<Name, Study>,
    /// The code that a person has approved for this lead.
    reviewed: Vec<Code>,
}

#[derive(Default, Serialize, Deserialize)]
struct Study {
    /// The digests of the lead's charters that the hospital has taken.
    terms: Vec<Digest>,
    code: Vec<Code>,
}

/// A trainer, and the name of the records that it gets.
type Code = (TrainerTerms, Name);

#[derive(Serialize, Deserialize)]
pub(crate) struct Stored<R> {
    record: R,
    hash: Digest,
}

pub const FILE_PREFIX: &str = "mandate-";
const FILE_SUFFIX: &str = ".json";
const LOCK: &str = "mandates.lock";

impl Record {
    /// It is empty if the hospital has never approved a mandate of this lead.
    pub fn read(kit: &Path, lead: &Name) -> Result<Self> {
        let path = Self::path(kit, lead);
        if !path.try_exists()? {
            return Ok(Self::default());
        }
        let read = || {
            let Stored::<Self> { record, hash } = read_json(&path, "the record of a mandate")?;
            ensure!(hash == record.hash(), "{} is damaged", path.display());
            Ok(record)
        };
        read().context(
            "cannot tell what the lead has used. Put a copy of that file back. Or move it away and approve the mandate \
             again, and then only the nodes count her earlier studies",
        )
    }

    /// The leads of whom the kit has a record.
    pub fn leads(kit: &Path) -> Vec<Name> {
        let lead = |file: fs::DirEntry| {
            file.file_name().to_str()?.strip_prefix(FILE_PREFIX)?.strip_suffix(FILE_SUFFIX)?.parse().ok()
        };
        fs::read_dir(kit).into_iter().flatten().flatten().filter_map(lead).collect()
    }

    /// The lead's claims with this charter among them, if the mandate that the hospital has approved covers them all. The
    /// caller has verified the charter.
    pub fn claims_with(&self, charter: &Charter, now: Time) -> Result<Claims> {
        let delegation = charter.delegation.as_ref().context("the root has signed this charter")?;
        let (mandate, lead) = (&delegation.mandate.body, &delegation.lead.body);
        ensure!(
            self.mandate.as_ref() == Some(mandate),
            "{0} has signed this under a mandate that this hospital has not approved. Read that with `wardround approve \
             --mandate {0} --digest {1} --show`, and approve it without --show",
            mandate.lead,
            mandate.digest()
        );
        mandate.check_in_force(now)?;
        ensure!(now <= lead.not_after, "the membership of {} ended at {}", lead.name, lead.not_after);
        Ok(self.claims.with(charter, mandate)?)
    }

    /// Whether a person has approved this charter's code, command and packages for these records.
    pub fn has_reviewed(&self, charter: &Charter) -> bool {
        code_of(charter).is_some_and(|code| self.reviewed.contains(&code))
    }

    /// The digests of the lead's charters that the hospital has taken under this study's name.
    pub fn terms_of(&self, study: &Name) -> Option<&[Digest]> {
        self.studies.get(study).map(|study| &study.terms[..])
    }

    pub fn path(kit: &Path, lead: &Name) -> PathBuf {
        kit.join(format!("{FILE_PREFIX}{lead}{FILE_SUFFIX}"))
    }

    fn hash(&self) -> Digest {
        Digest::of_value("wardround mandate record v1", self)
    }
}

impl LeadFile {
    pub fn lock(kit: &Path, lead: &Name) -> Result<Self> {
        let _lock = lock(kit)?;
        Ok(Self { kit: kit.into(), path: Record::path(kit, lead), record: Record::read(kit, lead)?, _lock })
    }

    /// Approves a mandate in the place of the lead's earlier one. The caller has checked the root's signature.
    pub fn approve(&mut self, mandate: Mandate, data_set: Option<Name>) -> Result<()> {
        (self.record.mandate, self.record.data_set) = (Some(mandate), data_set);
        self.save()
    }

    /// Counts a charter that is about to be approved. A person's approval also covers its code in later studies.
    pub fn take(&mut self, charter: &Charter, is_by_a_person: bool) -> Result<()> {
        self.record.claims = self.record.claims_with(charter, Time::now())?;
        let study = self.record.studies.entry(charter.name.clone()).or_default();
        add_once(&mut study.terms, Some(charter.terms_digest()));
        add_once(&mut study.code, code_of(charter));
        add_once(&mut self.record.reviewed, code_of(charter).filter(|_| is_by_a_person));
        self.save()
    }

    fn save(&self) -> Result<()> {
        // Root may be running this, and must not write through a link of the kit's owner.
        ensure!(!self.path.is_symlink(), "{} is a link; remove that", self.path.display());
        let mut file = NewFile::secret(&self.path)?;
        give_to_owner_of(&self.kit, file.as_file())?;
        file.append(&serde_json::to_vec(&Stored { record: &self.record, hash: self.record.hash() })?)?;
        file.finish()
    }
}

/// Withdraws from the lead of this name and all her studies, or else from one study of a lead's. The code of such a study
/// then needs a new approval, or its lead could start it again under another name. It returns the names that it has ended.
pub fn withdraw(kit: &Path, name: &Name) -> Result<Vec<Name>> {
    let mut ended = Vec::new();
    for lead in Record::leads(kit).into_iter().filter(|lead| name.as_str().starts_with(lead.as_str())) {
        let mut file = LeadFile::lock(kit, &lead)?;
        let Record { mandate, studies, reviewed, .. } = &mut file.record;
        let left = Vec::from_iter(studies.keys().filter(|it| lead == *name || *it == name).cloned());
        reviewed.retain(|code| left.iter().all(|study| !studies[study].code.contains(code)));
        ended.extend(mandate.take_if(|_| lead == *name).map(|it| it.lead));
        // The approvals go first, since they can be removed on a full disk too.
        for study in left {
            if let Some(approval) = Approvals::in_kit(kit).get(&study).ok().flatten() {
                approval.end()?;
                ended.push(study);
            }
        }
        file.save()?;
    }
    Ok(ended)
}

fn lock(kit: &Path) -> Result<File> {
    let path = kit.join(LOCK);
    let file = open_in_kit(&path, File::options().write(true)).and_then(|file| file.lock().map(|()| file));
    file.with_context(|| format!("cannot write {}; a kit with a mandate must be writable", path.display()))
}

fn code_of(charter: &Charter) -> Option<Code> {
    charter.trainer.as_deref().cloned().zip(charter.data.clone())
}

fn add_once<T: PartialEq>(list: &mut Vec<T>, item: Option<T>) {
    let new = item.filter(|item| !list.contains(item));
    list.extend(new);
}
