//! The encoding's claims, checked by playing whole studies against a float64 weighted mean.

mod accuracy;
mod alliance;
mod boost_trials;
mod boosts;
mod clipping;
mod colluders;
mod differing;
mod digits;
mod endless;
mod extremes;
mod full_size;
mod hostile;
mod repeats;
mod tiny_steps;
mod words;
mod world;
