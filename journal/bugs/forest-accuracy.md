# Forests had wrong leaves, lost columns and no gains

**Who found it.** Independent tests of a clinical project (U1, U10, U13), of public bug reports (E7) and of the libraries' behaviour (X8).

**How it showed.** With 400 trees of depth 8, 51 of 131 leaves were over 10% off. A column beyond 2^38, or a pulse in four bins, fell into one bin. XGBoost gave every column an importance of zero.

**The causes and the fixes.**

- Beyond 1 MiB a tensor is rounded relative to its step, and a leaf's value shared its tensor with a weight thousands of times larger. Weights are now kept as eighth roots, and `terms` asks for the finest precision and whole downloads if the leaves are that large.
- No weight may move by over 1e12, which bounded the edges. They are now kept as their ranks among the float32 numbers, which are small whole numbers, and exact in a model of any size. `edges` follows them for people who read it.
- With few bins, the search had too few edges to close in on any quantile. It now uses at least 32, and merges them at the end. It also resolves every digit, where it stopped at the fifth.
- Each split's gain is kept and exported.

A forest of 0.4.0 goes on, and exports its gains as NaN, since they are unknown. It is refused, with the step to take, if it is too large, has under 16 bins, or meets a value beyond 2^38.

**The tests** are in `test_drawn_tables.py`, against XGBoost's predictions, gains and covers.

**The cost** is two more rounds for the bins by default, and 15 bytes for each node in place of 11.
