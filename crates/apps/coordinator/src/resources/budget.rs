//! The memory that a node may spend on uploads. Nothing here depends on their length, so no plan can make a node grow.
//!
//! An upload that finds no room goes to the disk, and then takes memory only for the chunk that is arriving.

use tokio::sync::watch;

use super::memory::LEAST_FOR_UPLOADS;

/// What some memory is for. Each has a limit of its own, so that none can use up another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Account {
    /// Whole uploads, unmasked sums and compact steps, and what the invited sites' connections and shares take.
    Uploads,
    /// Whole uploads of a small study, when a large one has taken all of the first account.
    SmallUploads,
    /// One chunk of each upload that goes to the disk.
    Chunks,
}

/// Indexed by [`Account`]. The first grows with the machine.
const LIMITS: [usize; 3] = [LEAST_FOR_UPLOADS, 32 << 20, 128 << 20];
/// About what an invited site's connections and encrypted shares take on each node.
const BYTES_PER_SITE: usize = 128 << 10;
/// Sites are charged no more than this part of the account, so that uploads are left room to work in.
const LIMIT_PER_BYTE_FOR_SITES: usize = 2;

#[derive(Clone)]
pub struct Budget {
    limits: [usize; 3],
    spent: watch::Sender<[usize; 3]>,
}

/// Paid back when dropped.
pub struct Claim {
    budget: Budget,
    pub account: Account,
    bytes: usize,
}

impl Default for Budget {
    fn default() -> Self {
        Self::new(LEAST_FOR_UPLOADS)
    }
}

impl Budget {
    pub fn new(for_uploads: usize) -> Self {
        let mut limits = LIMITS;
        limits[Account::Uploads as usize] = for_uploads;
        if wardround_threads::is_simulated() {
            // Its uploads are tiny, and should lack memory too.
            limits[Account::Uploads as usize] >>= [0, 0, 12, 30][rand::random_range(0..4)];
        }
        Self { limits, spent: watch::Sender::default() }
    }

    /// Sets memory aside for this many invited sites, so that a node with thousands of them holds fewer uploads whole.
    pub fn claim_for_sites(&self, sites: usize) -> Claim {
        self.overdraw((sites * BYTES_PER_SITE).min(self.limit(Account::Uploads) / LIMIT_PER_BYTE_FOR_SITES))
    }

    pub fn limit(&self, account: Account) -> usize {
        self.limits[account as usize]
    }

    pub fn free(&self, account: Account) -> usize {
        self.limit(account).saturating_sub(self.spent.borrow()[account as usize])
    }

    /// Takes memory for uploads even if there is none, for something that is about to free more.
    pub fn overdraw(&self, bytes: usize) -> Claim {
        self.spent.send_modify(|spent| spent[Account::Uploads as usize] += bytes);
        Claim { budget: self.clone(), account: Account::Uploads, bytes }
    }

    pub fn try_claim(&self, account: Account, bytes: usize) -> Option<Claim> {
        self.try_claim_leaving(account, bytes, 0)
    }

    /// Takes the bytes only if `leaving` more are free.
    pub fn try_claim_leaving(&self, account: Account, bytes: usize, leaving: usize) -> Option<Claim> {
        let mut fits = false;
        // Nobody waits for more to be spent, so nobody is woken.
        self.spent.send_if_modified(|spent| {
            fits =
                bytes.saturating_add(leaving) <= self.limit(account).saturating_sub(spent[account as usize]);
            spent[account as usize] += if fits { bytes } else { 0 };
            false
        });
        fits.then(|| Claim { budget: self.clone(), account, bytes })
    }

    /// Changes when memory is given back.
    pub fn changes(&self) -> watch::Receiver<[usize; 3]> {
        self.spent.subscribe()
    }

    /// Waits until one of the accounts has room, and takes the first that has.
    pub async fn until_claimed(&self, accounts: &[Account], bytes: usize) -> Claim {
        let mut changes = self.changes();
        loop {
            if let Some(claim) = accounts.iter().find_map(|&account| self.try_claim(account, bytes)) {
                return claim;
            }
            _ = changes.changed().await;
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.budget.spent.send_modify(|spent| spent[self.account as usize] -= self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const TENTH: usize = LIMITS[0] / 10;

    fn admit_all(budget: &Budget) -> Vec<Claim> {
        (0..100).map_while(|_| budget.try_claim(Account::Uploads, TENTH)).collect()
    }

    #[test]
    fn no_upload_overdraws_the_budget_however_long_it_is() {
        let budget = Budget::default();
        assert!(
            [LIMITS[0] + 1, usize::MAX].iter().all(|&len| budget.try_claim(Account::Uploads, len).is_none())
        );
        for (taken, uploads) in [(0, 10), (6, 4), (10, 0), (1, 9)] {
            let _taken = budget.try_claim(Account::Uploads, TENTH * taken).unwrap();
            assert_eq!(admit_all(&budget).len(), uploads);
        }
    }

    #[test]
    fn thousands_of_sites_leave_fewer_places_but_never_take_most_of_them() {
        let budget = Budget::default();
        for (sites, uploads) in [(0, 10), (1000, 8), (3000, 5), (100_000, 5)] {
            let _sites = budget.claim_for_sites(sites);
            assert_eq!(admit_all(&budget).len(), uploads);
        }
    }

    #[test]
    fn a_study_that_has_spent_the_budget_leaves_another_its_places() {
        let (budget, accounts) = (Budget::default(), [Account::Uploads, Account::SmallUploads]);
        let _large = admit_all(&budget);
        let small = (0..100).map_while(|_| budget.until_claimed(&accounts, 4 << 20).now_or_never());
        assert_eq!(Vec::from_iter(small).len(), 8);
    }

    #[tokio::test]
    async fn a_waiting_upload_gets_the_room_of_one_that_is_dropped() {
        let budget = Budget::default();
        let mut uploads = admit_all(&budget);
        let mut waiting = Box::pin(budget.until_claimed(&[Account::Uploads], TENTH));
        assert!(waiting.as_mut().now_or_never().is_none());
        uploads.pop();
        waiting.await;
    }
}
