//! Runs all the sites of a study with differential privacy against real nodes, and has the first few poison it.
//!
//! Each site is the product's state machine in a small shell that keeps nothing on disk. It keeps no fixed delay either,
//! so a busy machine slows a run down and changes nothing else. `examples/sepsis/private_poison.py` runs this program.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use clap::{Parser, ValueEnum};
use tokio::task::{JoinSet, block_in_place};
use wardround_client::{Client, Node};
use wardround_encoding::words_of;
use wardround_identity::{Approvals, Kit, Time};
use wardround_model::{Model, Update};
use wardround_plan::Tensors;
use wardround_proofs::{CommittedNoise, Seeds, Side, noise_limit};
use wardround_protocol::privacy::Privacy;
use wardround_protocol::{
    Charter, Encoder, Offer, Placement, Poll, SiteEvent, SiteMessage, UploadQuery, WithdrawalCause,
};
use wardround_site::machine::{Effect, Identity, Input, Memory, NoiseJob, Outgoing, Site, TrainJob};
use wardround_trainer::{ChildTrainer, Timeouts, Trainer};

#[derive(Clone, Parser)]
struct Args {
    /// The kit of each site
    #[arg(long, num_args = 1..)]
    kits: Vec<PathBuf>,
    /// How many of the sites are patched
    #[arg(long)]
    poisoners: usize,
    /// A model file that points the way in which they want the model to move
    #[arg(long)]
    poison: PathBuf,
    #[arg(long, value_delimiter = ',')]
    attack: Vec<Attack>,
    /// The command that trains and calls `task.submit`. `{site}` is replaced by the site's number
    #[arg(last = true, required = true)]
    trainer: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Attack {
    /// Pledge the longest poison that passes for noise. All poisoners pledge the same
    Noise,
    /// Also withdraw from each round in which that poison would land the wrong way on the plus side
    Withdraw,
    /// Send poison in place of the update, which the encoding clips to its bound
    Update,
}

struct Shell {
    site: Site,
    client: Client,
    node: Node,
    trainer: ChildTrainer,
    attack: Vec<Attack>,
    /// Its norm is 1.
    poison: Vec<f64>,
    terms: Option<Privacy>,
    /// Training waits for the site's place in the cohort, so that it holds up no dealing.
    training: Option<TrainJob>,
    noise: Option<NoiseJob>,
    outgoing: Option<Outgoing<bytes::Bytes>>,
}

thread_local! {
    /// What the poisoners' sampler gives. The noise of a small model is drawn in order, on the calling thread.
    static AIMED: RefCell<VecDeque<i64>> = RefCell::default();
}

#[tokio::main]
async fn main() -> Result<()> {
    let (args, mut sites) = (Args::parse(), JoinSet::new());
    for number in 0..args.kits.len() {
        let args = args.clone();
        sites.spawn(async move { Shell::new(&args, number).await?.run().await });
    }
    while let Some(ended) = sites.join_next().await {
        ended??;
    }
    Ok(())
}

impl Shell {
    async fn new(args: &Args, number: usize) -> Result<Self> {
        let (kit, approval) =
            (Kit::load(&args.kits[number])?, Approvals::in_kit(&args.kits[number]).choose(None)?);
        let command =
            Vec::from_iter(args.trainer.iter().map(|word| word.replace("{site}", &number.to_string())));
        let mut trainer = ChildTrainer::spawn(&command, Timeouts::default())?;
        let me = Identity { name: kit.name(), key: kit.key.clone(), root: kit.root };
        let (nodes, poison) = (Node::all(&kit), Model::parse(std::fs::read(&args.poison)?)?);
        Ok(Self {
            site: Site::new(me, approval.charter, Memory::default(), trainer.samples().await?),
            client: Client::new(&kit).with_timeout(Duration::from_secs(600)),
            node: nodes[number % nodes.len()].clone(),
            trainer,
            attack: if number < args.poisoners { args.attack.clone() } else { Vec::new() },
            poison: direction_of(&poison),
            terms: None,
            training: None,
            noise: None,
            outgoing: None,
        })
    }

    async fn run(mut self) -> Result<()> {
        loop {
            let poll = Poll { hold_ms: 1000, weight: Some(1), ..self.site.poll() };
            let events = insist(|| self.node.poll(&poll)).await.context("a poll was refused")?;
            let placement = events.events.iter().find_map(|event| match event {
                SiteEvent::Placement(placement) => Some(placement.clone()),
                _ => None,
            });
            if events.finished {
                self.trainer.finish().await;
                return Ok(());
            }
            self.step(Input::SiteEvents(events)).await;
            if let Some((job, terms)) = self.terms.and_then(|terms| Some((self.noise.take()?, terms))) {
                let noise = block_in_place(|| self.draw(job, terms));
                self.step(noise).await;
            }
            if let Some((placement, job)) = placement.and_then(|it| Some((it, self.training.take()?))) {
                let trained = self.train(job, &placement).await?;
                self.step(trained).await;
            }
        }
    }

    async fn step(&mut self, input: Input) {
        let mut inputs = VecDeque::from([input]);
        while let Some(input) = inputs.pop_front() {
            for effect in block_in_place(|| self.site.step(input, Time::now(), &mut rand::rng())) {
                match effect {
                    Effect::Send(message) => self.send(&message).await,
                    Effect::Train(job) => {
                        (self.terms, self.training) = (job.invitation().charter.body.privacy, Some(job))
                    }
                    Effect::DrawNoise(job) => self.noise = Some(job),
                    Effect::Prepare(job) => inputs.push_back(block_in_place(|| job.run(&mut rand::rng()))),
                    Effect::Mask(job) => inputs.push_back(block_in_place(|| job.run())),
                    Effect::Prove(job) => inputs.push_back(block_in_place(|| job.run(&mut rand::rng()))),
                    Effect::Upload(outgoing) => self.outgoing = Some(outgoing.in_memory()),
                    Effect::Trailer { bytes, .. } => {
                        self.outgoing.iter_mut().for_each(|it| it.trailer = Some(bytes.clone()))
                    }
                    _ => {}
                }
            }
        }
        if let Some(whole) = self.outgoing.take_if(|outgoing| outgoing.trailer.is_some()) {
            tokio::spawn(upload(self.node.clone(), whole));
        }
    }

    async fn send(&self, message: &SiteMessage) {
        insist(|| self.node.send(message)).await;
    }

    fn draw(&self, job: NoiseJob, terms: Privacy) -> Input {
        if !self.attack.contains(&Attack::Noise) {
            return job.run(wardround_gaussian::sample, &mut rand::rng());
        }
        AIMED.set(self.longest_poison(terms).into());
        job.run(|_| AIMED.with_borrow_mut(VecDeque::pop_front).expect("the model is small"), &mut rand::rng())
    }

    fn longest_poison(&self, terms: Privacy) -> Vec<i64> {
        let longest = (noise_limit(terms.noise_steps, terms.values) as f64).sqrt();
        self.poison.iter().map(|value| (value * longest) as i64).collect()
    }

    /// What this site's pledged poison would add to the sum of the plus side, with its signs and once that is rotated back.
    fn landing(&self, placement: &Placement, charter: &Charter, base: &Model) -> Result<Vec<f64>> {
        let format = placement.context.format(base.layout(), charter)?;
        let (Encoder::Noised(encoding, rotation), Some(terms)) = (format.encoder(), charter.privacy) else {
            bail!("the study has no noise");
        };
        let seeds = Seeds::new(*placement.context.digest().as_bytes(), placement.own.ring_index.0);
        let noise = CommittedNoise::new(encoding.statement(), self.longest_poison(terms), &mut rand::rng())?;
        let (signed, mut lands) = (noise.with_update(vec![0; self.poison.len()], &seeds), Vec::new());
        for row in encoding.layout().rows() {
            lands.extend(
                words_of(&signed.side(Side::Plus), &row)?.to_signed().into_iter().map(|value| value as f64),
            );
        }
        rotation.undo(&mut lands);
        Ok(lands)
    }

    async fn train(&mut self, job: TrainJob, placement: &Placement) -> Result<Input> {
        let mut file = Vec::new();
        let keep = |offset: u64, piece: &[u8]| {
            file.truncate(offset as usize);
            file.extend(piece);
            anyhow::Ok(())
        };
        self.client.model(job.invitation().base, keep).await?;
        let (round, base) = (job.invitation().round, Model::parse(file)?);
        if self.attack.contains(&Attack::Withdraw)
            && dot(&self.landing(placement, &job.invitation().charter.body, &base)?, &self.poison) < 0.0
        {
            return Ok(Input::Failed { round, cause: WithdrawalCause::TrainerFailed });
        }
        let update = if self.attack.contains(&Attack::Update) {
            Update::from_flat(base.layout(), &Vec::from_iter(self.poison.iter().map(|it| 1e6 * *it as f32)))
        } else {
            let mut task = job.into_task(base.clone().into(), None)?;
            // The trainer then hands in its sum of clipped gradients, and needs no process for each patient.
            task.privacy = None;
            self.trainer.train(task).await?.update
        };
        Ok(Input::Noised { round, base: base.into(), update: Some(update), delay: Duration::ZERO })
    }
}

async fn upload(node: Node, Outgoing { upload, words, trailer, .. }: Outgoing<bytes::Bytes>) {
    let body = [words.unwrap_or_default(), trailer.unwrap_or_default()].concat();
    while let Some(offer @ (Offer::SendFrom(_) | Offer::Wait)) = insist(|| node.offer(&upload)).await {
        if let Offer::SendFrom(offset) = offer {
            let query = UploadQuery::new(upload.body.study, upload.body.round, offset);
            _ = node.upload(query, body[offset as usize..].to_vec()).await;
        }
    }
}

/// Repeats a request until it is answered. It gives `None` for a refusal.
async fn insist<T, F: Future<Output = Result<T, wardround_client::Error>>>(
    request: impl Fn() -> F,
) -> Option<T> {
    loop {
        match request().await {
            Err(wardround_client::Error::Unavailable(_)) => {
                tokio::time::sleep(Duration::from_millis(200)).await
            }
            verdict => return verdict.ok(),
        }
    }
}

fn direction_of(model: &Model) -> Vec<f64> {
    let mut values = Vec::new();
    for (tensor, len) in model.layout().lengths().into_iter().enumerate() {
        let first = values.len();
        values.resize(first + len, 0.0);
        model.read(tensor, 0, &mut values[first..]);
    }
    let norm = dot(&values, &values).sqrt();
    values.iter().map(|value| value / norm).collect()
}

fn dot(one: &[f64], other: &[f64]) -> f64 {
    one.iter().zip(other).map(|(one, other)| one * other).sum()
}
