//! Follows one of the studies after the first. It has its own training times and dropouts, and sets no event off.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use wardround_protocol::{Event, Line, Steering};

use super::LONGEST_GATHERING;
use super::attempt::Attempt;
use crate::control::{Point, SiteOrder};
use crate::record::Fact;
use crate::runner::inject::root;
use crate::runner::inject::strikes::DROPOUT;
use crate::runner::processes::sites::{Agents, Ask};
use crate::runner::stage::Stage;
use crate::world::{Cast, seconds, site_index, site_name};

pub struct FurtherStudy {
    stage: Arc<Stage>,
    agents: Agents,
    /// Has the audit log read at once.
    hurry: watch::Sender<()>,
    /// The newest version saved. The runner reads it even if the study breaks off.
    pub saved: Arc<AtomicU64>,
    /// The newest round that the audit log has shown, and how many came before it for the same version.
    round: u64,
    unsaved_in_a_row: u64,
    /// The round under way. Each cue is a site that drops out.
    playing: Option<(Cast, Attempt<usize>)>,
    /// The sites that are silent until that round ends.
    dropped: Vec<usize>,
    /// Sites that wait for their round to show in the audit log.
    waiting: Vec<Ask>,
}

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

impl FurtherStudy {
    pub fn new(stage: Arc<Stage>, agents: Agents, hurry: watch::Sender<()>) -> Self {
        let (saved, round, unsaved_in_a_row, playing, dropped, waiting) = Default::default();
        Self { stage, agents, hurry, saved, round, unsaved_in_a_row, playing, dropped, waiting }
    }

    /// Starts the study once its sites are online, and returns when it has finished.
    pub async fn run(
        mut self,
        asks: &mut UnboundedReceiver<Ask>,
        mut lines: UnboundedReceiver<Line>,
    ) -> anyhow::Result<()> {
        self.gather_sites().await?;
        self.stage.recorder.note(Fact::Started { version: 1 });
        // The answer may be slow to come, and the first round must not wait for it.
        let stage = self.stage.clone();
        let mut resuming = Some(tokio::spawn(async move { stage.steer(Steering::Resume).await }));
        loop {
            tokio::select! {
                biased;
                Some(resumed) = OptionFuture::from(resuming.as_mut()) => {
                    resumed??;
                    resuming = None;
                }
                Some(line) = lines.recv() => match line.event {
                    Event::StudyFinished { .. } => return Ok(()),
                    event => self.hear(event),
                },
                Some(ask) = asks.recv() => self.answer(ask),
            }
        }
    }

    async fn gather_sites(&self) -> anyhow::Result<()> {
        let (mut most_online, mut since) = (0, Instant::now());
        loop {
            let status = self.stage.operator.status().await?;
            if status.sites_online > most_online {
                (most_online, since) = (status.sites_online, Instant::now());
            }
            let have_come =
                status.sites_online == status.sites_enrolled || since.elapsed() > LONGEST_GATHERING;
            if have_come && !root::is_awaited(&status) {
                return Ok(());
            }
            sleep(BETWEEN_LOOKS).await;
        }
    }

    fn hear(&mut self, event: Event) {
        match event {
            Event::Invited { round, base_version, sites, .. } => {
                self.begin(round, base_version + 1, &Vec::from_iter(sites.iter().filter_map(site_index)));
            }
            Event::Saved { version, .. } => {
                tracing::info!("version {version} of {} saved", self.stage.name());
                self.saved.store(version, Relaxed);
                self.end(0);
            }
            Event::Measured { .. } => self.end(self.unsaved_in_a_row + 1),
            Event::Aborted { round, reason } => {
                tracing::info!("round {round} of {} aborted: {reason:?}", self.stage.name());
                self.end(self.unsaved_in_a_row + 1);
            }
            _ => {}
        }
    }

    fn begin(&mut self, round: u64, version: u64, invited: &[usize]) {
        let world = &self.stage.world;
        let cast = Cast::new(world, version, self.unsaved_in_a_row, invited);
        let mut attempt = Attempt::new(invited.len(), world.scenario.study.quorum);
        cast.dropouts.iter().for_each(|(&site, &moment)| attempt.cue(moment, Some(site), site));
        self.stage.recorder.note(Fact::attempt(world, &cast, round));
        (self.round, self.playing) = (round, Some((cast, attempt)));
        mem::take(&mut self.waiting).into_iter().for_each(|ask| self.answer(ask));
    }

    fn end(&mut self, unsaved_in_a_row: u64) {
        (self.playing, self.unsaved_in_a_row) = (None, unsaved_in_a_row);
        mem::take(&mut self.dropped).into_iter().for_each(|site| recover(&self.stage, &self.agents, site));
    }

    fn answer(&mut self, ask: Ask) {
        if ask.round > self.round {
            self.hurry.send_replace(());
            return self.waiting.push(ask);
        }
        if let Some((cast, attempt)) = self.playing.as_mut().filter(|_| ask.round == self.round) {
            if let (Point::Invited, Some(part)) = (ask.point, cast.parts.get(&ask.site)) {
                self.agents.order(
                    self.stage.folder.study,
                    ask.site,
                    SiteOrder::Play { round: ask.round, part: part.clone() },
                );
            }
            attempt.reach(ask.site, ask.point).into_iter().for_each(|site| self.drop_out(site));
        }
        ask.proceed();
    }

    fn drop_out(&mut self, site: usize) {
        let (stage, agents) = (self.stage.clone(), self.agents.clone());
        let (event, blow) = (DROPOUT.into(), "silence".into());
        stage.recorder.note(Fact::Struck { site: site_name(site), round: self.round, event, blow });
        agents.set_silent(stage.folder.study, site, true);
        let Some(duration_s) = stage.world.scenario.dropouts.duration_s else {
            return self.dropped.push(site);
        };
        tokio::spawn(async move {
            sleep(seconds(duration_s)).await;
            recover(&stage, &agents, site);
        });
    }
}

fn recover(stage: &Stage, agents: &Agents, site: usize) {
    stage.recorder.note(Fact::Recovered { site: site_name(site) });
    agents.set_silent(stage.folder.study, site, false);
}
