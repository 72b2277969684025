"""spec/openapi.yaml, held against a running node."""

import json
import os
import re
import signal
import subprocess
from urllib.parse import urlencode

import jsonschema
import openapi_spec_validator
import pytest
import yaml

from agent import ROOT
from alliance import command
from cluster import Cluster, wait_for
from watched import STUDY, Reply, advance, ask, watched

SPEC = yaml.safe_load((ROOT / "spec/openapi.yaml").read_text())
OPERATIONS = {
    (method.upper(), path): it for path, methods in SPEC["paths"].items() for method, it in methods.items()
}
KITS = {"site": "site-3", "reader": "reader", "auditor": "auditor", "operator": "operator", "node": "node-2"}
KITS["lead"] = "lead"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with watched(tmp_path_factory.mktemp("study"), enrolled=4) as cluster:
        advance(cluster, 1)
        folder = cluster.folder / "cluster"
        issue = f"alliance issue lead lead --root {folder}/root --out {folder}/lead"
        subprocess.run(command(issue), check=True)
        yield cluster


def closed(schema: dict) -> dict:
    """The description leaves objects open, for clients' sake. Here a new field must be described."""
    fields = schema.get("properties")
    return schema | {"required": list(fields), "additionalProperties": False} if fields else schema


def conforming(operation: dict, reply: Reply):
    """The reply's JSON, if it is JSON, once it has been checked against the description."""
    described = operation["responses"][str(reply.status)]
    if "$ref" in described:
        described = SPEC["components"]["responses"][described["$ref"].split("/")[-1]]
    schema = described.get("content", {None: {}})[reply.kind].get("schema")
    if schema is None:
        return {}
    schemas = {name: closed(schema) for name, schema in SPEC["components"]["schemas"].items()}
    jsonschema.validate(body := json.loads(reply.body), schema | {"components": {"schemas": schemas}})
    return body


def answer(cluster: Cluster, kit: str | None, method: str, target: str, retry_on: bytes = b"") -> Reply:
    """Asks again after a 503 that says `retry_on`. Refusals are paced, so one may stand for a refusal."""

    def attempt() -> Reply | None:
        reply = ask(cluster, kit, method, target)
        return None if reply.status == 503 and retry_on in reply.body else reply

    return wait_for(attempt, target)


def reason(reply: Reply) -> str | None:
    return json.loads(reply.body)["reason"] if reply.status == 403 else None


def test_it_is_valid_openapi_and_lists_every_refusal():
    openapi_spec_validator.validate(SPEC)
    file = ROOT / "crates/core/protocol/src/refusal.rs"
    source = file.read_text().split("pub enum Refusal {")[1].split("\n}")[0]
    described = [name.title().replace("_", "") for name in SPEC["components"]["schemas"]["Refusal"]["enum"]]
    assert described == re.findall(r"^    (\w+),$", source, re.MULTILINE)


def test_the_source_names_no_route_that_is_not_described():
    files = [
        file
        for crate in ("core/protocol", "io/client", "apps/coordinator")
        for file in (ROOT / "crates" / crate / "src").rglob("*.rs")
    ]
    named = {path for file in files for path in re.findall(r'"(/(?:v\d+|peer)/[^"?]*)"', file.read_text())}
    assert named == SPEC["paths"].keys()
    assert (ROOT / "crates/apps/coordinator/src/api/mod.rs").read_text().count(".route(") == len(named)


def test_the_node_serves_no_method_that_is_not_described(cluster):
    for path in [*SPEC["paths"], "/", "/metrics"]:
        for method in ("GET", "POST", "PUT", "DELETE"):
            if (method, path) not in OPERATIONS:
                # A route that existed would forbid a reader, or serve it.
                assert reason(answer(cluster, "reader", method, path)) == "malformed", (method, path)


@pytest.mark.parametrize(("method", "path"), OPERATIONS)
def test_a_route_serves_its_roles_and_refuses_all_others(cluster, method, path):
    operation = OPERATIONS[method, path]
    for role, kit in [*KITS.items(), ("stranger", None)]:
        if role in operation["x-roles"]:
            reply = answer(cluster, kit, method, path, retry_on=b"cannot record a verdict")
            assert reason(reply) in (None, "malformed"), role
        else:
            reply = answer(cluster, kit, method, path)
            assert reason(reply) == ("forbidden" if kit else "unknown_credential"), role
        conforming(operation, reply)


@pytest.mark.parametrize("path", [path for (_, path), it in OPERATIONS.items() if it["tags"] == ["read"]])
def test_a_reading_route_answers_its_example_as_described_and_needs_what_is_required(cluster, path):
    operation = OPERATIONS["GET", path]
    parameters = operation.get("parameters", [])
    query = {parameter["name"]: json.dumps(parameter["example"]) for parameter in parameters}
    if "study" in query:
        query["study"] = STUDY["name"]
    reply = answer(cluster, "operator", "GET", f"{path}?{urlencode(query)}")
    assert reply.status == 200 and conforming(operation, reply) is not None
    for parameter in parameters:
        others = {name: value for name, value in query.items() if name != parameter["name"]}
        without = answer(cluster, "operator", "GET", f"{path}?{urlencode(others)}")
        assert (without.status == 403) == parameter.get("required", False), parameter["name"]
        garbled = answer(cluster, "operator", "GET", f"{path}?{urlencode(query | {parameter['name']: '?'})}")
        assert reason(garbled) == "malformed", parameter["name"]


def test_a_refusal_names_its_audit_line_and_other_errors_are_as_described(tmp_path):
    with watched(tmp_path) as cluster:
        refusal = conforming(OPERATIONS["GET", "/v1/sites"], answer(cluster, "reader", "GET", "/v1/sites"))
        assert (refusal["seq"], "reader") in [
            (line["seq"], line["site"]) for line in cluster.audit("refused")
        ]
        for kit, path, query, status in [
            ("reader", "/v1/model", "version=99", 422),
            ("auditor", "/v1/audit/consistency", "old_size=2&new_size=1", 422),
            ("node-2", "/peer/file", f"id={'0' * 64}", 404),
            ("node-2", "/peer/batch", f"id={'0' * 64}&start=0&end=1", 404),
        ]:
            reply = answer(cluster, kit, "GET", f"{path}?{query}")
            assert reply.status == status and conforming(OPERATIONS["GET", path], reply)

        for node in (2, 3):
            os.kill(cluster.replica(node)["pid"], signal.SIGKILL)
        reply = wait_for(
            lambda: (it := ask(cluster, "reader", "POST", "/v1/renew")).status == 503 and it, "trouble"
        )
        assert conforming(OPERATIONS["POST", "/v1/renew"], reply)
