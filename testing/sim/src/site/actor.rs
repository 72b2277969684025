//! What the runner has told one site, for its links and its trainer to act on.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use tokio::sync::watch;
use wardround_client::Error;
use wardround_identity::{Approval, Approvals, Certificate, Digest, Kit, Name, Signed, Time};
use wardround_model::Update;
use wardround_proofs::Seeds;
use wardround_protocol::Offer;
use wardround_protocol::{Charter, Committee, Context, Keys, Placement, Refusal, Upload, UploadFormat};

use super::Host;
use super::last_mile::LastMile;
use super::shape::Shape;
use crate::control::{Point, SiteOrder};
use crate::garbage::Signing;
use crate::own_failures;
use crate::record::{Fact, Pending, Request};
use crate::scenario::{CredentialAction, GarbageKind};
use crate::world::{Part, site_name, study_name};

pub struct Actor {
    pub(super) host: Arc<Host>,
    pub site: usize,
    pub name: Name,
    pub state: watch::Sender<State>,
}

#[derive(Default)]
pub struct State {
    /// The digest of the charter that the agent works for.
    pub study: Digest,
    pub charter: Option<Charter>,
    pub silent: bool,
    /// For the round that the site was last invited to.
    pub part: Part,
    /// The rounds whose uploads the network holds back.
    pub delayed: Vec<u64>,
    /// The round whose upload has been caught by its delay, so that sending it again cannot overtake it.
    pub caught: Option<u64>,
    /// By round, since an agent may still be asking for one round's receipt while it uploads for the next.
    pub offered: BTreeMap<u64, Signed<Upload>>,
    /// By round.
    pub shapes: BTreeMap<u64, Shape>,
    /// The running agent's, whose certificate it shares.
    pub kit: Option<Kit>,
    /// When the running agent last had bytes waiting for its uplink, in microseconds since 1970.
    pub backlog_us: Arc<AtomicU64>,
    pub old_certificate: Option<Certificate>,
    pub renew_from: Time,
    /// The last round whose mischief is over.
    pub calm_after: u64,
    /// By round, the last few uploads that had garbage under their masks.
    pub forged: BTreeMap<u64, Arc<Forged>>,
    pub newest: Newest,
    /// The round that `part` is for.
    pub playing: u64,
}

/// The last of each thing that the agent has sent or heard, for mischief to be made from.
#[derive(Default)]
pub struct Newest {
    pub keys: Option<Keys>,
    pub committee: Option<Arc<Committee>>,
    pub placement: Option<Arc<Placement>>,
    pub neighbour: Option<Name>,
    pub update: Option<Arc<Update>>,
    /// The garbage that the trainer played in its last update, which a further attempt may send again.
    pub trained_as: Option<GarbageKind>,
    /// The start of the upload's body, until it is whole and so becomes `masked`.
    collected: Option<Signing>,
    pub masked: Option<Signing>,
    pub masked_before: Option<Signing>,
}

/// An agent keeps the secrets of this many rounds for inquests.
const KEPT_ROUNDS: usize = 8;

impl State {
    /// Keeps a piece of the agent's body, if it is the next. The words and the trailer may come in different requests.
    pub fn collect(&mut self, upload: &Signed<Upload>, offset: u64, piece: Bytes) {
        if offset != self.collected_bytes(&upload.body) || self.masked_in(upload.body.round).is_some() {
            return;
        }
        let start = self.newest.collected.take().filter(|start| start.upload == *upload);
        let mut body = start.unwrap_or_else(|| Signing { upload: upload.clone(), pieces: Vec::new() });
        body.pieces.push(piece);
        let is_whole = self.shapes.get(&upload.body.round).is_some_and(|it| it.body_bytes == body.len());
        *(if is_whole { &mut self.newest.masked } else { &mut self.newest.collected }) = Some(body);
    }

    pub fn collected_bytes(&self, upload: &Upload) -> u64 {
        self.newest.collected.as_ref().filter(|start| start.upload.body == *upload).map_or(0, Signing::len)
    }

    pub fn keep_for_inquest(&mut self, round: u64, forged: Forged) {
        self.forged.insert(round, Arc::new(forged));
        if self.forged.len() > KEPT_ROUNDS {
            self.forged.pop_first();
        }
    }

    pub fn masked_in(&self, round: u64) -> Option<&Signing> {
        self.newest.masked.as_ref().filter(|masked| masked.upload.body.round == round)
    }

    /// Whether garbage is sent in place of the agent's upload.
    pub fn withholds_upload(&self) -> bool {
        self.part
            .garbage
            .is_some_and(|kind| !kind.is_a_bad_trainer() && kind != GarbageKind::WrongUnmaskingHelp)
    }

    pub fn has_expired(&self) -> bool {
        self.kit.as_ref().is_some_and(|kit| kit.certificate().not_after() < Time::now())
    }

    fn replace_certificate(&mut self, certificate: Certificate, renew_from: Time) {
        let Some(kit) = &self.kit else { return };
        (self.old_certificate, self.renew_from) = (Some(kit.certificate()), renew_from);
        kit.renewed(certificate).expect("the runner issued it for this kit");
    }
}

/// What it takes to answer for a forged upload.
pub struct Forged {
    pub words: Bytes,
    pub commitments: Bytes,
    pub seeds: Seeds,
    /// Otherwise the site keeps silent.
    pub answers: bool,
}

impl Actor {
    pub(super) fn new(host: Arc<Host>, site: usize) -> Self {
        Self { host, site, name: site_name(site), state: watch::Sender::default() }
    }

    /// The site's kit, which leads to the nodes over its own link for as long as that is kept.
    pub(super) fn connect(&self) -> anyhow::Result<(Kit, Arc<LastMile>)> {
        let mut kit = Kit::load(self.host.folder.kit(&self.name))?;
        let last_mile = self.host.last_miles.connect(&self.host.world, self.site, &mut kit.nodes)?;
        Ok((kit, last_mile))
    }

    /// Notes that an agent begins to work for this study with this kit.
    pub(super) fn note_start(&self, kit: &Kit, last_mile: &LastMile) -> anyhow::Result<Approval> {
        let approvals = Approvals::in_kit(self.host.folder.kit(&self.name));
        let approval = approvals.choose(Some(&study_name(self.host.folder.study)))?;
        self.state.send_modify(|state| {
            (state.kit, state.backlog_us) = (Some(kit.clone()), last_mile.backlog_us.clone());
            state.study = approval.charter;
        });
        Ok(approval)
    }

    pub(super) fn note_failure(&self, error: &anyhow::Error) {
        if !own_failures::note_if_caused_by_shortage("a host of sites", error) {
            self.host
                .recorder
                .note(Fact::Failed { party: self.name.to_string(), detail: format!("{error:#}") });
        }
    }

    pub fn obey(&self, order: SiteOrder) {
        self.state.send_modify(|state| match order {
            // A site that moves to the leader can hear its invitation twice, and must keep what it has made since.
            SiteOrder::Play { round, part } if round == state.playing => state.part = part,
            SiteOrder::Play { round, part } => {
                state.playing = round;
                state.part = part;
                let replays = self
                    .host
                    .world
                    .scenario
                    .garbage_kinds()
                    .any(|kind| kind == GarbageKind::ReplayPreviousRound);
                state.newest.masked_before =
                    state.newest.masked.take().or(state.newest.masked_before.take()).filter(|_| replays);
            }
            SiteOrder::Certificate { certificate, renew_from } => {
                state.replace_certificate(certificate, renew_from)
            }
            SiteOrder::Calm { round } => state.calm_after = round,
            SiteOrder::Silence(silent) => state.silent = silent,
            SiteOrder::DelayUpload { round } => state.delayed.push(round),
            SiteOrder::DeliverUpload { round } => state.delayed.retain(|delayed| *delayed != round),
            SiteOrder::Mischief(_) => {}
        });
    }

    pub fn format(&self, state: &State, context: &Context) -> Option<UploadFormat> {
        context.format(&self.host.world.layout(), state.charter.as_ref()?).ok()
    }

    pub async fn reach(&self, round: u64, point: Point) {
        self.host.ask(self.site, round, point).await;
    }

    /// Reaches the point that this answer to an offer or an upload stands for, if any.
    pub async fn note_answer(&self, round: u64, answer: &Offer) {
        match answer {
            Offer::Accepted(_) => self.reach(round, Point::Accepted).await,
            Offer::Parked => self.reach(round, Point::Parked).await,
            Offer::SendFrom(_) | Offer::Wait => {}
        }
    }

    pub fn begin(&self, node: u64, request: Request) -> Pending {
        self.host.recorder.begin(&self.name, node, request)
    }

    /// Keeps the news of its revocation from the agent, which would stop. A revoked site is to go on sending.
    pub fn heedless(&self, error: Error) -> Error {
        let revokes =
            |action| matches!(action, CredentialAction::Revoke | CredentialAction::RevokeAndEnrolNewSite);
        match error {
            Error::Refused { reason: Refusal::Revoked, .. }
                if self.host.world.scenario.credential_actions().any(revokes) =>
            {
                Error::Unavailable(error.to_string())
            }
            other => other,
        }
    }

    /// Whether an honest upload may be wanted again later. Only such a scenario pays for the memory.
    pub fn keeps_uploads(&self) -> bool {
        let scenario = &self.host.world.scenario;
        scenario.garbage_kinds().any(|kind| kind == GarbageKind::ReplayPreviousRound)
            || scenario.credential_actions().any(|action| action == CredentialAction::RotateAndUseBoth)
    }

    pub async fn until(&self, holds: impl FnMut(&State) -> bool) {
        let _ = self.state.subscribe().wait_for(holds).await;
    }

    pub async fn audible(&self) {
        self.until(|state| !state.silent).await;
    }

    /// Runs `work`, but not while the site is silent.
    pub async fn aloud<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            self.audible().await;
            tokio::select! {
                biased;
                () = self.until(|state| state.silent) => {}
                done = &mut work => return done,
            }
        }
    }
}
