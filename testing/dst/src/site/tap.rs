//! Records for the checkers all that an agent sends and is told, whether or not it arrives.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::sleep;
use wardround_client::{Error, Node};
use wardround_identity::{Certificate, Name, NodeAddress, Signed};
use wardround_ledger::NodeId;
use wardround_merkle::Hash;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{
    ClusterConfig, Confirm, ConsistencyQuery, ModelQuery, Offer, OfferQuery, Poll, Receipt, Refusal, Release,
    SiteEvents, SiteMessage, SpeedTest, Timing, Upload, UploadQuery, Version,
};
use wardround_secagg::{Secret, Share};
use wardround_site::{Link, ModelPieces, UploadPieces, memory_on};

use crate::Promise;
use crate::check::budget;
use crate::env::studies::{StudyNumber, about};
use crate::env::{self, Env, TICK};
use crate::history::Update;

/// One site's link to one node.
pub struct Tap {
    pub site: usize,
    pub study: StudyNumber,
    pub node: Node,
}

impl Link for Tap {
    async fn poll(&self, poll: &Poll, on_heartbeat: impl Fn() + Send + Sync) -> Result<SiteEvents, Error> {
        let answer = self.node.poll_with_heartbeats(poll, &on_heartbeat).await;
        while answer.is_err() && env::with(|env| env.keeps_the_revocation_from(self.site)) {
            on_heartbeat();
            sleep(Duration::from_millis(TICK)).await;
        }
        let mut site_events = answer?;
        about(self.study, |env| {
            // The sites of a large study stay with the followers, and every simulated study is small.
            site_events.leader.take_if(|_| env.awaits_a_slow_batch() || env.plan.seed.is_multiple_of(3));
            site_events
                .events
                .iter()
                .for_each(|event| env.history.heard(site_events.cursor.round, event, &env.cast.authority));
            if site_events.overdue_round > 0 {
                env.history.round(site_events.overdue_round).is_overdue = true;
            }
            if site_events.model.is_some() {
                env.coverage.reach("quick: a model came with its invitation");
            }
            env.overhear(self.site, &site_events);
        });
        Ok(site_events)
    }

    async fn send(&self, message: &SiteMessage) -> Result<(), Error> {
        let Some(message) = &about(self.study, |env| env.forged(self.site, message)) else { return Ok(()) };
        while about(self.study, |env| env.awaits_forged_shares(self.site, message)) {
            sleep(Duration::from_millis(TICK)).await;
        }
        about(self.study, |env| {
            env.history.sent(&self.name(env), message);
            self.leak_if_planted(message, env);
        });
        self.node.send(message).await
    }

    async fn offer(&self, signed: &Signed<Upload>, hints: OfferQuery) -> Result<Offer, Error> {
        if env::with(|env| env.cheats_in_uploads(self.site)) {
            return self.cheat(&signed.body).await;
        }
        match self.upload_waits_at(signed.body.round) {
            Some(node) if node == self.node.id() => return Err(out_of_reach()),
            Some(_) => env::with(|env| env.coverage.reach("upload: offered again while it waited whole")),
            None => {}
        }
        self.pass_offer_on(signed, hints).await
    }

    fn may_skip_offer(&self, signed: &Signed<Upload>) -> bool {
        let is_honest = !env::with(|env| env.cheats_in_uploads(self.site));
        if is_honest {
            self.note_upload(&signed.body);
            env::with(|env| env.coverage.reach("quick: an upload went without an offer"));
        }
        is_honest
    }

    async fn upload(&self, query: UploadQuery, rest: UploadPieces) -> Result<Offer, Error> {
        if self.upload_waits_at(query.round).is_some() {
            env::with(Env::note_that_the_waiting_upload_is_sent);
        }
        if env::with(|env| env.awaits_a_slow_batch()) {
            tokio::select! {
                answer = self.pass_upload_on(query, rest) => answer,
                () = self.until_upload_waits(query.round) => Err(out_of_reach()),
            }
        } else {
            self.pass_upload_on(query, rest).await
        }
    }

    async fn test_speed(&self, body: Bytes) -> Result<SpeedTest, Error> {
        self.node.test_speed(body).await
    }

    async fn model(&self, query: ModelQuery) -> Result<ModelPieces, Error> {
        Link::model(&self.node, query).await
    }

    async fn consistency(&self, query: ConsistencyQuery) -> Result<Vec<Hash>, Error> {
        self.node.consistency(query).await
    }

    async fn version(&self, number: u64) -> Result<Option<Version>, Error> {
        self.node.version(Some(number)).await
    }

    async fn renew(&self) -> Result<Certificate, Error> {
        self.node.renew().await
    }

    async fn cluster_config(&self) -> Option<ClusterConfig> {
        Link::cluster_config(&self.node).await
    }

    fn beside(&self, address: NodeAddress) -> Option<Self> {
        Some(Self { node: self.node.beside(address), ..*self })
    }
}

impl Tap {
    fn name(&self, env: &Env) -> Name {
        env.cast.hospitals[self.site].name.clone()
    }

    fn upload_waits_at(&self, round: u64) -> Option<NodeId> {
        env::with(|env| env.upload_waits_at(self.site, round))
    }

    async fn until_upload_waits(&self, round: u64) {
        while self.upload_waits_at(round).is_none() {
            sleep(Duration::from_millis(TICK)).await;
        }
        // A site leaves a node that answers it only once an election should have ended.
        sleep(Timing::default().election()).await;
    }

    async fn pass_offer_on(&self, signed: &Signed<Upload>, hints: OfferQuery) -> Result<Offer, Error> {
        self.note_upload(&signed.body);
        self.note_answer(signed.body.round, self.node.offer_with(signed, hints).await)
    }

    fn note_upload(&self, upload: &Upload) {
        about(self.study, |env| {
            let (samples, values) = (env.cast.hospitals[self.site].samples, self.values(upload.round, env));
            let updates = &mut env.history.round(upload.round).updates;
            updates.entry(upload.hash).or_insert(Update { upload: upload.clone(), samples, values });
        });
    }

    async fn pass_upload_on(&self, query: UploadQuery, rest: UploadPieces) -> Result<Offer, Error> {
        let round = query.round;
        let is_damaged = about(self.study, |env| {
            let is_damaged =
                query.offset == 0 && env.is_stormy() && env.chance(env.plan.storm.spoiled_uploads);
            let intact = (!is_damaged).then(|| self.name(env));
            env.history.round(round).sent_intact.extend(intact);
            is_damaged
        });
        let rest = if is_damaged { damaged(rest, self.piece_to_damage()) } else { rest };
        self.note_answer(round, Link::upload(&self.node, query, rest).await)
    }

    /// Offers and sends a false upload in place of the agent's. The receipt for that would be false to the agent, so it
    /// is told that it came too late.
    async fn cheat(&self, honest: &Upload) -> Result<Offer, Error> {
        let late = Err(Error::Refused { reason: Refusal::Late, seq: None });
        let Some((signed, body)) = env::with(|env| env.cheat(self.site, honest)) else { return late };
        let mut answer = self.pass_offer_on(&signed, Default::default()).await?;
        if let Offer::SendFrom(offset) = answer {
            let query = UploadQuery::new(honest.study, honest.round, offset);
            answer =
                self.pass_upload_on(query, stream::iter([Ok(body.slice(offset as usize..))]).boxed()).await?;
        }
        if matches!(answer, Offer::Accepted(_)) { late } else { Ok(Offer::Wait) }
    }

    /// A cheat sends its body as one piece.
    fn piece_to_damage(&self) -> usize {
        env::with(|env| if env.cheats_in_uploads(self.site) { 0 } else { env.draw(0..2) as usize })
    }

    /// The update under this round's upload. In a study with noise it may be zeros, and must have been paid for.
    fn values(&self, round: u64, env: &mut Env) -> Vec<f32> {
        let training = env.history.round(round).training;
        let trained = env.sites[self.site].trained.get(&(self.study, training)).cloned();
        if env.plan.noise.is_none() {
            return trained.expect("a site uploads what it has trained");
        }
        let holds_update = budget::judge_upload(env, self.site, self.study, round).unwrap_or_else(|detail| {
            env.violate(Promise::Budget, detail);
            true
        });
        if holds_update && trained.is_none() {
            env.coverage.reach("noise: a late or failed trainer was paid for as zeros");
        }
        trained.filter(|_| holds_update).unwrap_or_else(|| vec![0.0; env.plan.parameters])
    }

    /// Notes a receipt, or a refusal that came from a wrong clock.
    fn note_answer(&self, round: u64, answer: Result<Offer, Error>) -> Result<Offer, Error> {
        if let Ok(Offer::Accepted(receipt)) = &answer {
            self.note_receipt(round, receipt);
        }
        if let Ok(Offer::Parked) = answer {
            env::with(|env| env.coverage.reach("upload: parked"));
        }
        if let Err(Error::Refused { reason: Refusal::MembershipEnded, .. }) = answer {
            about(self.study, |env| {
                let is_member = env.is_in_good_standing(&self.name(env));
                env.history.round(round).misjudged |= is_member;
            });
        }
        answer
    }

    /// A site has one upload in a round, which `check::write_ahead` sees to.
    fn note_receipt(&self, round: u64, receipt: &Receipt) {
        about(self.study, |env| {
            let name = self.name(env);
            let mut uploads = env.history.study.rounds[&round].updates.values().map(|update| &update.upload);
            let upload = uploads.find(|upload| upload.site == name).expect("it was offered first").clone();
            env.history.study.receipts.push((upload, receipt.checkpoint.body.size - 1));
        });
    }

    fn leak_if_planted(&self, message: &SiteMessage, env: &mut Env) -> Option<()> {
        match message {
            SiteMessage::Release(release) if is_planted(Bug::BothShares) => {
                self.leak(Secret::MaskKey, &release.body, |_| true, env)
            }
            SiteMessage::Confirm(Confirm { report_seeds, .. }) if is_planted(Bug::AllReportSeeds) => {
                self.leak(Secret::ReportSeed, &report_seeds.body, |_| true, env)
            }
            SiteMessage::Confirm(Confirm { report_seeds, .. }) if is_planted(Bug::EarlySelfSeeds) => {
                self.leak(Secret::SelfSeed, &report_seeds.body, Option::is_some, env)
            }
            _ => None,
        }
    }

    /// Gives away the shares of `secret` for each place whose entry in an honest release `is_leaked`.
    fn leak(
        &self,
        secret: Secret,
        release: &Release,
        is_leaked: fn(&Option<Share>) -> bool,
        env: &mut Env,
    ) -> Option<()> {
        let (name, memory) = (self.name(env), memory_on(&env.sites[self.site].state(self.study).ok()?)?);
        let memory = memory.decrypted(&env.cast.site_kit(self.site).key);
        let round = env.history.round(release.round);
        let (secrets, holder_index) = (memory.secrets()?, round.committee.as_ref()?.holder_index_of(&name)?);
        let members = &round.holding.as_ref()?.cohort.members;
        let deals =
            members.iter().map(|member| round.deals.iter().find(|deal| deal.dealing == member.dealing));
        let shares = deals.zip(&release.shares).map(|(deal, honest)| {
            let (dealing, ciphertext) = (&deal?.dealing.body, &deal?.encrypted_shares[holder_index]);
            secrets
                .open(dealing.binding().as_bytes(), &dealing.terms, holder_index, ciphertext, secret)
                .ok()
                .filter(|_| is_leaked(honest))
        });
        let leak = Release { secret, shares: shares.collect(), ..release.clone() };
        round.releases.push((name, leak));
        Some(())
    }
}

/// One piece of the words or the trailer has a bit flipped, loses its last byte or gains one, as with faulty memory.
fn damaged(pieces: UploadPieces, which: usize) -> UploadPieces {
    let damage = |piece: Bytes| {
        env::with(|env| {
            let (mut bytes, index) = (piece.to_vec(), env.draw(0..piece.len() as u64) as usize);
            match env.draw(0..4) {
                0 => _ = bytes.pop(),
                1 => bytes.push(0),
                _ => bytes[index] ^= 1 << env.draw(0..8),
            }
            bytes.into()
        })
    };
    pieces
        .enumerate()
        .map(move |(index, piece)| if index == which { piece.map(damage) } else { piece })
        .boxed()
}

fn out_of_reach() -> Error {
    Error::Unavailable("the node is out of reach".into())
}
