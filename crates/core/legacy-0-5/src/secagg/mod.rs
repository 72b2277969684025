//! The mathematics of dropout-tolerant secure aggregation, with no I/O, clock or source of randomness.
//!
//! Each site derives its `Secrets` for one round, deals shares of them to a committee of holders, and adds
//! `Masks` to its upload: one of its own, and one for each neighbour on the `Ring`. Masks between counted
//! sites cancel in the sum. From the shares that the holders release, an `Unmasker` rebuilds those that do not.
//! It works in two passes, so that the sites' size reports can be read while their updates are still
//! masked. `docs/protocol.md` specifies every derivation.
//!
//! The masks follow Bonawitz et al. (CCS 2017), and the ring Bell et al. (CCS 2020).

mod committee;
mod encrypted_shares;
mod hidden_side;
mod kdf;
mod keys;
mod masks;
mod passes;
mod proof;
pub mod retry;
mod ring;
mod shamir;
mod terms;
mod unmask;

pub use wardround_legacy::secagg::{index, sizing};

pub use crate::proofs::Side;
pub use committee::{LEAST_HOLDERS, committee_size, threshold};

pub use self::index::{ByHolderIndex, ByRingIndex, HolderIndex, ListIndex, RingIndex};
pub use encrypted_shares::EncryptedShares;
pub use hidden_side::{HiddenSide, SideKey};
pub use keys::{MaskKey, ShareKey};
pub use masks::{End, InvalidMaskKey, mask_words};
pub use passes::{Pass, Secret};
pub use proof::{Disclosure, KeyProof};
pub use ring::Ring;

pub use shamir::Share;
pub use terms::{Culprit, DealTerms, Delivery, shares_tree};
pub use unmask::{Dealer, wrong_dealers};
