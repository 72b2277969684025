"""Whole studies through the networks that hospitals have."""

import signal

import pytest

from alliance import NODES, SITES, Alliance
from cluster import wait_for
from middleboxes import OUTSIDE, Firewall, start_haproxy, start_squid


def behind_haproxy(alliance: Alliance) -> None:
    alliance.enrol(f"--via https://127.0.0.1:{start_haproxy(alliance)}")


def logs(alliance: Alliance) -> str:
    return "".join(map(alliance.log, SITES))


def test_a_study_runs_through_squid(alliance):
    alliance.start_nodes()
    alliance.enrol()
    for site in SITES:
        addresses = alliance.folder / site / "cluster.toml"
        addresses.write_text(addresses.read_text().replace("127.0.0.1", OUTSIDE))
    squid = start_squid(alliance, allowed=list(alliance.ports.values()))
    alliance.start_study(parameters=1_000_000)
    alliance.start_sites(HTTPS_PROXY=f"http://mercy:secret@127.0.0.1:{squid}")
    alliance.finish()
    assert not alliance.audit("aborted") and len(alliance.audit("measured")) <= 1


def test_one_outbound_port_is_enough_through_squid_and_then_haproxy(alliance):
    alliance.start_nodes()
    port = start_haproxy(alliance)
    alliance.enrol(f"--via https://{OUTSIDE}:{port}")
    alliance.start_study(parameters=1_000_000)
    alliance.start_sites(HTTPS_PROXY=f"http://mercy:secret@127.0.0.1:{start_squid(alliance, [port])}")
    alliance.finish()
    assert not alliance.audit("aborted") and len(alliance.audit("measured")) <= 1


def test_behind_a_balancer_a_broken_upload_goes_on_at_the_node_that_has_its_start(alliance):
    parameters = 4_000_000
    alliance.start_nodes()
    behind_haproxy(alliance)
    alliance.start_study(parameters, rounds=1)
    with Firewall(most_bytes=1_000_000) as firewall:
        alliance.start_sites(WARDROUND_PROXY=firewall.url)
        alliance.finish()
    assert firewall.connections_lost >= 5 * len(SITES)
    # In this round each parameter takes two bytes. The lower limit notices if that ever changes.
    uploads = 2 * parameters * len(SITES)
    assert uploads <= firewall.bytes_sent < 1.25 * uploads


@pytest.mark.parametrize("fault", ["killed", "frozen", "cut_off"])
def test_behind_a_balancer_sites_leave_each_node_that_fails(alliance, fault):
    walls = {node: alliance.enter_context(Firewall()) for node in NODES}

    def start(node: int) -> None:
        alliance.start_node(node, WARDROUND_PROXY=walls[node].url)

    def cut_off(lonely: int) -> None:
        for node, wall in walls.items():
            wall.blocked_ports = {alliance.ports[to] for to in NODES if lonely in (node, to)}

    strike, heal = {
        "killed": (lambda node: alliance.processes[f"node-{node}"].kill(), start),
        "frozen": (
            lambda node: alliance.processes[f"node-{node}"].send_signal(signal.SIGSTOP),
            lambda node: alliance.processes[f"node-{node}"].send_signal(signal.SIGCONT),
        ),
        "cut_off": (cut_off, lambda _: cut_off(0)),
    }[fault]

    for node in NODES:
        start(node)
    behind_haproxy(alliance)
    alliance.start_study(rounds=4, expected_training_s=20)
    alliance.operate("study pause --at-version 1")
    alliance.start_sites()
    alliance.wait_for_version(1)
    for node in NODES:
        strike(node)
        alliance.operate(f"study pause --at-version {node + 1}")
        alliance.wait_for_version(node + 1)
        heal(node)
        wait_for(lambda node=node: alliance.operate(f"status --replica {node}")["in_touch"], "its return")
    alliance.finish()


@pytest.mark.parametrize("silently", [False, True], ids=["cuts", "drops_silently"])
def test_a_site_that_is_told_of_a_firewall_never_waits_on_a_dead_connection(alliance, silently):
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study(settings={"training_s": 10})
    with Firewall(idle_s=8, silently=silently) as firewall:
        alliance.start_sites("--longest-poll 2s", WARDROUND_PROXY=firewall.url)
        alliance.finish()
    assert not alliance.audit("aborted")
    assert "the connection stalled" not in logs(alliance)


@pytest.mark.parametrize("silently", [False, True], ids=["cuts", "drops_silently"])
def test_a_site_learns_by_itself_how_much_silence_its_firewall_bears(alliance, silently):
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study(rounds=3, expected_training_s=120)
    alliance.operate("study pause --at-version 1")
    with Firewall(idle_s=4, silently=silently) as firewall:
        alliance.start_sites(WARDROUND_PROXY=firewall.url)
        wait_for(lambda: all("silent connections" in alliance.log(site) for site in SITES), "them to learn")
        alliance.operate("study resume")
        alliance.finish()
    assert firewall.connections_lost >= len(SITES)
    assert not alliance.audit("aborted")
    assert "the connection stalled" not in logs(alliance)
