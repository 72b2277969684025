//! One honest round between a real ledger and real sites, with all that passed between them.

use std::sync::LazyLock;

use rand::SeedableRng;
use rand::rngs::StdRng;
use wardround_fixtures::{
    CurrentStudy, START, ShareStore, UnmaskAtOnce, admit, authority, define, founding, root, start_study,
};
use wardround_identity::{Digest, Role, SigningKey, Time};
use wardround_ledger::{Authority, Batch, BootId, Command, Decision, Entry, Ledger};
use wardround_model::{DType, Model, Tensor};
use wardround_protocol::*;
use wardround_site::machine::{Effect, Identity, Input, Memory, Outgoing, Site};
use wardround_trainer::Trained;

pub static STORY: LazyLock<Story> = LazyLock::new(Story::play);
pub const NOW: Time = START;
pub const STUDY: &str = r#"name = "sepsis"
model = "first.safetensors"
rounds = 1
invite = 4
quorum = 4
colluders = 1
expected_training_s = 600
max_abs_update = 1.0
max_samples = 1000
[optimizer]
name = "fedadam"
[target]
auroc = 0.9
[settings]
epochs = 2
"#;

const SITES: u8 = 4;
const BOOT_ID: BootId = BootId { node: 1, nonce: 1 };

pub struct Story {
    pub authority: Authority,
    pub study: NewStudy,
    shares: ShareStore,
    pub entries: Vec<Entry>,
    /// After each entry.
    pub ledgers: Vec<Ledger>,
    pub lines: Vec<String>,
    /// At each stage: what the first site had stored, and all that it would hear after a reboot.
    pub site_events: Vec<(Memory, SiteEvents)>,
    pub uploads: Vec<Outgoing>,
}

pub fn model() -> Model {
    let tensors = [("a", vec![8, 4], DType::F32), ("b", vec![], DType::I64), ("c", vec![3], DType::F16)];
    let tensors = tensors.map(|(name, shape, dtype)| Tensor::new(name, shape, dtype));
    Model::from_tensors(tensors.map(|tensor| (tensor.clone(), vec![0; tensor.byte_len()]))).unwrap()
}

static CHARTER: LazyLock<Digest> = LazyLock::new(|| define(STUDY, &model(), NOW).charter.digest());

pub fn site(index: u8, memory: Memory) -> Site {
    let name = format!("site-{index}").parse().unwrap();
    Site::new(Identity { name, key: key(index), root: root().public() }, *CHARTER, memory, 100)
}

/// Steps a site, and trains and masks for it. Returns its other effects.
pub fn step(site: &mut Site, input: Input, rng: &mut StdRng) -> Vec<Effect> {
    let perform = |effect| match effect {
        Effect::Train(job) => {
            let round = job.invitation().round;
            let base = model();
            let step =
                |tensor: &Tensor| vec![if tensor.dtype.is_float() { 0.25 } else { 0.0 }; tensor.elements()];
            let update = base.layout().tensors().iter().flat_map(step).collect();
            let trained = Trained { update, remainders: [].into(), evaluation: None, local: None };
            Err(Input::Trained { round, base, trained })
        }
        Effect::Mask(job) => Err(Input::Masked(job.run())),
        other => Ok(other),
    };
    let effects = site.step(input, NOW, rng).into_iter().map(perform);
    effects.flat_map(|next| next.map_or_else(|input| step(site, input, rng), |effect| vec![effect])).collect()
}

impl Story {
    fn play() -> Self {
        let (mut story, mut rng) = (Self::new(), StdRng::seed_from_u64(0));
        let mut sites: Vec<_> =
            (0..SITES).map(|index| (site(index, Memory::default()), Memory::default())).collect();
        story.open_study();
        let names = (0..SITES).map(|index| format!("site-{index}").parse().unwrap()).collect();
        for decision in [Decision::Invite(names), Decision::FormCommittee, Decision::FormCohort] {
            story.decide(decision);
            story.tell(&mut sites, &mut rng);
        }
        let uploads = story.uploads.iter().map(|outgoing| outgoing.upload.clone()).collect();
        let batch = Batch {
            were_admitted: false,
            study: story.study.charter.body.digest(),
            round: 1,
            maker: BOOT_ID,
            serial: 0,
            parent: None,
            uploads,
            projections: vec![Default::default(); story.uploads.len()],
            storing_nodes: vec![BOOT_ID],
        };
        let batches = vec![batch.id()];
        story.apply(Command::Batch(batch));
        story.decide(Decision::Close);
        story.apply(Command::Stored {
            study: story.study.charter.body.digest(),
            storing_node: BOOT_ID,
            batches,
        });
        story.tell(&mut sites, &mut rng);
        story.decide(Decision::Open(Default::default()));
        story.tell(&mut sites, &mut rng);
        story.save();
        story
    }

    fn new() -> Self {
        let Definition { charter, settings, first_model } = define(STUDY, &model(), NOW);
        let study =
            NewStudy { charter: root().sign(charter), settings, first_model: first_model.bytes().clone() };
        let (entries, lines, site_events, uploads) = Default::default();
        Self {
            authority: authority(),
            study,
            shares: ShareStore::default(),
            entries,
            ledgers: vec![Ledger::default()],
            lines,
            site_events,
            uploads,
        }
    }

    fn open_study(&mut self) {
        let sites = (0..SITES).map(|index| admit(&format!("site-{index}"), Role::Site, &key(index)));
        founding(&[BOOT_ID], sites.collect()).into_iter().for_each(|command| self.apply(command));
        self.apply(start_study(define(STUDY, &model(), NOW), vec![BOOT_ID]));
    }

    fn tell(&mut self, sites: &mut [(Site, Memory)], rng: &mut StdRng) {
        let ledger = self.ledger().clone();
        for (index, (site, stored)) in sites.iter_mut().enumerate() {
            let sender = format!("site-{index}").parse().unwrap();
            if index == 0 {
                self.site_events.push((
                    stored.clone(),
                    self.shares
                        .site_events(&ledger, &sender, Poll { study: site.poll().study, ..Poll::default() })
                        .unwrap(),
                ));
            }
            let site_events = self.shares.site_events(&ledger, &sender, site.poll()).unwrap();
            for effect in step(site, Input::SiteEvents(site_events), rng) {
                match effect {
                    Effect::Persist(memory) => *stored = memory,
                    Effect::Send(message) => self.apply(self.shares.command(
                        self.ledger(),
                        rand::random(),
                        sender.clone(),
                        message,
                    )),
                    Effect::Upload(outgoing) => self.uploads.push(outgoing),
                    _ => {}
                }
            }
        }
    }

    fn save(&mut self) {
        let words = |outgoing: &Outgoing| -> Vec<u32> {
            outgoing.rest(0).unwrap().as_chunks().0.iter().map(|word| u32::from_le_bytes(*word)).collect()
        };
        let uploads: Vec<_> = self.uploads.iter().map(words).collect();
        let sums: Vec<_> = uploads.iter().map(Vec::as_slice).collect();
        let mut new =
            self.ledger().unmasking().unwrap().unmask_updates(&sums, &model(), None).ok().unwrap().new;
        new.storing_nodes = vec![BOOT_ID];
        self.decide(Decision::Save(new));
        assert_ne!(self.ledger().study().unwrap().newest().hash, Digest::of(model().bytes()));
    }

    fn decide(&mut self, decision: Decision) {
        self.apply(Command::Decide { term: 1, study: self.study.charter.body.digest(), round: 1, decision });
    }

    fn apply(&mut self, command: Command) {
        let (entry, mut ledger) = (Entry::new(NOW, command), self.ledger().clone());
        let signed = wardround_fixtures::signed(&ledger, entry.clone());
        self.lines.extend(ledger.apply(&self.authority, signed).lines);
        self.entries.push(entry);
        self.ledgers.push(ledger);
    }

    fn ledger(&self) -> &Ledger {
        self.ledgers.last().unwrap()
    }
}

fn key(index: u8) -> SigningKey {
    SigningKey::from_seed([index; 32])
}
