//! The steps of an honest round. Each must succeed.

use std::ops::Range;

use wardround_fixtures::{CurrentStudy, MaskedSum, UnmaskAtOnce, Unmasked};
use wardround_identity::Digest;
use wardround_ledger::{Batch, BootId, Command, Decision, NewVersion, Outcome, ProvenUpload, Verdict};
use wardround_plan::RepeatCause;
use wardround_protocol::{AbortReason, SiteMessage, Stage, Version};
use wardround_secagg::{Pass, Secret};

use super::{Rig, boot_ids, name};

pub fn edited(mut new: NewVersion, edit: impl FnOnce(&mut NewVersion)) -> NewVersion {
    edit(&mut new);
    new
}

impl Rig {
    /// A decision to open the updates, whatever the size reports say.
    pub fn opening(&self) -> Decision {
        let forecast = self.ledger.study().unwrap().forecast().clone();

        Decision::OpenSum { forecast, idle_sites: 0 }
    }

    /// A decision to repeat the round after this pass, whatever the size reports say.
    pub fn repeat_after(&self, after: Pass) -> Decision {
        Decision::Repeat { after, cause: RepeatCause::Misfit, next: Default::default() }
    }

    pub fn open(&mut self) {
        self.order(self.opening());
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
                Stage::Reports => self.send_mask_keys(everyone.clone()).open(),
                Stage::Unmask => {
                    let new = self.send_releases(everyone.clone()).new_version(&[0, 1]);
                    self.order(Decision::Save(new));
                }
            }
        }
    }

    #[track_caller]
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

    /// Node 0's next batch, which node 1 keeps too.
    pub fn batch_of(&mut self, uploads: Vec<ProvenUpload>) -> Batch {
        let (study, round, storing_nodes) = (self.study(), self.round(), boot_ids(&[0, 1]));
        self.serial += 1;
        Batch {
            study,
            round,
            maker: storing_nodes[0],
            serial: self.serial,
            parent: None,
            uploads,
            storing_nodes,
            sum: None,
            relayed: Vec::new(),
        }
    }

    pub fn batch(&mut self, sites: impl IntoIterator<Item = usize>) -> Batch {
        let upload = |site| {
            let has_place = self.ledger.round().is_some_and(|it| it.weight_of(&name(site)).is_some());
            if self.proves && has_place {
                self.send_upload(site, |_| {})
            } else {
                self.vouched_for(self.upload(site, |_| {}))
            }
        };
        let uploads = sites.into_iter().map(upload).collect();
        self.batch_of(uploads)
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

    /// What the leader decides from the size reports.
    pub fn review_reports(&self) -> Decision {
        self.ledger.unmasking_after(Pass::Reports).unwrap().unmask_reports(&self.masked_sum(), &self.model)
    }

    pub fn unmask(&self, sum: &MaskedSum) -> Result<Unmasked, Decision> {
        self.ledger.unmasking_after(Pass::Updates).unwrap().unmask_updates(sum, &self.model, None)
    }

    pub fn new_version(&self, storing_nodes: &[u64]) -> NewVersion {
        edited(self.unmask(&self.masked_sum()).unwrap().new, |it| it.storing_nodes = boot_ids(storing_nodes))
    }

    /// The ledger does not look into a model, so this one has only a number. It comes as from another replica.
    pub fn numbered_version(&self) -> NewVersion {
        let number = self.version() + 1;
        let new = serde_json::json!({
            "version": Version { number, hash: Digest::of(&number.to_le_bytes()), bytes: 1 },
            "forecast": wardround_plan::Forecast::default(),
            "clipped_sites": 0,
            "blurred_sites": 0,
            "zeroed_variances": 0,
            "upload": { "bytes": 0, "parameters": 0 },
            "storing_nodes": boot_ids(&[0, 1]),
        });
        serde_json::from_str(&new.to_string()).unwrap()
    }

    /// Plays a round up to the seal, in which these sites upload.
    pub fn seal_with(&mut self, sites: impl IntoIterator<Item = usize>) {
        self.play_until(Stage::Upload);
        self.accept(sites);
        self.seal();
    }

    /// Plays a sealed round to its end as a real leader would, and returns the decision that ended it.
    pub fn conclude(&mut self) -> Decision {
        self.review().map_or_else(|ending| ending, |()| self.save_opened_sum())
    }

    /// Plays a sealed round until its sum is opened. If it ends before that, the error is the decision that ended it.
    pub fn review(&mut self) -> Result<(), Decision> {
        let holders = self.holders();
        holders.iter().for_each(|&site| _ = self.send_confirmations(site..site + 1));
        holders.iter().for_each(|&site| _ = self.send_mask_keys(site..site + 1));
        let decision = self.review_reports();
        self.order(decision.clone());
        if !matches!(decision, Decision::OpenSum { .. }) {
            return Err(decision);
        }
        // The replicas may have kept the sum closed.
        self.ledger.round().map(|_| ()).ok_or(Decision::Abort(AbortReason::OneSiteOutweighs))
    }

    /// Plays the rest of a round whose sum is opened, and returns the decision that ended it.
    pub fn save_opened_sum(&mut self) -> Decision {
        self.holders().into_iter().for_each(|site| _ = self.send_releases(site..site + 1));
        let save = |it: Unmasked| Decision::Save(edited(it.new, |it| it.storing_nodes = boot_ids(&[0, 1])));
        let decision = self.unmask(&self.masked_sum()).map_or_else(|end| end, save);
        self.order(decision.clone());
        decision
    }

    pub fn holders(&self) -> Vec<usize> {
        let holders = self.ledger.round().unwrap().progress().holders;
        (0..=self.invited).filter(|&site| holders.contains(&name(site))).collect()
    }

    fn send_each(&mut self, sites: Range<usize>, message: impl Fn(&Self, usize) -> SiteMessage) -> &mut Self {
        for site in sites {
            assert!(matches!(self.send(site, message(self, site)), Outcome::Done | Outcome::NoOp));
        }
        self
    }
}
