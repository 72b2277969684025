# The dashboard, and what monitoring is made from

**Problem.** The page must be behind an operator's or auditor's sign-in and live through a failover. But a browser has no kit, a node's certificate names no host, and a page served by a node dies with it.

| Option | Verdict |
|---|---|
| Nodes serve it on their main port | Not tried. Browsers take neither Ed25519 client certificates nor ours for servers. |
| Nodes serve it on a second port, with passwords | Not tried. A second kind of credential to issue, replicate and revoke, web certificates, and a balancer for failover. |
| **A local process with the kit** | Chosen. The nodes gain one read-only route. Roles, revocation, renewal and failover are the ones that every client has. The cost: each viewer runs a command. |

**No cookie.** Cookies ignore ports, so any other server on the same host that the browser visits would be sent ours. The one-time token comes in the link's fragment, and is traded for a
session that the page keeps in storage of its own origin and sends as a header. That leaves no request to forge from another site. The `Host` header is checked as well, against DNS rebinding.

**History comes from the audit log**, as do the nodes' counters and their log lines for versions and aborts. So they agree with each other and survive a failover, nothing was added to the replicated state,
and none can show what an auditor could not read. The costs: a dashboard reads the whole log once at its start, and a node's counters restart with it.

The test that nothing shows one site's update has one site evaluate alone. With `Metrics::LEAST_SITES` planted as 1 it fails, finding that site's loss in the page and the API.

**Bounded memory.** Curves keep at most 400 evenly spaced points, round times the last 60 rounds, and a search streams stretches of the log from a node instead of keeping an index.

## Figures

A development build on a busy machine (load 100 to 200 on 32 cores). `wardround sim FILE --keep DIR`, with `wardround dashboard --kit DIR/kits/operator` open in Chromium.

| Study | Dashboard's resident memory | Page's heap | Page's main thread |
|---|---|---|---|
| 3,000 sites, 2,000 invited, 80 s | 30 to 37 MB | 2 to 4 MB | 6% busy |
| 6 sites, 3,000 rounds, 6 min | 26 MB at first, and 27.6 to 28.6 MB from round 451 on | 2.0 to 2.2 MB | 5% busy |

## What looking at it found

- With 3,000 sites the busy nodes missed each other's reports, and 4 of 15 samples said "Needs attention" or "Stalled" of a study that was going on. A node must now be away for 8 s to be a concern, and a lost majority is only a warning until then.
- A screenshot showed one round's title over the next round's empty chart: the log is read apart from the status. The last four rounds now keep their arrivals.
- Offline and uninvited sites looked alike. Offline tiles are now hollow and dashed.
- A full disk showed that a node's last words were plain text even in a JSON log. They are JSON now.

## The API's description

It is written by hand, since most bodies are binary and the roles are in no type. The test does what a generator would not: it tries every route as every role, closes every schema, and compares the paths with those in the source.
Writing it showed that the model and the audit log were served without a content type.

## After a new user's review

- At 390 px the audit table's details were two characters wide, and the page was 8,797 px tall. The details now go below each line's number and kind. In a study of three sites the page has 4,609 px.
- A concern named its section of the runbook, but gave no link. The project has no public address, and an operator's machine may have no checkout, so the dashboard serves the runbook itself, rendered by `pulldown-cmark`.
- `status` left out a dead node's line. The list of silent nodes is now part of the status itself, taken from the nodes' gossip. Asking the nodes at each look would have slowed `status --watch` whenever one is frozen.
