//! A study that goes on from an earlier release's.

use wardround_plan::Forecast;
use wardround_protocol::{AbortReason, Event};

use super::weights::WeightRecord;
use super::{Study, Versions};
use crate::audit::Audit;
use crate::import;

impl Study {
    pub(crate) fn import(old: import::Study, audit: &mut Audit) -> Self {
        let opened = old.opened_sums.eras.iter().flat_map(|era| era.weights.clone()).collect();
        let versions = Versions::import(old.versions, old.returns, old.spoiled_versions);
        let mut study = Self {
            weights: WeightRecord { opened, ..WeightRecord::default() },
            archived_before: old.archived_before,
            kept_on_nodes: old.kept_on_nodes,
            optimizer_state: old.optimizer_state,
            forecast: Forecast::with_clipping(old.clipping),
            metrics: old.metrics,
            records_counted_thousandths: old.records_counted_thousandths,
            recent_rounds_ms: old.recent_rounds_ms,
            finished: old.finished,
            pause_at_version: old.pause_at_version,
            target_reached_by: old.target_reached_by,
            last_round: old.last_round,
            opened_sums: old.opened_sums.into(),
            participation: old.sites.into(),
            rejected_sums: old.implicated.into(),
            ..Self::with_versions(old.charter, old.settings, versions)
        };
        study.encoding_record.status = old.encoding_status;
        for (site, round) in old.suspects.into_iter().filter(|_| !old.finished) {
            audit.record(Event::Excused { round, site });
        }
        if old.has_open_round {
            audit.record(Event::Aborted { round: old.last_round, reason: AbortReason::Operator });
            study.participation.count_uploads_of(old.last_round);
            study.between_rounds(audit);
        }
        study
    }
}
