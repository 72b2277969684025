//! A module for each promise. Its rules are named `module.rule`.

mod admission;
mod backups;
mod durability;
mod holders;
mod kept;
mod majority;
pub mod masks;
mod one_log;
mod quorum;
mod receipts;
pub mod retry;
mod verdicts;
mod versions;
mod weights;

use crate::Run;
use crate::findings::Findings;

pub const ALL: [fn(&Run, &mut Findings); 14] = [
    quorum::check,
    durability::check,
    versions::check,
    masks::check,
    holders::check,
    retry::check,
    admission::check,
    verdicts::check,
    receipts::check,
    one_log::check,
    majority::check,
    kept::check,
    backups::check,
    weights::check,
];
