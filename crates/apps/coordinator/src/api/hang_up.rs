//! Lets a request that is being judged go on after its caller has hung up.
//!
//! A hang-up drops the request's handler, which suits a long poll or a download. But every refusal is owed a line in the
//! audit log, and links drop. So a handler holds a [`Judging`] while a verdict is due, and is not dropped until then.

use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::Handle;

/// Counts the [`Judging`] values of one request, and knows whether its caller is gone.
#[derive(Clone, Default)]
pub struct DueVerdicts(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// Each `Judging` holds a reference to this.
    count: Arc<()>,
    has_hung_up: AtomicBool,
}

/// Keeps its request's handler running. All that is awaited meanwhile must end by itself.
pub struct Judging(#[allow(dead_code, reason = "held for its drop")] Arc<()>);

/// A handler that moves to a task of its own if it is dropped while a verdict is due.
struct Handler<T: 'static> {
    future: Option<BoxFuture<'static, T>>,
    due: DueVerdicts,
    runtime: Handle,
}

pub async fn outlive(mut request: Request, next: Next) -> Response {
    let due = DueVerdicts::default();
    request.extensions_mut().insert(due.clone());
    Handler { future: Some(next.run(request).boxed()), due, runtime: Handle::current() }.await
}

impl DueVerdicts {
    pub fn add(&self) -> Judging {
        Judging(self.0.count.clone())
    }

    /// Waits for a reason to send the caller elsewhere. A caller that has hung up would not hear of it, so then it never ends.
    pub async fn unless_hung_up<T>(&self, reason: impl Future<Output = T>) -> T {
        let reason = reason.await;
        if self.0.has_hung_up.load(Relaxed) { pending().await } else { reason }
    }

    fn any(&self) -> bool {
        Arc::strong_count(&self.0.count) > 1
    }
}

impl<T> Future for Handler<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<T> {
        let output = ready!(self.future.as_mut().expect("it has not ended").poll_unpin(context));
        // A streamed answer may hold a `Judging` after the handler has ended.
        self.future = None;
        Poll::Ready(output)
    }
}

impl<T> Drop for Handler<T> {
    fn drop(&mut self) {
        let Some(mut future) = self.future.take().filter(|_| self.due.any()) else { return };
        let due = self.due.clone();
        due.0.has_hung_up.store(true, Relaxed);
        self.runtime.spawn(poll_fn(move |context| match future.poll_unpin(context) {
            Poll::Pending if due.any() => Poll::Pending,
            _ => Poll::Ready(()),
        }));
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::unbounded_channel;
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn a_handler_outlives_its_caller_until_the_verdict_and_no_longer() {
        let ((tell, mut told), due) = (unbounded_channel(), DueVerdicts::default());
        let judging = due.add();
        let future = async move {
            yield_now().await;
            tell.send("verdict").unwrap();
            drop(judging);
            yield_now().await;
            tell.send("long poll").unwrap();
        };
        assert!(
            Handler { future: Some(future.boxed()), due, runtime: Handle::current() }
                .now_or_never()
                .is_none()
        );
        assert_eq!([told.recv().await, told.recv().await], [Some("verdict"), None]);
    }
}
