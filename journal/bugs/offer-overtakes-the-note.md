# After an outage, a site's upload overtook its work note

An independent test of [the work notes](one-site-trains-otherwise.md) found it (QH5). No release had the notes.

**How it showed.** A study repeated a step, and the nodes were down when one site's training was cut short. In 2 of 13 runs the step was saved as soon as they were back. The two steps differed by that site's update, at a cosine of 0.9997, and no waiver named it.

**The cause.** The agent retried the note and the upload's offer in separate tasks, each with its own pauses. The offer could get through first, and the sum was then opened without the note. An agent that died in between lost the note, but offered its upload again after the restart.

**The fix.** The agent masks as before, but hands the result to its state machine only once the nodes have taken the note. Until then no upload is signed or recorded. A site whose note is refused uploads nothing in that round.

| Option | Why not |
|---|---|
| Hold back only the offer | A restarted agent would still offer the recorded upload without the note |
| Put the note into the offer | It changes types that are stored and sent |

These options were weighed on paper.

**The tests** are `an_update_that_was_cut_short_is_offered_only_once_the_nodes_have_its_work_note` and `an_agent_that_dies_before_its_work_note_is_delivered_has_no_upload_to_offer`, in [`time_box.rs`](../../crates/apps/site/tests/agent/time_box.rs).

**The cost.** A site with a note begins its proof and its upload up to one commit later. Other sites wait for nothing.
