//! The store's claims, on real files with tiny chunks.

mod faults;
mod histories;
mod rig;
mod sharing;
mod transfers;
mod volatile;
