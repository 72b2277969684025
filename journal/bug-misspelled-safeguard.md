# A misspelled safeguard below `[settings]` is signed as a trainer's setting

**This bug is open.** It is left over from [the fix of misplaced keys](bug-slip-hides-a-misplaced-key.md) (Q6).

**How it shows.** A study file ends with `[settings]`, and its author adds `privcy = { epsilon = 3.0, delta = 1e-6 }` or `raeders = ["stroke-team"]` below. The study is signed without noise, or is open to every reader.

**The cause.** TOML puts such a key into `[settings]`, where trainers may use any name. Only a correctly spelled key is recognized as misplaced.

**What is left to try.** Signing could also refuse a name that is one slip away from a safeguard's. That has not been tried, and it would refuse some honest settings.

**The test** is `test_a_misspelled_safeguard_below_the_settings_is_not_signed` in [`test_open_commands.py`](../python/tests/test_open_commands.py), which is expected to fail. It first checks that the right spelling is refused.
