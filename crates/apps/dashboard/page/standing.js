// The standing of nodes and members: health, credentials, inquests, and the reasons for saying no.

import { byName, bytes, count, dot, duration, fill, note, table, words } from "./dom.js";

const MOST_ROWS = 6;
const RENEWAL_NOTICE_MS = 30 * 86_400_000;

export function drawNodes({ nodes }) {
  const row = (node) => {
    const { release = "–", audit_lines, disk_free_bytes } = node.health ?? {};
    return [`node ${node.id}`, condition(node), audit_lines === undefined ? "–" : count(audit_lines), disk_free_bytes ? bytes(disk_free_bytes) : "–", release];
  };
  fill("nodes", table(["Node", "State", "Audit lines", "Free disk", "Release"], nodes.map(row)));
}

export function drawCredentials({ now, nodes, sites }, member) {
  const healths = nodes.map((node) => node.health).filter(Boolean);
  const ends = [
    ["the cluster key", Math.min(...healths.map((health) => health.cluster_key_not_after))],
    [`${member.name} (you)`, member.not_after],
    ...healths.map((health) => [`node ${health.node}`, health.membership_not_after]),
    ...sites.filter((site) => site.standing !== "revoked").map((site) => [site.name, site.not_after]),
  ].sort(([a, first], [b, second]) => first - second || byName(a, b));
  const left = (end) => (end < now ? dot("critical", "ended") : dot(end - now < RENEWAL_NOTICE_MS ? "warning" : "healthy", duration(end - now)));
  const certificate = Math.min(...healths.map((health) => health.certificate_not_after));
  fill(
    "credentials",
    table(["First memberships to end", "On", "Left"], ends.slice(0, MOST_ROWS).map(([name, end]) => [name, new Date(end).toISOString().slice(0, 10), left(end)])),
    note(`The nodes’ certificates hold for ${duration(Math.max(0, certificate - now))} or more.`),
  );
}

export function drawInquests({ history, sites }) {
  const newest = history.inquests.toSorted((a, b) => b.open - a.open || b.round - a.round).slice(0, MOST_ROWS);
  const outcome = ({ open, convicted, node_at_fault }) => {
    if (node_at_fault) return dot("warning", "a node was at fault");
    if (convicted) return dot("barred", `${convicted} convicted`);
    return open ? dot("warning", "open") : dot("healthy", "closed");
  };
  const row = (inquest) => [count(inquest.round), `${count(inquest.answered)} of ${count(inquest.asked)}`, outcome(inquest)];
  const list = (label, those) => {
    const names = those.slice(0, MOST_ROWS).map((site) => site.name).join(", ");
    return those.length ? [note(`${label}: ${names}${those.length > MOST_ROWS ? ` and ${count(those.length - MOST_ROWS)} more` : ""}.`)] : [];
  };
  fill(
    "inquests",
    table(["Round", "Answered", "Outcome"], newest.map(row), "None has been held."),
    ...list("Convicted", sites.filter((site) => site.standing === "convicted")),
    ...list("Suspended until they answer", sites.filter((site) => ["suspect", "suspended"].includes(site.standing))),
    ...list("Benched after strikes", sites.filter((site) => site.standing === "benched_for_strikes")),
    ...list("In every rejected sum", sites.filter((site) => site.standing === "benched_for_validation")),
  );
}

export function drawReasons({ history }) {
  const commonest = (tone, kind, counts) =>
    Object.entries(counts).sort(([, a], [, b]) => b - a).slice(0, MOST_ROWS).map(([reason, times]) => [dot(tone, kind), words(reason), count(times)]);
  const rows = [...commonest("aborted", "abort", history.aborts), ...commonest("warning", "refusal", history.refusals)];
  fill("reasons", table(["Kind", "Reason", "Times"], rows, "None so far."));
}

function condition({ answers, voter, health }) {
  if (!answers) return dot("critical", "down");
  if (!health) return dot("idle", "answers only its peers");
  if (!health.in_touch) return dot("warning", "cut off");
  if (health.leads) return dot("neutral", "leader");
  return dot("healthy", voter ? "replica" : "aggregator");
}
