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

## One group

All keys are ristretto255 points, so a secret is a scalar that Shamir's scheme shares directly, and there is no cofactor. None is X25519: opening one parcel or
one edge needs a proof of equal logarithms, which needs points that can be added.

Share keys were first edwards25519 points, so that a dealer could prove its ephemeral key with an Ed25519 signature. The review of the inquest showed the price: a holder that
complains could add a small-order point to what it discloses, retry its proof about eight times, and have an honest dealer convicted. By then a library of sigma proofs was in use
for mask keys, so the reason for a second group was gone. The ownership proof is now checked only when someone complains.

## Naming whoever spoils a share

The first design had a holder take its parcels on trust, and fetch all of a dealer's only if one failed. The review broke it: a dealer and the coordinator give a holder a parcel
that opens but is not the signed one, and its honest share then convicts it.

| Option | Cost | Outcome |
|---|---|---|
| The release repeats the commitment that the holder saw | 16 bytes a share | Not built. A liar would repeat a commitment of its own, and never be convicted. |
| Every holder gets every parcel | 128 times the parcels' traffic | Not built |
| **The terms hold a Merkle root, and each parcel comes with its proof** | 225 bytes a parcel, to holders only; nothing more in the log | Built. A complaint needs no further request, either. |

The leaves hold the holders' keys, and a release names its seat. Without the first, a complainer could claim another key. Without the second, a dealer could put an honest holder's key at a second seat, with another parcel.

Three runs of `costs` on each side, in turn, at a load of about 250:

| | Before | After |
|---|---|---|
| Deal to 128 holders | 7.81 to 7.85 ms | 7.96 to 8.38 ms |
| Check that the terms cover a deal | 0.06 ms | 0.05 ms |
| Check one parcel's proof | | under 0.005 ms |
| Open one parcel | 0.04 ms | 0.04 to 0.06 ms |

A holder now opens its parcels when it hears the cohort, so that work has left the stretch between the last upload and the saved version. Whole rounds were not timed before and after.

`scenarios/hostile.toml` was widened to 300 invited of 400, with 8 dealers of wrong secrets and 7 holders of wrong shares acting together for three rounds. One round was lost, and it convicted all 8
dealers. Four of the 7 were convicted: a site must have a seat, and its release must come before there are enough good ones. Their audit lines took 59 KB and 23 KB each.

## Checking the specification

A throwaway Python script with its own curve arithmetic, and the same derivations as `docs/protocol.md`, reproduced every key, share, parcel,
set of terms, upload and ring size in `docs/vectors/secagg.json`. It had the same author as the code, and was not run again after the share keys and terms changed.
