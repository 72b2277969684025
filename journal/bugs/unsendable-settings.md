# `inf` in `[settings]` reached trainers as `None`

**How it showed** (A22). An independent review wrote `inf` for a setting in `study.toml`. The study was signed and ran, and `task.settings` held `None` there.

**The cause.** Settings travel as JSON, which has no `inf` or `nan`, and the conversion wrote `null` for them. A date or a time became a table with one private key.

**The fix.** A study file with such a value anywhere in `[settings]` is refused, with the setting's name and the advice to put the value in quotes.

**The test** is `a_setting_that_would_reach_trainers_as_something_else_is_refused` in `cargo test --workspace --test study_file`.

**The cost.** A study that 0.2.0 began with such a setting runs on, but `study amend` refuses its file.
