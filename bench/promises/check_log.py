"""The rules for the audit log: one signed log, lawful rounds, and every verdict that a site heard."""

from collections import defaultdict
from functools import cache
from hashlib import sha256

from blake3 import blake3
from check_teams import follow_teams
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from history import Findings, History, Round, site_numbers
from record import Row
from workload import REVOKED_SITE, STUDIES

#: Words by which an agent's log tells the reason of a refusal.
HEARD_REASONS = {
    "was revoked": "revoked",
    "not invited": "not_invited",
    "did not deal": "not_in_cohort",
    "no round of that number": "wrong_round",
    "had closed": "late",
    "masked for another": "wrong_context",
    "something else in its place": "duplicate",
    "has withdrawn": "withdrawn",
    "does without this update": "left_out",
}


def check_one_log(history: History, found: Findings) -> None:
    for node in history.plan.timetable[-1].nodes:
        export = (history.record.folder / f"audit-{node}.jsonl").read_bytes()
        found.require("log.identical", export == history.log, node)
    digest, hashed = sha256(), 0
    for row in sorted(history.record.rows("exports"), key=lambda row: row["bytes"]):
        digest.update(history.log[hashed : row["bytes"]])
        hashed = row["bytes"]
        found.require("log.append_only", digest.hexdigest() == row["hash"], row)
    signatures = Signatures(history)
    found.require("log.signed", history.lines[-1]["kind"] == "checkpoint")
    for seq, line in enumerate(history.lines):
        found.require("log.no_gap", line["seq"] == seq, seq)
        found.require("log.dated", -200 < history.time_of(line) < history.end_s + 200, seq)
        if line["kind"] == "checkpoint":
            found.require("log.signed", signatures.hold(line), seq)
    for receipt in history.record.rows("kept-*-receipts"):
        if "line" in receipt:
            last = receipt["checkpoint"]["body"]["size"] - 1
            is_logged = history.raw_lines[last : last + 1] == [receipt["line"].encode()]
            found.require("receipts.in_log", is_logged and signatures.hold(receipt), receipt["line"][:90])
    for row in history.record.rows("verifications"):
        found.require("log.verified_by_command", row["code"] == 0, row)
    found.require("receipts.no_evidence", not list(history.record.folder.glob("kept-*-evidence.json")))
    shown = (history.record.folder / "site-export").read_bytes().splitlines()
    found.require("log.site_export", len(shown) >= len(history.lines))
    for seen, raw, line in zip(shown, history.raw_lines, history.lines, strict=False):
        if study := line.get("study"):
            is_member = STUDIES[study].sites == history.plan.sites
            is_right = seen == raw if is_member else seen.startswith(b'{"kind":"withheld"')
            found.require("log.site_export", is_right, line["seq"])


def check_rounds(history: History, found: Findings) -> None:
    """Follows each round through the log, and leaves it in `history` for the other rules."""
    latest, revoked = dict[str, Round](), set[int]()
    for line in history.lines:
        kind, name, seq = line["kind"], line.get("study", ""), line["seq"]
        found.require("rounds.nobody_convicted", kind not in ("convicted", "suspended"), seq)
        if kind == "revoked":
            revoked.update(site_numbers([line["site"]]))
        if kind == "invited":
            last, sites = latest.get(name), set(site_numbers(line["sites"]))
            found.require(
                "rounds.one_at_a_time", not last or (last.has_ended and last.number < line["round"]), seq
            )
            found.require("versions.one_chain", line["base_version"] == len(history.versions[name]), seq)
            found.require("admission.members", max(sites) < STUDIES[name].sites and not sites & revoked, seq)
            latest[name] = Round(STUDIES[name], line["round"], line["base_version"], sites)
            history.rounds[name, line["round"]] = latest[name]
        if kind in (
            "invited",
            "cohort_formed",
            "accepted",
            "voided",
            "left_out",
            "sealed",
            "saved",
            "aborted",
            "measured",
        ):
            current = latest[name]
            found.require(
                "rounds.only_the_open_one", current.number == line["round"] and not current.has_ended, seq
            )
            _follow(current, line, revoked, history.versions[name], found)
            current.times[kind] = history.time_of(line)
    found.require("admission.revocation_logged", revoked == {REVOKED_SITE})
    for study in filter(history.plan.has_teams, history.plan.studies):
        by_round = follow_teams(history.lines, study.name, lambda site, _, it=study: it.weight(site), found)
        for number, teams in by_round.items():
            history.rounds[study.name, number].teams = teams


def _follow(current: Round, line: Row, revoked: set[int], saved: list[Row], found: Findings) -> None:
    kind, seq, is_sealed = line["kind"], line["seq"], "sealed" in current.times
    sites = site_numbers(line["sites"]) if kind in ("voided", "sealed", "saved") else []
    if kind == "cohort_formed":
        current.context, current.cohort_size = line["context"], line["sites"]
    elif kind == "accepted":
        [site] = site_numbers([line["site"]])
        found.require("admission.in_time", not is_sealed and line["context"] == current.context, seq)
        found.require("admission.in_standing", site in current.invited - revoked, seq)
        found.require("quorum.counted_once", site not in current.counted, seq)
        found.require("quorum.weight", line["weight"] == current.study.weight(site), seq)
        found.require(
            "quorum.one_upload", current.uploads.setdefault(site, line["hash"]) == line["hash"], seq
        )
        current.counted.add(site)
    elif kind == "voided":
        found.require("quorum.sealed_as_accepted", not is_sealed and set(sites) <= current.counted, seq)
        current.counted -= set(sites)
    elif kind == "sealed":
        found.require("admission.still_member", not current.counted & revoked, seq)
        found.require("quorum.sealed_as_accepted", not is_sealed and sites == sorted(current.counted), seq)
        found.require("quorum.reached", len(sites) >= current.study.quorum, seq)
    elif kind == "saved":
        found.require("quorum.saved_as_sealed", is_sealed and sites == sorted(current.counted), seq)
        follows = not saved or line["parent"] == saved[-1]["hash"]
        found.require("versions.one_chain", follows and line["version"] == len(saved) + 1, seq)
        saved.append(line)
    elif kind == "measured":
        found.require("quorum.saved_as_sealed", is_sealed, seq)
    elif kind == "aborted":
        current.abort_reason = line["reason"]


def check_verdicts(history: History, found: Findings) -> None:
    refused = {
        (line.get("study"), line["round"], line["site"], line["reason"])
        for line in history.lines
        if line["kind"] == "refused"
    }
    outages = _outages(history)
    check_reasons(history.lines, found)
    _check_exact_outages(history, found)
    for study, site, at_s, row in history.heard():
        is_acceptance = row["message"] == "the update was accepted"
        if not is_acceptance and not row["message"].startswith("the update was refused"):
            continue
        case = (study.name, row["round"], site, row["message"])
        current = history.rounds[study.name, row["round"]]
        if is_acceptance:
            found.require("verdicts.acceptance_logged", site in current.uploads, *case)
        else:
            reason = next((code for words, code in HEARD_REASONS.items() if words in row["message"]), None)
            # A revoked site is refused before its request is read, so that line may name no round.
            places = [(study.name, row["round"]), *[(None, None)] * (reason == "revoked")]
            is_logged = any((*place, f"s{site}", reason) in refused for place in places)
            found.require("verdicts.refusal_logged", is_logged, *case)
            # Its update stays in a sum that had been opened before the revocation.
            found.require("verdicts.refusal_true", site not in current.counted or reason == "revoked", *case)
        # An agent that was frozen or restarted may only now get to a verdict from before the outage.
        for first_s, last_s in outages:
            if first_s < at_s < last_s and not history.is_site_struck(study.name, site, first_s - 1, at_s):
                found.require("majority.nothing_decided", False, at_s, *case)
    for first_s, last_s in outages:
        # On separate machines, a line's time can be 2 s off.
        last_s -= 2 * history.plan.is_separate
        saved = [each for each in history.rounds.values() if first_s < each.times.get("saved", -1) < last_s]
        if first_s < last_s:
            found.require("majority.nothing_decided", not saved, first_s)


def check_reasons(lines: list[Row], found: Findings) -> None:
    """Holds the reason of each refusal of a site against what the log had said until then."""
    revoked, enrolled = set(), set()
    #: By study and round, the lines so far.
    rounds = defaultdict[tuple[str, int], list[Row]](list)
    mates: dict[tuple[str, str], set[str]] = {}
    for line in lines:
        kind, site, place = line["kind"], line.get("site"), (line.get("study"), line.get("round"))
        for team in line.get("teams") or []:
            mates |= {(line["study"], name): set(team) - {name} for name in team}
        if kind in ("enrolled", "revoked"):
            (enrolled if kind == "enrolled" else revoked).add(site)
        elif (kind, line.get("role")) == ("still_revoked", "site"):
            revoked.add(line["name"])
        elif kind != "refused":
            rounds[place].append(line)
        elif site in enrolled:
            is_true = _is_true(line["reason"], site, rounds[place], site in revoked)
            if line["reason"] == "left_out":
                is_true |= _lacks_a_mate(mates.get((line["study"], site), set()), rounds[place], revoked)
            found.require("verdicts.reason_true", is_true, line)


def _lacks_a_mate(mates: set[str], round_lines: list[Row], revoked: set[str]) -> bool:
    """The log gives only the cohort's size, so any mate without an acceptance may be missing from it."""
    last = {line["kind"]: line for line in round_lines}
    named = {
        it: {line["site"] for line in round_lines if line["kind"] == it} for it in ("withdrew", "accepted")
    }
    is_short = "cohort_formed" in last and last["cohort_formed"]["sites"] < len(last["invited"]["sites"])
    return bool(mates & (named["withdrew"] | revoked) or (is_short and mates - named["accepted"]))


def _is_true(reason: str, site: str, round_lines: list[Row], is_revoked: bool) -> bool:
    """The reasons that are not listed here rest on bytes that the record lacks."""
    kinds = {line["kind"] for line in round_lines}

    def is_named(kind: str) -> bool:
        own = [line for line in round_lines if line["kind"] == kind]
        return any(site in (line.get("site"), *line.get("sites", [])) for line in own)

    return {
        "revoked": is_revoked,
        "not_enrolled": False,
        "late": bool(kinds & {"sealed", "aborted"}),
        "wrong_round": bool(kinds & {"saved", "aborted", "measured"}) or "cohort_formed" not in kinds,
        "not_invited": not is_named("invited"),
        "not_in_cohort": "cohort_formed" in kinds and not is_named("accepted"),
        "withdrawn": is_named("withdrew"),
        "left_out": is_named("left_out"),
    }.get(reason, True)


def _check_exact_outages(history: History, found: Findings) -> None:
    """Nothing that began while a majority was down may be confirmed to a client before it is back."""
    struck: dict[float, list[Row]] = {}
    for row in history.record.rows("downtimes-*"):
        struck.setdefault(row["at_s"], []).append(row)
    confirmed = [
        (history.trainings.submitted(study.name, row["round"], site) or 0, history.start + at_s)
        for study, site, at_s, row in history.heard()
        if row["message"] == "the update was accepted"
    ]
    for read in history.record.rows("reads"):
        if 0 < (read["version"] or 0) <= len(history.versions[read["study"]]):
            confirmed.append((history.versions[read["study"]][read["version"] - 1]["at"] / 1000, read["t1"]))
    # This needs clocks that agree.
    for rows in struck.values() if not history.plan.is_separate else []:
        if 2 * len(rows) > len(history.plan.hosts):
            first, last = max(row["t0"] for row in rows), min(row["t1"] for row in rows)
            early = [pair for pair in confirmed if first < pair[0] < pair[1] < last]
            found.require("majority.nothing_confirmed", not early, rows[0]["at_s"], early[:3])


def _outages(history: History) -> list[tuple[float, float]]:
    """When a majority was surely frozen or dead, less a second for replies that were under way."""
    struck: dict[float, list[tuple[float, float]]] = {}
    for row in history.record.rows("faults-*"):
        if row["action"] in ("freeze", "kill", "power"):
            struck.setdefault(row["at_s"], []).append(history.span_of(row))
    majorities = [spans for spans in struck.values() if 2 * len(spans) > len(history.plan.hosts)]
    return [(max(spans)[0] + 1.2, min(last_s for _, last_s in spans) - 0.3) for spans in majorities]


class Signatures:
    """Checks signed checkpoints from the root key, as `spec/audit.md` describes."""

    def __init__(self, history: History) -> None:
        self.lines = history.raw_lines
        self.root_key = (history.record.folder / "kept-auditor-root.pub").read_text().strip()
        self.tree = cache(self._tree)

    def hold(self, signed: Row) -> bool:
        signer, checkpoint = signed["signer"], signed["checkpoint"]
        member, size = signer["body"], checkpoint["body"]["size"]
        membership = _number(len(member["name"])) + member["name"].encode()
        membership += _number(5) + _number(member["role"]["cluster"]["epoch"])
        membership += bytes.fromhex(member["key"]) + b"\0" + _number(member["not_after"])
        return (
            size <= len(self.lines)
            and _is_signed(self.root_key, signer["signature"], "membership", membership)
            and _is_signed(
                member["key"], checkpoint["signature"], "checkpoint", _number(size) + self.tree(0, size)
            )
        )

    def _tree(self, first: int, end: int) -> bytes:
        if end - first == 1:
            return sha256(b"\0" + self.lines[first]).digest()
        middle = first + (1 << ((end - first - 1).bit_length() - 1))
        return sha256(b"\1" + self.tree(first, middle) + self.tree(middle, end)).digest()


def _number(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _number(value >> 7)


@cache
def _is_signed(key: str, signature: str, domain: str, encoded: bytes) -> bool:
    message = (
        b"wardround statement v1\0" + blake3(encoded, derive_key_context=f"wardround {domain} v1").digest()
    )
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(key)).verify(bytes.fromhex(signature), message)
    except InvalidSignature:
        return False
    return True
