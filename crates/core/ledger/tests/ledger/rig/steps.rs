//! The steps of an honest round. Each must succeed.

use std::ops::Range;

use wardround_fixtures::{CurrentStudy, UnmaskAtOnce};
use wardround_identity::{Digest, Signed};
use wardround_ledger::{Batch, BootId, Command, Decision, Inquiry, NewVersion, Outcome, Unmasked, Verdict};
use wardround_protocol::{InquestCause, Refusal, SiteMessage, Stage, Upload, Version};
use wardround_secagg::encoding::{RepeatCause, Width};
use wardround_secagg::inquest::{Scope, Shape, UpdateCheck};
use wardround_secagg::{Pass, Secret};

use super::{Rig, boot_ids, name};

/// A decision to open the updates, whatever the size histograms say.
pub fn opening() -> Decision {
    Decision::Open(Default::default())
}

impl Rig {
    /// A decision to repeat the round after this pass, whatever the size histograms say. It opens no inquest.
    pub fn repeat_after(&self, after: Pass) -> Decision {
        let shape = Shape { elements: 0, limbs: 0, extra_words: 0, tensors: 0 };
        let scope = Scope { histograms: Default::default(), update: UpdateCheck::None };
        let inquiry =
            Inquiry { cause: InquestCause::SizeChange, after, shape, scope, claims: Default::default() };
        Decision::Recalibrate(RepeatCause::TooCoarse, Default::default(), inquiry)
    }

    /// A first round that has just entered `stage`.
    pub fn at(stage: Stage) -> Self {
        let mut rig = Self::new();
        rig.play_until(stage);
        rig
    }

    /// All the invited sites take part, and the first of them make up a bare quorum.
    pub fn play_until(&mut self, stage: Stage) {
        let everyone = 0..self.invited;
        while self.ledger.cursor().stage != stage {
            match self.ledger.cursor().stage {
                Stage::Ended => self.order(Decision::Invite(everyone.clone().map(name).collect())),
                Stage::Keys => self.send_keys(everyone.clone()).order(Decision::FormCommittee),
                Stage::Deal => self.send_deals(everyone.clone()).order(Decision::FormCohort),
                Stage::Upload => {
                    self.accept(self.accepted()..self.quorum);
                    self.seal();
                }
                Stage::Confirm => _ = self.send_confirmations(everyone.clone()),
                Stage::Histograms => self.send_mask_keys(everyone.clone()).order(opening()),
                Stage::Unmask => {
                    let new = self.send_releases(everyone.clone()).new_version(&[0, 1]);
                    self.order(Decision::Save(new));
                }
            }
        }
    }

    pub fn order(&mut self, decision: Decision) {
        let is_taken = match decision {
            Decision::FormCommittee => self.ledger.cursor().stage == Stage::Deal,
            Decision::FormCohort => self.ledger.cursor().stage == Stage::Upload,
            Decision::Close => self.ledger.round().is_some_and(|round| round.awaits_seal()),
            _ => false,
        };
        // The ledger takes these steps by itself once every invited site has answered.
        assert_eq!(self.decide(decision), if is_taken { Outcome::NoOp } else { Outcome::Done });
    }

    /// Closes the round, and has nodes 0 and 1 store its batches.
    #[track_caller]
    pub fn seal(&mut self) {
        self.order(Decision::Close);
        for node in [0, 1] {
            self.store(self.ledger.boot_id_of(node).unwrap());
        }
        assert_eq!(self.ledger.cursor().stage, Stage::Confirm);
    }

    /// The node says that it has all of the round's batches on disk.
    pub fn store(&mut self, storing_node: BootId) -> Outcome {
        let batches = self.ledger.round().unwrap().batches().map(|(id, _)| *id).collect();
        self.apply(Command::Stored { study: self.study(), storing_node, batches })
    }

    pub fn send_keys(&mut self, sites: Range<usize>) -> &mut Self {
        self.send_each(sites, |rig, site| rig.keys(site, |_| {}))
    }

    pub fn send_deals(&mut self, sites: Range<usize>) -> &mut Self {
        self.send_each(sites, |rig, site| SiteMessage::Deal(rig.deal(site, |_| {})))
    }

    pub fn send_confirmations(&mut self, sites: Range<usize>) -> &mut Self {
        self.send_each(sites, |rig, site| SiteMessage::Confirm(rig.confirmation(site, |_| {})))
    }

    pub fn send_mask_keys(&mut self, sites: Range<usize>) -> &mut Self {
        self.send_each(sites, |rig, site| SiteMessage::Release(rig.release_of(Secret::MaskKey, site, |_| {})))
    }

    pub fn send_releases(&mut self, sites: Range<usize>) -> &mut Self {
        self.send_each(sites, |rig, site| SiteMessage::Release(rig.release(site, |_| {})))
    }

    pub fn send_withdrawals(&mut self, sites: Range<usize>) -> &mut Self {
        self.send_each(sites, |rig, _| rig.withdrawal())
    }

    /// Node 0's next batch, which node 1 keeps too. Like a real node, it vouches for the signatures that hold.
    pub fn batch_of(&mut self, uploads: Vec<Signed<Upload>>) -> Batch {
        let (round, storing_nodes) = (self.round(), boot_ids(&[0, 1]));
        self.serial += 1;
        let projections = vec![Default::default(); uploads.len()];
        let is_forged = |upload| self.ledger.admit(upload, self.now) == Err(Refusal::BadSignature);
        Batch {
            were_admitted: !uploads.iter().any(is_forged),
            study: self.study(),
            round,
            maker: storing_nodes[0],
            serial: self.serial,
            parent: None,
            uploads,
            projections,
            storing_nodes,
        }
    }

    pub fn batch(&mut self, sites: impl IntoIterator<Item = usize>) -> Batch {
        self.batch_of(sites.into_iter().map(|site| self.upload(site, |_| {})).collect())
    }

    pub fn judge(&mut self, batch: &Batch) -> Vec<Verdict> {
        let Outcome::Judged(verdicts) = self.apply(Command::Batch(batch.clone())) else {
            panic!("not judged")
        };
        verdicts
    }

    pub fn accept(&mut self, sites: impl IntoIterator<Item = usize>) -> Digest {
        let batch = self.batch(sites);
        assert!(self.judge(&batch).iter().all(|verdict| matches!(verdict, Verdict::Accepted { .. })));
        batch.id()
    }

    /// Of the uploads of the first quorum.
    pub fn masked_sum(&self) -> Vec<u32> {
        let add =
            |sum: Vec<u32>, words: Vec<u32>| sum.iter().zip(words).map(|(a, b)| a.wrapping_add(b)).collect();
        (0..self.quorum).map(|site| self.masked_update(site)).reduce(add).unwrap()
    }

    /// What the leader decides from the size histograms of the first quorum.
    pub fn review_histograms(&self) -> Decision {
        self.ledger
            .unmasking_after(Pass::Histograms)
            .unwrap()
            .unmask_histograms(&[&self.masked_sum()], &self.model)
    }

    pub fn unmask(&self, sum: &[u32]) -> Result<Unmasked, Decision> {
        self.ledger.unmasking().unwrap().unmask_updates(&[sum], &self.model, None)
    }

    pub fn new_version(&self, storing_nodes: &[u64]) -> NewVersion {
        NewVersion { storing_nodes: boot_ids(storing_nodes), ..self.unmask(&self.masked_sum()).unwrap().new }
    }

    /// The ledger does not look into a model, so this one has only a number, and suits any set of sites.
    pub fn numbered_version(&self) -> NewVersion {
        let number = self.version() + 1;
        NewVersion {
            version: Version { number, hash: Digest::of(&number.to_le_bytes()), bytes: 1 },
            optimizer_state: None,
            compact_step: None,
            calibration: Default::default(),
            clipped_sites: 0,
            zeroed_variances: 0,
            clip_norm: None,
            width: Width { words: 0, parameters: 0, doubled: None },
            metrics: None,
            inquiry: None,
            storing_nodes: boot_ids(&[0, 1]),
        }
    }

    fn send_each(&mut self, sites: Range<usize>, message: impl Fn(&Self, usize) -> SiteMessage) -> &mut Self {
        for site in sites {
            assert!(matches!(self.send(site, message(self, site)), Outcome::Done | Outcome::NoOp));
        }
        self
    }
}
