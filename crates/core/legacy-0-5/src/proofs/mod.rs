//! Commitments to uploads, and the checks of their proofs.

mod blame;
mod equations;
mod group;
mod hash;
mod layout;
mod math;
mod noise_signs;
mod norm;
mod report;
mod seeds;
mod side;
mod statement;
mod transcript;
mod verifier;

pub use blame::{Case, Edge, Judged, OpenedMasks, Question};

pub use layout::{Layout, Row};

pub use seeds::Seed;
pub use side::Side;
pub use statement::{Limits, Statement};
pub use transcript::FalseProof;
pub use verifier::{NoisePledge, Upload, Verified};
