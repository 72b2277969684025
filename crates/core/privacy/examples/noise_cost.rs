//! Times one site's noise for the largest study that we aim at. This runs it on four cores:
//!
//! ```sh
//! taskset -c 0-3 cargo run --release -p wardround-privacy --example noise_cost
//! ```

use std::time::Instant;

use wardround_encoding::NoisedEncoding;
use wardround_plan::Terms;
use wardround_privacy::{Noise, Privacy, Request, StudySize, Unit};
use wardround_proofs::Rotation;

fn main() {
    let values = 20_000_000;
    for (unit, epsilon, versions) in [(Unit::Hospital, 8.0, 3000), (Unit::Patient, 3.0, 100)] {
        let request = Request { unit, epsilon, delta: 1e-6, clip: 1.0, uploads: None };
        let size = StudySize { values, versions, invite: 300, honest_sites: 185, max_samples: 2700 };
        let terms = Privacy::new(request, size).expect("these terms fit");
        let encoding = NoisedEncoding::new(terms.noise_scale(), &Terms::uniform([values as usize], 1.0))
            .expect("these terms fit");
        let (update, began) = (vec![vec![1e-4f32; values as usize]], Instant::now());
        let _noise = Noise::draw(&terms, wardround_gaussian::sample);
        let drawn = began.elapsed();
        encoding.encode(&update, &Rotation::new([0; 32]), &rand::random());
        println!(
            "{unit}, {versions} versions: {drawn:.2?} to draw, {:.2?} to clip, rotate and round; {} steps in a clip, which rounding makes {:.0}",
            began.elapsed() - drawn,
            terms.clip_steps,
            terms.sensitivity_steps(),
        );
    }
}
