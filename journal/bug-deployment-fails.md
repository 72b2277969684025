# Three steps of the documented deployment fail

**This bug is open.**

**How it shows.** An independent review followed the guides under systemd. A fourth, [the read-only archive folder](bug-archive-folder-read-only.md), is fixed.

| Finding | What happens | The cause |
|---|---|---|
| O4 | After a second study is approved, the site's service exits at its next start. | The unit gives no `--study`, and the agent does not look at which study its state folder serves. |
| O7 | After root has run `doctor` or `enrol accept`, the service cannot read its kit. | A renewed file belongs to whoever wrote it. |
| O12 | HAProxy does not start if one node's name does not resolve. | Its configuration has no `init-addr`. |

**The cause.** No test starts the real units.

**The planned fix.** Use the study that the state folder already serves. Give a new file its folder's owner. Add `init-addr libc,none` and `resolvers` to the proxy. Keep a check that starts the real units.

**The test.** [`test_open_deployment.py`](../python/tests/test_open_deployment.py) has one for each. That of O7 runs only as root. They pass with a trial of the fixes.
