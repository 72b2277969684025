//! Tasks on their way from the agent to a trainer that may not be ready for them.

use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::{Failure, Task, Trained};

pub(crate) struct Job {
    pub task: Task,
    pub given: Instant,
    /// Closed when the work is cancelled.
    pub reply: mpsc::Sender<Result<Trained, Failure>>,
}

/// Holds the next job, and drops it as soon as it is cancelled, because it holds a whole model.
pub(crate) struct Inbox {
    queue: mpsc::Receiver<Job>,
    waiting: Option<Job>,
}

/// The agent has no more jobs, and never will.
pub(crate) struct StudyOver;

impl Inbox {
    pub fn new(queue: mpsc::Receiver<Job>) -> Self {
        Self { queue, waiting: None }
    }

    /// Waits for a job that is still wanted.
    pub async fn next(&mut self) -> Result<Job, StudyOver> {
        loop {
            if let Some(job) = self.waiting.take().filter(|job| !job.reply.is_closed()) {
                return Ok(job);
            }
            self.waiting = Some(self.queue.recv().await.ok_or(StudyOver)?);
        }
    }

    /// Waits until a job has come and been cancelled without being taken.
    pub async fn missed(&mut self) -> Result<(), StudyOver> {
        if self.waiting.is_none() {
            self.waiting = Some(self.queue.recv().await.ok_or(StudyOver)?);
        }
        if let Some(job) = &self.waiting {
            job.reply.closed().await;
        }
        self.waiting = None;
        Ok(())
    }

    /// Runs `work` to its end, unless the study ends first.
    pub async fn during<T>(&mut self, work: impl Future<Output = T>) -> Result<T, StudyOver> {
        tokio::pin!(work);
        loop {
            tokio::select! {
                value = &mut work => return Ok(value),
                missed = self.missed() => missed?,
            }
        }
    }

    /// Answers the waiting job, if any, so that the round need not wait for a trainer that is down.
    pub fn fail(&mut self, failure: &Failure) {
        if let Some(job) = self.waiting.take() {
            let _ = job.reply.try_send(Err(failure.clone()));
        }
    }

    pub fn is_study_over(&self) -> bool {
        self.queue.is_closed()
    }
}
