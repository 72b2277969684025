# `study restore` could leave a study waiting for a waiver that nobody had expected

**How it showed.** An independent review found it (H9). If a site had left since the step that was to be repeated, `study restore` succeeded, and then no round could start until the offline root had signed a waiver.

**The cause.** The two published steps would differ by that one site, so the retry rule rightly forbids the round. No automatic fix can keep that site's update private. But nothing checked this before the restore, which cannot be undone. So the root learned only afterwards that it had to give up a hospital's protection.

**The fix.** `study restore` first asks a node whom a waiver would have to name, with every site online. If there is such a site, it changes nothing and prints the waiver to sign, unless `--waiver` brings that. It then applies the waivers right after the restore. If it is interrupted in between, the same command finishes the job.

A study with fewer than three sites to spare also needs [a waiver for the same sites](repeated-step-shows-records.md), even if nobody has left. `sign-restore` now tells the root so while it is at hand, and that waiver can come with the restore too.
Its absence is no reason to refuse: it gives up no site's update, and a bad model should stop being the newest at once. Only the first repeated step is checked. A later one waits, and `status` says why, if it needs a site that has left and that the first did not count.

**The test.** [`test_going_back.py`](../../python/tests/test_going_back.py).

**The cost.** The API has one more route, `/v1/exposed`. In a small study, going back past a convicted site's update now needs that site's waiver first.

**An independent review** tried this on real processes, and could expose no update without the root's signature. With six sites, the restore was refused with no waiver, with one for the same sites alone, and with one for another site. With nine, it needed none, and each repeated step left out three sites of the first time.
A waiver whose text had been edited passed the command's check, so the restore was carried out. The ledger refused that waiver, and no round started, which is the wait that this fix is to prevent. The command now checks each signature first, and the test has that case, which failed before.

A waiver names a version and not the restore. An operator who holds one can skip the restore, and use it once ordinary rounds have reached that version. It then exempts the same sites that the root agreed to.

A second review ran that test, and found that the command checks the signature just as the ledger does. It found no fault.
