# Withdrawing and then stopping the agent left the round's secrets

**Who found it.** An independent test of the fixes (Q2, Q10).

**How it showed.** The command advises stopping the agent to leave the round under way. Whoever did so kept `masked-upload` and the secrets that unmask it. Separately, one folder without that file ended the erasing of all other folders.

**The cause.** The command skipped a folder that a running agent had locked, and the agent read its approval only when it was invited.

**The fix.** The agent looks at its approval four times a second, and stops once it is gone. The command waits for the folder's lock, so the secrets are gone when it returns. Each folder is erased by itself, and a missing file is no error. The agent erases its own folder too, since a read-only kit lists none (QB2).
We also weighed erasing when the agent gets a signal. That would have missed `kill -9` and a machine that is switched off.

**The test** is `python/tests/test_leaving.py`.

**The cost.** A site that withdraws now drops out of the round under way, which it used to finish.
