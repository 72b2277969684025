"""The mark for a test of a bug that is still open. `testing/README.md` says how to use it."""

import pytest


class PromiseBroken(Exception):
    """Only `promise` raises this, so a test whose set-up breaks is a real failure."""


def known_issue(name: str) -> pytest.MarkDecorator:
    """Marks a test of the bug in `journal/bugs/NAME.md`. The run fails once the test passes."""
    return pytest.mark.xfail(raises=PromiseBroken, strict=True, reason=f"journal/bugs/{name}.md")


def promise(is_kept: object, otherwise: str) -> None:
    """Asserts the promise that the bug breaks. `otherwise` says what happened in its place."""
    if not is_kept:
        raise PromiseBroken(otherwise)
