//! As much of secure aggregation as it takes to replay a round, and to check the evidence for a conviction.

mod checks;
mod committee;
pub mod encoding;
mod encrypted_shares;
mod expand;
mod histogram_rows;
pub mod index;
pub mod inquest;
mod kdf;
mod keys;
mod masks;
mod passes;
mod proof;
pub mod retry;
mod ring;
mod secrets;
mod shamir;
pub mod sizing;
mod terms;
mod unmask;

pub use committee::{MAX_HOLDERS, threshold};

pub use encrypted_shares::EncryptedShares;

pub use index::{ByHolderIndex, ByRingIndex, HolderIndex, ListIndex, RingIndex};
pub use keys::{MaskKey, ShareKey};
pub use masks::{End, InvalidMaskKey, Masks};
pub use passes::{Pass, Secret};
pub use proof::{Disclosure, KeyProof};
pub use ring::Ring;
pub use secrets::Secrets;
pub use shamir::Share;
pub use terms::{Culprit, DealTerms, Delivery};
pub use unmask::{Dealer, wrong_dealers};
