//! The form of an `Option<Metrics>` in a log entry or a snapshot, for `#[serde(with = "stored_metrics")]`.
//!
//! Postcard names no fields, so format 7 cannot add any to the struct that format 6 stored. But it writes an `Option` as it
//! writes an enum of two variants, so a third variant can follow them.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Figure, Metrics, Provenance};

pub fn serialize<S: Serializer>(metrics: &Option<Metrics>, serializer: S) -> Result<S::Ok, S::Error> {
    let Some(metrics) = metrics.clone() else { return serializer.serialize_none() };
    let Metrics {
        sites,
        records,
        loss_millionths,
        auroc_millionths,
        auprc_millionths,
        named,
        loss,
        provenance,
    } = metrics;
    let figures = Figures { sites, records, loss_millionths, auroc_millionths, auprc_millionths, named };
    match provenance {
        // These are the bytes of `Stored::Format6`, written as release 0.2.0 wrote them.
        None => serializer.serialize_some(&figures),
        Some(provenance) => Stored::Format7(figures, loss, provenance).serialize(serializer),
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Metrics>, D::Error> {
    let (figures, loss, provenance) = match Stored::deserialize(deserializer)? {
        Stored::None => return Ok(None),
        Stored::Format6(figures) => (figures, None, None),
        Stored::Format7(figures, loss, provenance) => (figures, loss, Some(provenance)),
    };
    let Figures { sites, records, loss_millionths, auroc_millionths, auprc_millionths, named } = figures;
    Ok(Some(Metrics {
        sites,
        records,
        loss_millionths,
        auroc_millionths,
        auprc_millionths,
        named,
        loss,
        provenance,
    }))
}

#[derive(Serialize, Deserialize)]
enum Stored {
    None,
    Format6(Figures),
    Format7(Figures, Option<f64>, Provenance),
}

/// The fields of [`Metrics`] that format 6 has.
#[derive(Serialize, Deserialize)]
struct Figures {
    sites: u32,
    records: u64,
    loss_millionths: Option<u64>,
    auroc_millionths: Option<u32>,
    auprc_millionths: Option<u32>,
    named: BTreeMap<String, Option<Figure>>,
}
