"""Finds the `wardround` command."""

from __future__ import annotations

import os
import shutil
import sysconfig

MISSING = "there is no `wardround` command; install the wheel, or set WARDROUND to it"


def find_program() -> str | None:
    """A notebook's kernel often runs without its own environment on the PATH, so that is searched first."""
    path = os.pathsep.join([sysconfig.get_path("scripts"), os.environ.get("PATH", os.defpath)])
    return shutil.which(os.environ.get("WARDROUND", "wardround"), path=path)
