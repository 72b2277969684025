// Small SVG charts, drawn at the size of their box so that text stays sharp.

import { byId, count, fill, note, short } from "./dom.js";

const MARGIN = { left: 52, right: 12, top: 14, bottom: 20 };

/** An axis: its range, how to word a value, and the unit of which its ticks are round multiples. */
export const numbers = (from, to) => ({ from, to, word: (value) => short(value, 8), unit: 1 });
export const integers = (from, to) => ({ ...numbers(from, Math.max(to, from + 1)), word: count, leastStep: 1 });

/** An axis with some room around these values. It goes below zero only if they do. */
export function around(values) {
  const [least, most] = [Math.min(...values), Math.max(...values)];
  const size = Math.max(Math.abs(least), Math.abs(most));
  const room = Math.max(0.08 * (most - least), 0.005 * size) || 1;
  return numbers(least < 0 ? least - room : Math.max(0, least - room), most + room);
}

export function times(toMs) {
  const [name, unit] = [["h", 3_600_000], ["min", 60_000]].find(([, size]) => toMs >= 4 * size) ?? ["s", 1000];
  return { from: 0, to: Math.max(toMs, 100), word: (ms) => `${Number((ms / unit).toFixed(2))} ${name}`, unit };
}

export class Chart {
  static empty(id, why) {
    fill(id, note(why));
  }

  constructor(id, across, up) {
    const { clientWidth: width, clientHeight: height } = byId(id);
    const scale = ({ from, to }, start, end) => (value) => start + ((end - start) * (value - from)) / (to - from);
    Object.assign(this, { id, across, up, root: svg("svg", { width, height, role: "img" }) });
    this.x = scale(across, MARGIN.left, width - MARGIN.right);
    this.y = scale(up, height - MARGIN.bottom, MARGIN.top);
    for (const value of ticks(up, 5)) {
      this.#rule("grid", [across.from, value], [across.to, value]);
      this.#add("text", { x: MARGIN.left - 6, y: this.y(value) + 4, "text-anchor": "end" }, up.word(value));
    }
    for (const value of ticks(across, width / 80)) {
      this.#add("text", { x: this.x(value), y: height - 4, "text-anchor": "middle" }, across.word(value));
    }
  }

  line(tone, points) {
    if (!points.length) return this;
    const [x, y] = points.at(-1);
    this.#add("polyline", { class: tone, points: this.#path(points) });
    return this.#add("circle", { class: tone, cx: this.x(x), cy: this.y(y), r: 3 });
  }

  /** A line that shows its last value, and any other under the pointer. */
  curve(tone, name, points) {
    if (!points.length) return this;
    this.line(tone, points);
    for (const [x, y] of points) {
      this.#add("circle", { class: "point", cx: this.x(x), cy: this.y(y), r: 6 }, svg("title", {}, `Version ${count(x)}: ${name} ${short(y)}`));
    }
    const [x, y] = points.at(-1);
    const isHigh = y > (this.up.from + this.up.to) / 2;
    const anchor = x > this.across.to / 2 ? "end" : "start";
    return this.#add("text", { class: "label", x: this.x(x), y: this.y(y) + (isHigh ? 15 : -7), "text-anchor": anchor }, short(y));
  }

  area(tone, points) {
    const floor = [[points.at(-1)[0], this.up.from], [points[0][0], this.up.from]];
    return this.#add("polygon", { class: tone, points: this.#path([...points, ...floor]) }).line(tone, points);
  }

  bar(tone, [left, right], [bottom, top], tooltip) {
    const [width, height] = [this.x(right) - this.x(left), Math.max(0, this.y(bottom) - this.y(top))];
    return this.#add("rect", { class: tone, x: this.x(left), y: this.y(top), width, height }, svg("title", {}, tooltip));
  }

  level(value, label) {
    this.#rule("mark", [this.across.from, value], [this.across.to, value]);
    return this.#add("text", { class: "label", x: MARGIN.left + 4, y: this.y(value) - 4 }, label);
  }

  moment(value, label) {
    this.#rule("mark", [value, this.up.from], [value, this.up.to]);
    const anchor = value > this.across.to / 2 ? "end" : "start";
    return this.#add("text", { class: "label", x: this.x(value), y: MARGIN.top - 4, "text-anchor": anchor }, label);
  }

  caption(text) {
    return this.#add("text", { x: MARGIN.left, y: MARGIN.top - 2 }, text);
  }

  show(description) {
    this.root.setAttribute("aria-label", description);
    fill(this.id, this.root);
  }

  #path(points) {
    return points.map(([x, y]) => `${this.x(x).toFixed(1)},${this.y(y).toFixed(1)}`).join(" ");
  }

  #rule(style, [x1, y1], [x2, y2]) {
    this.#add("line", { class: style, x1: this.x(x1), y1: this.y(y1), x2: this.x(x2), y2: this.y(y2) });
  }

  #add(...element) {
    this.root.append(svg(...element));
    return this;
  }
}

function ticks({ from, to, unit, leastStep = 0 }, most) {
  const rough = Math.max((to - from) / most, leastStep) / unit;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = unit * power * [1, 2, 5, 10].find((multiple) => multiple * power >= rough);
  const first = Math.ceil(from / step);
  return Array.from({ length: Math.floor(to / step + 1e-9) - first + 1 }, (_, index) => (first + index) * step + 0);
}

function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
