# A setting could erase `ACCEPTED RISK` from the screen

**Who found it.** An independent test of what the commands say and overwrite (T6).

**How it showed.** `approve --show` printed the control character U+009B from `[settings]` as it was. In a terminal emulator, the line about an accepted risk vanished.

**The cause.** The settings are JSON, which escapes only the first 32 control characters. All other free text in the terms was escaped.

**The fix.** Every character of the settings that is not printable is escaped, including those that reverse the order of text.

**The tests.** `test_a_setting_cannot_move_the_cursor_over_the_terms`, in `make pytest/consent`.

**The cost.** Combining marks in a setting are shown as escapes too.
