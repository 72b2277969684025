#!/usr/bin/env python3
"""Fails if modules of a crate or of a Python folder import each other in a cycle.

Cargo forbids cycles between crates, and this forbids them between sibling modules. A module counts together
with all that is inside it. A module may use its parent, as each phase of a round adds methods to the parent's
`Round`. Only names that are imported or written as paths count, and calls of methods do not.
"""

import ast
import pathlib
import re
import sys
from collections import defaultdict
from collections.abc import Iterator

from rust_source import ROOT, code_only, product_crates, rig_crates, test_modules

Path = tuple[str, ...]

PYTHON_FOLDERS = ["bench", "bench/flare", "bench/promises", "scripts"]

USE = re.compile(r"\buse ([^;]+);")
PATH_IN_CODE = re.compile(r"(?<![\w:])[a-z_]\w*(?:::\w+)+")
ITEM = re.compile(r"^(?:pub\S* )?(?:const |async )?(?:struct|enum|trait|type|fn|const|static) (\w+)", re.M)


class Crate:
    def __init__(self, files: dict[str, str]) -> None:
        self.code = {module_of(file): code_only(text) for file, text in files.items()}
        self.items = {module: set(ITEM.findall(code)) for module, code in self.code.items()}
        self.uses = {
            module: [use for tree in USE.findall(code) for use in flatten(tree)]
            for module, code in self.code.items()
        }

    def imports(self, module: Path) -> Iterator[tuple[Path, str]]:
        """Each module of this crate that `module` refers to, with the name that it takes from there."""
        in_code = PATH_IN_CODE.findall(USE.sub("", self.code[module]))
        for path in [path for path, _ in self.uses[module]] + [tuple(path.split("::")) for path in in_code]:
            if (found := self.resolve(module, path)) is not None:
                yield found, path[-1]

    def resolve(self, module: Path, path: Path, followed: frozenset = frozenset()) -> Path | None:
        """The module that defines `path` as `module` writes it, behind re-exports. None for other crates."""
        if not path or path[0] == "*" or path[0] in self.items[module]:
            return module
        first, rest = path[0], path[1:]
        step = {"crate": (), "self": module, "super": module[:-1]}.get(first, (*module, first))
        if step in self.code:
            return self.resolve(step, rest, followed)
        if (module, first) in followed:
            return None
        named = [source + rest for source, name in self.uses[module] if name == first]
        globs = [source[:-1] + path for source, name in self.uses[module] if name == "*"]
        found = (self.resolve(module, source, followed | {(module, first)}) for source in named or globs)
        return next((one for one in found if one is not None), None)


def module_of(file: str) -> Path:
    parts = tuple(file.split("/"))
    return parts[:-1] if parts[-1] == "mod" or file in ("lib", "main") else parts


def flatten(tree: str) -> Iterator[tuple[Path, str]]:
    """Each path in a `use` tree such as `a::{b, c as d}`, with the name that it gets."""
    prefixes, path, name = [()], (), ""
    for word, alias in re.findall(r"(\w+|[*{},])(?: as (\w+))?", tree + ","):
        if word == "{":
            prefixes.append(prefixes[-1] + path)
            path = ()
        elif word in ("}", ","):
            if path:
                whole = prefixes[-1] + (() if path == ("self",) else path)
                yield whole, name or whole[-1]
            path = ()
            if word == "}":
                prefixes.pop()
        else:
            path, name = (*path, word), alias


def rust_imports(files: dict[str, str]) -> dict:
    """The names that each module of a crate takes from each of its siblings."""
    crate, edges = Crate(files), defaultdict(lambda: defaultdict(set))
    for module in crate.code:
        for target, name in crate.imports(module):
            apart = [depth for depth, (a, b) in enumerate(zip(module, target, strict=False), 1) if a != b]
            if apart:
                edges[module[: apart[0]]][target[: apart[0]]].add(name)
    return edges


def python_imports(folder: pathlib.Path) -> dict:
    """The same for the Python files of a folder, also where they import inside a function."""
    edges: dict = defaultdict(lambda: defaultdict(set))
    for file in folder.glob("*.py"):
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                for alias in node.names:
                    edges[(file.stem,)][(getattr(node, "module", alias.name),)].add(alias.name)
    return edges


def cycles(edges: dict) -> list[list[str]]:
    """Each group of sibling modules that all reach each other, as the imports between them."""
    reach = {module: reachable(module, edges) for module in edges}
    groups = {frozenset(b for b in reach[a] if a in reach.get(b, ())) for a in edges}
    return [
        [
            f"{'::'.join(a)} uses {'::'.join(b)} ({', '.join(sorted(edges[a][b]))})"
            for a in group
            for b in group
            if b in edges[a]
        ]
        for group in sorted(sorted(group) for group in groups if group)
    ]


def reachable(start: Path, edges: dict) -> set[Path]:
    seen, waiting = set(), [start]
    while waiting:
        fresh = set(edges.get(waiting.pop(), ())) - seen
        seen |= fresh
        waiting += fresh
    return seen


def main() -> int:
    crates = product_crates() | rig_crates()
    parts = {f"the crate {name}": rust_imports(files) for name, files in crates.items()}
    parts |= {folder: rust_imports(files) for folder, files in test_modules().items()}
    parts |= {folder: python_imports(ROOT / folder) for folder in PYTHON_FOLDERS}
    found = [(name, cycle) for name, edges in parts.items() for cycle in cycles(edges)]
    for name, imports in found:
        print(f"error: modules of {name} import each other in a cycle:", *imports, sep="\n  ")
    if found:
        print("Move what they share into a module that depends on none of them.")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
