#![doc = include_str!("../README.md")]

mod bands;
mod batch;
mod blame;
mod commit;
mod equations;
mod group;
mod hash;
mod layout;
mod math;
mod noise;
mod noise_signs;
mod norm;
mod parts;
mod prover;
mod report;
mod ring;
mod rotation;
mod row_prover;
mod rows;
mod seeds;
mod share;
mod side;
mod statement;
mod sum;
#[cfg(test)]
mod tests;
mod transcript;
mod verifier;

pub use batch::verify_batch;
pub use blame::{Answer, Case, Edge, Judged, MaskWords, NoAnswer, NotEvidence, OpenedMasks, Question};
pub use commit::Engine;
pub use commit::ProveError;
pub use layout::{Layout, LayoutError, Row, Run};
pub use noise::{CommittedNoise, Noised, noise_limit};
pub use prover::Prover;
pub use ring::Instructions;
pub use rotation::{Rotation, Unrotated, Values};
pub use row_prover::Proven;
pub use rows::{Rows, Stopped};
pub use seeds::{Seed, Seeds};
pub use side::Side;
pub use statement::{Limits, LimitsError, MAX_LIMIT, Statement};
pub use sum::{AddError, CheckRecord, CheckedRange, CheckedRows, CheckedSum, SumError, Total};
pub use transcript::FalseProof;
pub use verifier::{NoisePledge, Upload, Verified};
