//! The bodies of uploads, honest or not, and what a node makes of them.

use rand::SeedableRng;
use rand::rngs::StdRng;
use wardround_encoding::{Contribution, Trained, width_of};
use wardround_fixtures::{CurrentStudy, MaskedSum};
use wardround_identity::{Signed, codec};
use wardround_ledger::{BadTrailer, ProvenUpload};
use wardround_model::Update;
use wardround_proofs::{ProveError, Proven, Prover, Rows};
use wardround_protocol::{Placement, Upload, UploadFormat, UploadProof};
use wardround_secagg::{Masks, RingIndex};
use wardround_words::Words;

use super::{Rig, name};

/// A site's integers, for all the rows that it commits to.
pub type Integers = Vec<i64>;

impl Rig {
    pub fn format(&self) -> UploadFormat {
        self.ledger.round().unwrap().format(self.model.layout()).unwrap()
    }

    /// What the site's agent would make of its update, and its samples.
    pub fn encode(&self, site: usize) -> (Integers, Words) {
        let (Placement { context, own, .. }, format) = (self.placement(site), self.format());
        let update = self.updates.get(&site).unwrap_or(&self.update);
        let model = &self.model.clone().only(|_| !context.is_scoring);
        let tensors = model.layout().tensors().iter().zip(&self.scales);
        let values =
            Vec::from_iter(tensors.flat_map(|(tensor, scale)| vec![update * scale; tensor.elements()]));
        let trained = Trained { update: &Update::from_flat(model.layout(), &values), base: model };
        let weight = own.member.dealing.body.weight;
        let named = self.ledger.study().unwrap().charter.body.terms(self.model.layout()).sums;
        let sums = Vec::from_iter(named.iter().filter(|_| !context.is_scoring).map(|sum| vec![0.0; sum.len]));
        let contribution = Contribution { trained, sums: &sums, weight, seed: site as u32 };
        let upload = format.planned().unwrap().encode(contribution).unwrap();
        let read = |row: wardround_proofs::Row| {
            let mut integers = vec![0; row.len];
            upload.read(&row, &mut integers).unwrap();
            if let Some(ballot) = self.ballots.get(site).filter(|_| Some(row.index) == format.ballot_row()) {
                integers.copy_from_slice(ballot);
            }
            integers
        };
        (format.layout().rows().flat_map(read).collect(), upload.samples(&self.secrets(site).mark_key()))
    }

    /// The site's masked words for these integers.
    pub fn mask(&self, site: usize, integers: &[i64], samples: &Words) -> Vec<u8> {
        let format = self.format();
        let rows = (format.layout().rows())
            .map(|row| Words::from_signed(width_of(&row), &integers[row.first_value as usize..][..row.len]));
        let mut words = Vec::from_iter(rows.chain([samples.clone()]).flat_map(|row| row.as_bytes().to_vec()));
        words.resize(format.word_bytes() as usize, 0);
        format.mask(&self.masks(site).masker(format.layout()), format.rows(), &mut words);
        words
    }

    pub fn prove(&self, site: usize, integers: &Integers) -> Result<Proven, ProveError> {
        let (format, rng) = (self.format(), &mut StdRng::seed_from_u64(site as u64));
        let class = integers[format.layout().values() as usize..].iter().position(|&count| count == 1);
        let statement = format.statement_of(&name(site), self.placement(site).own.member.dealing.body.weight);
        Prover::prepare(&statement, rng).prove(&self.masks(site).seeds(), class, integers, rng)
    }

    /// The signed trailer of [`Self::upload`].
    pub fn trailer(&self, site: usize, proven: Proven) -> Vec<u8> {
        let (own, upload) = (self.placement(site).own, self.upload(site, |_| {}));
        let obligation = self.format().obligation(&upload.body, own.ring_index, &own.member.dealing.body);
        obligation.sign(proven, &self.key(site)).to_bytes().to_vec()
    }

    pub fn verify(&self, site: usize, trailer: &[u8]) -> Result<ProvenUpload, BadTrailer> {
        let check = self.ledger.round().unwrap().proof_check(&self.format(), &self.upload(site, |_| {}));
        check.unwrap().verify(trailer)
    }

    /// The site proves its update, masks what `patch` makes of it, and sends both to a node.
    pub fn send_upload(&mut self, site: usize, patch: impl FnOnce(&mut Integers)) -> ProvenUpload {
        let (mut integers, samples) = self.encode(site);
        let trailer = self.trailer(site, self.prove(site, &integers).unwrap());
        patch(&mut integers);
        self.bodies.insert(
            (self.round(), name(site)),
            [self.mask(site, &integers, &samples), trailer.clone()].concat(),
        );
        self.verify(site, &trailer).unwrap()
    }

    /// Of the accepted uploads.
    pub fn masked_sum(&self) -> MaskedSum {
        let (format, mut sum) = (self.format(), MaskedSum::default());
        for site in self.ledger.round().unwrap().progress().accepted {
            sum.add(&format, &site, &self.bodies[&(self.round(), site.clone())]);
        }
        sum
    }

    /// An upload as it would come in another replica's batch, whose proof the ledger takes on trust. No sum of it can be checked.
    pub fn vouched_for(&self, upload: Signed<Upload>) -> ProvenUpload {
        let Upload { study, round, site, context, hash: words } = upload.body.clone();
        let weight = self.ledger.round().and_then(|round| round.weight_of(&site));
        let statement = weight.map(|it| self.format().statement(it).digest().into()).unwrap_or_default();
        let (ring_index, pledge, commitments, proof) = (RingIndex(0), None, words, words);
        let signer = (0..).find(|&index| name(index) == site).unwrap();
        let body = UploadProof {
            study,
            round,
            site,
            context,
            words,
            ring_index,
            pledge,
            statement,
            commitments,
            proof,
        };
        codec::decode(&codec::encode(&(&upload, self.key(signer).sign(body)))).unwrap()
    }

    fn masks(&self, site: usize) -> Masks {
        let Placement { context, own, neighbours } = self.placement(site);
        let keys = neighbours.iter().map(|other| (other.ring_index, other.member.dealing.body.mask_key));
        self.secrets(site).masks(context.digest().as_bytes(), own.ring_index, &Vec::from_iter(keys)).unwrap()
    }
}
