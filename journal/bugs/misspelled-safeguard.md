# A misspelled safeguard below `[settings]` was signed as a trainer's setting

**Who found it.** An independent test of the fixes (Q6). It was left over from [the fix of misplaced keys](slip-hides-a-misplaced-key.md).

**How it showed.** A study file ends with `[settings]`, and its author adds `privcy = { epsilon = 3.0, delta = 1e-6 }` or `raeders = ["stroke-team"]` below. The study is signed without noise, or is open to every reader.

**The cause.** TOML puts such a key into `[settings]`, where trainers may use any name. Only a correctly spelled key was recognized as misplaced.

**The fix.** Signing also refuses a name that is one slip away from a safeguard's, if its value has that safeguard's form. A slip is a wrong, missing, added or swapped letter, and case and hyphens do not count. A few ordinary words, such as `headers` and `sizes`, stay free. A test of this fix (QG4) added Keras's `clipnorm`, `focal`, and `reader` and `site` in an inner table, also in capitals.

**The tests.** `a_safeguard_below_settings_is_refused_with_any_one_slip_in_its_name` and the test after it, in `cargo test --workspace --test study_file`. They replace the expected failure, which showed the bug on `study sign`.

**The cost.** A trainer's own list of names called `reader` or `site`, directly in `[settings]`, needs another name in a new study. A name with two slips is still taken for a setting.
