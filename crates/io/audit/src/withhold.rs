//! The audit log as a site may read it: the lines about its own studies, and only the hashes of the others.
//!
//! The hashes are the Merkle tree's leaves, so the site can still check every checkpoint, and so every line it is shown.
//! Each line's [salt](wardround_protocol::Line::salt) keeps the site from finding the line by hashing guesses.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_merkle::Hash;
use wardround_protocol::Members;

use crate::readers::{Heading, Readers};

/// What one site may see, or one lead.
pub struct SiteView {
    /// It is `None` for a lead, who may have the name of a site.
    pub site: Option<Name>,
    /// The studies whose charters admit the site, each with its members.
    pub studies: BTreeMap<Name, Members>,
}

/// Stands in an export for a line that its reader may not see.
#[derive(Serialize, Deserialize)]
#[serde(tag = "kind", rename = "withheld")]
pub(crate) struct Withheld {
    pub seq: u64,
    pub leaf: Hash,
    /// The site that the line convicts. A conviction in one study also ends what that site owes in the others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub convicted: Option<Name>,
}

impl SiteView {
    /// `page` is whole lines of the log. The result has one line for each.
    pub fn of(&self, page: &[u8]) -> io::Result<Vec<u8>> {
        let mut shown = Vec::with_capacity(page.len());
        for text in page.split(|&byte| byte == b'\n').filter(|text| !text.is_empty()) {
            let Heading { seq, readers, convicted } = Heading::of(text)?;
            if self.is_among(&readers) {
                shown.extend_from_slice(text);
            } else {
                let convicted = convicted.filter(|site| self.shares_a_study_with(site));
                serde_json::to_writer(&mut shown, &Withheld { seq, leaf: Hash::of_leaf(text), convicted })?;
            }
            shown.push(b'\n');
        }
        Ok(shown)
    }

    fn is_among(&self, readers: &Readers) -> bool {
        match readers {
            Readers::SitesOf(study) => self.studies.contains_key(study),
            Readers::PeersOf(site) => self.shares_a_study_with(site),
            Readers::Site(site) => Some(site) == self.site.as_ref(),
            Readers::EverySite => true,
            Readers::NoSite => false,
        }
    }

    fn shares_a_study_with(&self, site: &Name) -> bool {
        Some(site) == self.site.as_ref() || self.studies.values().any(|members| members.has_site(site))
    }
}

#[cfg(test)]
mod tests {
    use wardround_protocol::release::formats;
    use wardround_samples::Samples;

    use super::*;

    /// Compares the line that stands for a withheld one with the stored samples of each release.
    #[test]
    fn samples() {
        let mut samples = Samples::new("withheld-lines", 0..=formats().newest);
        samples.json::<Withheld>("Withheld").check();
    }
}
