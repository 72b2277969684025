# SCAFFOLD saved a version made from noise while the sites' packages differed

**Who found it.** An independent test of the upgrade (S3). [The fix for restores](scaffold-stops.md) had caused it.

**How it showed.** One site of a running study upgraded its package. The next version was twice as far from the optimum, and the other trainers then failed.

**The cause.** The new package did not read the old one's file of its control. It took the control for lost, and sent noise with a negative note. The old package reads only its own note, so it used the noise.

**The fix.** The old file is read. A site that has really lost its control makes every site's note negative, so an old package fails before it uses the noise.

**The test** is `python/tests/test_scaffold_upgrade.py`. The fix costs nothing.

**Since 0.6.0** a site makes only its own note negative, because programs are upgraded together. The old file is still read.
