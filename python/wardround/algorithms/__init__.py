"""Algorithms on named sums. Each uses only the public interface, so copy one to write your own.

In each module, `terms` gives the keys that the study needs. `docs/sums.md` shows their use.
"""
