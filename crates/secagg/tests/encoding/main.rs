//! The encoding's claims, checked by playing whole studies against a float64 weighted mean.

mod accuracy;
mod full_size;
mod hostile;
mod words;
mod world;
