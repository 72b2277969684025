//! A prototype of proofs before the seal, with the real masks, shares, projections and proofs. It is not part of the
//! protocol, and `journal/bug-hidden-boost.md` says why.
//!
//! The challenge is shown once uploads have closed. Each site commits to the projections of all its masks, its self mask
//! too, and proves that what is left is short. Only sites whose proofs hold and whose edges match are counted. Unmasking then
//! opens the masks that no counted neighbour has vouched for, and the sum is saved only if their commitments were true.
//!
//! `cargo run --release -p wardround-secagg --example prove_before_seal`

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use rayon::prelude::*;
use wardround_secagg::encoding::{Calibration, ClipNorm, Encoding, Rounding, Terms, Weights, ZeroModel};
use wardround_secagg::inquest::{
    Challenge, Edge, Probe, Projection, Projector, Scope, Smallness, UpdateCheck,
};
use wardround_secagg::{
    ByRingIndex, Dealer, End, Masks, Pass, Ring, RingIndex, Secrets, Unmasker, threshold,
};

/// The alliance invites 300 of its 400 sites.
const COHORT: u32 = 300;
const QUORUM: u32 = 200;
const COLLUDERS: u32 = 15;
const HOLDERS: u32 = 48;
const VALUES: usize = 6000;
const CONTEXT: [u8; 32] = [1; 32];
/// The first two sites are hostile, and the third is an honest neighbour. Only their proofs are made in full. For the
/// others, a look at the rows stands in for the proof, and a look at two projections for comparing their commitments.
const BOOSTER: u32 = 0;
const ACCOMPLICE: u32 = 1;
const NEIGHBOUR: u32 = 2;
const SCOPE: fn() -> Scope = || Scope { histograms: Default::default(), update: UpdateCheck::Length };

/// What the booster does when it is asked for its proof.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defence {
    TriesToProve,
    Silence,
    FalseSelfMask,
    FalseEdgeToHonestSite,
    /// The accomplice has uploaded, and then keeps silent.
    FalseEdgeToSilentSite,
    /// The accomplice sends nothing of its own, and takes half of the booster's rows.
    Pool,
}

struct Site {
    end: End,
    secrets: Secrets,
    words: Vec<u32>,
    upload: Vec<u32>,
}

/// The projections to which a site has committed.
struct Answer {
    own: Projection,
    edges: BTreeMap<u32, Projection>,
}

fn main() {
    use Defence::*;
    for (times, defence) in [
        (1, TriesToProve),
        (2, TriesToProve),
        (10, Silence),
        (10, FalseEdgeToHonestSite),
        (10, FalseSelfMask),
        (10, FalseEdgeToSilentSite),
        (2, Pool),
        (4, Pool),
    ] {
        println!("{times} times the bound, {defence:?}: {}", play(times, defence));
    }
}

fn play(times: u32, defence: Defence) -> String {
    let mut rng = StdRng::seed_from_u64(times.into());
    let terms = Terms { clip_norm: ClipNorm::Fixed(1.0), ..Terms::uniform([VALUES], 1.0) };
    let encoding = Encoding::new(&terms, &Calibration::default(), Weights::of([1; COHORT as usize])).unwrap();
    let ring = Ring::for_cohort(COHORT, QUORUM, COLLUDERS);
    let factor = |index| match index {
        BOOSTER => times,
        ACCOMPLICE => 0,
        _ => 1,
    };
    let mut sites =
        Vec::from_iter((0..COHORT).map(|index| Site::new(index, factor(index), &encoding, &mut rng)));
    let ends = Vec::from_iter(sites.iter().map(|site| site.end));
    sites.par_iter_mut().for_each(|site| site.mask(ring, &ends, &encoding));

    // A tenth of the honest sites never upload, and a further 2% drop out before they answer.
    let mut answering =
        BTreeSet::from_iter((0..COHORT).filter(|&site| site <= NEIGHBOUR || rng.random_bool(0.88)));
    match defence {
        Defence::Silence => answering.remove(&BOOSTER),
        Defence::FalseEdgeToSilentSite => answering.remove(&ACCOMPLICE),
        _ => false,
    };
    let probe = Projector::new(&Challenge(rng.random()), encoding.shape()).probe(SCOPE());
    let truth = Vec::from_iter(sites.iter().map(|site| site.answer(ring, &ends, &probe, &encoding)));
    let mut answers = BTreeMap::from_iter(answering.iter().map(|&site| {
        let Answer { own, edges } = &truth[site as usize];
        (site, Answer { own: *own, edges: edges.clone() })
    }));
    lie(&mut answers, defence, probe.residue_of_words(&sites[BOOSTER as usize].words, &Masks::default()));
    answers.retain(|&site, answer| sites[site as usize].proves(answer, &probe, &encoding));

    // Either end of a disputed edge opens it, as in an inquest, which shows who lied.
    let is_disputed = |site: u32, other: u32| {
        answers.get(&other).is_some_and(|theirs| theirs.edges[&site] != answers[&site].edges[&other])
    };
    let has_lied = |site: u32, other: u32| answers[&site].edges[&other] != truth[site as usize].edges[&other];
    let is_counted = |&site: &u32| {
        !answers[&site].edges.keys().any(|&other| is_disputed(site, other) && has_lied(site, other))
    };
    let counted = BTreeSet::from_iter(answers.keys().copied().filter(is_counted));
    let flags = Vec::from_iter((0..COHORT).map(|site| counted.contains(&site)));
    assert!(counted.len() >= QUORUM as usize && ring.window_rule_holds(&flags, COLLUDERS));
    assert!(
        answering.iter().all(|site| *site <= ACCOMPLICE || counted.contains(site)),
        "an honest site is out"
    );

    // This is the one sum that is opened. It needs each upload on its own, since the set was not known when they came.
    let opened = unmask(&sites, ring, &counted, &encoding);
    let (mut sum, mut expected) = (vec![0; encoding.words()], vec![0; encoding.words()]);
    let mut convicted = Vec::new();
    for &index in &counted {
        let (site, cancel, answer) = (&sites[index as usize], &opened[index as usize], &answers[&index]);
        wardround_secagg::add_words(&mut sum, &site.upload);
        wardround_secagg::add_words(&mut expected, &site.words);
        cancel.apply(0, &mut sum);
        if answer.take_off(index, probe.residue_of_words(&[], &cancel.clone().negated()), |other| {
            !counted.contains(&other)
        }) != Projection::default()
        {
            convicted.push(index);
        }
    }
    assert!(sum == expected && convicted.iter().all(|&site| site == BOOSTER));
    let outcome = match (counted.contains(&BOOSTER), convicted.is_empty()) {
        (false, _) => "it is left out, and the sum is saved",
        (true, false) => "it is convicted after unmasking, and the sum is not saved",
        (true, true) => "it is counted, and the sum is saved",
    };
    format!("{outcome} ({} sites, {} neighbours)", counted.len(), ring.degree())
}

/// `rows` are those of the booster's own words. It has the lowest ring index, so it adds all its masks.
fn lie(answers: &mut BTreeMap<u32, Answer>, defence: Defence, rows: Projection) {
    let mut shift = |site: u32, other: u32, by: Projection| {
        answers.get_mut(&site).unwrap().edges.entry(other).and_modify(|edge| *edge = *edge + by);
    };
    match defence {
        Defence::TriesToProve | Defence::Silence => {}
        Defence::FalseEdgeToHonestSite => shift(BOOSTER, NEIGHBOUR, rows),
        Defence::FalseEdgeToSilentSite => shift(BOOSTER, ACCOMPLICE, rows),
        Defence::Pool => {
            let half =
                Projection::from_fn(|row| if row < 16 { 0 } else { (rows.rows()[row] as i32 / 2) as u32 });
            shift(BOOSTER, ACCOMPLICE, half);
            shift(ACCOMPLICE, BOOSTER, half);
        }
        Defence::FalseSelfMask => {
            _ = answers.entry(BOOSTER).and_modify(|answer| answer.own = answer.own + rows)
        }
    }
}

/// What both passes take off each site's upload.
fn unmask(sites: &[Site], ring: Ring, counted: &BTreeSet<u32>, encoding: &Encoding) -> Vec<Masks> {
    let holders = Vec::from_iter(sites[..HOLDERS as usize].iter().map(|site| site.secrets.share_key()));
    let threshold = threshold(HOLDERS, COLLUDERS);
    let unmasker =
        Unmasker { context: CONTEXT, ring, threshold, first_histogram: encoding.histogram_words().start };
    let deals: Vec<_> =
        sites.par_iter().map(|site| site.secrets.deal(&CONTEXT, &holders, threshold).unwrap()).collect();
    let [first, second] = [Pass::Histograms, Pass::Updates].map(|pass| {
        let dealers = sites.par_iter().zip(&deals).map(|(site, (terms, ciphertexts))| {
            let counted = counted.contains(&site.end.ring_index.0);
            let shares = ciphertexts.indexed().zip(sites).filter_map(|((index, ciphertext), holder)| {
                let share = holder.secrets.open(&CONTEXT, terms, index, ciphertext, pass.secret(counted)?);
                Some((index, share.unwrap()))
            });
            Dealer {
                mask_key: site.end.key,
                terms: *terms,
                binding: CONTEXT,
                counted,
                shares: shares.collect(),
            }
        });
        unmasker.unmask_each(pass, &ByRingIndex::from(dealers.collect::<Vec<_>>())).unwrap()
    });
    first.into_iter().zip(second).map(|(first, second)| first.and(second)).collect()
}

impl Site {
    /// Its elements are `factor` times those of an update at the bound.
    fn new(index: u32, factor: u32, encoding: &Encoding, rng: &mut StdRng) -> Self {
        let update = Vec::from_iter((0..VALUES).map(|_| rng.random_range(-1.0..1.0)));
        let rounding = Rounding { seed: index, split_key: rng.random::<[u8; 32]>().into() };
        let mut words = encoding.encode(update, &ZeroModel, 1, &[], &rounding).unwrap().words;
        words[..VALUES].iter_mut().for_each(|word| *word = word.wrapping_mul(factor));
        encoding.write_check_words(&mut words);
        let secrets = Secrets::from_seed(rng.random());
        let end = End { ring_index: RingIndex(index), key: secrets.mask_key() };
        Self { end, secrets, upload: words.clone(), words }
    }

    fn own_masks(&self, encoding: &Encoding) -> Masks {
        self.secrets.own_masks(&CONTEXT, self.end.ring_index, encoding.histogram_words().start)
    }

    fn mask(&mut self, ring: Ring, ends: &[End], encoding: &Encoding) {
        let own = self.end.ring_index;
        let keys = Vec::from_iter(ring.neighbours(own).map(|other| (other, ends[other.0 as usize].key)));
        let masks = self.secrets.pairwise_masks(&CONTEXT, own, &keys).unwrap().and(self.own_masks(encoding));
        masks.apply(0, &mut self.upload);
    }

    fn answer(&self, ring: Ring, ends: &[End], probe: &Probe, encoding: &Encoding) -> Answer {
        let own = self.end.ring_index;
        let edge = |other: RingIndex| {
            (other.0, self.secrets.edge(&CONTEXT, probe, own, ends[other.0 as usize]).unwrap().projection())
        };
        let edges = ring.neighbours(own).map(edge).collect();
        Answer { own: probe.residue_of_words(&[], &self.own_masks(encoding)), edges }
    }

    fn proves(&self, answer: &Answer, probe: &Probe, encoding: &Encoding) -> bool {
        let (index, rng) = (self.end.ring_index.0, &mut rand::rng());
        let claim =
            SCOPE().claim(probe.residue_of_words(&self.upload, &Masks::default()), encoding.bounds(1));
        if index > NEIGHBOUR {
            return claim.allows(&answer.take_off(index, claim.residue, |_| true));
        }
        let masks =
            answer.edges.iter().map(|(&other, &edge)| (edge, index < other)).chain([(answer.own, true)]);
        let (edges, signs): (Vec<_>, Vec<_>) = masks
            .map(|(rows, adds)| (Edge::new(rows, rng.random(), adds, UpdateCheck::Length), adds))
            .unzip();
        let commitments = Vec::from_iter(edges.iter().map(Edge::commitments));
        Smallness::prove(&CONTEXT, &claim, &edges, rng)
            .is_some_and(|proof| proof.holds(&CONTEXT, &claim, commitments.iter().zip(signs)))
    }
}

impl Answer {
    /// `rows`, less the site's own masks and its edges to the chosen neighbours.
    fn take_off(&self, site: u32, rows: Projection, is_chosen: impl Fn(u32) -> bool) -> Projection {
        let edges = self.edges.iter().filter(|(other, _)| is_chosen(**other));
        edges.fold(
            rows - self.own,
            |rows, (&other, &edge)| if site < other { rows - edge } else { rows + edge },
        )
    }
}
