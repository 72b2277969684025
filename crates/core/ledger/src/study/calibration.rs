//! What a study has learned about the sizes of its updates.

use serde::{Deserialize, Serialize};
use wardround_plan::{Forecast, RepeatCause};
use wardround_protocol::{EncodingStatus, RECENT_VERSIONS, RepeatedRound};

use crate::{NewVersion, format::import};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Calibration {
    forecast: Forecast,
    /// The forecast for updates, which is set aside while the study's rounds have none.
    training_forecast: Option<Forecast>,
    /// This is for those who watch the study. No decision depends on it.
    status: EncodingStatus,
    /// A bit for each recent version that clipped an outlier, the newest lowest.
    recently_clipped: u32,
}

impl Calibration {
    pub fn import(old: &import::Study) -> Self {
        Self {
            forecast: Forecast::with_clipping(old.clipping),
            status: old.encoding_status,
            recently_clipped: old.recently_clipped,
            ..Self::default()
        }
    }

    pub fn forecast(&self) -> &Forecast {
        &self.forecast
    }

    pub fn status(&self) -> EncodingStatus {
        self.status
    }

    pub fn go_on_with(&mut self, forecast: Forecast) {
        self.forecast = forecast;
    }

    /// Forgets all that was learned, even if a scoring round has set it aside.
    pub fn go_back_to(&mut self, forecast: Forecast) {
        self.forecast = forecast;
        self.training_forecast = None;
    }

    /// Lets the bound on outliers be learned again, although a sum on this model has clipped a site.
    pub fn free_bound(&mut self) {
        self.forecast.plan.clipping.is_fixed = false;
    }

    /// Keeps only the clipping. The rest takes a few bytes for each piece, and a round can learn it again.
    pub fn forget_sizes(&mut self) {
        for forecast in [&mut self.forecast].into_iter().chain(&mut self.training_forecast) {
            *forecast = Forecast::with_clipping(forecast.plan.clipping);
        }
    }

    /// Puts the forecast in place that a round of this kind needs.
    pub fn prepare_round(&mut self, is_scoring: bool) {
        if is_scoring {
            self.training_forecast.get_or_insert_with(|| std::mem::take(&mut self.forecast));
        } else if let Some(set_aside) = self.training_forecast.take() {
            self.forecast = set_aside;
        }
    }

    pub fn note_saved(
        &mut self,
        &NewVersion { clipped_sites, blurred_sites, clip_norm, upload, .. }: &NewVersion,
    ) {
        let has_clipped = clipped_sites > 0;
        self.recently_clipped = (2 * self.recently_clipped + u32::from(has_clipped)) % (1 << RECENT_VERSIONS);
        self.status = EncodingStatus {
            clipped_sites,
            clipped_versions: self.status.clipped_versions + u64::from(has_clipped),
            recently_clipped_versions: self.recently_clipped.count_ones(),
            clip_norm,
            blurred_sites,
            blurred_versions: self.status.blurred_versions + u64::from(blurred_sites > 0),
            upload: Some(upload),
            ..self.status
        };
    }

    pub fn note_repeated(&mut self, round: u64, cause: RepeatCause) {
        self.status.repeated_rounds += 1;
        self.status.last_repeat = Some(RepeatedRound { round, cause });
    }
}
