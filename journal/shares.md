# Shares and parcels

**The problem.** At 3,000 sites and 128 holders, 384,000 parcels go through the log each round, and 3,000 secrets are rebuilt while
everyone waits. A wrong share must name its holder, and a wrong secret its dealer. Figures are the best of five on one core of a busy machine, from
`cargo run --release -p wardround-secagg --example costs` unless said otherwise.

## Splitting with `vsss-rs`, combining without it

| 72 of 128 shares | One secret | 300 sites | 3,000 sites |
|---|---|---|---|
| `vsss-rs` split (timed alone) | 1.09 ms | | |
| `vsss-rs` combine (timed alone) | 2.10 ms | 0.63 s, by multiplication | 6.3 s, by multiplication |
| Lagrange weights shared among dealers, commitment check included | | 0.006 s | 0.048 s (80 shares) |

The library splits. Its `combine` works out the weights again for every secret and does not expose them, although the same holders
answer for nearly all dealers, and 0.63 s is over a quarter of the 2.3 s that we allow from last upload to saved version. So `Weights` is our own
dozen lines, and a test holds it against the library. It handles only secrets that are being opened anyway.

## The parcel

Sizes are by arithmetic; only the last row was built.

| Option | Bytes a parcel | 3,000 x 128 |
|---|---|---|
| HPKE for each parcel, 32-byte commitments | 176 | 68 MB |
| one ephemeral key for each deal, 32-byte commitments | 144 | 55 MB |
| the same, 16-byte commitments | **112** | 43 MB |

Sixteen bytes suffice: a holder who wants to frame a dealer needs a second preimage, and a dealer who finds a collision only gets itself
named. Feldman commitments would let holders check shares before the uploads, but cost `t` points for each secret and a multi-scalar
multiplication for each share; they were not measured. Without them a dealer can spoil one round, and is named for it.

A deal takes 7.8 ms, checking that its terms cover it 0.06 ms, and opening a parcel 0.04 ms. Encoding and decoding 3,000 deals takes 6.9 ms.

## Two groups

Mask keys are ristretto255 points, so the secret is a scalar that Shamir's scheme shares directly, and there is no cofactor. Share keys are
edwards25519 points, because the dealer must prove that it owns its ephemeral key, and there that proof is a library's Ed25519 signature and not
a Schnorr proof of our own. Neither is X25519: opening one parcel or one edge needs a proof of equal logarithms, which needs points that can be added.

**Left for the inquest.** Mask keys carry no proof of ownership. None is needed while no edge is ever opened. But a hostile site could
announce a multiple of a victim's mask key, and an honest neighbour who opened the edge to it would reveal its own edge to the victim. So a site must
see that proof from the other end before it opens an edge.

## Checking the specification

A throwaway Python script with its own curve arithmetic, and the same derivations as `docs/protocol.md`, reproduced every key, share, parcel,
set of terms, upload and ring size in `docs/vectors/secagg.json`. It had the same author as the code.
