//! Tasks that nobody awaits, but that others depend on.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use tokio::sync::SetOnce;

/// If one of these tasks panics, the node stops. It would otherwise seem well, while callers wait for that task for ever.
#[derive(Default)]
pub struct Tasks(Arc<SetOnce<&'static str>>);

impl Tasks {
    pub fn spawn(&self, name: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        let failed = self.0.clone();
        tokio::spawn(
            AssertUnwindSafe(task).catch_unwind().map(move |ended| ended.map_err(|_| failed.set(name))),
        );
    }

    /// Resolves with the name of a task that has panicked.
    pub async fn failed(&self) -> &'static str {
        self.0.wait().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_task_that_panics_is_reported_and_one_that_ends_is_not() {
        let tasks = Tasks::default();
        tasks.spawn("sound", async {});
        tasks.spawn("broken", async { panic!("a broken invariant") });
        assert_eq!(tasks.failed().await, "broken");
    }
}
