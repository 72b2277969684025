# Shown sites undercut a hospital's `least_quorum`

**Who found it.** An independent test of privacy (V5).

**How it showed.** A hospital with `least_quorum = 7` approved a study with a quorum of 7 and four shown sites. Its count was published in a sum over three.

**The cause.** The policy compared only the quorum, although the shown sites' own figures can be subtracted from the pooled ones.

**The fix.** For a site that is not shown, the policy also compares the fewest sites whose figures are pooled.

**The tests.** `test_the_least_quorum_of_a_policy_holds_for_the_pooled_figures_too`, in `make pytest/consent`.

**The cost.** An agent that works for such a study stops after its upgrade, and says why.
