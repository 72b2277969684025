# A charter that can grow, beside the old ones

**The problem.** The root's signature covers a charter's postcard bytes, so a new field voids every signed charter. Release 0.3.0 got round that by storing `accepted_risks` in spare bits of `answer_deadline_s`. That has no room for tables such as `[disclosure]`.
Old charters cannot be signed again. The root is offline, and each digest is in the hospitals' approvals, their privacy budgets and the audit log.

| Option | Verdict |
|---|---|
| More spare bits, or a list of extensions after the old fields | Old bytes stay, but each term needs an "absent" spelling, and a default could never differ between old and new charters. |
| An enum of two charters, used everywhere | Every reader of a term would need an accessor. |
| One struct with a mark for old charters, converted back for hashing | It needs two conversions that must stay each other's inverse. A term that the way back drops would be covered by the old signature with any value. |
| **One struct of today's terms, which keeps the old charter that it was read from** | Chosen. |

Only the last was built. `OldCharter::terms` is the one conversion. `Charter::as_old` runs it again and compares, so a charter with any term changed is a new one, which the old signature does not cover.
A charter travels as it was signed, so a message cannot even spell an old charter with another least cell. Its JSON keeps its text, so old audit lines keep their hashes.

The old charter shares the types of its fields, such as `Privacy`, with today's. Copying them now would add conversions that do nothing. Eight charters from the real programs of 0.2.0 and 0.3.0 pin them, and whoever changes such a type must copy it first.
