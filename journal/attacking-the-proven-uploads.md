# Attacking the proven uploads

A reviewer who wrote none of the new protocol attacked it as a hostile site, with an honest coordinator. The promises under attack were that no site exceeds its bound, that each step is within `precision`,
that cheats are named and honest sites never are, and that no message of a site stops a study or makes a node work without limit.

No attack got false words saved, or had an honest site convicted. The faults were in the rules around the proofs, and mostly stalls.

## What was found

| Attack | Before | Now |
|---|---|---|
| A site proves an update of zeros, under a weight that is just balanced. Nobody knows who kept still, so the rest might be lopsided. | Every round was aborted as `too_few_moved`, and nobody was named. Real nodes lost 9 rounds of 9. Among four sites a weight of 1 was enough. | If at most `colluders` sites kept still, the cap on weights falls. It costs one round. |
| A cheat spoils an opened sum among unequal sites, and is convicted. Every set that the retry rule then allows is lopsided, and the cap is fixed. | The leader played such a set again and again, and the study asked for no waiver. Real nodes lost 8 rounds in a row before we stopped them. | The search passes over lopsided sets. It finds a smaller one, or the study waits and names the waiver. |
| Two cheats stay silent in an inquest each, and spoil a round whenever they return. | Their honest neighbours always had two strikes. Two of ten were counted in 16 versions of 36, and the cheats' debts go on doubling. | A strike lapses after 16 versions. |
| A site has its true trailer accepted at one node, and then gives a false one to another node that holds its words. | The conviction voided the other sites' receipts, or aborted the round if it was sealed. | The second trailer is refused as `duplicate`. |
| A site in an inquest sends a true answer with other edges, again and again. | A node verified the whole proof before each refusal, which takes up to a second. | Every refusal comes before the proof, and a proof always ends in a finding. |
| An honest model has over 294,000 tensors. | Its forecast would outgrow an entry of the log, which a leader proposes for ever. We worked this out from the encoding, and did not play it. | A study with over 250,000 is refused. |
| With noise, a site drops out whenever its noise points the wrong way. | It steers by 2.7 clips a round among eight honest sites. | [Fixed](bugs/chosen-rounds.md). |

For the idle site, we also considered leaving sites out by turns. That takes up to a round for each site, and the difference of two attempts shows one site's size report.
Lowering the cap however many sites kept still would let one short time box flatten a large study's weights for good.
The fix has a price: one honest site that keeps still can now lower the cap, as one that drops out already could.
If a sum has been opened on the model, or `least_weight_cap` forbids the fall, an idle site [still has every round aborted](bugs/idle-site.md) until the root acts. The abort then says why.

## Limits that we measured

**Room for rounding is room for poison.** A site's limit includes what honest rounding could add, and a hostile site can aim that. The table gives the most that it can move the model, over its share of the bound.
The model has 20M values, and its mean is half the bound. These figures follow from the statements.

| Sites | The site's weight, against the others' | `precision` 0.001 | 0.1 | 0.3 |
|---|---|---|---|---|
| 10 | The same | 1.000 | 1.000 | 1.001 |
| 300 | The same | 1.000 | 1.002 | 1.011 |
| 10,000 | The same | 1.000 | 1.033 | 1.18 |
| 300 | 1/25 | 1.000 | 1.8 | 2.9 |
| 10 | 1/1,000 | 1.007 | 4.3 | 8.2 |

The excess was never above a thousandth of the bound, and a light site would gain more by claiming an ordinary weight.

**False move marks can make uploads 14 times as long.** Three coarse sums give every tensor its finest unit, which was 319 bits for each float32 value among ten sites. That is bounded, but [a node's memory may not be planned for it](bugs/repeats-on-purpose.md).
A hostile site needs tensors that no honest site moves, so declaring those frozen prevents it.

**A holder that is convicted between the seal and the opening costs that round.** The protocol's table said that a wrong share or a false complaint costs none.

## What held

| Tried | How |
|---|---|
| Boosts of 1.1 behind honest commitments and with their own proof, false size reports and two uploads from one site, while leaders died in each pass, all nodes lost power and a site was revoked after its upload | Real processes, 11 sites: 7 versions, three cheats convicted and no other, and a largest error of 7.1e-4 |
| 3,000 tensors of 1 to 1,500 values with steps from 1e-12 to 0.1, FedAdam, the median bound, weights from 15 to a million, a spike, a boost and one false word | Real processes, 9 sites. This found the second stall above. With that mended: 6 versions, one waiver, and a largest error of 4.7e-4 |
| Float32, float64, integer, fixed and empty tensors, limits from 1e-20 to 1e20, steps down to 1e-200 of those, weights of 1 beside 2^31, each `clip_norm`, absences and false marks | 3,000 seeded studies of five versions, without masks. Every site could prove its integers, no safe width wrapped, and every step was accurate. 200 of them stay in `odd_studies.rs`. |
| Forged metrics with valid heads, extreme counts and the most cells | 20,060 sums. None panicked, and the slowest took 73 ms. |
| Values in a row's padding, fractions under a weight, further digits, false row blindings, and a wrap at the safe width | By reading. Each is bounded by the proof, or fails the sum in a row that has a culprit. |
| Resumed, absorbed and copied uploads, replies out of order or for another site, escaping a debt by renewing, and overflowing a float16 weight | By reading, beside the existing tests |
| The sign that each row of a site's noise gets | By reading. The prover, the sum and blame all use the same public sign, which keeps the norm and leaves honest noise as it is. Colluders can still line their noise up by dropping out. |

Half-precision and tied tensors were only read, and not played.

We first took 31 of the 3,000 studies for failures. In each, the sites' values cancelled in a tensor of one or two values, and what was left was the format noise, which the promise leaves out.

## Changed tests

| Test | Change | Why |
|---|---|---|
| `the_search_finds_the_largest_allowed_set_of_unequal_sites_in_any_order` | Its exhaustive search now leaves out lopsided sets too. | It demanded sets whose rounds could only be aborted. It still compares with every subset. |
| The simulator's root, in `Retry::needs_a_waiver` | It no longer counts a lopsided set as a way on. | It withheld a waiver that the study needed. |
