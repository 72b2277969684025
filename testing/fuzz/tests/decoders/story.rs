//! One honest round between a real ledger and real sites, with all that passed between them, and an inquest into it.

use std::sync::LazyLock;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use wardround_fixtures::{
    CurrentStudy, MaskedSum, START, SharesInMemory, UnmaskAtOnce, admit, authority, define, founding, root,
    start_study,
};
use wardround_identity::{Digest, Name, Role, Signed, SigningKey, Time};
use wardround_ledger::{Authority, Batch, BootId, Command, Decision, Entry, Ledger};
use wardround_model::{DType, Model, Tensor, Update};
use wardround_protocol::*;
use wardround_secagg::Pass;
use wardround_site::machine::{Effect, Identity, Input, Memory, Site};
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
buffers = []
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
    shares: SharesInMemory,
    pub entries: Vec<Entry>,
    /// After each entry.
    pub ledgers: Vec<Ledger>,
    pub lines: Vec<String>,
    /// At each stage: what the first site had stored, and all that it would hear after a reboot.
    pub site_events: Vec<(Memory, SiteEvents)>,
    pub uploads: Vec<Sent>,
    pub inquest: Inquest,
}

pub struct Sent {
    pub upload: Signed<Upload>,
    pub words: Bytes,
    pub trailer: Bytes,
}

/// What would have happened in place of the saving, had a node flipped a bit of the sum.
#[derive(Default)]
pub struct Inquest {
    /// Before any reply.
    pub ledger: Ledger,
    /// The decision that opens it, and the finding on each reply.
    pub commands: Vec<Command>,
    pub replies: Vec<(Name, Reply)>,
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

/// Steps a site, and does its jobs. Returns its other effects.
pub fn step(site: &mut Site, input: Input, rng: &mut StdRng) -> Vec<Effect> {
    let (mut others, mut results) = (Vec::new(), Vec::new());
    for effect in site.step(input, NOW, rng) {
        let result = match effect {
            Effect::Train(job) => trained(job.invitation().round),
            Effect::Prepare(job) => job.run(rng),
            Effect::Mask(job) => job.run(),
            Effect::Prove(job) => job.run(rng),
            Effect::Reply(job) => {
                others.extend(job.run(rng).map(|replied| Effect::Send(SiteMessage::Reply(replied.reply))));
                continue;
            }
            other => {
                others.push(other);
                continue;
            }
        };
        results.push(result);
    }
    others.extend(results.into_iter().flat_map(|result| step(site, result, rng)));
    others
}

fn trained(round: u64) -> Input {
    let base = model();
    let step = |tensor: &Tensor| vec![if tensor.dtype.is_float() { 0.25 } else { 0.0 }; tensor.elements()];
    let update =
        Update::from_flat(base.layout(), &Vec::from_iter(base.layout().tensors().iter().flat_map(step)));
    Input::Trained { round, base: base.into(), trained: Trained { update, ..Trained::default() } }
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
        let (round, format) = (story.ledger().round().unwrap(), story.format());
        let verify =
            |sent: &Sent| round.proof_check(&format, &sent.upload).unwrap().verify(&sent.trailer).unwrap();
        let uploads = story.uploads.iter().map(verify).collect();
        let batch = Batch {
            study: story.study.charter.body.digest(),
            round: 1,
            maker: BOOT_ID,
            serial: 0,
            parent: None,
            uploads,
            storing_nodes: vec![BOOT_ID],
            sum: None,
            relayed: Vec::new(),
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
        let first_pass = story.ledger().unmasking_after(Pass::Reports).unwrap();
        story.decide(first_pass.unmask_reports(&story.sum(), &model()));
        story.tell(&mut sites, &mut rng);
        story.hold_inquest(&mut sites, &mut rng);
        story.save();
        story
    }

    fn new() -> Self {
        let Definition { charter, settings, first_model } = define(STUDY, &model(), NOW);
        let study = NewStudy {
            charter: root().sign(charter),
            settings,
            first_model: first_model.in_memory().unwrap().bytes().clone(),
        };
        let (entries, lines, site_events, uploads, inquest) = Default::default();
        Self {
            authority: authority(),
            study,
            shares: SharesInMemory::default(),
            entries,
            ledgers: vec![Ledger::default()],
            lines,
            site_events,
            uploads,
            inquest,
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
                    Effect::Upload(outgoing) => {
                        let outgoing = outgoing.in_memory();
                        let (upload, words) = (outgoing.upload, outgoing.words.unwrap());
                        self.uploads.push(Sent { upload, words, trailer: Bytes::new() });
                    }
                    Effect::Trailer { bytes, .. } => self.uploads.last_mut().unwrap().trailer = bytes,
                    _ => {}
                }
            }
        }
    }

    fn hold_inquest(&mut self, sites: &mut [(Site, Memory)], rng: &mut StdRng) {
        let (mut ledger, mut sum) = (self.ledger().clone(), self.sum());
        sum.words[0] ^= 1;
        let decision = ledger.unmasking().unwrap().unmask_updates(&sum, &model(), None).err().unwrap();
        let command = Command::Decide { term: 1, study: *CHARTER, round: 1, decision };
        ledger.apply(&self.authority, Entry::new(NOW, command.clone()));
        self.inquest.commands.push(command);
        for (index, (site, stored)) in sites.iter_mut().enumerate() {
            let sender: Name = format!("site-{index}").parse().unwrap();
            let site_events = ledger.site_events(&sender, site.poll()).unwrap();
            self.site_events.extend((index == 0).then(|| (stored.clone(), site_events.clone())));
            for effect in step(site, Input::SiteEvents(site_events), rng) {
                if let Effect::Send(SiteMessage::Reply(reply)) = effect {
                    self.inquest.commands.push(examine(&ledger, &sender, &reply).unwrap());
                    self.inquest.replies.push((sender.clone(), reply));
                }
            }
        }
        assert!(matches!(self.inquest.replies[..], [(_, Reply::Answer(_)), _, _, _]));
        self.inquest.ledger = ledger;
    }

    /// A ledger whose round takes uploads.
    pub fn at_intake(&self) -> &Ledger {
        self.ledgers.iter().find(|ledger| ledger.cursor().stage == Stage::Upload).unwrap()
    }

    pub fn format(&self) -> UploadFormat {
        self.at_intake().round().unwrap().format(model().layout()).unwrap()
    }

    fn sum(&self) -> MaskedSum {
        let (format, mut sum) = (self.format(), MaskedSum::default());
        for Sent { upload, words, trailer } in &self.uploads {
            sum.add(&format, &upload.body.site, &[&words[..], trailer].concat());
        }
        sum
    }

    fn save(&mut self) {
        let mut new =
            self.ledger().unmasking().unwrap().unmask_updates(&self.sum(), &model(), None).unwrap().new;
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

/// What a node would propose for this reply.
pub fn examine(ledger: &Ledger, sender: &Name, reply: &Reply) -> Option<Command> {
    ledger.examination(sender, reply).ok()??.run().ok()
}

pub fn key(index: u8) -> SigningKey {
    SigningKey::from_seed([index; 32])
}
