//! Every byte that hides a site's update, against a second implementation and at the size of a real study.
//!
//! A mistake that sites and coordinator make alike still gives the right sum, so no test of a whole round can see it.
//! It might leave part of an update bare, or mask two parts alike, and only in a large model or a large cohort.

#[path = "../play/mod.rs"]
mod play;
mod reference;

use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use rayon::prelude::*;
use wardround_encoding::{Contribution, words_of};
use wardround_identity::{Digest, Role, Terms, Time, codec};
use wardround_model::{DType, Evaluation, Model, Reporter, Tensor, Trained, Update};
use wardround_plan::{LIFT, Levels, Plan, Size};
use wardround_protocol::{
    Cohort, Committee, Context, Cursor, Deal, SiteEvent, Stage, layout_digest, metric_row,
};
use wardround_secagg::{Ring, RingIndex};
use wardround_site_machine::{Effect, Input, Memory};
use wardround_words::Words;

use crate::play::{Formed, Play, ROUND, site_events};
use crate::reference::Reference;

struct Study {
    sites: usize,
    quorum: u32,
    colluders: u32,
    /// How many neighbours a site has on each side, as `spec/vectors/secagg.json` gives it.
    reach: usize,
    /// The lengths of the model's tensors.
    tensors: Vec<usize>,
}

#[test]
fn a_site_among_300_deals_and_masks_20_million_parameters_as_the_protocol_says() {
    let tensors = vec![12_000_003, 7, 7_999_990];
    Study { sites: 300, quorum: 200, colluders: 15, reach: 24, tensors }.check(&[290]);
}

/// Large uploads are masked in parts of several rows, and each row in tiles.
#[test]
fn so_does_a_site_of_a_small_study_whatever_the_size_of_its_model() {
    for parameters in [1, 1_021, 65_535, 262_147, 1_048_577, 3_000_001] {
        Study { sites: 4, quorum: 3, colluders: 1, reach: 2, tensors: vec![parameters] }.check(&[0, 3]);
    }
}

#[test]
fn so_does_the_site_at_each_place_of_a_sparse_ring() {
    let study = Study { sites: 24, quorum: 16, colluders: 1, reach: 5, tensors: vec![5, 1_000] };
    study.check(&Vec::from_iter(0..24));
}

#[test]
fn all_of_a_sites_secret_seed_is_fresh_randomness() {
    let mut play = Play::new();
    let invited = site_events(Cursor { round: ROUND, stage: Stage::Keys, voidings: 0 }, [play.invitation()]);
    let effects = play.sites[0].step(invited, Time::now(), &mut StdRng::seed_from_u64(7));
    let Some(Effect::Persist(memory)) = effects.first() else { panic!("{effects:?}") };
    let mut drawn = [0; 32];
    StdRng::seed_from_u64(7).fill_bytes(&mut drawn);
    assert_eq!(reference(memory).seed, drawn);
}

impl Study {
    /// Plays a round up to the uploads of the sites at these places.
    fn check(&self, places: &[usize]) {
        let mut play = self.invite();
        let committee =
            Committee { holders: (0..self.sites.min(128)).map(|site| play.holder(site)).collect() };
        let formed = self.form_cohort(&mut play, &committee);
        for &place in places {
            let site = play.site_at(&formed, RingIndex(place as u32));
            self.check_deal(&play, site, &committee);
            self.check_upload(&mut play, &formed, site, place);
        }
    }

    fn check_deal(&self, play: &Play, site: usize, committee: &Committee) {
        let (reference, Deal { dealing, encrypted_shares }) =
            (reference(&play.stored[site]), &play.sent.deals[&site]);
        assert!(reference.is_bound_to(committee.digest().as_bytes()));
        assert_eq!(*play.sent.keys[&site].body.share_key.as_bytes(), reference.share_key());
        assert_eq!(*dealing.body.mask_key.as_bytes(), reference.mask_key());
        let holders = Vec::from_iter(committee.share_keys().iter().map(|key| *key.as_bytes()));
        let expected = reference.deal(dealing.body.binding().as_bytes(), &holders, self.colluders as usize);
        assert!(
            encrypted_shares.iter().map(|it| &it.as_bytes()[..]).eq(&expected),
            "the deal of site {site}"
        );
    }

    fn check_upload(&self, play: &mut Play, formed: &Formed, site: usize, place: usize) {
        let (reference, rng) = (reference(&play.stored[site]), &mut rand::rng());
        let update: Vec<f32> =
            (0..self.tensors.iter().sum()).map(|_| rng.random_range(-0.01..0.01)).collect();
        let update = Update::from_flat(play.model.layout(), &update);
        let rows = encoded(&update, play, formed, site, &reference);
        let cohort = reference::Cohort {
            context: *formed.context.digest().as_bytes(),
            mask_keys: formed.cohort.members.iter().map(|it| *it.dealing.body.mask_key.as_bytes()).collect(),
            reach: self.reach,
        };
        let (pairs, report) = (reference.pair_masks(place, &cohort), rows.len() - 3);
        assert_eq!(rows[report].len(), 96, "the first pass must open the size report alone");
        let masked = |(index, row): (usize, &Words)| {
            let words = row.to_signed().into_iter().map(i64::cast_unsigned).collect();
            let row = reference::Row { index, bits: row.width().bits(), is_report: index == report, words };
            reference.masked_row(row, place, &cohort, &pairs)
        };
        let expected: Vec<u8> = rows.par_iter().enumerate().flat_map_iter(masked).collect();

        play.tell(site, Stage::Upload, [SiteEvent::Placement(play.placement(formed, site))]);
        let (round, trained) =
            (play.invitation.round, Trained { update, evaluation: Some(evaluation()), ..Trained::default() });
        play.step(site, Input::Trained { round, base: play.model.clone().into(), trained });
        let upload = play.sent.uploads[&site].words.as_ref().unwrap();
        assert_eq!(upload.len(), expected.len());
        let wrong = upload.iter().zip(&expected).position(|(byte, expected)| byte != expected);
        assert_eq!(wrong, None, "the first wrong byte at place {place}, of {}", expected.len());
    }

    fn invite(&self) -> Play {
        let mut play = Play::new();
        let kit =
            |site| play.root.kit(format!("site-{site:03}").parse().unwrap(), Role::Site, &Terms::default());
        play.kits = (0..self.sites).map(kit).collect();
        play.stored = vec![Memory::default(); self.sites];
        let tensor = |(index, &len)| (Tensor::new(format!("t{index}"), [len], DType::F32), vec![0; 4 * len]);
        play.model = Model::from_tensors(self.tensors.iter().enumerate().map(tensor)).unwrap();
        let (bytes, layout) = (play.model.bytes().len() as u64, layout_digest(play.model.layout()));
        (play.invitation.base.bytes, play.invitation.quorum) = (bytes, self.quorum);
        play.sign_charter(|charter| {
            (charter.model_bytes, charter.layout) = (bytes, layout);
            (charter.least_quorum, charter.colluders) = (self.quorum, self.colluders);
        });
        play.tell_each(0..self.sites, Stage::Keys, |play, _| play.invitation());
        play
    }

    fn form_cohort(&self, play: &mut Play, committee: &Committee) -> Formed {
        play.tell_each(0..self.sites, Stage::Deal, |_, _| SiteEvent::Committee(committee.clone().into()));
        let cohort = Cohort::arrange(play.members());
        // The first pieces have narrow words, unless the model is so small that all have 64 bits.
        let words = wardround_plan::Words::Shown(Levels {
            pieces: vec![Size::at_least(1e-3 * LIFT); 99],
            extra_bits: 0,
        });
        let context = Context {
            plan: Plan { words, rotation: *play.invitation.base.hash.as_bytes(), ..Plan::default() },
            committee: committee.digest(),
            ring: Ring::for_cohort(self.sites as u32, self.quorum, self.colluders),
            quorum: self.quorum,
            ..play.form_of(cohort.clone()).context
        };
        Formed { cohort, context }
    }
}

/// The rows under the masks. The encoding has tests of its own.
fn encoded(update: &Update, play: &Play, formed: &Formed, site: usize, reference: &Reference) -> Vec<Words> {
    let named = (play.kits[site].name(), play.invitation.base.number);
    let seed = *Digest::of_value("wardround rounding seed v1", &named).as_bytes().first_chunk().unwrap();
    let (format, weight) = (play.format(formed), play.sent.deals[&site].dealing.body.weight);
    let reporter = Reporter {
        terms: play.invitation.charter.body.metrics.clone(),
        honest_sites: 0,
        weight,
        site_secret: play.kits[site].key.derive_secret("wardround metric blur v1"),
        round_secret: reference.mark_key().into(),
    };
    let (trained, seed) =
        (wardround_encoding::Trained { update, base: &play.model }, u32::from_le_bytes(seed));
    let upload = format.planned().unwrap().encode(Contribution { trained, sums: &[], weight, seed }).unwrap();
    let uncommitted =
        [upload.samples(&reference.mark_key()), metric_row(&reporter.words(Some(&evaluation())))];
    format.layout().rows().map(|row| words_of(&upload, &row).unwrap()).chain(uncommitted).collect()
}

/// It has both a loss and scores, since a silent site's words are drawn at random.
fn evaluation() -> Evaluation {
    Evaluation::new(2, Some(0.5)).unwrap().with_scores([(0.9, true), (0.1, false)]).unwrap()
}

fn reference(memory: &Memory) -> Reference {
    let (seed, drawn) = codec::decode(&codec::encode(memory.secrets().unwrap())).unwrap();
    Reference { seed, drawn }
}
