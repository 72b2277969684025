# A round can start without the room for its uploads

**This bug is fixed.** Nothing was lost, and the round went on once the disks had grown.

**How it showed.** In [a study of four sites and 1.3B parameters](../billion.md), each node began with 45.9 GB free. That was enough for eight uploads and a version, which is what we asked for. Three uploads were accepted, and every node told the fourth site to wait.
Neither `status` nor the logs gave the reason, beyond a `RUNNING LOW`. After 216 s we grew the nodes' folders, and the upload began within 6 s.

**The cause.** A node takes an upload only if that leaves room for six more, which came to 37.0 GB. The rule for starting a round assumed that a node adds its uploads up. But with few sites it keeps each whole. Every node held two, and had 35.4 GB left.

**The first mend was not enough.** `0934cacb` asked for room for six uploads more than a round of up to 30 sites invites. That was 55 GB here, where a node used 31 GB at most. It left three faults:

- Until a version was saved, the number of parameters was guessed from the model's length, at four bytes each. A model of 16-bit weights so asked for half the room.
- A node counted a round's own uploads against the room for a round. One that began round 2 with 60 GB free stepped aside when it had less than 44.9 GB.
- Nothing explained an upload's wait for room.

Reading the code showed a fourth. A round of many sites asked for eight uploads' room, and a node wanted seven to write one. So once it held two sums, it could take no upload that was too long for memory.

**The fix.**

| What | Now |
|---|---|
| A first round's uploads | Each replica reads the first model's layout. Until it has, the leader starts a round only with four times the guessed room, so a study on roomy disks does not wait for that |
| The room for a round | The invited sites' uploads but at most five, three more, a version and twice the optimizer's state. That is 40 GB for the study above, and eight uploads in place of 24 for 18 sites |
| More than five sites | Their uploads are kept whole only while every working replica has room for all of them. Otherwise they are added up, which costs about one upload's transfer |
| Writing one more upload | It must leave room for three more. Where uploads are added up it is six, less the round's batches that the node has |
| Stepping aside | A node adds its open rounds' files to its free space. A sealed round's scratch files are not counted one by one, so it may take its whole room unnoticed. Below 256 MiB the node steps aside in any case |
| A wait in mid-round | Nodes tell each other when they turn an upload away for their disk. If most replicas do, `status` gives the same reason as for a pause |

The three further uploads are the worst case of the work on a sum: one replica does all the rows, writes them to its scratch file twice, and makes the step. A round without a failure takes about half of that.

**A site's wait for its receipt** was 30 to 40 s whatever the upload's size, after which it offered again and then went to another node. It now grows by a second for every 10 MB, from the last byte on. A node that fails is left as soon as before.

**The tests.** In `test_full_disks.py`, `test_the_first_round_of_a_16_bit_model_asks_for_the_room_that_it_takes` and `test_a_node_steps_aside_when_its_disk_is_filled_but_not_for_its_own_rounds_uploads`. In the agent's suite, `a_site_waits_longer_for_the_receipt_of_a_longer_upload`. All three failed before the fix.
The wait in mid-round needs uploads that are longer than a node's memory, so only its first half has a test: `a_node_says_that_it_has_turned_an_upload_away_for_its_disk_until_it_takes_one`. We have not run the 1.3B study again.

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| `a_round_of_few_sites_starts_only_with_the_room_to_take_its_last_upload` | `a_round_starts_only_with_the_room_to_take_its_last_upload_and_to_work_on_the_sum` | The rule of six spare uploads has gone. The new test asks the node's own rule about every upload of 3 to 40 sites, kept whole or added up |
| `test_a_study_pauses_before_it_fills_the_disks...` expected `study start` to say 291 MB | 290 MB | Three uploads fewer are asked for |

**A second reader** found both as strict. The first tries more cases, and uses the rule by which a node takes an upload. It assumes that a node keeps at most four sums, and no longer starts from a charter, which the new test of a 16-bit model does on real disks.
