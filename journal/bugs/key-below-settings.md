# A safeguard typed below `[settings]` was signed and had no effect

**Who found it.** An independent test with typed files (E3).

**How it showed.** `readers = ["stroke-team"]` was added at the end of the file from `wardround init`. The study was signed, and a reader that was not listed fetched the model. `privacy` there gave a study without noise.

**The cause.** The file ends with `[settings]`, which takes any key.

**The fix.** Signing reads each setting as if it were the study's key of that name, or a key of `[disclosure]`. It refuses the file if the value fits and would change the study. The test is the parser itself, so it covers later keys too. `optimizer = "adam"` and `precision = 16` do not fit, and `name` and `model` are exempt. `readers`, `sites` and `privacy` are also looked for in the tables inside `[settings]`. Starting and amending a signed study check nothing new.

**The tests.** `a_key_of_the_study_below_settings_is_refused_unless_the_study_is_signed_already` and the test after it, in `cargo test --workspace --test study_file`.

**The cost.** A trainer's own `clip_norm = 1.0`, or a `rounds` that differs from the study's, needs another name in a new study.
