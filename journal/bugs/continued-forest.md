# A forest that a second study continued was wrong

**Who found it.** An independent test of the clients (ZB11).

**How it showed.** A second study started from an unfinished forest. One of its trees got a single leaf of -626, so that every predicted risk was zero.

**The cause.** In a study's first round, sites sent their numbers of records and cases. The next round read those as a histogram, since the forest had its base score already.

**The fix.** What a site sends now depends on the model alone.

**The test** is `test_a_second_study_completes_a_forest_as_the_first_would_have`.

**The cost.** None. Grow any forest again that release 0.4.0 continued in this way.
