//! What honest sites would send, given the ledger's site events.

use std::sync::Arc;

use wardround_fixtures::CurrentStudy;
use wardround_identity::{Digest, Signed};
use wardround_protocol::{
    Committee, Confirm, Confirmation, Deal, Dealing, Holding, Keys, Placement, Poll, Release, SiteEvent,
    SiteMessage, Upload, Withdrawal, WithdrawalCause, binding,
};
use wardround_secagg::{Secret, Secrets};

use super::{Rig, name};

macro_rules! heard {
    ($rig:expr, $site:expr, $kind:path) => {
        $rig.events($site)
            .into_iter()
            .find_map(|event| if let $kind(it) = event { Some(it) } else { None })
            .unwrap()
    };
}

const WEIGHT: u32 = 10;

impl Rig {
    pub fn events(&self, site: usize) -> Vec<SiteEvent> {
        self.shares
            .site_events(&self.ledger, &name(site), self.poll())
            .map_or_else(Vec::new, |site_events| site_events.events)
    }

    pub fn placement(&self, site: usize) -> Placement {
        heard!(self, site, SiteEvent::Placement)
    }

    pub fn holding(&self, site: usize) -> Holding {
        heard!(self, site, SiteEvent::Holding)
    }

    pub fn committee(&self) -> Arc<Committee> {
        heard!(self, self.invited_sites()[0], SiteEvent::Committee)
    }

    pub fn secrets(&self, site: usize) -> Secrets {
        Secrets::from_seed(*Digest::of_value("test secrets", &(site, self.round())).as_bytes())
    }

    pub fn keys(&self, site: usize, edit: impl FnOnce(&mut Keys)) -> SiteMessage {
        let share_key = self.secrets(site).share_key();
        let mut keys = Keys { study: self.study(), round: self.round(), site: name(site), share_key };
        edit(&mut keys);
        SiteMessage::Keys(self.key(site).sign(keys))
    }

    pub fn deal(&self, site: usize, edit: impl FnOnce(&mut Dealing)) -> Deal {
        let (seated, secrets) = (heard!(self, site, SiteEvent::Committee), self.secrets(site));
        let (study, round, committee) = (self.study(), self.round(), seated.digest());
        let binding = binding(&study, round, &committee, &name(site), &self.key(site).public());
        let (terms, encrypted_shares) =
            secrets.deal(binding.as_bytes(), &seated.share_keys(), seated.threshold(1)).unwrap();
        let (mask_key, possession) = (secrets.mask_key(), secrets.prove_mask_key(binding.as_bytes()));
        let mut dealing = Dealing {
            study,
            round,
            site: name(site),
            signer: self.key(site).public(),
            committee,
            mask_key,
            possession,
            weight: self.ledger.study().unwrap().teams().weight_of(&name(site)).unwrap_or(WEIGHT),
            terms,
            noise: None,
            update: wardround_protocol::UpdateId {
                training: self.ledger.round().map_or(round, |it| it.invitation().training.number),
                tag: self.tags.get(&site).copied().unwrap_or(0),
            },
        };
        edit(&mut dealing);
        Deal { dealing: self.key(site).sign(dealing), encrypted_shares }
    }

    /// The ledger never sees the bytes, so any hash will do.
    pub fn upload(&self, site: usize, edit: impl FnOnce(&mut Upload)) -> Signed<Upload> {
        let context = self.ledger.round().and_then(|round| round.context());
        let context = context.map_or(Digest::of(b"none"), |context| context.digest());
        let mut upload = Upload {
            study: self.study(),
            round: self.round(),
            site: name(site),
            context,
            hash: Digest::of(&[site as u8]),
        };
        edit(&mut upload);
        self.key(site).sign(upload)
    }

    /// The first poll of a site in the current study.
    pub fn poll(&self) -> Poll {
        Poll { study: self.study(), ..Poll::default() }
    }

    pub fn confirmation(&self, site: usize, edit: impl FnOnce(&mut Confirmation)) -> Confirm {
        // `site` may hold no shares, so what it signs is taken from one that does.
        let holder = (0..=self.invited)
            .find(|&site| self.events(site).iter().any(|it| matches!(it, SiteEvent::Holding(_))))
            .unwrap();
        let (context, seal) =
            (heard!(self, holder, SiteEvent::Holding).context, heard!(self, holder, SiteEvent::Sealed));
        let mut confirmation = Confirmation {
            study: self.study(),
            round: self.round(),
            context: context.digest(),
            seal: seal.digest(),
        };
        edit(&mut confirmation);
        // A site without a holder index has no shares of its own, and sends that holder's.
        let holder = if heard!(self, holder, SiteEvent::Committee).holder_index_of(&name(site)).is_some() {
            site
        } else {
            holder
        };
        let report_seeds = self.key(site).sign(self.release_of(Secret::ReportSeed, holder, |_| {}).body);
        Confirm { confirmation: self.key(site).sign(confirmation), report_seeds }
    }

    /// Of the self seeds.
    pub fn release(&self, site: usize, edit: impl FnOnce(&mut Release)) -> Signed<Release> {
        self.release_of(Secret::SelfSeed, site, edit)
    }

    pub fn release_of(
        &self,
        secret: Secret,
        site: usize,
        edit: impl FnOnce(&mut Release),
    ) -> Signed<Release> {
        let (holding, seal) = (heard!(self, site, SiteEvent::Holding), heard!(self, site, SiteEvent::Sealed));
        let holder_index = heard!(self, site, SiteEvent::Committee).holder_index_of(&name(site)).unwrap();
        let dealt = holding.cohort.members.iter().zip(&holding.encrypted_shares).zip(seal.counted());
        let shares = dealt.map(|((member, delivery), counted)| {
            let dealing = &member.dealing.body;
            self.secrets(site)
                .open(
                    dealing.binding().as_bytes(),
                    &dealing.terms,
                    holder_index,
                    &delivery.ciphertext,
                    secret,
                )
                .ok()
                .filter(|_| secret.may_open(counted, None))
        });
        let mut release = Release {
            study: self.study(),
            round: self.round(),
            context: holding.context.digest(),
            holder_index,
            secret,
            shares: shares.collect(),
        };
        edit(&mut release);
        self.key(site).sign(release)
    }

    pub fn train_again(&mut self, site: usize) {
        *self.tags.entry(site).or_default() += 1;
    }

    pub fn withdraw(&mut self, site: usize, cause: WithdrawalCause) {
        self.send(
            site,
            SiteMessage::Withdraw(Withdrawal { study: self.study(), round: self.round(), cause }),
        );
    }

    /// Withdraws the site if a seal has counted another update than it has now.
    pub fn withdraw_if_update_is_lost(&mut self, site: usize) {
        let sealed =
            self.ledger.round().and_then(|round| round.invitation().training.sealed.get(&name(site)));
        if sealed.is_some_and(|&tag| tag != self.tags.get(&site).copied().unwrap_or(0)) {
            self.withdraw(site, WithdrawalCause::UpdateLost);
        }
    }

    pub fn withdrawal(&self) -> SiteMessage {
        SiteMessage::Withdraw(Withdrawal {
            study: self.study(),
            round: self.round(),
            cause: WithdrawalCause::KeysLost,
        })
    }
}
