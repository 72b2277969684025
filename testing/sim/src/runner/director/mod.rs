//! Follows the study, and makes the scenario's events happen at their moments.
//!
//! It does one thing at a time. So while it injects a fault, every site that reaches a point waits.

mod attempt;
pub mod further;
mod holds;
mod script;

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval};
use wardround_protocol::{Event, Line};

use self::attempt::Attempt;
use self::holds::Hold;
use self::script::{Act, Script};
use crate::control::{Point, SiteOrder};
use crate::record::Fact;
use crate::runner::inject::faults::Faults;
use crate::runner::inject::root;
use crate::runner::inject::strikes::{Blow, Strikes};
use crate::runner::inject::upkeep::Upkeep;
use crate::runner::observe::footprints::Footprints;
use crate::runner::observe::lookout::Lookout;
use crate::runner::observe::meter::Meter;
use crate::runner::processes::cluster::Cluster;
use crate::runner::processes::sites::{Ask, Sites};
use crate::runner::stage::Stage;
use crate::scenario::{DiskOnReturn, Moment, SiteAction, Until};
use crate::world::{Cast, site_index};

pub struct Director {
    stage: Arc<Stage>,
    pub cluster: Arc<Cluster>,
    pub sites: Sites,
    pub lookout: Lookout,
    pub faults: Faults,
    pub upkeep: Upkeep,
    pub script: Script,
    pub meter: Meter,
    pub footprints: Footprints,
    /// The newest version saved.
    pub saved: u64,
    pub strikes: Strikes,
    /// The newest round that the audit log has shown, and how many came before it for the same version.
    round: u64,
    unsaved_in_a_row: u64,
    playing: Option<Playing>,
    /// Sites that wait for their round to show in the audit log, or for a cue's moment.
    waiting: Vec<(Instant, Ask)>,
    hold: Option<(Instant, Hold)>,
    chores: JoinSet<anyhow::Result<()>>,
    finished: bool,
}

struct Playing {
    cast: Cast,
    attempt: Attempt<Act>,
}

const TICK: Duration = Duration::from_millis(50);
/// How long sites wait for those ahead of them to bring a cue's moment about.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// Sites on links that keep breaking may never all be online at once, so a hold ends when no more have come for this long.
const LONGEST_GATHERING: Duration = Duration::from_secs(15);

impl Director {
    pub fn new(stage: Arc<Stage>, cluster: Arc<Cluster>, sites: Sites, lookout: Lookout) -> Self {
        Self {
            faults: Faults::new(stage.clone(), cluster.clone()),
            upkeep: Upkeep::new(stage.clone(), cluster.clone()),
            script: Script::default(),
            meter: Meter::start(cluster.clone()),
            footprints: Footprints::default(),
            saved: 0,
            strikes: Strikes::new(stage.clone()),
            round: 0,
            unsaved_in_a_row: 0,
            playing: None,
            waiting: Vec::new(),
            hold: Hold::before(&stage.world.scenario, 1).map(|hold| (Instant::now(), hold)),
            chores: JoinSet::new(),
            finished: false,
            stage,
            cluster,
            sites,
            lookout,
        }
    }

    /// Until the study has finished, and the `further` ones have too.
    pub async fn run(
        &mut self,
        asks: &mut UnboundedReceiver<Ask>,
        lines: &mut UnboundedReceiver<Line>,
        further: &mut JoinSet<anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while !(self.finished && further.is_empty()) {
            tokio::select! {
                biased;
                _ = ticks.tick() => self.tick().await?,
                Some(strike) = self.strikes.expired() => self.strikes.recover(&mut self.sites, &strike)?,
                Some(done) = self.chores.join_next() => done??,
                Some(done) = further.join_next() => done??,
                Some(line) = lines.recv() => self.hear(line.event).await?,
                Some(ask) = asks.recv() => self.answer(Instant::now(), ask).await?,
            }
        }
        Ok(())
    }

    /// Lets go of all that is still held back.
    pub fn wind_up(&mut self) -> anyhow::Result<()> {
        self.waiting.drain(..).for_each(|(_, ask)| ask.proceed());
        self.strikes.version_invited(&self.sites, u64::MAX);
        self.strikes.attempt_ended(&mut self.sites, self.round)
    }

    async fn hear(&mut self, event: Event) -> anyhow::Result<()> {
        match event {
            Event::Invited { round, base_version, sites, .. } => {
                self.begin(round, base_version + 1, &sites.iter().filter_map(site_index).collect::<Vec<_>>())
                    .await?;
            }
            Event::CohortFormed { threshold, .. } => {
                self.playing.iter_mut().for_each(|playing| playing.attempt.threshold = threshold as usize);
            }
            Event::Sealed { .. } => self.advance(Moment::IntakeClosed).await?,
            Event::Saved { version, sites, .. } => {
                self.advance(Moment::Saved).await?;
                self.end().await?;
                tracing::info!("version {version} saved, from {} sites", sites.len());
                if Footprints::is_due(version, self.stage.world.scenario.study.rounds) {
                    self.footprints.take(version, self.cluster.holders().await, self.sites.holders());
                }
                (self.saved, self.unsaved_in_a_row) = (version, 0);
                self.hold =
                    Hold::before(&self.stage.world.scenario, version + 1).map(|hold| (Instant::now(), hold));
            }
            Event::Measured { round } => {
                tracing::info!("round {round} measured the steps");
                self.end().await?;
                self.unsaved_in_a_row += 1;
            }
            Event::Aborted { round, reason } => {
                tracing::info!("round {round} aborted: {reason:?}");
                self.end().await?;
                self.unsaved_in_a_row += 1;
            }
            Event::StudyFinished { .. } => self.finished = true,
            _ => return Ok(()),
        }
        self.answer_the_waiting().await
    }

    async fn begin(&mut self, round: u64, version: u64, invited: &[usize]) -> anyhow::Result<()> {
        let (world, attempt) = (&self.stage.world, self.unsaved_in_a_row);
        let mut cast = Cast::new(world, version, attempt, invited);
        self.script.change_values(world, &mut cast, round, &self.stage.recorder);
        let cues = self.script.write(world, &mut cast);
        self.stage.recorder.note(Fact::attempt(world, &cast, round));
        (self.round, self.playing) = (round, Some(Playing { cast, attempt: cues }));
        if attempt == 0 {
            self.remember_disks(version).await?;
        }
        self.strikes.version_invited(&self.sites, version);
        self.strikes.attempt_began(&self.sites, round);
        self.advance(Moment::Invited).await
    }

    async fn end(&mut self) -> anyhow::Result<()> {
        self.meter.unmasking_ends().await;
        for act in self.playing.take().into_iter().flat_map(|playing| playing.attempt.into_unfired()) {
            if let Act::DeliverUpload { site } = act {
                self.sites.order(site, SiteOrder::DeliverUpload { round: self.round });
            }
        }
        self.strikes.attempt_ended(&mut self.sites, self.round)
    }

    async fn remember_disks(&self, version: u64) -> anyhow::Result<()> {
        let (scenario, old) = (&self.stage.world.scenario, DiskOnReturn::Old(version));
        if scenario.coordinator_faults.iter().any(|fault| fault.disk == old) {
            self.cluster.remember_disks(version).await?;
        }
        if scenario.site_events.iter().any(|event| event.action == SiteAction::Reboot(old)) {
            self.sites.remember_disks(version)?;
        }
        Ok(())
    }

    async fn answer(&mut self, since: Instant, ask: Ask) -> anyhow::Result<()> {
        if self.admit(since, ask).await? { self.answer_the_waiting().await } else { Ok(()) }
    }

    async fn answer_the_waiting(&mut self) -> anyhow::Result<()> {
        for (since, ask) in std::mem::take(&mut self.waiting) {
            self.admit(since, ask).await?;
        }
        Ok(())
    }

    /// Lets a site go on, or has it wait. Says whether a cue was set off, after which others may go on too.
    async fn admit(&mut self, since: Instant, ask: Ask) -> anyhow::Result<bool> {
        if ask.round > self.round || (ask.point == Point::Ended && self.playing.is_some()) {
            self.lookout.hurry();
        }
        let playing = self.playing.as_mut().filter(|_| ask.round == self.round);
        if ask.round > self.round
            || playing.as_ref().is_some_and(|playing| !playing.attempt.admits(ask.site, ask.point))
        {
            self.waiting.push((since, ask));
            return Ok(false);
        }
        let mut due = Vec::new();
        if let Some(Playing { cast, attempt }) = playing {
            if let (Point::Invited, Some(part)) = (ask.point, cast.parts.get(&ask.site)) {
                self.sites.order(ask.site, SiteOrder::Play { round: ask.round, part: part.clone() });
            }
            if ask.point == Point::PlacedWithoutWords {
                self.script.wait_for_words(&self.stage.world.scenario, cast.version, attempt);
            }
            if ask.point == Point::Closed {
                self.meter.unmasking_begins().await;
            }
            due = attempt.reach(ask.site, ask.point);
        }
        let any = !due.is_empty();
        self.perform(due).await?;
        ask.proceed();
        Ok(any)
    }

    async fn advance(&mut self, to: Moment) -> anyhow::Result<()> {
        let due = self.playing.as_mut().map(|playing| playing.attempt.advance(to));
        self.perform(due.unwrap_or_default()).await
    }

    async fn perform(&mut self, due: Vec<Act>) -> anyhow::Result<()> {
        let (world, round) = (&self.stage.world, self.round);
        let Some(Playing { cast, attempt }) = &mut self.playing else { return Ok(()) };
        let mut due = std::collections::VecDeque::from(due);
        if attempt.is_closed() {
            due.extend(attempt.take_stragglers(Act::hits_stragglers));
        }
        while let Some(act) = due.pop_front() {
            match act {
                Act::Fault(index) => {
                    let fault = &world.scenario.coordinator_faults[index];
                    if self.faults.inject(fault, round, cast, &self.lookout).await? {
                        self.script.mark_happened(&fault.when.label, cast.version);
                    }
                }
                Act::CutOffLaggards(index) => {
                    let fault = &world.scenario.coordinator_faults[index];
                    self.faults.cut_off_laggards(fault, round, cast, &self.lookout).await?;
                }
                Act::Upkeep(index) => {
                    let event = &world.scenario.upkeep[index];
                    self.upkeep.begin(event.action, self.saved);
                    self.script.mark_happened(&event.when.label, cast.version);
                }
                Act::PickSites(index) => {
                    let strikes = self.script.strikes(
                        world,
                        &world.scenario.site_events[index],
                        cast,
                        &attempt.delivered,
                    );
                    due.extend(strikes.into_iter().map(Act::Strike));
                }
                Act::Strike(strike) => {
                    if let Blow::DelayUpload(Until::Moment(until)) = strike.blow {
                        attempt.cue(until, None, Act::DeliverUpload { site: strike.site });
                    }
                    // A delay that begins after the close may have no upload to deliver late, so it does not count as run.
                    if !(matches!(strike.blow, Blow::DelayUpload(_)) && attempt.is_closed()) {
                        self.script.mark_happened(&strike.event, cast.version);
                    }
                    self.strikes.strike(&mut self.sites, strike, round, cast.version).await?;
                }
                Act::Litter(litter) => {
                    self.script.mark_happened(&litter.event, cast.version);
                    self.strikes.mischiefs.litter(&self.stage, &self.sites, round, litter);
                }
                Act::DeliverUpload { site } => self.sites.order(site, SiteOrder::DeliverUpload { round }),
            }
        }
        Ok(())
    }

    async fn tick(&mut self) -> anyhow::Result<()> {
        self.cluster.check_alive().await?;
        self.sites.check_alive().await?;
        let overdue = self
            .waiting
            .iter()
            .find(|(since, ask)| ask.round == self.round && since.elapsed() > LONGEST_WAIT);
        if let Some(((_, ask), playing)) = overdue.zip(self.playing.as_mut()) {
            let due = playing.attempt.stop_waiting(ask.point);
            self.perform(due).await?;
        }
        self.answer_the_waiting().await?;
        self.release_hold().await
    }

    async fn release_hold(&mut self) -> anyhow::Result<()> {
        let healed = self.faults.are_healed()?;
        let Some((since, hold)) = &mut self.hold else { return Ok(()) };
        if (hold.healthy && !healed) || (hold.sites_online && !self.sites.are_all_well()) {
            *since = Instant::now();
            return Ok(());
        }
        let leader = self.lookout.leader(&self.cluster.able_to_lead().await);
        let whole = self.cluster.whole().await;
        let Some(status) = leader.and_then(|leader| self.lookout.agreement(leader, &whole, self.saved))
        else {
            return Ok(());
        };
        if status.sites_online > hold.most_online {
            (hold.most_online, *since) = (status.sites_online, Instant::now());
        }
        if root::is_awaited(&status) {
            return Ok(());
        }
        if hold.sites_online
            && status.sites_online < status.sites_enrolled
            && since.elapsed() < LONGEST_GATHERING
        {
            return Ok(());
        }
        let (stage, act) = (self.stage.clone(), hold.release(&self.stage.world.scenario));
        stage.recorder.note(Fact::Started { version: hold.version });
        self.chores.spawn(async move { stage.steer(act).await });
        self.hold = None;
        Ok(())
    }
}
