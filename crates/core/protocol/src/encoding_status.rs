//! What the encoding has done to a study's updates: whom it clipped, which rounds it repeated, and how long uploads are.
//!
//! `wardround status` and the dashboard both show the sentences that are made here.

use serde::{Deserialize, Serialize};
use wardround_plan::RepeatCause;

/// How many of the latest versions count as recent.
pub const RECENT_VERSIONS: u32 = 10;

/// How the study's updates have been clipped and encoded. It holds only totals, since the coordinator never learns
/// which site was clipped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EncodingStatus {
    /// How many sites the last saved round clipped as outliers.
    pub clipped_sites: u32,
    /// How many times as long as the rest an update may be, if the study clips outliers.
    pub outlier_factor: Option<u32>,
    /// How many versions had such a site: in the whole study, and among the last [`RECENT_VERSIONS`].
    pub clipped_versions: u64,
    pub recently_clipped_versions: u32,
    /// The L2 norm to which that round clipped every update, if the charter asks for that.
    pub clip_norm: Option<f32>,
    /// How many sites say that they blurred a tensor in that round, and how many versions had such a site.
    #[serde(default)]
    pub blurred_sites: u32,
    #[serde(default)]
    pub blurred_versions: u64,
    /// The length of that round's uploads.
    pub upload: Option<UploadSize>,
    pub repeated_rounds: u64,
    pub last_repeat: Option<RepeatedRound>,
}

/// How much each site sent in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadSize {
    /// The [length of the words](crate::UploadFormat::word_bytes), without the trailer.
    pub bytes: u64,
    /// The number of averaged parameters.
    pub parameters: u64,
}

/// A round that was aborted because its encoding did not fit the updates.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RepeatedRound {
    pub round: u64,
    pub cause: RepeatCause,
}

impl EncodingStatus {
    /// Describes the clipping in words. There is nothing to say before the first saved round.
    pub fn describe_clipping(&self) -> Option<String> {
        self.upload?;
        let &Self { clipped_sites, clipped_versions, recently_clipped_versions, .. } = self;
        let rule = self.outlier_factor.map_or(String::new(), |factor| {
            format!(" An outlier is an update of over about {factor} times the rest, as outlier_factor says.")
        });
        Some(match self.clip_norm {
            Some(norm) => {
                format!("The last version scaled each update down to an L2 norm of at most {norm:.2e}.")
            }
            None if clipped_versions == 0 => "No site has been clipped.".into(),
            None => format!(
                "The last version clipped {}. So far {} had an outlier, {recently_clipped_versions} of them \
                 among the last {RECENT_VERSIONS}.{rule}",
                counted(clipped_sites.into(), "site"),
                counted(clipped_versions, "version"),
            ),
        })
    }

    /// There is nothing to say until a site has blurred.
    pub fn describe_blurring(&self) -> Option<String> {
        (self.blurred_versions > 0).then(|| {
            format!(
                "In the last version {} blurred a tensor with few values, which adds noise of mean zero to the step. So far \
                 {} had such a site.",
                counted(self.blurred_sites.into(), "site"),
                counted(self.blurred_versions, "version"),
            )
        })
    }

    pub fn describe_repeats(&self) -> Option<String> {
        let RepeatedRound { round, cause } = self.last_repeat?;
        let last = format!("Round {round} was repeated, because {cause}.");
        Some(match self.repeated_rounds {
            1 => last,
            rounds => format!("{last} So far {rounds} rounds were."),
        })
    }

    pub fn describe_uploads(&self) -> Option<String> {
        let upload = self.upload?;
        let size = match upload.bytes as f64 {
            bytes @ ..1e6 => format!("{:.0} kB", bytes / 1e3),
            bytes => format!("{:.1} MB", bytes / 1e6),
        };
        let start = format!("Each site sent {size} and a proof for the last version");
        // The size reports and the metrics are much of a small model's upload.
        Some(if upload.parameters < 10_000 {
            format!("{start}.")
        } else {
            format!(
                "{start}, which is {:.0} bits for each parameter.",
                8.0 * upload.bytes as f64 / upload.parameters as f64
            )
        })
    }
}

fn counted(count: u64, thing: &str) -> String {
    match count {
        0 => format!("no {thing}s"),
        1 => format!("1 {thing}"),
        _ => format!("{count} {thing}s"),
    }
}
