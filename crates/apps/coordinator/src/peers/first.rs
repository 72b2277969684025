//! Gets something from any one peer, without troubling them all.
//!
//! To hang up on a call is to close its connection, so asking all at once would cost a handshake for each answer.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

/// Asks each in turn, as soon as the one before has failed or had its head start. So a frozen peer costs
/// only that much. The error is `NotFound` only if every peer has said so.
pub async fn first_to_answer<P, T, F>(
    peers: Vec<P>,
    head_start: Duration,
    ask: impl Fn(P) -> F,
) -> io::Result<T>
where
    F: Future<Output = io::Result<T>>,
{
    let (mut unasked, mut calls) = (peers.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "no other node has it");
    loop {
        calls.extend(unasked.next().map(&ask));
        match timeout(head_start, calls.next()).await {
            Ok(Some(Ok(answer))) => return Ok(answer),
            Ok(Some(Err(error))) if error.kind() == io::ErrorKind::NotFound => {}
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Who answered, and how many were asked.
    async fn ask(peers: &[&'static str]) -> (Option<&'static str>, usize) {
        let asked = Cell::new(0);
        let answer = first_to_answer(peers.to_vec(), Duration::from_millis(200), async |peer| {
            asked.set(asked.get() + 1);
            match peer {
                "frozen" => std::future::pending().await,
                "without" => Err(io::ErrorKind::NotFound.into()),
                _ => Ok(peer),
            }
        });
        (answer.await.ok(), asked.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_thing_counts_as_not_found_only_if_every_peer_says_so() {
        use io::ErrorKind::{NotFound, TimedOut};
        for (answers, expected) in [([NotFound, NotFound], NotFound), ([TimedOut, NotFound], TimedOut)] {
            let asking =
                first_to_answer(answers.to_vec(), Duration::ZERO, async |it| Err::<(), _>(it.into()));
            assert_eq!(asking.await.unwrap_err().kind(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_is_asked_only_if_those_before_it_fail_or_are_frozen() {
        assert_eq!(ask(&["one", "two"]).await, (Some("one"), 1));
        assert_eq!(ask(&["frozen", "without", "three", "four"]).await, (Some("three"), 3));
        assert_eq!(ask(&["without", "without"]).await, (None, 2));
    }
}
