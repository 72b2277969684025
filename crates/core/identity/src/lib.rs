//! Who is who in an alliance, and how anything is named, hashed and signed.
//!
//! The offline [`Root`] signs each party's [`Membership`]. A short-lived [`Certificate`] carries that membership into
//! TLS, where it makes a [`Caller`]. A [`Kit`] is the folder that holds one party's credentials.

mod approval;
mod caller;
mod certificate;
mod clock;
mod cluster;
pub mod codec;
mod digest;
mod enrolment;
mod files;
mod fixed_bytes;
mod founding;
mod kit;
mod membership;
mod name;
mod passed;
mod root;
mod rotation;
mod round_trip;
mod signing;
mod time;
pub mod typed_toml;

pub use approval::{Approval, Approvals, MAX_RUNS, NoApproval};
pub use caller::Caller;
pub use certificate::{BadCertificate, Certificate};
pub use clock::Clock;
pub use cluster::{ClusterKey, NodeAddress};
pub use digest::Digest;
pub use enrolment::{Admission, EnrolmentRequest, RequestFile};
pub use files::{KitError, give_to_owner_of, open_in_kit};
pub use fixed_bytes::BadHex;
pub use founding::FoundingTicket;
pub use kit::Kit;
pub use membership::{FIRST_EPOCH, Membership, RENEWAL_NOTICE, Role};
pub use name::{BadName, Name};
pub use passed::passes;
pub use root::{Root, Terms};
pub use rotation::{Anchor, EncryptedKeys, Keyring, Rotation};
pub use round_trip::{BadRoundTrip, RoundTrip};
pub use signing::{BadSignature, PublicKey, Signature, Signed, SigningKey, Statement};
pub use time::Time;
