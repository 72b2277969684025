//! What a revision changes, and whom it may expose.

use wardround_identity::Name;
use wardround_protocol::{Charter, Exposed};

/// It is empty for a study's first charter.
pub fn describe(charter: &Charter) -> String {
    let Some(revision) = &charter.revision else { return String::new() };
    let whom = match &revision.exposes {
        Exposed::Sites(sites) if sites.is_empty() => None,
        Exposed::Sites(sites) => Some(Vec::from_iter(sites.iter().map(Name::as_str)).join(", ")),
        Exposed::EverySite => {
            Some("every hospital of the study, and their team mates in related studies".into())
        }
    };
    let exposure = whom.map_or("It names no hospital whose update it may expose.".into(), |whom| {
        format!(
            "It may expose the updates of {whom}. Anyone who reads the versions before and after it may get such a \
             hospital's update, also of one that leaves. Each that it does expose, and that stays, must approve it before it \
             takes effect."
        )
    });
    format!(
        "\n\nRevision {}\n\
         - It takes the place of the charter {}. The study keeps its versions, its optimizer's state, the local tensors and \
         the spent budget.\n\
         - The study goes on to {} versions, with {} hospitals invited and a quorum of {}.\n\
         - {exposure}",
        revision.number,
        revision.predecessor,
        revision.settings.rounds,
        revision.settings.invite,
        revision.settings.quorum
    )
}
