// The live round: its stage, its arrivals against the quorum and the time box, and every site's state.

import { Chart, integers, times } from "./chart.js";
import { byId, byName, count, duration, fill, html, words } from "./dom.js";

const STAGE_LABELS = { keys: "keys", deal: "shares", upload: "upload", confirm: "confirm", reports: "sizes", unmask: "unmask" };
const STAGES = Object.keys(STAGE_LABELS);
const STATES = {
  accepted: "update accepted",
  ready: "answered",
  awaited: "awaited",
  silent: "awaited, offline",
  failing: "failing",
  withdrew: "withdrew",
  missed: "left behind",
  barred: "barred",
  idle: "not invited",
  offline: "offline",
};
const MOST_NAMED = 48;
const GRID_HEIGHT = 190;
const LETTER_WIDTH = 7;

export function drawRound({ now, status, round, history }) {
  const last = history.rounds.at(-1);
  const shown = round ?? last;
  fill("round-name", shown ? `Round ${count(shown.round)}` : "No round yet");
  fill("round-age", round ? `Running for ${duration(Math.max(0, now - round.began))}` : ending(last));
  fill("stages", ...STAGES.map((stage, index) => step(stage, index - STAGES.indexOf(round?.stage), round)));
  if (!shown) return Chart.empty("arrivals", "Updates show here as they arrive.");
  // The audit log is read apart from the rest, and may not have reached this round yet.
  const logged = history.rounds.findLast((it) => it.round === shown.round) ?? { ...status, arrivals: [] };
  drawArrivals(logged, logged.ended_ms ?? now - shown.began, round?.time_box_ms ?? history.time_box_ms);
}

export function drawSites(cluster) {
  // A site that keeps failing is awaited in each round too, and its tile should not flicker.
  const sites = cluster.sites.map((site) => (site.failure && site.state !== "barred" ? { ...site, state: "failing" } : site));
  const [grid, named, order] = [byId("sites"), sites.length <= MOST_NAMED, Object.keys(STATES)];
  // A few sites keep their places. Thousands are grouped by state, so that the areas can be compared.
  const byState = (a, b) => (named ? 0 : order.indexOf(a.state) - order.indexOf(b.state));
  const sorted = sites.toSorted((a, b) => byState(a, b) || byName(a.name, b.name));
  const side = Math.min(26, Math.max(5, 0.95 * Math.sqrt((grid.clientWidth * GRID_HEIGHT) / sites.length)));
  const forNames = Math.min(grid.clientWidth, Math.max(104, ...sites.map((site) => 26 + LETTER_WIDTH * site.name.length)));
  grid.style.setProperty("--tile", `${Math.floor(named ? forNames : side)}px`);
  grid.classList.toggle("named", named);
  while (grid.childElementCount > sorted.length) grid.lastChild.remove();
  for (let tiles = grid.childElementCount; tiles < sorted.length; tiles++) grid.append(html("button", { tabIndex: -1 }));
  [...grid.children].forEach((tile, index) => paint(tile, sorted[index], named));
  if (sorted.length && !grid.querySelector("[tabindex='0']")) grid.firstChild.tabIndex = 0;

  const groups = Map.groupBy(sites, (site) => site.state);
  const entry = (state) => html("li", { className: state }, html("b", {}, count(groups.get(state).length)), ` ${STATES[state]}`);
  fill("states", ...order.filter((state) => groups.has(state)).map(entry));
}

/** The tiles are one stop for the Tab key, however many they are, and the arrow keys move among them. */
byId("sites").onkeydown = (event) => {
  const tiles = [...event.currentTarget.children];
  const columns = tiles.filter((tile) => tile.offsetTop === tiles[0].offsetTop).length;
  const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columns, ArrowDown: columns }[event.key];
  const next = tiles[tiles.indexOf(event.target) + step];
  if (!next) return;
  event.preventDefault();
  tiles.forEach((tile) => (tile.tabIndex = tile === next ? 0 : -1));
  next.focus();
};

function ending(last) {
  if (last?.measured) return "Measured the large tensors' steps. The updates come next";
  if (last?.repeated) return `To be repeated, because ${last.repeated}`;
  if (last?.aborted) return `Aborted: ${words(last.aborted)}`;
  return last?.version ? `Saved as version ${count(last.version)} after ${duration(last.ended_ms)}` : "";
}

function step(stage, ahead, round) {
  if (round && ahead === 0) return html("li", { className: "awaited" }, `${STAGE_LABELS[stage]} ${count(round.arrived)} / ${count(round.needed)}`);
  return html("li", { className: round && ahead < 0 ? "accepted" : "idle" }, STAGE_LABELS[stage]);
}

function drawArrivals(round, ageMs, timeBoxMs) {
  const steps = [[0, 0]];
  for (const [ms, accepted] of [...round.arrivals, [ageMs, round.accepted]]) {
    // Nodes' clocks differ a little, so a later line may bear an earlier time.
    const [before, level] = steps.at(-1);
    steps.push([Math.max(ms, before), level], [Math.max(ms, before), accepted]);
  }
  new Chart("arrivals", times(1.05 * Math.max(steps.at(-1)[0], timeBoxMs)), integers(0, round.invited))
    .area("accepted", steps)
    .level(round.quorum, `quorum ${count(round.quorum)}`)
    .moment(timeBoxMs, `time box ${duration(timeBoxMs)}`)
    .show(`${round.accepted} updates accepted of ${round.invited} invited; the quorum is ${round.quorum}`);
}

function paint(tile, site, named) {
  const state = site.state === "barred" ? site.standing : (site.failure ?? STATES[site.state]);
  const title = `${site.name}${site.region ? ` (${site.region})` : ""}: ${state}${site.release ? `; release ${site.release}` : ""}`;
  const textContent = named ? site.name : "";
  if (tile.title === title && tile.textContent === textContent) return;
  Object.assign(tile, { title, ariaLabel: title, textContent, className: site.state });
  tile.dataset.words = `"${site.name}"`;
}
