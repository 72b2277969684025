//! Keeps one task for each piece of work, however often a coordinator asks for it.
//!
//! A task that sends goes on until a node takes its message. A coordinator that asked again and again, and took nothing,
//! could otherwise fill the agent's memory with them.

use std::collections::BTreeMap;

use tokio::task::AbortHandle;

/// The tasks that may not have ended, by what they are for.
pub(super) struct UnderWay<K>(BTreeMap<K, AbortHandle>);

impl<K: Ord> UnderWay<K> {
    pub fn has(&self, work: &K) -> bool {
        self.0.get(work).is_some_and(|task| !task.is_finished())
    }

    pub fn note(&mut self, work: K, task: AbortHandle) {
        self.0.insert(work, task);
    }

    /// Ends the tasks whose work is no longer wanted.
    pub fn end_unless(&mut self, is_wanted: impl Fn(&K) -> bool) {
        self.0.extract_if(.., |work, _| !is_wanted(work)).for_each(|(_, task)| task.abort());
    }
}

impl<K> Default for UnderWay<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}
