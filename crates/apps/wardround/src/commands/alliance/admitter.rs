//! Signs sites' admissions, and keeps a record of each in the root's folder.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Once;

use anyhow::{Context, Result};
use wardround_identity::{Admission, Membership, Name, PublicKey, Role, Root, Signed, Terms};
use wardround_program::files;

use super::Grant;

pub struct Admitter {
    root: Root,
    folder: PathBuf,
    terms: Terms,
    warning: Once,
}

/// A site whose key has been checked, against its request or against an earlier membership.
pub struct Site {
    pub name: Name,
    pub key: PublicKey,
    pub region: Option<Name>,
}

impl Admitter {
    pub fn new(grant: &Grant) -> Result<Self> {
        Ok(Self {
            root: grant.root()?,
            folder: grant.root.clone(),
            terms: grant.terms(),
            warning: Once::new(),
        })
    }

    pub fn admit(&self, Site { name, key, region }: Site, out: &Path) -> Result<Membership> {
        let record = self.record_path(&name);
        let admission = Admission::of_key(&self.root, name, key, &Terms { region, ..self.terms.clone() });
        files::write_json(out, &admission)?;
        // The root's folder may be on a read-only medium.
        if let Err(error) = files::write_json(&record, admission.certificate.membership()) {
            self.warning.call_once(|| {
                tracing::warn!(
                    "{error:#}; to admit a site again from the same request, give its region again"
                );
            });
        }
        Ok(admission.certificate.membership().body.clone())
    }

    /// Writes `NAME.admission` for each site.
    pub fn admit_into(&self, sites: Vec<Site>, folder: &Path) -> Result<Vec<Membership>> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make the folder {}", folder.display()))?;
        let admit = |site: Site| {
            let out = folder.join(format!("{}.admission", site.name));
            self.admit(site, &out)
        };
        sites.into_iter().map(admit).collect()
    }

    /// The membership that this root last gave the site, if it has a record.
    pub fn record_of(&self, site: &Name) -> Result<Option<Membership>> {
        let path = self.record_path(site);
        if !path.exists() {
            return Ok(None);
        }
        Ok(self.own_membership(site, &files::read_json(&path, "a membership")?))
    }

    /// The regions in this root's records, apart from those of the sites that are `admitted_anew`.
    pub fn regions(&self, admitted_anew: impl Fn(&Name) -> bool) -> Result<BTreeSet<Name>> {
        let mut regions = BTreeSet::new();
        for entry in fs::read_dir(&self.folder)? {
            let file = entry?.file_name();
            let site = file
                .to_str()
                .and_then(|it| it.strip_prefix("admitted-")?.strip_suffix(".json")?.parse().ok());
            if let Some(site) = site.filter(|site| !admitted_anew(site)) {
                regions.extend(self.record_of(&site)?.and_then(|member| member.region));
            }
        }
        Ok(regions)
    }

    /// The membership, if this root gave it to this site.
    pub fn own_membership(&self, site: &Name, signed: &Signed<Membership>) -> Option<Membership> {
        let member = signed.verify(&self.root.public()).ok()?;
        (member.name == *site && member.role == Role::Site).then(|| member.clone())
    }

    fn record_path(&self, site: &Name) -> PathBuf {
        self.folder.join(format!("admitted-{site}.json"))
    }
}
