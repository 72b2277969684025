# Letting the cap on weights rise again

**The problem.** One lopsided round [lowered the cap for good](bugs/idle-sites-flatten-weights.md), so that one passing absence made every later mean nearly unweighted. [The first design](weight-cap.md) chose that because a cap that moves between versions gave cosines of up to 0.996 with a heavy site's update.

| Option | Verdict |
|---|---|
| Wait for the absent sites before the cap falls | It stalls a study that has its quorum, and the wait must end some time. It does nothing for a trainer that is idle at one step, which is idle in every attempt. Not built |
| Lower the cap only after several lopsided rounds | The same trainer defeats it, and a hostile site could cost rounds in every version. Not built |
| Choose a cap for each round | This is what the first review attacked |
| **Raise it only if the retry rule would allow both caps' sums on one model** | Built |

**Why that is safe enough.** A site's update changes little between versions, so we treat the cohort's sums under the two caps as if they were on one model, and ask [the gate](one-gate.md). The cap rises only if no combination of them is lopsided.
Weights of 3,000, 2,000, 1,000 and 100 pass, because the difference is 2,900, 1,900 and 900. One heavy site among equal light ones does not.

- Each rise doubles the versions for which the next fall lasts. With a site that is away every other version, the test sees four rises in 24 versions.
- The cap does not rise while the last sum's idle sites would make it fall again, so a site that stays idle costs one round in all.
- Apart from [its return after an absence](bugs/cap-stays-low.md), it does not rise in a study with named sums, whose versions count the same sites and so have no other difference to hide in.
- A colluder counts among the three sites of the difference, as it does in the retry rule.

**What it changes.** Release 0.4.0 promised that the cap never rises. That promise protected heavy sites' updates, and it could not be kept together with right weights. The log has a line `cap_raised`, which `audit verify` and the checkers judge by its weights. Sites accept any signed cap, as before.
