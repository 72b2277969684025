//! Times one site's noise for the largest study that we aim at. This runs it on four cores:
//!
//! ```sh
//! taskset -c 0-3 cargo run --release -p wardround-privacy --example noise_cost
//! ```

use std::time::Instant;

use wardround_privacy::{Noise, Privacy, Request, StudySize, Unit};

fn main() {
    let values = 20_000_000;
    for (unit, epsilon, versions) in [(Unit::Hospital, 8.0, 3000), (Unit::Patient, 3.0, 100)] {
        let request = Request { unit, epsilon, delta: 1e-6, clip: 1.0, uploads: None };
        let size =
            StudySize { values, versions, invite: 300, honest_sites: 185, colluders: 15, max_samples: 2700 };
        let terms = Privacy::new(request, size).expect("these terms fit");
        let (update, began) = (vec![1e-4; values as usize], Instant::now());
        let noise = Noise::draw(&terms, wardround_gaussian::sample);
        let drawn = began.elapsed();
        noise.add(&update, &mut rand::rng());
        println!(
            "{unit}, {versions} versions: {drawn:.2?} to draw, {:.2?} to add; {} steps in a clip, which rounding makes {:.0}",
            began.elapsed() - drawn,
            terms.clip_steps,
            terms.sensitivity_steps(),
        );
    }
}
