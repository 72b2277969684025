//! The error of a read that met wrong bytes.

use std::io::{self, ErrorKind};

/// The cause inside the `io::Error` of a read that met wrong bytes. Follow it with [`super::AuditStore::find_damage`].
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("this node's copy of the audit log is damaged; read from another node until it is repaired")]
pub struct Damaged;

impl Damaged {
    pub fn caused(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

impl From<Damaged> for io::Error {
    fn from(damaged: Damaged) -> Self {
        Self::new(ErrorKind::InvalidData, damaged)
    }
}
