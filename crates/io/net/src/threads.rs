//! Threads apart, so that one kind of caller cannot take the cores or lengthen the queues of another.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// A runtime that may be dropped inside another. That ends its tasks.
pub struct Threads(Option<Runtime>);

impl Threads {
    pub fn start(name: &str, count: usize) -> io::Result<Self> {
        Ok(Self(Some(
            Builder::new_multi_thread().worker_threads(count).thread_name(name).enable_all().build()?,
        )))
    }

    pub fn handle(&self) -> Handle {
        self.0.as_ref().expect("it is taken only when dropped").handle().clone()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
