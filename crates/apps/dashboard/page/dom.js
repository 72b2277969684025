// Building and wording. Text only ever enters the page as text nodes, so nothing in the log can become markup.

export const byId = (id) => document.getElementById(id);

export function html(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Leaves the page alone if nothing has changed, so that a selection or a tooltip lasts. */
export function fill(id, ...children) {
  const [old, fresh] = [byId(id), html("div", {}, ...children)];
  if (old.innerHTML !== fresh.innerHTML) old.replaceChildren(...fresh.childNodes);
}

export function table(heads, rows, ifEmpty) {
  if (!rows.length) return note(ifEmpty);
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));
  return html("table", {}, html("thead", {}, row("th", heads)), html("tbody", {}, ...rows.map((cells) => row("td", cells))));
}

export const note = (text) => html("p", { className: "note" }, text);
export const dot = (tone, text) => html("span", { className: `dot ${tone}` }, text);
export const words = (code) => code.replaceAll("_", " ");
export const count = (number) => number.toLocaleString("en");
export const byName = new Intl.Collator("en", { numeric: true }).compare;

export function duration(ms) {
  const units = [["days", 86_400_000], ["h", 3_600_000], ["min", 60_000]];
  const [unit, size] = units.find(([, size]) => ms >= 2 * size) ?? ["s", 1000];
  return `${Number((ms / size).toFixed(ms < 10 * size ? 1 : 0))} ${unit}`;
}

export const bytes = (number) => `${count(Math.floor(number / 1e9))} GB`;

/** The most by which a figure is off, rounded up, or nothing if it is exact. */
export function margin({ provenance }, name, unit = "") {
  const error = Object.hasOwn(provenance?.errors ?? {}, name) && provenance.errors[name];
  if (!error) return "";
  return ` ± ${Number.isInteger(error) ? count(error) : Number((error * 1.005).toPrecision(3))}${unit}`;
}
