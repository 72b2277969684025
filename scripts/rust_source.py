"""Reads the product's Rust source, for the scripts beside this file.

It uses regular expressions and not a parser, which is enough for code that `cargo fmt` has laid out.
"""

import re
import subprocess
import tarfile
from io import BytesIO
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent

# Before the crates were sorted into folders, these test rigs lay in `crates/` beside the product.
OLD_RIGS = {"checker", "dst", "fixtures", "fuzz", "sim", "yardstick"}

SOURCE_PATH = re.compile(r"\w+/(?:[\w-]+/)?([\w-]+)/src/(.+)\.rs")
INLINE_TESTS = re.compile(r"^#\[cfg\((?:all\()?test\b[^\n]*\n(?:pub\S* )?mod \w+ \{$.*?^\}\n", re.M | re.S)
TEST_MODULE = re.compile(r"^#\[cfg\(test\)\]\n(?:pub\S* )?mod (\w+);", re.M)
COMMENT_OR_TEXT = re.compile(r'//[^\n]*|r#".*?"#|\'(?:\\.|[^\\\'])\'|"(?:\\.|[^\\"])*"', re.S)


def product_crates(commit: str | None = None) -> dict[str, dict[str, str]]:
    """Each product crate's source without its tests, by crate and then by file (as in `round/mod`).

    It reads the working tree unless it is given a commit.
    """
    return {name: files for name, files in _crates("crates", commit).items() if name not in OLD_RIGS}


def rig_crates() -> dict[str, dict[str, str]]:
    """The same for the test rigs in the working tree."""
    return _crates("testing", None)


def test_modules() -> dict[str, dict[str, str]]:
    """The same for each module of the product that only tests compile, such as the replica's model."""
    modules: dict[str, dict[str, str]] = {}
    files = _files("crates", None)
    for start in (start for path, text in files.items() for start in _test_modules(path, text)):
        for path, text in sorted(files.items()):
            if path.startswith(start) and (found := SOURCE_PATH.fullmatch(path)):
                modules.setdefault(start, {})[found[2]] = INLINE_TESTS.sub("", text)
    return modules


def _crates(folder: str, commit: str | None) -> dict[str, dict[str, str]]:
    crates: dict[str, dict[str, str]] = {}
    files = _files(folder, commit)
    tests = tuple(start for path, text in files.items() for start in _test_modules(path, text))
    for path, text in sorted(files.items()):
        found = SOURCE_PATH.fullmatch(path)
        if found and not path.startswith(tests):
            crates.setdefault(found[1], {})[found[2]] = INLINE_TESTS.sub("", text)
    return crates


def code_only(text: str) -> str:
    """The source without its comments, strings and characters."""
    return COMMENT_OR_TEXT.sub("", text)


def _test_modules(path: str, text: str) -> list[str]:
    """The files and folders of the modules that this file declares for tests only."""
    folder = re.sub(r"(/(lib|main|mod))?\.rs$", "", path)
    return [f"{folder}/{name}{end}" for name in TEST_MODULE.findall(text) for end in (".rs", "/")]


def _files(folder: str, commit: str | None) -> dict[str, str]:
    if commit is None:
        return {str(path.relative_to(ROOT)): path.read_text() for path in (ROOT / folder).rglob("*.rs")}
    archive = subprocess.check_output(["git", "archive", commit, folder], cwd=ROOT)
    with tarfile.open(fileobj=BytesIO(archive)) as tar:
        return {file.name: tar.extractfile(file).read().decode() for file in tar if file.name.endswith(".rs")}
