"""Algorithms on named sums. To write your own, copy one.

In each module, `terms` gives the keys that the study needs. `docs/sums.md` shows their use.
"""
