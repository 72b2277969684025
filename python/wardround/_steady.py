"""Keeps a model from deciding how long a trainer takes, in a study that protects single patients.

A trainer that runs out of time leaves patients out, so one slow patient would displace many others.
docs/privacy.md has the attack.
"""

from __future__ import annotations

import ctypes
import logging
import platform
import signal
import sys
from collections.abc import Callable
from types import FrameType

log = logging.getLogger("wardround")

# For each processor, the 32-bit word of Linux's `fenv_t` that controls subnormal numbers, and the bits that
# make them count as zero: FTZ and DAZ of MXCSR, and FZ of FPCR.
_FLUSH_BITS = {"x86_64": (7, 0x8040), "aarch64": (0, 1 << 24)}
# The seconds that an interrupted gradient has for its `finally` blocks, before the next interruption.
_LEAST_TIME_TO_UNWIND = 1e-3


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


def run_within(seconds: float | None, work: Callable[[], None]) -> None:
    """Raises `TooSlow` in `work` after `seconds`, as soon as any call into native code has returned.

    It does so again and again, since a bare `except:` or an object's `__del__` swallows the exception.
    """
    if seconds is None:
        return work()
    is_running = True
    torch = sys.modules.get("torch")
    makes_gradients = torch and torch.is_grad_enabled()

    def interrupt(_: int, frame: FrameType | None) -> None:
        # An exception in this function's own frame could keep it from stopping the timer.
        if is_running and frame is not None and frame.f_code is not run_within.__code__:
            raise TooSlow(f"a patient's gradient took more than seconds_each, which is {seconds}")

    earlier = signal.signal(signal.SIGALRM, interrupt)
    try:
        signal.setitimer(signal.ITIMER_REAL, seconds, max(seconds / 10, _LEAST_TIME_TO_UNWIND))
        work()
    finally:
        is_running = False
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, earlier)
        # An interruption at either end of `with torch.no_grad()` would switch gradients off for good.
        if torch and makes_gradients:
            torch.set_grad_enabled(True)
