"""Runs a command as if the kernel lacked some features.

python old_kernel.py namespaces,landlock COMMAND...
"""

import ctypes
import errno
import os
import platform
import struct
import subprocess
import sys
from pathlib import Path

ON_X86 = platform.machine() == "x86_64"
SYSTEM_CALLS = {"namespaces": 272 if ON_X86 else 97, "landlock": 444, "seccomp": 317 if ON_X86 else 277}
LOAD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
FAIL, ALLOW = 0x0005_0000 | errno.ENOSYS, 0x7FFF_0000
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER = 22, 38, 2

# A program asks for Landlock's version, and then sets only the rules that this version has.
OLDER_LANDLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
long syscall(long call, long a, long b, long c, long d, long e, long f) {
    long (*real)(long, ...) = dlsym(RTLD_NEXT, "syscall");
    long result = real(call, a, b, c, d, e, f);
    return call == 444 && (int)c == 1 && result > VERSION ? VERSION : result;
}
"""


def landlock_of_version(version: int, folder: Path) -> list[str]:
    """The words to put before a command. It builds a small library in `folder`."""
    library = folder / "older-landlock.so"
    words = ["cc", "-shared", "-fPIC", f"-DVERSION={version}", "-o", library, "-xc", "-", "-ldl"]
    subprocess.run(words, input=OLDER_LANDLOCK, text=True, check=True)
    return ["env", f"LD_PRELOAD={library}"]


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
