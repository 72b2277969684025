// Building and wording. Text only ever enters the page as text nodes, so nothing in the log can become markup.

export const byId = (id) => document.getElementById(id);

export function html(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Changes only what differs, so that the focus, a selection or a tooltip lasts while the figures move. */
export function fill(id, ...children) {
  update(byId(id), html("div", {}, ...children));
}

function update(parent, wanted) {
  const fresh = [...wanted.childNodes];
  while (parent.childNodes.length > fresh.length) parent.lastChild.remove();
  fresh.forEach((node, index) => {
    const old = parent.childNodes[index];
    if (!old) return parent.append(node);
    if (old.isEqualNode(node)) return;
    if (old.nodeName !== node.nodeName || old.nodeType !== Node.ELEMENT_NODE) return old.replaceWith(node);
    for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of node.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    update(old, node);
  });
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
/** A figure in so many digits, however large or small it is. */
export function short(number, digits = 4) {
  const rounded = Number(number.toPrecision(digits));
  const isPlain = rounded === 0 || (Math.abs(rounded) >= 1e-3 && Math.abs(rounded) < 1e6);
  return isPlain ? rounded.toLocaleString("en", { maximumSignificantDigits: digits }) : rounded.toExponential();
}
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
