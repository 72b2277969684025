# Credentials

**The problem.** Three promises pull against each other. Credentials expire in mid-study and must renew with nobody
watching, so some online key must issue them. Privacy holds against a coordinator that lies, so no online key may be able
to invent a site: with a quorum of invented sites around one real one, it would read that site's update. And every refusal
must be audited, though TLS normally turns a bad certificate away before any request exists.

**Options.** These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| An ordinary online intermediate CA, with the role in the subject | Whoever takes a node can mint any name with any key. Sites would need a second, root-signed roster, and the two could disagree. |
| Long-lived certificates from the root alone | Nothing expires, or every renewal needs the offline key. |
| Bearer tokens over server-only TLS | A lying node could replay a site's token, and sites need signing keys in any case. |
| Raw public keys (RFC 7250) | Smaller, but the membership must then travel in a header, and `openssl x509` and `curl` are no help to a hospital's staff. |
| **A root-signed membership inside a short-lived certificate** | Chosen. |

**Decision.** The root says *who*: (name, role, key, region, end). The cluster key says only *until when*. One X.509
extension carries the subject's membership and the cluster key's, so there is no chain to build, and the membership that
TLS proves is the very value that peers check in a cohort. A site is its name, however many certificates it holds.

- **One key** signs handshakes and statements. A statement's signature covers a fixed prefix that starts with `w`; TLS 1.3
  signs bytes that start with a space, and X.509 with 0x30. TLS 1.2, where a peer chooses more of what is signed, is off.
- **The handshake refuses nobody** who holds the key that they show. It yields a `Caller`, and expiry, revocation and role are judged on each
  request. Connections outlive certificates, so that was needed anyway. The price is that strangers reach the router, which
  [the transport](transport.md) bounds.
- **An expired certificate may renew.** Otherwise a site that was off for a weekend needs the offline root. So expiry is no defence against
  a stolen *key*; revocation is. What it does is make every member pass the roster once a day, and leave a record of those who did not.
- **Nodes renew their own** certificates, before they serve. If renewal needed a majority, a cluster that was down for a day could never start.
- **No session resumption, and a new connection pool after each renewal.** Either would keep presenting the old certificate.
- **Fifteen minutes' skew at the start, none at the end.** A fresh certificate must work at a site whose clock lags.

**A wrong guess.** We first meant to read validity from X.509's own fields. They count whole seconds, which would take up to a third off the
three-second certificates that expiry tests want, so the extension carries milliseconds and the fields repeat them.

**Cost.** 4,000 whole kits take 0.7 s on one core (`cargo run --release -p wardround-net --example throughput`, machine busy).

**Left open.** The cluster key cannot be rotated, and clients have no list of revoked nodes: a stolen node kit passes for a node until its
membership ends. That breaks durability and the audit log's signatures, which already assume honest nodes, but not privacy.
[The key can now be rotated](key-rotation.md).
