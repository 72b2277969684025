"""Each check in `make lint-structure` fails on the mistake that it is there to catch."""

import pytest

from check_dependencies import cargo_metadata, is_allowed, problems
from check_imports import cycles, python_imports, rust_imports


@pytest.fixture
def metadata():
    return cargo_metadata()


def package(metadata: dict, name: str) -> dict:
    return next(one for one in metadata["packages"] if one["name"] == name)


def depend(metadata: dict, user: str, used: str, kind: str | None = None) -> None:
    [node] = [node for node in metadata["resolve"]["nodes"] if node["id"] == package(metadata, user)["id"]]
    node["deps"].append({"pkg": package(metadata, used)["id"], "dep_kinds": [{"kind": kind}]})


def test_the_core_may_not_reach_tokio_even_through_another_library(metadata):
    depend(metadata, "toml", "tokio")
    found = [problem for problem in problems(metadata) if "wardround-ledger -> " in problem]
    assert any(problem.endswith("toml -> tokio") for problem in found)


@pytest.mark.parametrize(
    ("user", "used"),
    [
        ("wardround", "wardround-sim"),
        ("wardround-replica", "wardround-faulty-disk"),
        ("wardround-ledger", "wardround-disk"),
        ("wardround-net", "wardround-coordinator"),
        ("wardround-privacy", "opendp"),
        ("wardround-protocol", "wardround-gaussian"),
        ("wardround-ledger", "wardround-legacy"),
    ],
)
def test_only_tests_may_depend_on_a_higher_layer(metadata, user, used):
    depend(metadata, user, used, kind="dev")
    assert not list(problems(metadata))
    depend(metadata, user, used)
    assert any(f"may not depend on {used} " in problem for problem in problems(metadata))


@pytest.mark.parametrize(
    "change",
    [{"license": "GPL-3.0-only"}, {"license": None}, {"source": "git+file:///fork"}, {"source": None}],
)
def test_a_dependency_needs_an_allowed_licence_and_a_published_release(metadata, change):
    package(metadata, "blake3").update(change)
    [problem] = problems(metadata)
    assert problem.startswith("blake3 ")


def test_a_licence_expression_needs_one_choice_that_is_allowed_in_full():
    assert all(map(is_allowed, ["MIT OR GPL-3.0", "Unlicense/MIT", "ISC AND (GPL-3.0 OR MIT)"]))
    assert not any(map(is_allowed, ["MIT AND GPL-3.0", "(MIT OR ISC) AND GPL-3.0", "MIT AND (GPL-3.0 OR X)"]))


@pytest.mark.parametrize(
    "back",
    ["use crate::a::A;", "use crate::{b::B, A as C};", "use super::super::A;", "fn f(_: crate::A) {}"],
)
def test_a_cycle_is_found_however_its_import_is_written(back):
    crate = {
        "lib": "pub use a::*;\npub use b::B;",
        "a": "use crate::B;\npub struct A;",
        "b/mod": "pub struct B;",
        "b/inner": "use super::B;\n// See crate::a::A.",
    }
    assert cycles(rust_imports(crate)) == []
    assert cycles(rust_imports(crate | {"b/inner": back})) == [["a uses b (B)", "b uses a (A)"]]


def test_a_cycle_of_python_files_is_found_also_behind_a_condition(tmp_path):
    (tmp_path / "a.py").write_text("import b")
    assert cycles(python_imports(tmp_path)) == []
    (tmp_path / "b.py").write_text("if TYPE_CHECKING:\n    from a import A")
    assert cycles(python_imports(tmp_path)) == [["a uses b (b)", "b uses a (A)"]]
