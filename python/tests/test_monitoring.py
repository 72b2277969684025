"""Metrics, health checks, logs, and the files in deploy/monitoring."""

import json
import math
import os
import re
import subprocess
from functools import partial

import numpy as np
import pytest
import yaml
from prometheus_client.openmetrics.parser import text_string_to_metric_families

import wardround
from agent import ROOT
from alliance import command, free_port
from cluster import Cluster, wait_for
from known_issue import known_issue, promise
from scripted import SMALL_STEPS
from watched import LOSS, RECORDS, STEP, advance, ask, fetch, watched

MONITORING = ROOT / "deploy/monitoring"
PROMTOOL = ROOT / ".tools/promtool"
RULES = [
    rule
    for group in yaml.safe_load((MONITORING / "alerts.yml").read_text())["groups"]
    for rule in group["rules"]
]
PANELS = json.loads((MONITORING / "grafana.json").read_text())["panels"]
QUERIES = [target["expr"] for panel in PANELS for target in panel["targets"]]
NODES = (1, 2, 3)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Two versions, a withdrawal, its abort and a refusal on, with talkative logs."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("WARDROUND_LOG_FORMAT", "json")
        patch.setenv("WARDROUND_LOG", "warn,openraft=off,wardround=trace")
        with watched(tmp_path_factory.mktemp("study")) as cluster:
            wait_for(lambda: all(probe(cluster, node, "readyz")[0] == 200 for node in NODES), "all nodes")
            advance(cluster, 0)
            (cluster.folder / "spoil").touch()
            wait_for(lambda: ask(cluster, "reader", "GET", "/v1/sites").status == 403, "a refusal")
            advance(cluster, 2)
            wait_for(
                lambda: all(len(logged(cluster, node, "saved a version")) == 2 for node in NODES), "logs"
            )
            yield cluster


def probe(cluster: Cluster, node: int, path: str) -> tuple[int, str]:
    return fetch(f"http://{cluster.replica(node)['monitor']}/{path}")


def samples(cluster: Cluster, node: int) -> dict[str, float]:
    return samples_in(probe(cluster, node, "metrics")[1])


def samples_in(metrics: str) -> dict[str, float]:
    """By name and label values, as in `refusals_total watched late`."""
    families = text_string_to_metric_families(metrics)
    return {
        " ".join([sample.name.removeprefix("wardround_"), *sample.labels.values()]): sample.value
        for family in families
        for sample in family.samples
    }


def logged(cluster: Cluster, node: int, message: str) -> list[dict]:
    lines = map(json.loads, cluster.log(f"cluster/replica-{node}").splitlines())
    return [line for line in lines if line["message"] == message]


def mentions(text: str, value: float) -> bool:
    """As it is, or in millionths. Digits within a hash or a time do not count."""
    numbers = map(float, re.findall(r"(?<![\w.])\d+(?:\.\d+)?(?:e-?\d+)?(?![\w:])", text))
    return any(math.isclose(number, value * scale, rel_tol=2e-5) for number in numbers for scale in (1, 1e6))


def test_every_node_counts_and_logs_what_the_audit_log_holds(cluster):
    saved, aborted = cluster.audit("saved"), cluster.audit("aborted")
    for node in NODES:
        expected = {
            "study_version watched": 2,
            "saved_round_seconds_count watched": 2,
            "updates_counted_total watched": 6,
            "aborts_total watched too_few_uploads": 1,
            "withdrawals_total watched out_of_range": 1,
            "refusals_total  forbidden": 1,
            "inquests_total watched": 0,
            "round_stage watched upload": 1,
            "round_needed watched": 3,
            "backup_age_seconds": math.inf,
        }
        assert expected.items() <= samples(cluster, node).items()
        versions = [
            (line["seq"], line["hash"], line["sites"]) for line in logged(cluster, node, "saved a version")
        ]
        assert versions == [(line["seq"], line["hash"], 3) for line in saved]
        aborts = [(line["round"], line["reason"]) for line in logged(cluster, node, "aborted a round")]
        assert aborts == [(line["round"], line["reason"]) for line in aborted]


def test_a_site_warns_when_it_uploads_again_for_one_version(cluster):
    """Site 0 uploaded in the aborted round, and again in the next. Site 2 withdrew from the first."""

    def warnings(site: int) -> list[tuple[str, int, int]]:
        lines = [json.loads(line) for line in cluster.log(f"site-{site}").splitlines() if "again for" in line]
        return [(line["level"], line["version"], line["uploads"]) for line in lines]

    assert warnings(0) == [("WARN", 0, 2)]
    assert warnings(2) == []


@known_issue("studies-show-to-outsiders")
def test_the_monitoring_port_names_no_study_to_a_caller_without_credentials(cluster):
    promise("watched" not in probe(cluster, 1, "metrics")[1], "its labels have the study's name")


def test_the_room_that_is_still_needed_counts_a_frozen_base_only_once(alliance):
    port = free_port()
    alliance.start("node-1", command(f"node --kit node-1 --data data-1 --monitor 127.0.0.1:{port}"))
    for node in (2, 3):
        alliance.start_node(node)
    alliance.write_study(rounds=100, frozen=["base"])
    tensors = {"base": np.ones(2_000_000, np.float32), "w": np.zeros(64, np.float32)}
    wardround.save_model(tensors, alliance.folder / "first.safetensors")
    alliance.run("study sign study.toml --root root --out charter.json")
    alliance.operate("study start study.toml --charter charter.json")
    alliance.operate("status --replica 1")

    def bytes_to_come() -> float:
        return float(
            re.search(r"\nwardround_node_bytes_to_come (.*)", fetch(f"http://127.0.0.1:{port}/metrics")[1])[1]
        )

    # Versions share the base in whole chunks of 256 KiB.
    assert wait_for(bytes_to_come, "the study") < 100 * 2**18


def test_every_node_logs_a_repeated_round_and_counts_no_inquest(scripted, monkeypatch):
    """One honest site's spike is too large for the words. Only a cheat or a fault causes an inquest."""
    ports, start_node = {node: free_port() for node in NODES}, scripted.start_node
    monkeypatch.setattr(
        scripted, "start_node", lambda node: start_node(node, f"--monitor 127.0.0.1:{ports[node]}")
    )
    scripted.node_environment = {"WARDROUND_LOG_FORMAT": "json", "WARDROUND_LOG": "info"}
    scripted.open(SMALL_STEPS + '\nif site == 0 and task.version == 3: new["w"][:8] += 0.9')
    # A node counts only what happens once it has caught up.
    wait_for(lambda: all(fetch(f"http://127.0.0.1:{it}/readyz")[0] == 200 for it in ports.values()), "nodes")
    # With the default factor the spike is an outlier, and is clipped.
    scripted.play(4, {"w": np.zeros(120_000, np.float32)}, outlier_factor=45)
    scripted.advance(1)
    repeats = scripted.audit("recalibrated")
    assert "misfit" in [it["cause"] for it in repeats]

    def counts_after_the_last_version(node: int) -> dict[str, float] | None:
        counts = samples_in(fetch(f"http://127.0.0.1:{ports[node]}/metrics")[1])
        return counts if counts.get("updates_counted_total test") == 5 * 3 else None

    expected = {"inquests_total test": 0, "inquests_blaming_nodes_total test": 0, "sites_suspended test": 0}
    for node in NODES:
        counts = wait_for(partial(counts_after_the_last_version, node), "the counts")
        assert {name: counts[name] for name in expected} == expected
        lines = [
            json.loads(it) for it in scripted.log(f"node-{node}").splitlines() if "repeating a round" in it
        ]
        assert [(it["seq"], it["round"]) for it in lines] == [(it["seq"], it["round"]) for it in repeats]


def test_the_alerts_and_grafana_ask_only_for_metrics_that_exist(cluster):
    served = {name.split()[0] for name in samples(cluster, 1)}
    asked = set(re.findall(r"wardround_(\w+)", " ".join(QUERIES + [rule["expr"] for rule in RULES])))
    assert asked and not asked - served


def test_nothing_that_can_be_watched_tells_of_one_sites_update(cluster):
    address, token = cluster.start_dashboard().split("#")
    session = {"Authorization": f"Bearer {fetch(f'{address}api/sign-in', token.encode())[1]}"}
    wait_for(lambda: '"version":2' in fetch(f"{address}api/audit?words=saved", **session)[1], "the dashboard")

    def has_drawn_both_versions() -> bool:
        """The dashboard fills its view in the background, and says "Connecting" until then."""
        view = json.loads(fetch(f"{address}api/view", **session)[1])["cluster"]
        return bool(view) and any(attempt["version"] == 2 for attempt in view["history"]["rounds"])

    wait_for(has_drawn_both_versions, "the dashboard's view")
    seen = {path: fetch(address + path, **session)[1] for path in ("api/view", "api/audit?words=saved")}
    for path in ("status", "health", "round", "sites", "audit"):
        seen[path] = ask(cluster, "operator", "GET", f"/v1/{path}").body.decode()
    for node in NODES:
        seen[f"log {node}"] = cluster.log(f"cluster/replica-{node}")
        seen[f"metrics {node}"] = probe(cluster, node, "metrics")[1]
        assert "site-" not in seen[f"metrics {node}"]

    pooled = (LOSS * RECORDS + 2 * (RECORDS + 1000)) / (3 * RECORDS + 2000)
    assert mentions(seen["api/view"], pooled) and mentions(seen["audit"], pooled), (
        "the search can find a loss"
    )
    norm = 2 * STEP
    assert not [
        (place, own)
        for place, text in seen.items()
        for own in (STEP, norm, LOSS, RECORDS)
        if mentions(text, own)
    ]


def test_a_node_without_a_majority_is_alive_and_not_ready(tmp_path):
    with watched(tmp_path) as cluster:
        advance(cluster, 1)
        first = cluster.kill_leader()
        wait_for(lambda: cluster.status()["leader"] not in (None, first), "another leader")
        last = 6 - first - cluster.kill_leader()
        wait_for(lambda: probe(cluster, last, "readyz")[0] == 503, "the node to notice")
        assert probe(cluster, last, "healthz")[0] == 200
        assert {"node_ready": 0, "node_leads": 0}.items() <= samples(cluster, last).items()
        for node in set(NODES) - {last}:
            cluster.restart_replica(node)
        wait_for(lambda: probe(cluster, last, "readyz")[0] == 200, "the node to be ready again")


def test_the_error_that_stops_a_node_is_json_too(tmp_path):
    command = [os.environ["WARDROUND"], "node", "--kit", tmp_path, "--data", tmp_path]
    run = subprocess.run(command, capture_output=True, env=os.environ | {"WARDROUND_LOG_FORMAT": "json"})
    assert run.returncode == 1 and json.loads(run.stderr)["level"] == "ERROR"


def test_each_alert_has_its_section_in_the_runbook():
    sections = re.findall(r"^## (\w+)$", (ROOT / "docs/runbook.md").read_text(), re.MULTILINE)
    assert sections == [rule["alert"] for rule in RULES]
    assert all(rule["annotations"]["runbook"].endswith(f"#{rule['alert'].lower()}") for rule in RULES)


def test_prometheus_accepts_the_configuration_and_grafanas_queries(tmp_path):
    records = [{"record": f"query_{index}", "expr": query} for index, query in enumerate(QUERIES)]
    (tmp_path / "queries.yml").write_text(yaml.dump({"groups": [{"name": "grafana", "rules": records}]}))
    subprocess.run([PROMTOOL, "check", "config", MONITORING / "prometheus.yml"], check=True)
    subprocess.run([PROMTOOL, "check", "rules", tmp_path / "queries.yml"], check=True)


# An hour of a healthy leader, a sample a minute, as `start+step`. Each trouble changes a few series.
HEALTHY = {
    "node_leads": 1,
    "node_ready": 1,
    "node_term": 2,
    "sick_node": 0,
    "node_miscomputations_total": 1,
    "inquests_blaming_nodes_total": 0,
    "node_disk_free_bytes": 1e12,
    "node_bytes_to_come": 2e11,
    "backup_age_seconds": 600,
    "backup_behind_seconds": 200,
    "study_keep_rule_suspended": 0,
    "node_clock_seconds": "0+60",
    "node_membership_end_seconds": 3e7,
    "study_running": 1,
    "study_wait_seconds": 900,
    "study_time_box_seconds": 600,
    "study_quorum": 200,
    "study_retry_blocked": 0,
    "study_aborts_in_a_row": 1,
    "study_recently_clipped_versions": 2,
    "study_upload_bits": 32,
    "study_has_noise": 0,
    "sites_online": 380,
    "sites_failing": 0,
    "sites_left_out": 0,
    "sites_convicted": 0,
    "sites_suspended": 0,
    "sites_membership_end_seconds": 3e7,
    "refusals_total": "0+1",
}
TROUBLES = [
    (None, {}),
    (None, {"study_running": 0, "study_wait_seconds": 1e6, "sites_online": 0}),
    (None, {"study_upload_bits": 90, "study_has_noise": 1}),
    ("NoLeader", {"node_leads": 0}),
    ("NodeDown", {"node_ready": 0}),
    ("NodeSick", {"sick_node": 1}),
    ("NodeMiscomputes", {"node_miscomputations_total": "0+1"}),
    ("NodeMiscomputes", {"inquests_blaming_nodes_total": "0+1"}),
    ("LeaderKeepsChanging", {"node_term": "2+1"}),
    ("DiskWillFill", {"node_disk_free_bytes": 1e11}),
    ("DiskAlmostFull", {"node_disk_free_bytes": "1e12-1e9"}),
    (None, {"backup_age_seconds": 1e6, "backup_behind_seconds": 0}),
    # Promtool cannot repeat an infinite value by itself.
    ("BackupIsBehind", {"backup_age_seconds": "Inf " * 61 + "0"}),
    ("BackupIsBehind", {"backup_age_seconds": 4000, "backup_behind_seconds": 3700}),
    ("KeepRuleSuspended", {"study_keep_rule_suspended": 1}),
    ("ClockIsOff", {"node_clock_seconds": "400+60"}),
    ("StudyStalled", {"study_wait_seconds": "0+60"}),
    ("TooFewSites", {"sites_online": 199}),
    ("RetryBlocked", {"study_retry_blocked": 1, "study_running": 0}),
    ("RoundsKeepAborting", {"study_aborts_in_a_row": 3}),
    ("SiteFailing", {"sites_failing": 1}),
    ("SitesLeftOut", {"sites_left_out": 2}),
    ("SitesKeepBeingClipped", {"study_recently_clipped_versions": 3}),
    ("UploadsStayLong", {"study_upload_bits": 64}),
    ("SitesShutOut", {"sites_convicted": 1}),
    ("ManyRefusals", {"refusals_total": "0+100"}),
    ("MembershipEnding", {"sites_membership_end_seconds": 1e6}),
]


def test_each_trouble_fires_its_own_alert_and_no_other(tmp_path):
    def labels(name: str) -> str:
        is_of_a_study = name.startswith(
            ("study_", "sites_online", "sites_failing", "sites_left", "sites_suspended", "refusals")
        )
        return 'instance="one",study="sepsis"' if is_of_a_study else 'instance="one"'

    def case(alert: str | None, changes: dict) -> dict:
        series = [
            {"series": f"wardround_{name}{{{labels(name)}}}", "values": f"{values}x60"}
            for name, values in (HEALTHY | changes).items()
        ]
        firing = {
            "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": "1h",
            "exp_samples": [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else [],
        }
        return {"interval": "1m", "input_series": series, "promql_expr_test": [firing]}

    assert {alert for alert, _ in TROUBLES} == {None} | {rule["alert"] for rule in RULES}
    tests = {
        "rule_files": [str(MONITORING / "alerts.yml")],
        "tests": [case(*trouble) for trouble in TROUBLES],
    }
    (tmp_path / "tests.yml").write_text(yaml.dump(tests))
    subprocess.run([PROMTOOL, "test", "rules", tmp_path / "tests.yml"], check=True)
