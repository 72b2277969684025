//! Which of a site's local tensors go with a version. They never leave the site, so the cluster can only say which a site
//! ought to have.

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name};

/// Where the local tensors come from that a study's sites begin with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LocalFrom {
    /// From the first model, which must then be no trained version of a study with local tensors.
    Unstated,
    /// From the first model, whatever that is.
    FirstModel,
    /// Each site has its own, from the version of the first of these studies that the first model is. A site that has
    /// none there has those with which that study began, from the second, and so on.
    Studies {
        studies: Vec<Name>,
        /// It is needed only if several versions have the first model's values.
        version: Option<u64>,
    },
}

/// What a site hears of its own local tensors with each invitation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptVersions {
    /// The versions whose local tensors it may need again. It is `None` as long as no version has been deleted.
    pub only: Option<Vec<u64>>,
    /// The deleted versions that a backup has listed.
    pub in_backups: Vec<u64>,
    pub best: Option<u64>,
    /// The last version that counted the site, among those that the round's model was trained from. The site stored local
    /// tensors for it, so one that has only older ones has lost them. In a study without local tensors, the study may since
    /// have gone back over this version.
    pub last_counted: Option<StudyVersion>,
    /// The same for the best version, which the site may have to score for its vote.
    pub last_counted_for_best: Option<StudyVersion>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StudyVersion {
    pub study: Name,
    pub version: u64,
}

/// A version that is a copy of an earlier one. It undoes the training between the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Return {
    pub version: u64,
    pub from_version: u64,
}

/// A version of an earlier study, whose local tensors a site has until it has trained its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub study: Name,
    /// The digest of that study's charter.
    pub charter: Digest,
    pub version: u64,
    /// Each time that it went back before that version, oldest first.
    pub returns: Vec<Return>,
}

impl KeptVersions {
    /// The number of `last_counted`, unless that is a version of a study before this one.
    pub fn last_counted_in(&self, study: &Name) -> Option<u64> {
        self.last_counted.as_ref().filter(|it| it.study == *study).map(|it| it.version)
    }
}

impl LocalFrom {
    pub fn studies(&self) -> &[Name] {
        match self {
            Self::Unstated | Self::FirstModel => &[],
            Self::Studies { studies, .. } => studies,
        }
    }
}

/// Whether `version` is, or was trained from, `ancestor`. A return undoes the training that it goes back over.
pub fn descends_from(mut version: u64, ancestor: u64, returns: &[Return]) -> bool {
    for back in returns.iter().rev() {
        if (ancestor..=version).contains(&back.version) {
            version = back.from_version;
        }
    }
    ancestor <= version
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_descends_from_no_training_that_a_return_has_undone() {
        let returns =
            [(4, 1), (7, 5), (9, 3)].map(|(version, from_version)| Return { version, from_version });
        let ancestors = |version| Vec::from_iter((1..12).filter(|&it| descends_from(version, it, &returns)));
        assert_eq!(ancestors(3), [1, 2, 3]);
        assert_eq!(ancestors(4), [1]);
        assert_eq!(ancestors(6), [1, 5, 6]);
        assert_eq!(ancestors(8), [1, 5, 8]);
        assert_eq!(ancestors(10), [1, 2, 3, 10]);
    }
}
