# A node that is started on a backup destroys it

**This bug is fixed.** Release 0.4.0 has it. An independent test of the commands found it (T7).

**How it showed.** A replica lost its disk, and the operator started it with the backup's folder as `--data`. It joined, deleted six of the backup's seven versions, which a keep rule had deleted elsewhere, and rewrote the seventh in its own format. The backup no longer restored.

**The cause.** A folder without a log counted as new, and a backup has a folder `models` with files named by their hashes, just as a node has.

**The fix.** [`data_folder.rs`](../../crates/apps/coordinator/src/startup/data_folder.rs) looks at the folder before it is opened. A backup is always refused. A folder that has never been a node's is refused if it holds anything that a node does not write, which covers an archive, a kit, a site's state and somebody's own `models`. An agent likewise refuses a backup or a node's folder as `--state`.
Refusing only a file named `ledger` would have missed all those others. A folder that is already a node's may hold other files, as before.

**The cost.** A new node no longer starts in a folder that holds a stray file. The error names the file.

**The tests.** `a_backup_is_refused_as_a_nodes_or_a_sites_folder_and_left_as_it_is` and `a_node_takes_only_an_empty_folder_or_a_nodes`.
