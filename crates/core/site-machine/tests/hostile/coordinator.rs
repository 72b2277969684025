//! A coordinator that says what it likes to whom it likes, and keeps all that it is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use wardround_fixtures::{key_of_side, readings};
use wardround_identity::Signed;
use wardround_protocol::{
    Confirmation, Endorsement, Invitation, LockedRelease, Release, Seal, SiteEvent, SiteMessage, Stage,
};
use wardround_secagg::{Secret, Share, Side};
use wardround_site_machine::{Effect, Misbehaviour};

use crate::play::*;

/// A holder that hands over its secrets, and confirms whatever it is asked to.
const COLLUDER: usize = 0;
pub const HONEST_HOLDERS: Range<usize> = 1..HOLDERS;
pub const VICTIM: usize = SITES - 1;

/// The sites that caught a lie, each with its reason.
pub type Refusals = BTreeMap<usize, Misbehaviour>;

pub struct Coordinator {
    pub play: Play,
    confirmations: Vec<(usize, Signed<Confirmation>)>,
    releases: Vec<(usize, Release)>,
    pub locked: Vec<(usize, Signed<LockedRelease>)>,
}

pub fn all(sites: impl IntoIterator<Item = usize>, lie: Misbehaviour) -> Refusals {
    sites.into_iter().map(|site| (site, lie.clone())).collect()
}

impl Coordinator {
    pub fn new(play: Play) -> Self {
        Self { play, confirmations: Vec::new(), releases: Vec::new(), locked: Vec::new() }
    }

    pub fn after_uploads() -> (Self, Formed) {
        let (play, formed) = Play::uploaded();
        (Self::new(play), formed)
    }

    /// Every site has dealt, and `sites` were given a changed invitation. The context is that of the usual one.
    pub fn after_other_invitation(sites: Range<usize>, change: impl Fn(&mut Invitation)) -> (Self, Formed) {
        let mut liar = Self::new(Play::new());
        liar.play.tell_each(0..SITES, Stage::Keys, |play, site| {
            let mut invitation = play.invitation.clone();
            if sites.contains(&site) {
                change(&mut invitation);
            }
            SiteEvent::Invited(invitation)
        });
        liar.deal();
        let usual = liar.play.form();
        (liar, usual)
    }

    pub fn tell(
        &mut self,
        sites: impl IntoIterator<Item = usize>,
        stage: Stage,
        event: impl Fn(&Play, usize) -> SiteEvent,
    ) -> Refusals {
        let mut refusals = Refusals::new();
        for site in sites {
            for effect in self.play.tell(site, stage, [event(&self.play, site)]) {
                match effect {
                    Effect::Caught { lie, .. } => drop(refusals.insert(site, lie)),
                    Effect::Send(SiteMessage::Confirm(confirm)) => {
                        self.confirmations.push((site, confirm.confirmation));
                        self.releases.push((site, confirm.report_seeds.body));
                    }
                    Effect::Send(SiteMessage::Release(signed)) => self.releases.push((site, signed.body)),
                    Effect::Send(SiteMessage::LockedRelease(signed)) => {
                        let keys = Side::BOTH.map(key_of_side);
                        let key = keys.iter().find(|key| signed.body.unlock(key).is_some()).unwrap();
                        self.releases.extend(readings(&signed.body, key).map(|release| (site, release)));
                        self.locked.push((site, signed));
                    }
                    _ => {}
                }
            }
        }
        refusals
    }

    pub fn deal(&mut self) {
        self.play.tell_each(0..SITES, Stage::Deal, |play, _| SiteEvent::Committee(play.committee().into()));
    }

    /// Each site has an update ready, and uploads it if it takes its place.
    pub fn place(&mut self, sites: impl IntoIterator<Item = usize> + Clone, formed: &Formed) -> Refusals {
        sites.clone().into_iter().for_each(|site| drop(self.play.train(site, site as f32 / 100.0)));
        self.tell(sites, Stage::Upload, |play, site| SiteEvent::Placement(play.placement(formed, site)))
    }

    pub fn hold(&mut self, holders: impl IntoIterator<Item = usize>, formed: &Formed) -> Refusals {
        self.tell(holders, Stage::Upload, |play, holder_index| {
            SiteEvent::Holding(play.holding(formed, holder_index))
        })
    }

    pub fn seal(&mut self, holders: impl IntoIterator<Item = usize>, seal: &Seal) -> Refusals {
        self.tell(holders, Stage::Confirm, |_, _| SiteEvent::Sealed(seal.clone().into()))
    }

    /// Asks each holder for the mask keys and then for the self seeds.
    pub fn endorse(
        &mut self,
        holders: impl IntoIterator<Item = usize>,
        endorsement: &Endorsement,
    ) -> Refusals {
        let holders: Vec<_> = holders.into_iter().collect();
        let mut refusals = self
            .tell(holders.clone(), Stage::Reports, |_, _| SiteEvent::Endorsed(endorsement.clone().into()));
        refusals
            .extend(self.tell(holders, Stage::Unmask, |_, _| SiteEvent::Opened(endorsement.clone().into())));
        refusals
    }

    /// Has every honest holder confirm this seal and release its shares.
    pub fn unmask(&mut self, seal: &Seal) {
        assert_eq!(self.seal(HONEST_HOLDERS, seal), Refusals::new());
        assert_eq!(self.endorse(HONEST_HOLDERS, &self.endorsement(seal)), Refusals::new());
    }

    /// The holder then hears the round again, as far as the uploads.
    pub fn reboot(&mut self, holder: usize, formed: &Formed) {
        self.play.reboot(holder);
        self.play.tell(holder, Stage::Upload, self.play.story(formed, holder));
    }

    /// As if the victim's upload, which the coordinator has, had never come.
    pub fn seal_without_victim(&self, formed: &Formed) -> Seal {
        self.play.seal(formed, &[self.play.ring_index_of(formed, VICTIM)])
    }

    /// The colluder's signature, and every other that was ever given for this seal.
    pub fn endorsement(&self, seal: &Seal) -> Endorsement {
        let upload = &seal.uploads.iter().flatten().next().unwrap().body;
        let wanted = Confirmation {
            study: upload.study,
            round: upload.round,
            context: upload.context,
            seal: seal.digest(),
        };
        let given = self.confirmations.iter().filter(|(_, signed)| signed.body == wanted);
        let given = given.map(|(holder, signed)| (holder_index_of(*holder), signed.signature));
        let colluders =
            (holder_index_of(COLLUDER), self.play.kits[COLLUDER].key.sign(wanted.clone()).signature);
        Endorsement { signatures: [colluders].into_iter().chain(given).collect() }
    }

    /// Whether it can rebuild either of the victim's seeds, and its mask key.
    pub fn secrets_of_victim(&self, formed: &Formed) -> (bool, bool) {
        (self.knows_a_seed(formed, VICTIM), self.knows(formed, VICTIM, Secret::MaskKey))
    }

    /// The honest sites from whose update or size report all masks can be removed.
    pub fn bare_sites(&self, formed: &Formed) -> Vec<usize> {
        let is_bare = |&site: &usize| {
            let mut neighbours = formed.context.ring.neighbours(self.play.ring_index_of(formed, site));
            let has_key = |site| self.knows(formed, site, Secret::MaskKey);
            self.knows_a_seed(formed, site)
                && (has_key(site)
                    || neighbours.all(|ring_index| has_key(self.play.site_at(formed, ring_index))))
        };
        (0..SITES).filter(|&site| site != COLLUDER).filter(is_bare).collect()
    }

    fn knows_a_seed(&self, formed: &Formed, site: usize) -> bool {
        self.knows(formed, site, Secret::SelfSeed) || self.knows(formed, site, Secret::ReportSeed)
    }

    /// Tells a share's secret by its dealer's commitment, and not by what the holder was asked for.
    pub fn knows(&self, formed: &Formed, site: usize, secret: Secret) -> bool {
        let (deal, ring_index) = (&self.play.sent.deals[&site], self.play.ring_index_of(formed, site));
        let binding = deal.dealing.body.binding();
        let is_of = |holder: usize, share: &Share| {
            let holder_index = holder_index_of(holder);
            deal.encrypted_shares[holder_index].commits_to(binding.as_bytes(), holder_index, secret, share)
        };
        let released = self.releases.iter().filter_map(|(holder_index, release)| {
            release.shares[ring_index]
                .as_ref()
                .is_some_and(|share| is_of(*holder_index, share))
                .then_some(*holder_index)
        });
        let holder_indices: BTreeSet<_> = released.chain([COLLUDER]).collect();
        site == COLLUDER || holder_indices.len() >= deal.dealing.body.terms.threshold() as usize
    }
}
