# An agent that was upgraded before the nodes locked its hospital out

**Who found it.** An independent test of the upgrade (M2).

**How it showed.** One hospital started the new agent while the nodes were old. It was turned away, but had already converted its state folder, so the old agent refused that too.

**The cause.** The agent converted the folder when it opened it.

**The fix.** With a folder of an earlier format, the agent first waits until a node answers a poll, which only a node of its own protocol does. This release also leaves the state format of 0.4.0 as it is, so that an agent of 0.4.0 can go on with a folder that the new one has used.

**The test** is `an_earlier_releases_folder_is_converted_only_once_a_node_has_answered`.

**The cost** is one request, once.
