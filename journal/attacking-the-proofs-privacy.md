# Attacking the privacy of proven uploads, as a lying coordinator

An independent reviewer, who wrote none of the new protocol, tried to break four promises.

1. A lying coordinator with up to `colluders` sites learns no site's update or size, beyond what a permitted sum shows.
2. No unmasked update is stored or sent, and no mask, noise or prover's randomness serves twice.
3. Epsilon holds whatever the coordinator says.
4. No honest site can be framed, and no agent can be made to crash or to use memory or time without limit.

The attacks ran against real state machines, and against a real agent with scripted nodes in virtual time. **None ran between processes.** The rest is from reading the site's side, the prover, the encoder and the inquest.
We did not read how a node stores or erases an opened sum, and did not check the proofs' algebra again.

## What broke

| Finding | How | Outcome |
|---|---|---|
| **An honest site could be convicted of a false proof.** | The coordinator puts the site's dealing at two distant places of one ring, which only holders could notice. It names the first place, and the second while the site masks. The site proved for the first and signed for the second. That trailer passed `Conviction::is_proved`, so every replica and auditor would have accepted it. It needs no colluder. | Fixed: a site takes one place in a round. `hostile/framing.rs` failed first. |
| **An agent's tasks grew without limit.** | Repeat a seal, advice or a question, and take no reply. Each added a task for good, so that 100 repeats made 3 tasks into 103. A site answers again in each later round, and round numbers are free. Each answer hashes the whole upload. | Fixed: one task for each piece of work. The three tests of `agent/floods.rs` failed first. |
| Jobs of dead rounds stayed queued, each with an update. | Found by reading. | They now end with their round. No test shows it. |
| **A plan could make the time of a proof depend on the update's zeros.** | Further digits are rounded in a scalar loop, which branched on zero. A value took 46 ns in a tensor of zeros, 51 ns in a dense one and 57 ns in a half-sparse one, and each is read four times. | Fixed: all take 52 ns. Those are the least of 60 runs of a release build, and no test holds them. Under a usual plan all took 1.65 ns even before. |
| The time of masking shows unmoved tensors. | The search for the format stops early. | [Fixed](bugs/masking-time.md) |
| The finest plan takes eleven times a float32 model in memory. | The upload is one buffer. | [Fixed](bugs/plan-fills-memory.md) |

A coordinator that answers every poll at once can also keep one core busy, and fill the agent's log with the lies that it catches. It could as well invite the site without end, so we left that.

## What held

| Attack, with the earlier reviews' traps | Why it fails | How we know |
|---|---|---|
| A plan under which a site withdraws or cannot prove, for some updates only (C1, G8) | No value is cut, and the limits have room for rounding. | We ran 366 random plans and weights with the real prover. The updates were constant, one-hot or signs, from 1e-45 to the limit. All were proven. Another 114 had impossible weights, which every update refused alike. |
| A bound, median or unit that leaves only the smallest site in the sum | Clipping and rounding keep the sites' order. | A new test in `encoder/secrecy.rs` |
| A false edge from the slower code that signs edges without a proof, at a chosen width | It equals the judge's point. | A new test, at all 64 widths and with extreme words |
| A class or a row of zeros from commitments, of a counted or a late site (C2) | The report has its own seed, and rows have one index. No site can have both its report seed and its mask key opened, although report seeds need no endorsement. | Reading |
| A seed between honest sites, through two rows, two seals, a borrowed key or a swapped membership (C3) | The signed edges name the row and both keys. The cohort's leaves cover the memberships, and a question needs an endorsed seal. | Reading |
| An answer turned into evidence (C7) | It signs all its facts, and the site judges it first. | Reading |
| Two proofs from one pad, or two updates under one mask, by repeats, reboots or withdrawals (C4, G1, G3) | Proving consumes the prover. A rebooted site masks nothing, and no update is used in two rounds. | Reading |
| The prover's time (C5) | It commits under random offsets. | At 2M values the fastest of eight proofs took 287 ms for zeros and 284 ms for a dense update. The machine was too busy to see a few percent. |
| Noise in two sums, or a test of the sum without it (G7) | Masking consumes the noise after the charge is on disk. A pledge that is handed on is only a hash of hiding commitments. The blinding of the noise hides the update's commitments, in an answer too. | Reading |
| A chosen rotation | Every seed gives an orthogonal map, and the noise is added after it. | Reading |
| The same dither under many units (G12) | The rounding is keyed by the layout, the units, the bound and the share. | Reading |
| A cap on weights, or a cohort's weights, told to one site (G2) | They are in the context, and holders check them before they release a self seed. | Reading |
| Limits that wrap the field, or a weight of zero (C9, C12) | Layouts and statements are checked as they are decoded. | Reading |

G4 and G11 hold as far as sites can see to them: a deal serves one context, but only the coordinator keeps the retry rule, which is [a known issue](bugs/sums-subtract.md).
C6, C8, C10, C11, G5, G6, G9 and G10 are about wrong sums, speed or stored data, and were not this review's. C11's leak needs caps, which were not built.

## A wrong guess

The first timing showed a twofold difference between sparse and dense updates under a usual plan. That was the test build, whose overflow checks keep the loop scalar. It did point to the plans under which the release build's loop is scalar too.
