//! The tensors that have pieces, from the sites' updates to the saved mean.

mod draws;
mod hostile;
mod optimizers;
mod plans;
mod precision;
mod rounding;
mod study;
mod vectors;
