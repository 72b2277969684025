# A wheel for older Linux

The wheel was tagged `manylinux_2_34`, because it was linked against the build machine's glibc. pip refuses that on RHEL 8, which has glibc 2.28 and is common in hospitals.
The guides also copied service files that the wheel did not hold.

| Option | Why or why not |
|---|---|
| Build in a `manylinux_2_28` container | It is the usual way, but `make wheel` would need a Docker engine, and the Dockerfile itself calls `make wheel`. Not tried. |
| Link statically against musl | It would run anywhere, but our allocator's settings are glibc's, and musl ignores a hospital's `nsswitch.conf`. Not tried. |
| **Link with Zig against glibc 2.28** | `maturin --zig` does it, and Zig comes from PyPI. It worked at the first attempt. |

The wheel has 16 MB, and takes 19 CPU minutes to build. `objdump -T` shows no symbol newer than `GLIBC_2.28`, and the program needs no library but glibc's.
Zig also compiles the C and assembly parts of the dependencies. We have not compared the speed of this build with `cargo build --release`.

The service files are symbolic links in `deploy/wheel`, which maturin follows, so there is one copy of each. `make test` does not build the wheel, since that would double its time on a small machine.
`scripts/check-wheel` tests a built one, and passed with Python 3.10 and 3.13. The release workflow runs it on AlmaLinux 8.

**Not tested:** the wheel on a real glibc 2.28, the workflow, the wheel for Arm, and the container image. The machine had no Docker engine.
