//! The store's claims, on real files with tiny chunks.

mod faults;
mod histories;
mod ordinary_files;
mod rig;
mod sharing;
mod transfers;
mod volatile;
