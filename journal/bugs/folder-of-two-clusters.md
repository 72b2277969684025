# Another cluster's log got in under the right cluster id

## How it showed

An independent attack on [the cluster id](wrong-folder.md) gave one replica of a restored cluster only the folder `log` from before the restore, as when that folder is a volume of its own.
It also copied a whole old data folder over the new one, as unpacking an archive does. In both cases the node joined, and kept another audit log than its peers. It would have won an election if its term had been the higher.

## The cause

The mark was beside the log and not with it. And a folder with two marks went by whichever came first in the alphabet.

## The fix

The folder `log` has the mark too. A node refuses to start if it finds two ids, and leaves the folder as it is. An emptied data folder whose `log` is still there takes the id of that log.

## The test

`a_folder_with_a_part_of_another_clusters_is_refused_and_left_as_it_is`, in `cargo test --workspace --test alliance folders::`, failed before the fix.

## The cost

Each data folder has one more empty file. A log has no mark if release 0.3.0 has never run on it, or if the file `log.wal` is copied by itself. Such a log is still taken for the folder's own.

## The independent attack

It gave a new node an empty volume for its `log`, and [the node took that for another cluster's](new-volume-not-empty.md).
