// The study so far: its key figures, learning curves and round times, and who is counted how often.

import { Chart, integers, numbers, times } from "./chart.js";
import { byId, byName, count, duration, fill, html, margin, note, table } from "./dom.js";

const LEAST_BARS = 12;
const MOST_ROWS = 6;
const MOST_COUNTS = 25;

// After a restore from a backup, a version's number begins with the time, and its last six digits go on counting.
const stepOf = (version) => (version < 1e12 ? version : version % 1e6);

/** A link to each study, if there are several. */
export function drawStudies({ studies, status }) {
  const link = ({ name, version, rounds, level, state }) =>
    html(
      "a",
      { href: `?study=${name}`, className: level, ariaCurrent: name === status.study ? "page" : null },
      html("b", { className: "dot" }, name),
      html("small", {}, `${count(version)} of ${count(rounds)}, ${state}`),
    );
  fill("studies", ...(studies.length > 1 ? studies.map(link) : []));
}

function describeTimeSpent(spent) {
  const total = Object.values(spent).reduce((sum, ms) => sum + ms);
  const share = (ms) => `${((100 * ms) / total).toFixed(1)}%`;
  return `times the slowest sites' training; downloads ${share(spent.fetching_ms)}, uploads ${share(spent.uploading_ms)}, unmasking and saving ${share(spent.saving_ms)}, aborts and waits between rounds ${share(spent.lost_ms)}`;
}

export function drawFigures({ status, nodes, history }) {
  const ended = history.rounds.filter((round) => round.ended_ms !== null);
  const saved = ended.filter((round) => round.version !== null);
  const perVersionMs = ended.reduce((sum, round) => sum + round.ended_ms, 0) / saved.length;
  const running = saved.length > 0 && !status.finished;
  const auroc = status.metrics?.auroc_millionths / 1e6;
  const hasAuroc = Number.isInteger(status.metrics?.auroc_millionths);
  const percent = (share) => (Number.isFinite(share) ? `${Math.round(100 * share)}%` : "–");
  const figure = (name, value, aside) =>
    html("div", { id: name.toLowerCase().replaceAll(" ", "-") }, html("dt", {}, name), html("dd", {}, value, html("small", {}, aside)));
  fill(
    "figures",
    figure("Version", count(status.version), `of ${count(status.rounds)}`),
    figure("Sites online", count(status.sites_online), `of ${count(status.sites_enrolled)}`),
    figure("Sites in last version", saved.length ? count(saved.at(-1).accepted) : "–", `quorum ${count(status.quorum)}`),
    figure("Records counted", percent(status.coverage?.records_counted), "in last version"),
    figure("Training kept", percent(status.coverage?.training_kept), "in last rounds"),
    // Sites send no metrics in a study with differential privacy.
    status.privacy
      ? figure("Epsilon spent", status.privacy.epsilon_spent.toFixed(2), `of ${status.privacy.terms.epsilon}, for the ${status.privacy.terms.unit}`)
      : figure("AUROC", hasAuroc ? auroc.toFixed(3) : "–", [hasAuroc && margin(status.metrics, "auroc").trim(), describeSource(status.metrics, "auroc") ?? "pooled"].filter(Boolean).join(", ")),
    figure("Time per version", saved.length ? duration(perVersionMs) : "–", running ? `${duration(perVersionMs * (status.rounds - status.version))} to go` : ""),
    figure("Nodes up", nodes.filter((node) => node.answers).length, `of ${nodes.length}, ${status.leader ? `node ${status.leader} leads` : "no leader"}`),
    ...(status.stretch ? [figure("Stretch", status.stretch.toFixed(2), describeTimeSpent(status.time_spent))] : []),
  );
}

export function drawCurves({ status, history }) {
  if (status.privacy) return ["quality", "loss"].forEach((id) => Chart.empty(id, "Sites send no metrics in a study with differential privacy."));
  drawCurve("quality", ["auroc", "auprc"], history);
  drawCurve("loss", ["loss"], history);
}

/** The metrics that the study names: a table of the latest figures, and a chart of the chosen one. */
export function drawMetrics({ status, history }) {
  const named = status.metrics?.named ?? {};
  const names = Object.keys(named);
  document.querySelectorAll(".metrics").forEach((section) => (section.hidden = !names.length));
  if (!names.length) return;
  const choice = byId("metric");
  if (String([...choice.options].map((option) => option.value)) !== String(names)) {
    choice.replaceChildren(...names.map((name) => html("option", {}, name)));
  }
  fill("metrics", table(["Name", "Value", "Source"], names.map((name) => [name, describeFigure(named[name], status.metrics.provenance?.hidden?.includes(name)) + describeError(status.metrics, name), describeSource(status.metrics, name) ?? ""]), ""));
  const [name, figure] = [choice.value, named[choice.value]];
  const counts = figure?.histogram?.counts ?? figure?.feature?.histogram;
  const points = history.curve.filter((point) => Object.hasOwn(point.named, name)).map((point) => [stepOf(point.version), point.named[name]]);
  if (counts?.length) {
    const chart = new Chart("metric-chart", integers(-0.5, counts.length - 0.5), integers(0, 1.15 * Math.max(1, ...counts)));
    counts.forEach((records, cell) => records !== null && chart.bar("training", [cell - 0.4, cell + 0.4], [0, records], `Bin ${cell}: ${count(records)}`));
    chart.show(`The counts of ${name}${describeHidden(counts)}`);
  } else if (points.length) {
    const values = points.map(([, value]) => value);
    const [least, most] = [Math.min(...values), Math.max(...values)];
    const room = 0.08 * (most - least || Math.abs(most) || 1);
    const chart = new Chart("metric-chart", integers(0, Math.max(1, points.at(-1)[0])), numbers(least - room, most + room));
    chart.line("training", points);
    chart.show(`${name} by version`);
  } else {
    Chart.empty("metric-chart", "This metric has nothing to draw.");
  }
}

/** The version that a figure describes, and its number of sites. Lines of format 6 lack them. */
function describeSource(metrics, name) {
  const { evaluated_version, sites, counted_sites } = metrics?.provenance ?? {};
  if (!sites || !Object.hasOwn(sites, name)) return null;
  return `version ${count(evaluated_version)}, ${count(sites[name])} of ${count(counted_sites)} sites`;
}

function describeError(metrics, name) {
  const counts = metrics.named[name]?.histogram?.counts;
  if (counts?.length > MOST_COUNTS) return margin(metrics, `${name}:records`, " records");
  return margin(metrics, name, counts ? " each" : "");
}

/** A hidden count is null. */
function describeHidden(counts) {
  const hidden = counts.filter((records) => records === null).length;
  return hidden ? ` (${count(hidden)} of ${count(counts.length)} cells are hidden)` : "";
}

function describeFigure(figure, isHidden) {
  if (isHidden) return "Withheld, because it could reveal a few records or one site";
  if (!figure) return "Withheld, because too few sites reported it";
  const short = (value) => (value === null ? "hidden" : Number.isInteger(value) ? count(value) : String(Number(value.toPrecision(4))));
  const { sum, mean, histogram, feature } = figure;
  if (feature) return `count ${count(feature.count)}, mean ${short(feature.mean)}, variance ${short(feature.variance)}${describeHidden(feature.histogram)}`;
  if (!histogram) return short((sum ?? mean).value);
  const { shape, counts } = histogram;
  if (counts.length > MOST_COUNTS) return `${count(counts.reduce((all, records) => all + records))} in ${counts.length} cells${describeHidden(counts)}`;
  const rows = Map.groupBy(counts, (_, cell) => Math.floor(cell / shape.at(-1)));
  return [...rows.values()].map((row) => `[${row.map((records) => records ?? "hidden").join(", ")}]`).join(" ");
}

export function drawTimes({ history }) {
  const rounds = history.rounds.filter((round) => round.ended_ms !== null);
  if (!rounds.length) return Chart.empty("times", "No round has ended yet.");
  const [first, longest] = [rounds[0].round, Math.max(...rounds.map((round) => round.ended_ms))];
  const chart = new Chart("times", integers(first - 0.5, first + Math.max(rounds.length, LEAST_BARS) - 0.5), times(longest));
  for (const { round, cohort_ms, sealed_ms, ended_ms, aborted, repeated, accepted, clipped_sites } of rounds) {
    const outcome = aborted ?? `${accepted} sites counted, ${clipped_sites} clipped`;
    const tooltip = `Round ${round}: ${duration(ended_ms)}, ${repeated ? `repeated because ${repeated}` : outcome}`;
    const bar = (tone, ...span) => chart.bar(tone, [round - 0.4, round + 0.4], span, tooltip);
    if (aborted) {
      bar("aborted", 0, ended_ms);
    } else {
      bar("setup", 0, cohort_ms);
      bar("training", cohort_ms, sealed_ms);
      bar("finishing", sealed_ms, ended_ms);
    }
  }
  chart.show(`The times of the last ${rounds.length} rounds`);
}

export function drawEncoding({ encoding }) {
  fill("clipping", encoding.clipping ?? "No version has been saved yet.");
  fill("repeats", encoding.repeats ?? "No round has been repeated for its encoding.");
  fill("uploads", encoding.uploads ?? "No version has been saved yet.");
}

export function drawParticipation({ sites }) {
  const filter = byId("site-filter").value.trim();
  const asked = sites.filter((site) => site.invited > 0 && (site.name.includes(filter) || site.region?.includes(filter)));
  const percent = (site) => Math.round((100 * site.counted) / site.invited);
  const least = asked.toSorted((a, b) => percent(a) - percent(b) || b.invited - a.invited || byName(a.name, b.name));
  const row = (site) => [site.name, `${count(site.counted)} of ${count(site.invited)}`, `${percent(site)}%`, duration(site.wasted_ms)];
  const never = asked.filter((site) => site.counted === 0).length;
  fill(
    "participation",
    table(["Least counted", "Rounds", "Share", "Time lost"], least.slice(0, MOST_ROWS).map(row), "No such site has been invited."),
    note(asked.length ? `${count(never)} of ${count(asked.length)} invited sites have never been counted.` : ""),
  );
  if (!asked.length) return Chart.empty("shares", "");
  const tenths = Map.groupBy(asked, (site) => Math.min(90, 10 * Math.floor(percent(site) / 10)));
  const tallest = Math.max(...[...tenths.values()].map((group) => group.length));
  const chart = new Chart("shares", { ...numbers(0, 100), word: (value) => `${value}%` }, integers(0, 1.15 * tallest));
  for (const [from, { length }] of tenths) {
    chart.bar("training", [from + 0.5, from + 9.5], [0, length], `${length} sites were counted in ${from} to ${from + 10}% of their rounds`);
  }
  chart.caption("Sites, by the share of rounds counted").show("Sites by the share of their invitations in which they were counted");
}

/** Each team with its sites' shares of its weight, and who waits for whom. The filter for sites applies here too. */
export function drawTeams({ status, team_notes }) {
  byId("team-panel").hidden = !status.team_status;
  if (!status.team_status) return;
  const filter = byId("site-filter").value.trim();
  const describe = (team) => {
    const sites = Object.entries(team).toSorted((a, b) => b[1] - a[1] || byName(a[0], b[0]));
    const all = sites.reduce((sum, [, weight]) => sum + weight, 0);
    return sites.map(([name, weight]) => (weight ? `${name} ${Math.round((100 * weight) / all)}%` : `${name}, which only scores`)).join(", ");
  };
  const teams = status.team_status.teams.list.filter((team) => Object.keys(team).some((name) => name.includes(filter)));
  const more = teams.length > MOST_ROWS ? [`There are ${count(teams.length - MOST_ROWS)} more teams. Search for a site to see its own.`] : [];
  const rows = teams.slice(0, MOST_ROWS).map((team) => [describe(team)]);
  fill("teams", table(["Each site's share of its team"], rows, "No such team has formed."), ...[...more, ...team_notes].map(note));
}

function drawCurve(id, names, { curve }) {
  const series = names.map((name) => curve.filter((point) => point[name] !== null).map((point) => [stepOf(point.version), point[name]]));
  const values = series.flat().map(([, value]) => value);
  if (!values.length) return Chart.empty(id, "Nothing yet. Trainers report it with task.evaluate().");
  const [least, most] = [Math.min(...values), Math.max(...values)];
  const room = Math.max(0.08 * (most - least), 0.005);
  const chart = new Chart(id, integers(0, stepOf(curve.at(-1).version)), numbers(Math.max(0, least - room), most + room));
  names.forEach((name, index) => chart.line(name, series[index]));
  chart.show(`${names.join(" and ")} by version`);
}
