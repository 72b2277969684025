//! What the leader works out to open an inquest, while it still has the round's opened seeds.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_proofs::{Layout, Limits, OpenedMasks, Question};
use wardround_protocol::{AbortReason, UploadFormat};
use wardround_secagg::{Pass, RingIndex, mask_words};

use crate::{Decision, Unmasking};

/// The row that an inquest asks about, and the facts that each site's answer must fit. It holds no seed and no sum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inquiry {
    /// The last pass of shares that the leader had. It must still be the last when the log takes this.
    pub after: Pass,
    pub layout: Layout,
    pub row: u32,
    /// For each counted site, the limits that its upload proved, and the commitment to its opened masks in that row.
    pub sites: BTreeMap<RingIndex, (Limits, OpenedMasks)>,
}

impl Unmasking {
    /// The inquiry into a spoiled row. If there can be none, the error is the decision to propose.
    pub(crate) fn inquiry(
        &self,
        format: &UploadFormat,
        after: Pass,
        row: usize,
    ) -> Result<Inquiry, Decision> {
        let (opened, layout) = (self.opened(after)?, format.layout());
        let question = Question::new(layout, *self.context.digest().as_bytes(), row);
        let facts = |ring_index, weight| {
            let masks = question.as_ref()?.opened_masks(&opened.seeds_of(ring_index)?, &mask_words)?;
            Some((ring_index, (format.statement(weight).limits().clone(), masks)))
        };
        let sites = self.counted.uploads.iter().map(|(&ring_index, &(weight, _))| facts(ring_index, weight));
        let sites = sites.collect::<Option<_>>().ok_or(Decision::Abort(AbortReason::Garbage))?;
        Ok(Inquiry { after, layout: layout.clone(), row: row as u32, sites })
    }
}
