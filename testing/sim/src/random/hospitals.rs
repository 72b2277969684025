//! Honest hospitals that differ from each other throughout a study, as real ones do.
//!
//! A value event picks its sites anew for each version, unless it names a region. So each unusual group is a region.

use std::fmt::Write;

use rand::{Rng, RngExt};

use super::one_of;

/// What the unusual hospitals of a world add to its file. By default there are none.
#[derive(Default)]
pub struct Hospitals {
    /// The name of each group, and how many sites it has.
    pub groups: Vec<(&'static str, u64)>,
    /// Name, shape, distribution and scale.
    pub tensors: Vec<(&'static str, &'static str, &'static str, f64)>,
    pub value_events: String,
}

impl Hospitals {
    /// The groups take at most half of the `enrolled` sites. A `large` model has enough parameters for narrow words.
    pub fn draw(rng: &mut impl Rng, enrolled: u64, rounds: u64, large: bool) -> Self {
        let mut hospitals = Self::default();
        let (backbone, head) = if large { ("[1100, 1000]", "[20, 1000]") } else { ("[60, 50]", "[10, 50]") };
        hospitals.tensors.push(("backbone", backbone, "laplace", 2e-3));

        // One hospital alone has labels for a task. Elsewhere that head moves only by weight decay.
        hospitals.tensors.push(("head", head, "normal", one_of(rng, &[1e-6, 1e-7])));
        hospitals.add_group("has labels", 1, "head", one_of(rng, &[100, 4000]), rounds);

        // Some hospitals measure in other units, so their normalization statistics move much further.
        if enrolled >= 4 && rng.random() {
            let sites = rng.random_range(1..=enrolled / 4);
            hospitals.tensors.push(("running_var", "[50]", "positive", 1e-4));
            hospitals.add_group("other units", sites, "running_var", one_of(rng, &[30, 500]), rounds);
        }
        hospitals
    }

    pub fn sites(&self) -> u64 {
        self.groups.iter().map(|(_, sites)| sites).sum()
    }

    fn add_group(&mut self, name: &'static str, sites: u64, tensor: &str, factor: u32, rounds: u64) {
        self.groups.push((name, sites));
        let _ = writeln!(
            self.value_events,
            "\n[[value_event]]\nrounds = [1, {rounds}]\namong = \"enrolled\"\nregion = {name:?}\n\
             tensors = [{tensor:?}]\nmultiply = {factor}"
        );
    }
}
