//! The mathematics of dropout-tolerant secure aggregation, with no I/O, clock or source of randomness.
//!
//! Each site derives its [`Secrets`] for one round, deals shares of them to a committee of holders, and adds
//! [`Masks`] to its upload: one of its own, and one for each neighbour on the [`Ring`]. Masks between counted
//! sites cancel in the sum. From the shares that the holders release, an [`Unmasker`] rebuilds those that do not.
//! It works in two [passes](Pass), so that the sites' size reports can be read while their updates are still
//! masked. `spec/protocol.md` specifies every derivation.
//!
//! The masks follow Bonawitz et al. (CCS 2017), and the ring Bell et al. (CCS 2020).

mod committee;
mod deal;
mod encrypted_shares;
mod hidden_side;
mod index;
mod kdf;
mod keys;
mod masks;
mod passes;
mod proof;
mod ring;
mod secrets;
mod shamir;
mod site_set;
mod sizing;
mod terms;
#[cfg(test)]
mod tests;
mod unmask;

pub use committee::{
    LEAST_HOLDERS, MAX_HOLDERS, chance_of_too_few_holders, committee_size, default_colluders, threshold,
};
pub use deal::DealError;
pub use encrypted_shares::{EncryptedShares, OpenError};
pub use hidden_side::{HiddenSide, Pads, SideKey};
pub use index::{ByHolderIndex, ByRingIndex, HolderIndex, Indexed, ListIndex, RingIndex};
pub use keys::{MaskKey, ShareKey};
pub use masks::{End, InvalidMaskKey, Masker, Masks, mask_words};
pub use passes::{Pass, Secret};
pub use proof::{Disclosure, KeyProof};
pub use ring::Ring;
pub use secrets::Secrets;
pub use shamir::Share;
pub use site_set::SiteSet;
pub use terms::{Culprit, DealTerms, Delivery, shares_tree};
pub use unmask::{Dealer, Opened, UnmaskError, Unmasker, wrong_dealers};
pub use wardround_proofs::Side;
