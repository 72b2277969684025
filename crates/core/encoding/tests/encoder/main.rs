//! Studies played with real integers. Except in `proven`, masks are left out, and the true integers stand in for commitments.

mod absences;
mod accuracy;
mod alliance;
mod clipping;
mod cohorts;
mod colluders;
mod compact;
mod differing;
mod digits;
mod endless;
mod hostile;
mod many_sites;
mod misfits;
mod movers;
mod odd_studies;
mod plans;
mod proven;
mod retries;
mod secrecy;
mod sums;
mod tiny_steps;
