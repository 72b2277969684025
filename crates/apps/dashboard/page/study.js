// The study so far: its key figures, learning curves and round times, and who is counted how often.

import { Chart, around, integers, numbers, times } from "./chart.js";
import { byId, byName, count, duration, fill, html, margin, note, short, table } from "./dom.js";

const LEAST_BARS = 12;
const MOST_ROWS = 6;
const MOST_COUNTS = 25;
const LABELS = { auroc: "AUROC", auprc: "AUPRC" };

// After a restore from a backup, a version's number begins with the time, and its last six digits go on counting.
const stepOf = (version) => (version < 1e12 ? version : version % 1e6);

/** A link to each study, unless the only one is on show. */
export function drawStudies(studies, shown) {
  const link = ({ name, version, rounds, level, state }) =>
    html(
      "a",
      { href: `?study=${name}`, className: level, ariaCurrent: name === shown ? "page" : null },
      html("b", { className: "dot" }, name),
      html("small", {}, `${count(version)} of ${count(rounds)}, ${state}`),
    );
  fill("studies", ...(studies.some(({ name }) => name !== shown) ? studies.map(link) : []));
}

export function drawFigures({ status, nodes, history, time_spent }) {
  const ended = history.rounds.filter((round) => round.ended_ms !== null);
  const saved = ended.filter((round) => round.version !== null);
  const perVersionMs = ended.reduce((sum, round) => sum + round.ended_ms, 0) / saved.length;
  const running = saved.length > 0 && !status.finished;
  const { metrics, best } = status;
  const inMillionths = (number) => (Number.isInteger(number) ? number / 1e6 : null);
  const [auroc, loss] = [inMillionths(metrics?.auroc_millionths), metrics?.loss ?? inMillionths(metrics?.loss_millionths)];
  const source = (name, value) => (value === null ? "" : [margin(metrics, name).trim(), describeSource(metrics, name) ?? "pooled"].filter(Boolean).join(", "));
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
    ...(status.privacy
      ? [figure("Epsilon spent", status.privacy.epsilon_spent.toFixed(2), `of ${status.privacy.terms.epsilon}, for the ${status.privacy.terms.unit}`)]
      : [
          figure("AUROC", auroc?.toFixed(3) ?? "–", source("auroc", auroc)),
          figure("Latest loss", loss === null ? "–" : short(loss), source("loss", loss)),
          figure("Best version", best ? count(best.version) : "–", best ? describeBest(best) : "chosen by [best] in study.toml"),
        ]),
    figure("Time per version", saved.length ? duration(perVersionMs) : "–", running ? `${duration(perVersionMs * (status.rounds - status.version))} to go` : ""),
    figure("Nodes up", nodes.filter((node) => node.answers).length, `of ${nodes.length}, ${status.leader ? `node ${status.leader} leads` : "no leader"}`),
    ...(status.stretch ? [figure("Stretch", status.stretch.toFixed(2), `times the slowest sites' training; ${time_spent}`)] : []),
  );
}

function describeBest({ metric, site, value }) {
  return `${value === null ? `by its hidden ${metric}` : `${LABELS[metric] ?? metric} ${short(value)}`}${site ? ` at ${site}` : ""}`;
}

export function drawCurves({ status, history: { curve } }) {
  byId("by-version").hidden = !curve.length;
  if (status.privacy) return ["quality", "loss"].forEach((id) => Chart.empty(id, "Sites send no metrics in a study with differential privacy."));
  const ifEmpty = (why) => (curve.length ? why : "Nothing yet. Trainers report it with task.evaluate().");
  drawCurve("quality", ["auroc", "auprc"], curve, status.best, ifEmpty("This study shows no AUROC. That needs labels and scores in task.evaluate()."));
  drawCurve("loss", ["loss"], curve, status.best, ifEmpty("This study shows no loss."));
  if (!byId("by-version").open) return;
  const figures = (point) => ({ AUROC: point.auroc, AUPRC: point.auprc, loss: point.loss, ...point.named });
  const names = [...new Set(curve.flatMap((point) => Object.entries(figures(point)).filter(([, value]) => value !== null).map(([name]) => name)))];
  const row = (point) => [
    `${count(point.version)}${point.version === status.best?.version ? " (best)" : ""}`,
    ...names.map((name) => (Number.isFinite(figures(point)[name]) ? short(figures(point)[name]) : "–")),
  ];
  fill("versions", table(["Version", ...names], curve.toReversed().map(row), ""));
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
    const chart = new Chart("metric-chart", integers(0, points.at(-1)[0]), around(points.map(([, value]) => value)));
    markBest(chart.curve("training", name, points), status.best);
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
  const word = (value) => (value === null ? "hidden" : Number.isInteger(value) ? count(value) : short(value));
  const { sum, mean, histogram, feature } = figure;
  if (feature) return `count ${count(feature.count)}, mean ${word(feature.mean)}, variance ${word(feature.variance)}${describeHidden(feature.histogram)}`;
  if (!histogram) return word((sum ?? mean).value);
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
  for (const { round, cohort_ms, sealed_ms, ended_ms, aborted, repeated, measured, accepted, clipped_sites } of rounds) {
    const outcome = aborted ?? (measured ? "measured the large tensors' steps" : `${accepted} sites counted, ${clipped_sites} clipped`);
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

function drawCurve(id, names, curve, best, ifEmpty) {
  const series = names.map((name) => curve.filter((point) => point[name] !== null).map((point) => [stepOf(point.version), point[name]]));
  const values = series.flat().map(([, value]) => value);
  if (!values.length) return Chart.empty(id, ifEmpty);
  const last = Math.max(...curve.map((point) => stepOf(point.version)));
  const chart = new Chart(id, integers(0, last), around(values));
  names.forEach((name, index) => chart.curve(name, LABELS[name] ?? name, series[index]));
  markBest(chart, best).show(`${names.join(" and ")} by version`);
}

function markBest(chart, best) {
  return best && stepOf(best.version) <= chart.across.to ? chart.moment(stepOf(best.version), `best: version ${count(best.version)}`) : chart;
}
