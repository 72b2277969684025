# A round can start without the room for its uploads

**This bug is open** for the first round of a model with 16-bit weights. Nothing is lost, and the round goes on once the disks have grown.

**How it showed.** In [a study of four sites and 1.3B parameters](billion.md), each node began with 45.9 GB free. That was enough for eight uploads and a version, which is what we asked for. Three uploads were accepted, and every node told the fourth site to wait.
Neither `status` nor the logs gave the reason, beyond a `RUNNING LOW`. After 216 s we grew the nodes' folders, and the upload began within 6 s.

**The cause.** A node takes an upload only if that leaves room for six more, which came to 37.0 GB. The rule for starting a round assumed that a node adds its uploads up. But with few sites it keeps each whole. Every node held two, and had 35.4 GB left.

**What is mended.** Since `0934cacb`, a round of up to 30 sites starts only with room for six uploads more than it invites sites. Otherwise the study pauses and says why.

**What is left.** Until a version is saved, `Room::for_study` guesses the number of parameters from the model's length, at four bytes each. For 16-bit weights it so asks for about half the room: by arithmetic, 29 GB in place of 55 GB here. Between those sizes, the first round can still stall.

A node also counts a round's own uploads against the room for a round. In the same run, a node that began round 2 with 60 GB free stepped aside when its uploads had left it less than 44.9 GB. That cost a few seconds. The mend raises this threshold too.

**The test.** There is none yet.
