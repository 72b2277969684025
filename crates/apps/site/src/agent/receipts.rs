//! Keeps the site's receipts, and checks that they all belong to one audit log that only grows.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tracing::warn;
use wardround_client::Error;
use wardround_client::failover::{Link, Nodes, Outcome, Route};
use wardround_disk::{Disk, File};
use wardround_identity::PublicKey;
use wardround_merkle::{Hash, verify_consistency};
use wardround_net::blocking;
use wardround_protocol::{BadReceipt, Checkpoint, ConsistencyQuery, Receipt, Upload};

use super::evidence::Evidence;
use super::stopped::Stopped;

/// `receipts.jsonl` in the state folder: one receipt a line, in the order in which they came.
#[derive(Clone)]
pub(super) struct Receipts {
    root: PublicKey,
    book: Arc<Mutex<Book>>,
    last_round: Arc<AtomicU64>,
}

/// Checks each kept receipt against the newest before it, off the round's critical path.
pub(super) struct ReceiptChecker {
    unchecked: mpsc::UnboundedReceiver<Receipt>,
}

/// A receipt that proves the acceptance of this site's upload.
pub(super) struct Verified {
    round: u64,
    receipt: Receipt,
}

struct Book {
    file: File,
    last: Option<Receipt>,
    /// The newest receipt's round, and how many that round has had.
    in_round: (u64, usize),
    /// Grows by one receipt a round, and only while paths are not to be had.
    to_checker: mpsc::UnboundedSender<Receipt>,
}

pub const FILE: &str = "receipts.jsonl";
/// How many receipts are checked again at a start, since a reboot may have cut their check short.
const RECHECKED: usize = 8;
/// The most receipts that are kept for one round. Each lost batch brings another receipt. A coordinator that claims
/// more losses is only filling the disk.
const MOST_IN_A_ROUND: usize = 16;
/// A coordinator could hide a fork by withholding paths, so a long wait for one is reported.
const OVERDUE: Duration = Duration::from_secs(600);

impl Receipts {
    pub fn open(disk: Disk, root: PublicKey) -> Result<(Self, ReceiptChecker), Stopped> {
        let file = disk.open_or_create(FILE)?;
        disk.sync_dir()?;
        let text = disk.read(FILE)?;
        // A power cut may have torn the last line.
        let whole = text.iter().rposition(|&byte| byte == b'\n').map_or(0, |newline| newline + 1);
        file.set_len(whole as u64)?;

        let lines = text[..whole].rsplit(|&byte| byte == b'\n');
        let parsed = lines.filter_map(|line| serde_json::from_slice::<Receipt>(line).ok());
        let is_genuine =
            |receipt: &Receipt| Checkpoint::verify(&receipt.checkpoint, &receipt.signer, &root).is_ok();
        let newest: Vec<_> = parsed.filter(is_genuine).take(RECHECKED).collect();
        let (to_checker, unchecked) = mpsc::unbounded_channel();
        let mut book = Book { file, last: None, in_round: (0, 0), to_checker };
        newest.into_iter().rev().for_each(|receipt| book.pass_on(receipt));
        Ok((
            Self { root, book: Arc::new(Mutex::new(book)), last_round: Arc::default() },
            ReceiptChecker { unchecked },
        ))
    }

    pub fn verify(&self, receipt: Receipt, upload: &Upload) -> Result<Verified, BadReceipt> {
        receipt.verify(upload, &self.root)?;
        Ok(Verified { round: upload.round, receipt })
    }

    /// The latest round for which a receipt has come since the agent started, or 0.
    pub fn last_round(&self) -> u64 {
        self.last_round.load(Relaxed)
    }

    /// The receipt that came last.
    pub async fn last(&self) -> Option<Receipt> {
        let book = self.book.clone();
        blocking(move || book.lock().last.clone()).await
    }

    pub async fn keep(&self, verified: Verified) -> Result<(), Stopped> {
        self.last_round.fetch_max(verified.round, Relaxed);
        let book = self.book.clone();
        blocking(move || book.lock().append(verified)).await
    }
}

impl ReceiptChecker {
    /// Ends when no more receipts can come, or with the evidence of a fork.
    pub async fn run(mut self, nodes: &Nodes<impl Link>, evidence: &Evidence) -> Result<(), Stopped> {
        let Some(mut newest) = self.unchecked.recv().await else { return Ok(()) };
        while let Some(next) = self.unchecked.recv().await {
            let is_newer = next.checkpoint.body.size >= newest.checkpoint.body.size;
            let (older, newer) = if is_newer { (newest, next) } else { (next, newest) };
            check(&older, &newer, nodes, evidence).await?;
            newest = newer;
        }
        Ok(())
    }
}

impl Book {
    fn append(&mut self, Verified { round, receipt }: Verified) -> Result<(), Stopped> {
        let so_far = if self.in_round.0 == round { self.in_round.1 } else { 0 };
        // Offering the same bytes again, as after a reboot, brings the same receipt.
        if self.last.as_ref() != Some(&receipt) && so_far < MOST_IN_A_ROUND {
            self.in_round = (round, so_far + 1);
            let line =
                serde_json::to_string(&receipt).expect("a receipt holds only strings and numbers") + "\n";
            self.file.write_at(self.file.len()?, line.as_bytes())?;
            self.file.sync()?;
            self.pass_on(receipt);
        }
        Ok(())
    }

    fn pass_on(&mut self, receipt: Receipt) {
        // The checker is gone only if the agent is stopping, and the next start checks again.
        let _ = self.to_checker.send(receipt.clone());
        self.last = Some(receipt);
    }
}

async fn check(
    older: &Receipt,
    newer: &Receipt,
    nodes: &Nodes<impl Link>,
    evidence: &Evidence,
) -> Result<(), Stopped> {
    let (old, new) = (older.checkpoint.body, newer.checkpoint.body);
    let query = ConsistencyQuery { old_size: old.size, new_size: new.size };
    let path = if old.size == new.size { Some(Vec::new()) } else { consistency_path(nodes, query).await? };
    let what = match &path {
        Some(path) if verify_consistency(old.size, &old.root, new.size, &new.root, path) => return Ok(()),
        Some(_) => format!(
            "it signed audit logs of {} and {} lines, and neither extends the other",
            old.size, new.size
        ),
        None => format!("it signed an audit log of {} lines, and now has fewer", new.size),
    };
    Err(evidence.keep(what, serde_json::json!({ "older": older, "newer": newer, "consistency": path })))
}

/// Stops the site unless the log still has this receipt's line. The line is the last under the receipt's checkpoint, so
/// the path that leads there from one line fewer holds its hash.
pub(super) async fn check_still_logged(
    receipt: &Receipt,
    nodes: &Nodes<impl Link>,
    evidence: &Evidence,
) -> Result<(), Stopped> {
    let size = receipt.checkpoint.body.size;
    let path = consistency_path(nodes, ConsistencyQuery { old_size: size.saturating_sub(1), new_size: size })
        .await?;
    if path.as_ref().is_some_and(|path| path.contains(&Hash::of_leaf(receipt.line.as_bytes()))) {
        return Ok(());
    }
    let what = format!("it signed an audit log of {size} lines, and no longer has the last of them");
    Err(evidence.keep(what, serde_json::json!({ "receipt": receipt, "consistency": path })))
}

/// `None` if a replica that is up to date says that the log is not that long. One that lags is merely unavailable.
async fn consistency_path(
    nodes: &Nodes<impl Link>,
    query: ConsistencyQuery,
) -> Result<Option<Vec<Hash>>, Stopped> {
    let (mut route, mut warn_at) = (Route::among_replicas(nodes), Instant::now() + OVERDUE);
    let unless_too_short = |answer| match answer {
        Err(Error::Rejected(_)) => Ok(None),
        answer => answer.map(Some),
    };
    loop {
        match route.attempt(|link, _| link.consistency(query).map(unless_too_short)).await? {
            Outcome::Answered(path) => return Ok(path),
            Outcome::Refused(_) => route.try_elsewhere().await,
            Outcome::Again => {}
        }
        if Instant::now() >= warn_at {
            warn!(
                "the coordinator has yet to prove that its audit log only grew; if rounds go on, tell the auditor"
            );
            warn_at = Instant::now() + OVERDUE;
        }
    }
}
