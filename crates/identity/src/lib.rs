//! Who is who in an alliance, and how anything is named, hashed and signed.

pub mod codec;
mod digest;
mod fixed_bytes;
mod membership;
mod name;
mod signing;
mod time;

pub use digest::Digest;
pub use fixed_bytes::BadHex;
pub use membership::{Membership, Role};
pub use name::{BadName, Name};
pub use signing::{BadSignature, PublicKey, Signature, Signed, SigningKey, Statement};
pub use time::Time;
