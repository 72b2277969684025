# Admitting, renewing and watching 400 hospitals

**The problem.** A trial with 400 sites took 400 `alliance admit` commands, and as many again each year. The guide had each hospital enrol anew, although a running agent takes up a new membership by itself. `roster list` showed every missing site as "offline", and an agent had no health port.

**Admitting.** `admit` takes a folder, and a CSV list of the keys that were compared by telephone. It checks everything before it writes anything. An unknown column is refused, since a misspelt `key` would leave every key unchecked. In a folder, a request for a member's name with another key is refused unless the list gives that key, because nobody would notice it among 400 lines.

**Renewing.** The root is offline, and does not know who has been revoked.

| Source of the sites | Verdict |
|---|---|
| The root's own records | It would renew revoked keys, and a root of 0.3.0 has no records. |
| The old admissions | The same for revoked keys, and they may be lost. |
| `roster list --json`, with the root's signature on each membership | Chosen. The root verifies each one, so an operator can leave a site out but cannot add a key. The root's record, if it has one, stops the renewal of a key that it has replaced. An operator could still hide a revocation, which the ledger would go on enforcing. |

**Why a site is offline.** Each node knows only its own calls. Adding them to the reports between nodes would have cost bytes five times a second for a rare question, so the command asks every node and takes the latest call. Behind a balancer it hears one node.
An agent does not poll until its trainer has started, so a broken trainer looks like silence. We left that, because a poll before and after the start would show the coordinator how long the records take to load.

**The agent's port** is fed where requests leave, by the code that already writes `activity.jsonl`. It counts rounds and not requests, so a repeated offer is one receipt.

**Figures,** for 400 sites, with a test build on a very busy machine: admitting took 2.8 s, renewing 4.3 s, and adding or listing under 0.2 s. The first two are mostly syncs, of two files for each site.
Of 45 rewritten forms of a list, 23 gave the same result. The other 22 were refused with their cause: six had a title, a second header, a fence or an extra column, and sixteen had a spoiled key or no rows.
