# A wrong `--out` replaced the root key, and a failed download destroyed the model behind a link

**Who found it.** An independent test of what the commands say and overwrite (T10, T12, T16).

**How it showed.** Four commands exited with 0 after replacing `root.key`, a site's `identity.key`, its privacy budget and a running study's charter. `model get --out latest`, where `latest` was a symbolic link, left two thirds of the new model in place of the old when the disk filled. And `alliance rotate-key` into a missing folder failed after the root had taken the new key epoch, so every hospital that was admitted afterwards refused all nodes.

**The cause.** The one function that writes results replaced whatever had the name. It took a link for a device, and truncated it. The rotation was written only after the root was saved.

**The fix.** [`files.rs`](../../crates/io/program/src/files.rs) follows links, renames the draft over the file behind them, and keeps that file's permissions. A file that the user names is replaced only if it is empty or of the same kind: JSON of the same type, a safetensors file, or a migration's report. A model in a state folder, a data folder or a backup is never replaced.
The rotation's draft is written before the root is saved, and takes its name afterwards.

Reading every place that writes found three more. `migrate --out` truncated any file in place. `alliance create` in a node's kit replaced its cluster key, and `alliance issue` into the root's folder replaced the root's addresses, since both kinds of folder have files of those names. Each is now refused.

The finding proposed to refuse paths inside a kit or a root. That would have left `--out study.toml` and a copy of a key unprotected.
Our first version refused to sign over another study's charter. But the manual calls every charter `charter.json`, so a second study failed as printed, and signing the same study again still lost its running charter. The earlier charter is now always kept as `charter.earlier-DIGEST.json`, and only a file that is named for another study is refused.

**The tests.** [`test_wrong_names.py`](../../python/tests/test_wrong_names.py), all of which fails on release 0.4.0.

**The cost.** A file of another kind must be deleted by hand before its name is used. Each repeated signing leaves a small file. Writing through a link needs the right to write in the target's folder.
