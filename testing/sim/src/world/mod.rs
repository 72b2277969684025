//! What a scenario's seed decides: each site's size, speed and link, its updates, and its part in each attempt.
//!
//! Every process builds the same world from the same file. A site is known here by its index.

mod cast;
mod draws;
mod task;
mod timing;
mod updates;

use std::time::Duration;

pub use cast::{Cast, Part};
pub use draws::Draws;
pub use task::{Course, Network};
pub use updates::{Update, Updates};
use wardround_identity::Name;
use wardround_model::{Layout, Model, ModelError, Tensor};

use crate::scenario::{Among, Region, Scenario};

pub struct World {
    pub scenario: Scenario,
    pub draws: Draws,
    /// The draws that are the same in all studies of a run.
    pub common_draws: Draws,
    /// The sites that `[samples] giants` describes, largest first.
    pub giants: Vec<usize>,
    /// By site, an index into the scenario's regions.
    regions: Vec<Option<usize>>,
}

impl World {
    /// How many sites the study's charter lets a round clip as outliers.
    pub fn outliers_allowed(&self) -> usize {
        let study = &self.scenario.study;
        let usual = wardround_protocol::usual_colluders(study.invited as u32, study.quorum as u32);
        self.scenario.declared.clip_norm.outliers(study.colluders.map_or(usual, |colluders| colluders.max(1)))
            as usize
    }

    pub fn new(scenario: Scenario) -> Self {
        Self::of_study(&scenario, 0)
    }

    /// The world of one of [`Scenario::studies`]. Each has its own draws, but a site has the same link in all.
    pub fn of_study(whole: &Scenario, study: usize) -> Self {
        let scenario = whole.studies().nth(study).expect("the caller counted the studies").clone();
        let common_draws = Draws::new(whole.seed);
        let draws = if study == 0 { common_draws } else { common_draws.of("study").at(study as u64) };
        let mut by_size: Vec<_> =
            (0..scenario.study.enrolled).map(|site| (size(draws, site), site)).collect();
        by_size.sort_by(|a, b| b.0.total_cmp(&a.0));
        let giants = by_size.iter().take(scenario.samples.giants.len()).map(|(_, site)| *site).collect();
        Self { regions: place_in_regions(whole, common_draws), scenario, draws, common_draws, giants }
    }

    pub fn layout(&self) -> Layout {
        let tensors = self.scenario.tensors.iter();
        Layout::new(
            tensors.map(|tensor| Tensor::new(&tensor.name, tensor.shape.clone(), tensor.dtype)).collect(),
        )
    }

    /// Zero, but for the weights of a `[task]`.
    pub fn first_model(&self) -> Result<Model, ModelError> {
        let network = Course::of(self).map(|course| course.first_network());
        let bytes = |tensor: &Tensor| match network.as_ref().and_then(|network| network.tensor(&tensor.name))
        {
            // A bfloat16 is the high half of a float32.
            Some(weights) => weights
                .iter()
                .flat_map(|weight| weight.to_le_bytes().into_iter().skip(4 - tensor.dtype.size()))
                .collect(),
            None => vec![0; tensor.byte_len()],
        };
        Model::from_tensors(self.layout().tensors().iter().map(|tensor| (tensor.clone(), bytes(tensor))))
    }

    /// The part of a model that the `[task]` trains, if there is one.
    pub fn network_in(&self, model: &Model) -> Option<Network> {
        let weights = |name: &str| {
            let values = model.tensor(name).map(|(tensor, bytes)| tensor.dtype.values(bytes));
            values.into_iter().flatten().map(|value| value as f32).collect()
        };
        self.scenario.task.as_ref().map(|_| Network::from_tensors(weights))
    }

    pub fn samples(&self, site: usize) -> u64 {
        let samples = &self.scenario.samples;
        let giant = self.giants.iter().position(|giant| *giant == site).map(|rank| samples.giants[rank]);
        let drawn = || (samples.median * (samples.sigma * size(self.draws, site)).exp()).round() as u64;
        giant.unwrap_or_else(drawn).max(samples.min).min(self.scenario.declared.max_samples.into()).max(1)
    }

    /// Whether an event needs this very site, so that it should not be given another role.
    pub fn is_wanted_as_a_giant(&self, site: usize) -> bool {
        let mut events = self.scenario.site_events.iter();
        self.giants.contains(&site) && events.any(|event| event.pick.among == Among::Giants)
    }

    /// A site that is enrolled in mid-study gets the region of a founding site, drawn at random.
    pub fn region(&self, site: usize) -> Option<&Region> {
        let founders = self.regions.len();
        let drawn = || (self.common_draws.of("region").site(site).uniform() * founders as f64) as usize;
        let founder = if site < founders { site } else { drawn() };
        Some(&self.scenario.network.regions[(*self.regions.get(founder)?)?])
    }

    pub fn training_s(&self, site: usize, version: u64, attempt: u64) -> f64 {
        let training = &self.scenario.training;
        let (share, correlation) = (training.persistent_share, training.samples_correlation);
        let own = self.draws.of("speed").site(site).normal();
        let fixed = correlation * size(self.draws, site) + (1.0 - correlation * correlation).sqrt() * own;
        let fresh = self.draws.of("training").site(site).at(version).at(attempt).normal();
        let deviations = share.sqrt() * fixed + (1.0 - share).sqrt() * fresh;
        timing::training_s(training.median_s, training.p99_over_median, deviations)
    }

    pub fn upload_s(&self, site: usize, bytes: u64) -> f64 {
        link_s(bytes, self.region(site).and_then(|region| region.up_mbit))
    }

    /// The time that the site's link needs to fetch the model and to send an update of the same size.
    pub fn transfers_s(&self, site: usize) -> f64 {
        let bytes =
            self.scenario.tensors.iter().map(|tensor| (tensor.elements() * tensor.dtype.size()) as u64).sum();
        link_s(bytes, self.region(site).and_then(|region| region.down_mbit)) + self.upload_s(site, bytes)
    }
}

pub fn site_name(site: usize) -> Name {
    format!("site-{site}").parse().expect("a letter, then letters, digits and a dash")
}

/// The first is called `simulation`, and the others `simulation-2`, `simulation-3` and so on.
pub fn study_name(study: usize) -> Name {
    let number = if study == 0 { String::new() } else { format!("-{}", study + 1) };
    format!("simulation{number}").parse().expect("a letter, then letters, digits and a dash")
}

pub fn site_index(name: &Name) -> Option<usize> {
    name.as_str().strip_prefix("site-")?.parse().ok()
}

/// A drawn time can be absurdly long, which must not overflow a clock.
pub fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds.clamp(0.0, 1e9))
}

/// The site's log sample count, in standard deviations.
fn size(draws: Draws, site: usize) -> f64 {
    draws.of("samples").site(site).normal()
}

/// A link with no limit takes no time.
fn link_s(bytes: u64, mbit: Option<f64>) -> f64 {
    mbit.map_or(0.0, |mbit| timing::transfer_s(bytes as f64, mbit))
}

fn place_in_regions(scenario: &Scenario, draws: Draws) -> Vec<Option<usize>> {
    let (sites, network) = (0..scenario.study.enrolled, &scenario.network);
    let mut regions = vec![None; sites.len()];
    let order = if network.contiguous_regions { sites.collect() } else { draws.of("region").shuffled(sites) };
    let places = network.regions.iter().enumerate().flat_map(|(index, region)| vec![index; region.sites]);
    for (site, region) in order.into_iter().zip(places) {
        regions[site] = Some(region);
    }
    regions
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::scenario;

    #[test]
    fn training_times_have_the_median_and_the_tail_that_were_asked_for() {
        let world =
            World::new(scenario("[training]\nmedian_s = 3\np99_over_median = 20\npersistent_share = 0.5"));
        let mut times: Vec<_> = (0..50_000).map(|site| world.training_s(site, 1, 0)).collect();
        times.sort_by(f64::total_cmp);
        assert!((times[25_000] / 3.0 - 1.0).abs() < 0.03);
        assert!((times[49_500] / 60.0 - 1.0).abs() < 0.08);
    }

    #[test]
    fn a_site_that_is_enrolled_in_mid_study_gets_the_link_of_a_region() {
        let world = World::new(scenario("[network]\nregions = [{ name = 'all', sites = 400, up_mbit = 5 }]"));
        assert!((400..420).all(|site| world.region(site).is_some()));
    }

    #[test]
    fn giants_replace_the_largest_draws_and_are_clamped_to_what_was_declared() {
        let samples = "[declared]\nmax_samples = 200000\n[samples]\nmedian = 100\nsigma = 1\n";
        let plain = World::new(scenario(samples));
        let world = World::new(scenario(&format!("{samples}giants = [300000, 120000]")));
        assert_eq!(Some(world.giants[0]), (0..400).max_by_key(|site| plain.samples(*site)));
        assert_eq!([world.samples(world.giants[0]), world.samples(world.giants[1])], [200_000, 120_000]);
    }
}
