"""Runs a command as if the kernel lacked some features.

python old_kernel.py namespaces,landlock COMMAND...
"""

import ctypes
import errno
import os
import platform
import struct
import sys

ON_X86 = platform.machine() == "x86_64"
SYSTEM_CALLS = {"namespaces": 272 if ON_X86 else 97, "landlock": 444, "seccomp": 317 if ON_X86 else 277}
LOAD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
FAIL, ALLOW = 0x0005_0000 | errno.ENOSYS, 0x7FFF_0000
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER = 22, 38, 2


def without(*features: str) -> list[str]:
    """The words to put before a command."""
    return [sys.executable, __file__, ",".join(features)] if features else []


def main(features: str, *command: str) -> None:
    steps = [(LOAD, 0, 0, 0)]
    for feature in features.split(","):
        steps += [(JUMP_IF_EQUAL, 0, 1, SYSTEM_CALLS[feature]), (RETURN, 0, 0, FAIL)]
    steps.append((RETURN, 0, 0, ALLOW))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    prctl, word = ctypes.CDLL(None).prctl, ctypes.c_ulong
    assert prctl(PR_SET_NO_NEW_PRIVS, word(1), word(0), word(0), word(0)) == 0
    assert prctl(PR_SET_SECCOMP, word(SECCOMP_MODE_FILTER), program) == 0
    os.execvp(command[0], command)


if __name__ == "__main__":
    main(*sys.argv[1:])
