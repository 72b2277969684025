//! Buffers that one job uses again and again.
//!
//! The allocator gives a freed block of a few megabytes back to the system, so each new one would cost a page fault for
//! every 4 KiB. That took more time than filling it.

use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;

/// It holds no more buffers than were once in use together. They are freed when it and all of them have been dropped.
#[derive(Clone, Default)]
pub struct Buffers(Arc<Mutex<Vec<Vec<u8>>>>);

/// It goes back to its [`Buffers`] when it is dropped.
pub struct Buffer {
    /// At first, whatever its last user left.
    pub bytes: Vec<u8>,
    home: Buffers,
}

impl Buffers {
    pub fn take(&self) -> Buffer {
        Buffer { bytes: self.0.lock().pop().unwrap_or_default(), home: self.clone() }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.home.0.lock().push(mem::take(&mut self.bytes));
    }
}
