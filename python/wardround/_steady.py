"""Keeps a model from deciding how long a trainer takes, in a study that protects single patients.

A trainer that runs out of time leaves patients out, so one slow patient would displace many others.
docs/privacy.md has the attack.
"""

from __future__ import annotations

import contextlib
import ctypes
import logging
import platform
import signal
import sys
from collections.abc import Iterator

log = logging.getLogger("wardround")

# For each processor, the 32-bit word of Linux's `fenv_t` that controls subnormal numbers, and the bits that
# make them count as zero: FTZ and DAZ of MXCSR, and FZ of FPCR.
_FLUSH_BITS = {"x86_64": (7, 0x8040), "aarch64": (0, 1 << 24)}


class TooSlow(BaseException):
    """A patient's time is up. It is no `Exception`, so that a script's own handlers let it pass."""


def flush_subnormals() -> None:
    """From now on, this thread and its numerical libraries treat subnormal numbers as zero.

    Many processors are ten times slower on them, and a model can be crafted to make them. The setting belongs
    to a thread, and NumPy starts its workers when it is imported. So the libraries are held to this thread.
    """
    from threadpoolctl import threadpool_limits

    threadpool_limits(1)
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(1)
    if sys.platform == "linux" and platform.machine() in _FLUSH_BITS:
        word, bits = _FLUSH_BITS[platform.machine()]
        environment, library = (ctypes.c_uint32 * 8)(), ctypes.CDLL("libm.so.6")
        library.fegetenv(environment)
        environment[word] |= bits
        library.fesetenv(environment)
    if sys.float_info.min / 2 != 0:
        log.warning("cannot flush subnormal numbers here, so a crafted model may make this trainer late")


@contextlib.contextmanager
def time_limit(seconds: float | None) -> Iterator[None]:
    """Raises `TooSlow` in its block after `seconds`, as soon as any call into native code has returned."""
    if seconds is None:
        yield
        return
    is_running = True

    def interrupt(*_: object) -> None:
        if is_running:
            raise TooSlow(f"a patient's gradient took more than seconds_each, which is {seconds}")

    earlier = signal.signal(signal.SIGALRM, interrupt)
    try:
        signal.setitimer(signal.ITIMER_REAL, seconds)
        yield
    finally:
        is_running = False
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, earlier)
