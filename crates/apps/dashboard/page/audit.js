// The audit log, searched from the newest line backwards.

import { byId, count, dot, duration, fill, html, margin, table, words } from "./dom.js";

const PAGE_LINES = 25;
const TONES = { saved: "healthy", accepted: "ready", aborted: "critical", refused: "warning", voided: "warning", convicted: "barred" };
/** They prove the line, and tell a reader nothing. */
const UNSHOWN = new Set(["seq", "at", "kind", "salt", "signature", "signer", "authorship", "context", "key", "named", "provenance"]);
/** The later here, the earlier in a line. */
const FIRST = ["reason", "site", "version", "round"];
/** These end a line, each under a heading that says whose figures they are. */
const LAST = {
  // A round scores the version that it starts from, and not the one that it saves.
  metrics: (metrics, { kind, version }) => group(version === undefined ? "Metrics:" : `Scores of version ${kind === "saved" ? version - 1 : version}:`, metrics),
  by_site: (sites) => Object.entries(sites).map(([site, own]) => group(`At ${site} alone:`, own)),
};
const LABELS = { auroc: "AUROC", auprc: "AUPRC", not_after: "ends" };
const UNITS = { millionths: (n) => String(Number((n / 1e6).toPrecision(4))), hundredths: (n) => String(n / 100), ms: duration, s: (n) => duration(1000 * n) };
const TIMES = new Set(["not_after", "signed_at"]);
const CODES = new Set(["reason", "cause"]);

export class AuditLog {
  #ask;
  /** The search on show. An answer to any other is dropped. */
  #search;
  #study;

  constructor(ask) {
    this.#ask = ask;
    byId("search").onsubmit = (event) => {
      event.preventDefault();
      this.#start();
    };
    byId("all-studies").onchange = () => this.#start();
    byId("older").onclick = () => this.#page({ words: this.#search.words, before: this.#search.before });
    document.addEventListener("click", ({ target }) => {
      if (!target.dataset?.words) return;
      byId("words").value = target.dataset.words;
      byId("audit").scrollIntoView({ block: "nearest" });
      this.#start();
    });
  }

  /** Until someone searches or points at it, it follows the end of the log. */
  draw({ status, history, nodes }, studies) {
    this.#study = studies.length > 1 ? status.study : undefined;
    byId("all-studies").parentElement.hidden = !this.#study;
    const size = Math.max(history.lines_read, ...nodes.map((node) => node.health?.audit_lines ?? 0));
    const behind = history.lines_read < 0.9 * size;
    fill("audit-size", behind ? `Read ${count(history.lines_read)} of ${count(size)} lines so far` : `${count(size)} lines`);
    const follows = !this.#search || (this.#search.follows && this.#search.done && !byId("lines").matches(":hover"));
    const end = this.#filter().study ? history.end : history.lines_read;
    if (follows && !behind && this.#search?.end !== end) this.#page({ words: "", follows: true, end, before: end });
  }

  #filter() {
    return this.#study && !byId("all-studies").checked ? { study: this.#study } : {};
  }

  #start() {
    const text = byId("words").value.trim();
    fill("searched", "Searching…");
    this.#page({ words: text, follows: !text });
  }

  async #page(search) {
    this.#search = search;
    const lines = [];
    try {
      do {
        const before = search.before === undefined ? {} : { before: search.before };
        const found = await this.#ask(`api/audit?${new URLSearchParams({ words: search.words, ...this.#filter(), ...before })}`);
        if (this.#search !== search) return;
        lines.push(...found.lines);
        search.before = found.before;
        fill("lines", table(["Line", "Time (UTC)", "Kind", "Details"], lines.map(row), "No line matches."));
        fill("searched", search.before ? `Searched back to line ${count(search.before)}.` : "Searched back to the first line.");
        byId("older").hidden = !search.before;
      } while (search.before > 0 && lines.length < PAGE_LINES && !search.follows);
    } catch (error) {
      fill("searched", `The search failed: ${error.message}`);
      search.end = undefined;
    }
    search.done = true;
  }
}

function row(logged) {
  // A pause that names no version is logged as one at version 0.
  const line = logged.kind === "paused" && logged.at_version === 0 ? { ...logged, at_version: null, when: "at once" } : logged;
  return [count(line.seq), time(line.at), dot(TONES[line.kind] ?? "idle", words(line.kind)), html("span", {}, ...details(line))];
}

function details(object) {
  const isRepeated = (name) => name === "loss_millionths" && "loss" in object;
  const shown = Object.entries(object).filter(([name, value]) => !UNSHOWN.has(name) && !isRepeated(name) && value !== null);
  const rank = ([name]) => (Object.hasOwn(LAST, name) ? 2 : -FIRST.indexOf(name));
  return shown.toSorted((a, b) => rank(a) - rank(b)).flatMap(([name, value]) => {
    if (Object.hasOwn(LAST, name)) return LAST[name](value, object);
    if (typeof value === "object" && !Array.isArray(value)) return details(value);
    const [label, text] = plain(name, value);
    const shortened = /^[0-9a-f]{64}/.test(text) ? html("span", { title: text }, text.slice(0, 10)) : text;
    return [html("span", { className: "field" }, html("small", {}, `${label} `), shortened, margin(object, name.replace("_millionths", ""))), " "];
  });
}

const group = (heading, figures) => html("div", { className: "scores" }, html("small", {}, heading), " ", ...details(figures));

/** The log keeps whole numbers, with the unit in the field's name. This gives the label and the value that a reader expects. */
function plain(name, value) {
  const [, base = name, unit] = name.match(/^(.*)_(millionths|hundredths|ms|s)$/) ?? [];
  const label = LABELS[base] ?? words(base);
  if (typeof value === "number" && unit) return [label, UNITS[unit](value)];
  if (["loss", "auroc", "auprc"].includes(name)) return [label, String(Number(value.toPrecision(4)))];
  if (TIMES.has(name)) return [label, time(value)];
  return [label, CODES.has(name) ? words(String(value)) : [value].flat().map(item).join(", ")];
}

/** An item of a list may be a record, such as a team with each site's weight. */
const item = (value) => (value && typeof value === "object" ? `(${Object.entries(value).map(([name, part]) => `${name} ${item(part)}`).join(", ")})` : String(value));

const time = (ms) => new Date(ms).toJSON()?.slice(0, 19).replace("T", " ") ?? "";
