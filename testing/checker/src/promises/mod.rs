//! A module for each promise. Its rules are named `module.rule`.

mod admission;
mod again;
mod backups;
mod blame;
mod durability;
mod holders;
mod kept;
mod majority;
pub mod masks;
mod one_log;
mod proofs;
mod quorum;
mod receipts;
mod teams;
mod verdicts;
mod versions;
mod weights;

use crate::Run;
use crate::findings::Findings;

pub const ALL: [fn(&Run, &mut Findings); 17] = [
    quorum::check,
    durability::check,
    versions::check,
    masks::check,
    holders::check,
    admission::check,
    verdicts::check,
    receipts::check,
    one_log::check,
    majority::check,
    kept::check,
    backups::check,
    weights::check,
    teams::check,
    again::check,
    proofs::check,
    blame::check,
];
