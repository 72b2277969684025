#!/usr/bin/env python3
"""Checks the Rust dependencies: their licences, their sources, and the layers of spec/architecture.md.

It needs only Cargo and the package registry. It does not look for security advisories.
"""

import json
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from rust_source import ROOT

# Permissive licences, which let wardround be distributed under Apache-2.0.
LICENCES = {
    "Apache-2.0",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "BSD-3-Clause-Clear",
    "ISC",
    "MIT",
    "Unicode-3.0",
    "Zlib",
}

# Packages that ship a licence file and do not name it in their manifests. A person has read each file.
LICENCE_FILES = {"opendp": "MIT", "opendp_derive": "MIT", "opendp_tooling": "MIT"}

# How Cargo names its default registry, even when it downloads from a mirror.
DEFAULT_REGISTRY = "registry+https://github.com/rust-lang/crates.io-index"

# The folders whose crates each folder's crates may depend on, outside their tests.
LAYERS = {
    "crates/core": {"crates/core"},
    "crates/io": {"crates/core", "crates/io"},
    "crates/apps": {"crates/core", "crates/io", "crates/apps"},
    "testing": {"crates/core", "crates/io", "crates/apps", "testing"},
    "bench": set(),
}

# Async runtimes, sockets and HTTP. No crate in crates/core may reach these, even through another crate.
NOT_IN_CORE = {"async-io", "async-std", "http", "hyper", "mio", "reqwest", "smol", "socket2", "tokio", "ureq"}

# The only crates that may depend on each of these, outside their tests. OpenDP brings some forty
# packages, which would delay the build of all that lies above it. The frozen code is for old data alone.
ONLY_USERS = {
    "opendp": {"wardround-gaussian"},
    "wardround-gaussian": {"wardround-site"},
    "wardround-legacy": {"wardround-audit", "wardround-legacy-0-5", "wardround-migration", "wardround-site"},
    "wardround-legacy-0-5": {"wardround-audit", "wardround-migration", "wardround-site", "wardround-upgrade"},
}


def problems(metadata: dict) -> Iterator[str]:
    """What is wrong in the output of `cargo metadata`."""
    packages = {package["id"]: package for package in metadata["packages"]}
    root = Path(metadata["workspace_root"])
    folders = {
        own: str(Path(packages[own]["manifest_path"]).parent.parent.relative_to(root))
        for own in metadata["workspace_members"]
    }
    graph = {
        node["id"]: [
            dep["pkg"] for dep in node["deps"] if any(use["kind"] != "dev" for use in dep["dep_kinds"])
        ]
        for node in metadata["resolve"]["nodes"]
    }
    for key, package in packages.items():
        name, licence = package["name"], package["license"] or LICENCE_FILES.get(package["name"])
        if not is_allowed(licence or "none"):
            yield f"{name} has the licence {licence}; replace it, or review that and add it to LICENCES"
        if key not in folders and package["source"] != DEFAULT_REGISTRY:
            yield f"{name} comes from {package['source'] or 'a local path'}; use a published release"
    for own, folder in folders.items():
        name = packages[own]["name"]
        for other in graph[own]:
            if other in folders and folders[other] not in LAYERS[folder]:
                yield f"{name} in {folder} may not depend on {packages[other]['name']} in {folders[other]}"
            used = packages[other]["name"]
            if name not in ONLY_USERS.get(used, {name}):
                yield f"{name} may not depend on {used} outside its tests; see ONLY_USERS"
        for chain in chains(graph, own) if folder == "crates/core" else []:
            if packages[chain[-1]]["name"] in NOT_IN_CORE:
                names = " -> ".join(packages[link]["name"] for link in chain)
                yield f"crates/core must not reach the network or an async runtime, but {names}"


def is_allowed(expression: str) -> bool:
    """Whether the allowed licences satisfy an SPDX expression. Old manifests write `/` for OR."""
    while inner := re.search(r"\(([^()]*)\)", expression):
        expression = expression.replace(inner[0], "MIT" if is_allowed(inner[1]) else "none")
    choices = re.split(r" OR |/", expression)
    return any(all(term.strip() in LICENCES for term in choice.split(" AND ")) for choice in choices)


def chains(graph: dict[str, list[str]], start: str) -> list[list[str]]:
    """A shortest chain of dependencies to each package that `start` reaches."""
    found, seen = [[start]], {start}
    for chain in found:
        found += [[*chain, link] for link in graph[chain[-1]] if link not in seen]
        seen.update(graph[chain[-1]])
    return found


def cargo_metadata() -> dict:
    """For this machine's platform only. On WebAssembly, even random numbers would bring in tokio."""
    options = ["--locked", "--all-features", "--filter-platform=host-tuple", "--format-version=1"]
    return json.loads(subprocess.check_output(["cargo", "metadata", *options], cwd=ROOT))


if __name__ == "__main__":
    sys.exit("\n".join(f"error: {problem}" for problem in problems(cargo_metadata())) or 0)
