//! Plays a scenario against real coordinator and site processes, and judges the result. See `docs/simulator.md`.

pub mod network;
pub mod scenario;
pub mod world;
