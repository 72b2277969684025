# The locked dependencies and published advisories

`cargo audit` has never run (K51), since we cannot fetch its database. In January 2027 we compared `Cargo.lock` by reading with a stored copy of [RustSec's advisories](https://github.com/rustsec/advisory-db). The newest one that we read is from 20 November 2026.

We looked up the 334 crates that we found to ship, and not the lock file's 123 others. The copy may lack later advisories. Two flaws match a locked version, and both come in through OpenDP 0.16.

| Advisory | Crate | Does the product reach the flaw? |
|---|---|---|
| RUSTSEC-2021-0070 | `nalgebra` 0.19 | No. It needs the feature `serde-serialize`, which is off. |
| RUSTSEC-2026-0097 | `rand` 0.7 | No. It needs the feature `log`, which is off. |

OpenDP's requirements allow no newer version of either, so the workflow that runs `cargo audit` ignores these two.

Two more notices call a crate that the product uses unmaintained, and name no flaw: `chrono` (RUSTSEC-2026-0543) and `humantime` (RUSTSEC-2026-0542). We have not replaced them.
