//! Puts the shares of the deals that reach this node into files, and stores each file on enough disks.
//!
//! This is group commit. A round has one file under way at a time, and its next file takes all the deals that arrived
//! meanwhile. So files grow with the load, and the number of fsyncs does not grow with the number of sites.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tracing::warn;
use wardround_identity::Digest;
use wardround_ledger::{BootId, Holders, ShareCheck, ShareFile, SharePlace, ShareTable};
use wardround_net::blocking;
use wardround_protocol::{Deal, RoundId, Stage};

use super::Shares;
use crate::peers::FileLabel;
use crate::store::copies::{self, Enough, uses_the_log};

/// The deals that wait for each round's next file. A round is listed for as long as a task is making its files.
#[derive(Default)]
pub struct Deposits(Mutex<BTreeMap<RoundId, Vec<Waiting>>>);

type Waiting = (ShareTable, oneshot::Sender<ShareCheck>);

impl Shares {
    /// Takes the shares out of a deal, and returns once they are stored. A quick study leaves them in it.
    pub(super) async fn deposit(self: &Arc<Self>, round: RoundId, deal: &mut Deal) -> io::Result<ShareCheck> {
        if self.logs_shares(round) {
            return Ok(ShareCheck::InLog);
        }
        let holders = self.log.ledger().open_round(round).and_then(|round| round.holders().cloned());
        let Some(holders) = holders else {
            deal.encrypted_shares.clear();
            return Ok(ShareCheck::Unchecked);
        };
        let Some(table) = ShareTable::take_from(deal, &holders.committee, holders.threshold) else {
            return Ok(ShareCheck::Malformed);
        };
        let (stored, check) = oneshot::channel();
        let begin = || {
            self.log.tasks.spawn("stores shares", self.clone().make_files(round, holders));
            Vec::new()
        };
        self.deposits.0.lock().entry(round).or_insert_with(begin).push((table, stored));
        check.await.map_err(|_| io::Error::other("the shares could not be stored"))
    }

    /// The leader checks an aggregator's deals in its files.
    fn logs_shares(&self, round: RoundId) -> bool {
        !self.gossip.peers.is_aggregator(self.log.boot_id.node) && uses_the_log(&self.log, round)
    }

    async fn make_files(self: Arc<Self>, round: RoundId, holders: Holders) {
        loop {
            self.log.gather(round.study).await;
            let Some(waiting) = self.deposits.take(round) else { return };
            let (tables, dealers): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
            let stored = tokio::select! {
                biased;
                () = self.log.past(round, Stage::Deal) => {
                    // These deals are too late, which the log will find too.
                    dealers.into_iter().for_each(|dealer| _ = dealer.send(ShareCheck::Unchecked));
                    continue;
                }
                stored = self.store_on_enough_disks(round, ShareFile::new(&holders.committee, tables)) => stored,
            };
            match stored {
                Ok((file, storing_nodes)) => {
                    for (index, dealer) in (0..).zip(dealers) {
                        let (place, storing_nodes) = (SharePlace { file, index }, storing_nodes.clone());
                        _ = dealer.send(ShareCheck::Stored { place, storing_nodes });
                    }
                }
                Err(error) => warn!("cannot store encrypted shares, so their sites will deal again: {error}"),
            }
        }
    }

    async fn store_on_enough_disks(
        &self,
        round: RoundId,
        file: ShareFile,
    ) -> io::Result<(Digest, Vec<BootId>)> {
        let (hash, bytes, file) = blocking(move || {
            let bytes = Bytes::from(file.encode());
            (Digest::of_large(&bytes), bytes, file)
        })
        .await;
        let label = FileLabel::of_round(hash, round.study, round.number);
        let (here, patience) = (self.store.keep(label, file, bytes.clone()), self.log.timing.give_up());
        let keeping =
            copies::keep(&self.log, &self.gossip, Enough::ToOutlastAMinority, patience, here, |peer| {
                peer.keep_share_file(label, bytes.clone())
            });
        Ok((hash, keeping.await?))
    }
}

impl Deposits {
    /// The deals for the round's next file. If there are none, the round is taken off the list.
    fn take(&self, round: RoundId) -> Option<Vec<Waiting>> {
        let mut rounds = self.0.lock();
        let waiting = rounds.remove(&round).filter(|waiting| !waiting.is_empty())?;
        rounds.insert(round, Vec::new());
        Some(waiting)
    }
}
