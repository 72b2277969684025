# A slip in its value let a safeguard below `[settings]` be signed

**Who found it.** An independent test of [the first fix](key-below-settings.md) (Q6).

**How it showed.** `privacy = { epsilon = 3 }` or `readers = ["Stroke Team"]` at the end of the file was signed as a trainer's setting, so the study had no noise, or was open to every reader. An ordinary `[settings.optimizer]` was refused, although release 0.4.0 took it.

**The cause.** A key counted as misplaced exactly if the study's parser took its value.

**The fix.** A study without `privacy`, `readers`, `sites` or `disclosure` refuses a setting of that name whose value is roughly of that kind. For the other keys, the value is also tried without quotes, without a decimal point, or as a list. `optimizer`, `target`, `best` and `metrics` guard no hospital, so trainers may use those names freely. A second test (QB5) found that an array of tables, such as `[[settings.layers]]`, was not searched, and now it is.

**The tests.** `a_key_of_the_study_below_settings_is_refused_unless_the_study_is_signed_already` and the test after it, in `cargo test --workspace --test study_file`.

**The cost.** A trainer's own `[settings.privacy]` needs another name in a new study without noise. Any key but `readers`, `sites` and `privacy` is still taken for a setting in a table inside `[settings]`. [Misspelled keys](misspelled-safeguard.md) needed a further fix.
