# Showing which hospital fails, and why

## The problem

A trial as a new user found that a data scientist could not learn why a hospital gave no updates. While one with 23% of the records raised in nearly every round, `status` said "6 online of 6" and the dashboard "Healthy" after 22 failures.
A trainer with a bad import was only "offline". Its agent never called the coordinator at all, since an agent polls only once its trainer is ready. FLARE streams a site's error log and Flower returns the exception's text, but a traceback can quote a record, so we can do neither.

## What was built

There are two kinds of failure, and each has its own way.

- **A failure in a round** was in the log already, as a withdrawal with one word. The ledger now keeps each site's latest cause and a count, until the site delivers again.
- **A failure to start** is sent as an `AgentReport` with one of ten causes. The nodes keep it in memory and tell each other. It stands until the agent polls with a ready trainer, since an agent that fails often exits.

## The options

None of these was timed, because nothing here is on a round's path. A healthy agent for one study makes no new request, and its poll has five more bytes. One for all studies makes a request every 5 s.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does the report travel? | A route of its own | In the poll: the agent that would poll does not exist when the policy, the approval or the command is wrong, and a resting poll from beside it would take a working agent offline. In the log: a trainer that fails every 16 s would write for ever, and it would need a signature and a rule for the verifier. |
| How is the cause found? | From the last line of an error on the trainer's standard error, or its exit status | A hook in our package: `import torch` usually comes before `import wardround`, and a script may be in R. Any line with "cuda" in it: TensorFlow warns of missing drivers at each healthy start. |
| When is that output read? | From the second start on, if none has succeeded | Always: a thread between the trainer and the log could let the agent's report of a failure overtake the traceback, and `dev` relies on that order. The price is that the first failure says only `trainer_failed`. |
| When does a withdrawal clear? | When the site's upload is accepted or parked, or when it answered and a mate kept it out | At the next round without a withdrawal: a crashed trainer pauses for up to 16 s, so quick rounds end without it, and it would look healthy. Only at an accepted upload: a mended site would be blamed for as long as its mate fails. Now two failing mates may show in turn. |
| Does the alert name the hospital? | Only with `--monitor-names-sites` | Always: that port asks for no credential, and promises to name no site. By default the alert has the study, the cause and the number of sites, and `status` has the names. |
| How do nodes agree? | The latest call wins, by its age. A report that a node has from another node replaces nothing. | Passing ages on from node to node: each hop makes a report seem newer, so an old failure could come back after the recovery. Asking all nodes from the client, as `roster list` does for absences: the metrics could not. |
| Which wins if a poll and a report are milliseconds apart? | The failure. A peer's news of a poll is dated from the question, and of a failure from the answer. | Dating both from the answer, as at first: the independent check changed an unpacked file, the agent reported that 10 to 50 ms after an invitation and exited, and `status` never showed it. News of its last poll is repeated for 3 s, and one slow answer made it seem the newer. A failure that wins wrongly is hidden while the site is online, and the next poll clears it. A poll that its own node reads only after the report still wins. With the change, one run of that episode showed the cause. It still fails where it restarts all nodes after the agent has exited, since reports live only in memory. |

## A crafted model must not speak

The kind of an error could carry a few bits about one patient, if a model was crafted for that. "Before the trainer has seen a model" is easy to get wrong, because a trainer can save a checkpoint and load it at its next start.

| What counts as having seen a model | What goes wrong |
|---|---|
| This process | The agent restarts a crashed trainer within 0.25 s, and the checkpoint is there. |
| This run of the agent, or its state folder | A reboot or a new folder gives the voice back, and so does a second study with the same script. |
| Any trainer at this hospital | It is safe, but every study after the first would say only `trainer_failed`, and new code is when causes are needed most. |
| **This study, or this trainer in any study**, by a record in the kit that is synced before the first task | A different program that reads the files of an earlier one is not covered. Nor is a trainer that has had a model only in another study under 0.5.0. |

A read-only kit can keep no record, so its trainers always have the one word. What the agent finds out without running the trainer, such as changed code or a missing approval, is always named.
With differential privacy even the one word could tell, since a trainer that fails there sends zeros and looks healthy. So the agent reports only until its trainer is first ready. In that time the coordinator can see that the site is absent anyway.

## Limits

- The cause is a guess from text, in English. It is only shown, and no decision depends on it.
- A failure to start is lost if all nodes restart while its agent is down. The site is then only offline.
- A trainer that hangs as it starts is reported when its hour is over. A GPU that is first used in the loop fails as `trainer_failed`. The GPU's causes were tested with copied messages, and not with a broken GPU.

## The dashboard

A trial in a browser found twelve faults in the dashboard. These three were more than slips:

- The page replaced a panel whenever a figure in it changed, which dropped the focus. It now changes only the nodes that differ.
- A study that was unknown, or slow to answer, was replaced by another without a word. The server now never answers with another study, and the page writes its study into its address.
- The stretch blamed uploads of 23 kB for the wait for a failing site. The ledger cannot tell those two apart, so the share is now called what it is: "uploads and waits for other sites".

Screenshots showed two more that no assertion had: a line about teams read "[object Object]", and a charter's terms stood under "Scores of version undefined".
