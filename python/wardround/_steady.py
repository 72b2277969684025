"""Keeps a model from deciding how long a trainer takes, in a study that protects single patients.

A trainer that runs out of time leaves patients out, so one slow patient would displace many others.
spec/privacy.md has the attack.
"""

from __future__ import annotations

import ctypes
import logging
import platform
import sys

log = logging.getLogger("wardround")

# For each processor, the 32-bit word of Linux's `fenv_t` that controls subnormal numbers, and the bits that
# make them count as zero: FTZ and DAZ of MXCSR, and FZ of FPCR.
_FLUSH_BITS = {"x86_64": (7, 0x8040), "aarch64": (0, 1 << 24)}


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
