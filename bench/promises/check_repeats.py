"""The rules for rounds that the encoding repeats, as `spec/encoding.md` gives them. They need only a log."""

from collections.abc import Callable

from check_again import NEW_INPUTS, REPEATS_OF_WORDS
from history import Findings
from record import Row

#: A model of up to this many values has no pieces, and only a larger one than the second measures again.
WITHOUT_PIECES, MEASURES_ONCE = 100_000, 4_000_000
#: The versions over which a forecast is judged.
RECENT = 8


def due_repeats(
    lines: list[Row],
    study: str,
    values: int,
    found: Findings,
    has_swung: Callable[[Row], bool] = lambda _: False,
    has_cheat: Callable[[Row], bool] = lambda _: False,
) -> set[int]:
    """Returns the rounds that were rightly repeated for their words.

    `has_swung` tells whether the steps had lately changed their size. Steady ones excuse no wrong forecast.
    """
    due, causes, has_forecast = set[int](), list[str](), False
    for line in (line for line in lines if line.get("study", study) == study):
        kind, cause = line["kind"], "no_levels" if line["kind"] == "measured" else line.get("cause")
        if kind in NEW_INPUTS - {"amended"} or (kind == "recalibrated" and cause not in REPEATS_OF_WORDS):
            causes, has_forecast = [], False
        elif kind in ("saved", "scored"):
            causes, has_forecast = [], True
        elif kind in ("recalibrated", "measured"):
            may_measure = not has_forecast or (values > MEASURES_ONCE and has_swung(line))
            is_due = {
                "no_levels": may_measure and not causes,
                "misfit": has_swung(line) and causes.count("misfit") < 3,
                "failed_check": has_cheat(line),
            }[cause]
            # The words are wide after a failed check, so that nothing repeats them again.
            is_due = is_due and values > WITHOUT_PIECES and "failed_check" not in causes
            found.require("repeats.have_a_cause", is_due, study, line["round"], cause, causes)
            due |= {line["round"]} if is_due else set()
            causes = [*causes, cause]
    return due
