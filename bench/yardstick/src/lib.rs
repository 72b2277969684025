//! Timing for the yardsticks. They share no code with the product, so that a slow product cannot lower its own bar.

use std::sync::Barrier;
use std::thread;
use std::time::Instant;

/// The length of a full-size update.
pub const WORDS: usize = 20_000_000;

/// How long it takes `threads` threads to each do their work once, starting together.
///
/// It is the best of four tries, since a noisy neighbour only ever slows one down.
pub fn seconds<W: FnMut() + Send>(threads: usize, prepare: impl Fn() -> W) -> f64 {
    let mut workers: Vec<_> = (0..threads).map(|_| prepare()).collect();
    (0..4).map(|_| together(&mut workers)).fold(f64::INFINITY, f64::min)
}

fn together(workers: &mut [impl FnMut() + Send]) -> f64 {
    let start = &Barrier::new(workers.len());
    let began = thread::scope(|scope| {
        let run = |work: &mut dyn FnMut()| {
            start.wait();
            let began = Instant::now();
            work();
            began
        };
        let threads: Vec<_> = workers.iter_mut().map(|work| scope.spawn(move || run(work))).collect();
        threads.into_iter().map(|thread| thread.join().expect("the work does not panic")).min()
    });
    began.expect("there is a thread").elapsed().as_secs_f64()
}
