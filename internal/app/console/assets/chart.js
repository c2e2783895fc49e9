// Draws a series with uPlot. The chart never zooms by itself: it asks for a new window.

import { fill, html } from "./dom.js";
import { rounded } from "./format.js";
import { median } from "./window.js";

// The line breaks where the pause between rows is this many times the usual one.
const GAP = 2.5;
const FONT = "12px Inter, system-ui, sans-serif";
const TICK_WIDTH = 90;

// Beyond this, the span of an axis would overflow.
export const drawable = (value) => typeof value === "number" && Math.abs(value) < 1e300;

// withGaps puts a null row wherever readings are absent, so that no line is drawn across.
function withGaps({ rows, bucket = 0 }) {
  const pauses = rows.slice(1).map((row, i) => row.time - rows[i].time);
  const usual = Math.max(median(pauses) ?? 0, bucket, 1);
  return rows.flatMap((row, i) => (i > 0 && row.time - rows[i - 1].time > GAP * usual ? [{ time: row.time - usual }, row] : [row]));
}

// unitOf is what values are divided by, since uPlot finds no ticks for vast or tiny ones.
export function unitOf(rows) {
  const largest = Math.max(0, ...rows.flatMap((row) => [row.value, row.min, row.max]).filter(drawable).map(Math.abs));
  return largest >= 1e12 || (largest < 1e-6 && largest > 1e-300) ? 10 ** Math.floor(Math.log10(largest)) : 1;
}

// axesOf gives those of a window of time, and of values that have been divided by a unit.
export function axesOf(element, window, unit) {
  const color = (name) => getComputedStyle(element).getPropertyValue(name);
  const axis = { font: FONT, stroke: color("--muted"), grid: { stroke: color("--grid"), width: 1 }, ticks: { show: false } };
  let ticks = [];
  const tickTimes = (u) => (ticks = window.clock.ticks(window, u.width / TICK_WIDTH)).map((tick) => tick.time);
  return [
    { ...axis, size: 42, splits: tickTimes, values: () => ticks.map((tick) => tick.label) },
    { ...axis, space: 44, values: (_, levels) => levels.map((level) => rounded(level * unit)), size: (_, labels) => 20 + 7 * Math.max(3, ...(labels ?? []).map((l) => l.length)) },
  ];
}

// shade marks the spans that lack meters, the darker the more. None is too short to be seen.
function shade({ ctx, bbox, valToPos }, spans, color) {
  ctx.save();
  ctx.fillStyle = color;
  for (const [tenths, alike] of Map.groupBy(spans, (span) => Math.ceil(10 - (10 * span.reporting) / span.expected))) {
    ctx.globalAlpha = 0.07 + 0.025 * tenths;
    ctx.beginPath();
    for (const { from, to } of alike) {
      const left = valToPos(from, "x", true);
      ctx.rect(left, bbox.top, Math.max(valToPos(to, "x", true) - left, 2 * devicePixelRatio), bbox.height);
    }
    ctx.fill();
  }
  ctx.restore();
}

// drawBars gives each row a bar over the time that it covers. One that may lack some of that is pale.
function drawBars({ ctx, valToPos }, rows, values, window, color) {
  ctx.save();
  rows.forEach((row, i) => {
    if (values[i] === null) return;
    const left = valToPos(Math.max(row.time, window.from), "x", true), width = valToPos(Math.min(row.end, window.to), "x", true) - left;
    const base = valToPos(0, "y", true);
    ctx.fillStyle = color(row.estimated > 0 ? "--warn-mark" : "--accent");
    ctx.globalAlpha = row.cut || row.gaps ? 0.3 : 0.85;
    ctx.fillRect(left + 0.1 * width, base, Math.max(0.8 * width, 1), valToPos(values[i], "y", true) - base);
  });
  ctx.restore();
}

const withZero = (_, low, high) => uPlot.rangeNum(Math.min(low, 0), Math.max(high, 0), 0.1, true);

export class Chart {
  #element;
  #select;
  #plot = null;
  #shown = null;
  #underMouse = false;
  #tooltip = html("div", { class: "tooltip", role: "status", hidden: "" });

  // select is called with the ends of a dragged window.
  constructor(element, select) {
    this.#element = element;
    this.#select = select;
    new ResizeObserver(() => element.clientWidth > 0 && this.#plot?.setSize(this.#size())).observe(element);
    element.addEventListener("pointermove", (event) => (this.#underMouse = event.pointerType === "mouse"));
    element.addEventListener("pointerleave", () => (this.#underMouse = false));
    addEventListener("themechange", () => this.#shown && this.show(...this.#shown));
  }

  #size() {
    return { width: this.#element.clientWidth, height: this.#element.clientHeight };
  }

  // pointedTime is the time under the cursor, if it is on the chart.
  get pointedTime() {
    const left = this.#plot?.cursor.left;
    return left >= 0 ? this.#plot.posToVal(left, "x") : undefined;
  }

  // inUse is false once the mouse and the keyboard have left, though a tap or a key leaves the cursor where it was.
  get inUse() {
    return this.pointedTime !== undefined && (this.#underMouse || this.#element.matches(":focus-visible"));
  }

  // step moves the cursor to the next row, or the one before.
  step(direction) {
    if (!this.#plot) return;
    const [times, values] = this.#plot.data;
    let i = (this.#plot.cursor.idx ?? (direction > 0 ? -1 : times.length)) + direction;
    while (values[i] === null) i += direction;
    if (i in times) this.#plot.setCursor({ left: Math.max(this.#plot.valToPos(times[i], "x"), 0), top: 0 });
  }

  clear() {
    this.#plot?.destroy();
    this.#plot = this.#shown = null;
  }

  show(series, window) {
    this.clear();
    this.#shown = [series, window];
    const rows = withGaps({ ...series, rows: series.rows.filter((row) => row.drawn !== false) });
    const unit = unitOf(rows), column = (name) => rows.map((row) => (drawable(row[name]) ? row[name] / unit : null));
    // A bucket is drawn at its middle, or as near as the window allows.
    const inside = (time) => Math.min(Math.max(time, window.from), window.to);
    const times = rows.map((row) => (row.end ? (inside(row.time) + inside(row.end)) / 2 : inside(row.time + (series.bucket ?? 0) / 2)));
    // Bars differ in width, so the nearest middle may be a neighbour's.
    const pointed = (u, nearest) => {
      const at = u.posToVal(u.cursor.left, "x"), bar = nearest == null ? -1 : rows.findIndex((row) => row.time <= at && at < row.end);
      return bar < 0 ? nearest : bar;
    };
    const values = column("value");
    const color = (name) => getComputedStyle(this.#element).getPropertyValue(name);
    const edge = { width: 0, points: { show: false } };
    const alone = values.flatMap((value, i) => (value !== null && values[i - 1] == null && values[i + 1] == null ? [i] : []));

    this.#plot = new uPlot({
      ...this.#size(),
      padding: [8, 24, 0, 0],
      legend: { show: false },
      scales: { x: { time: false, range: [window.from, window.to] }, ...(series.bars && { y: { range: withZero } }) },
      axes: axesOf(this.#element, window, unit),
      series: [
        {},
        series.bars ? edge : { stroke: color("--accent"), width: 1.5, points: { size: 6, space: 9, fill: color("--accent"), filter: (_, __, all) => (all ? null : alone) } },
        edge,
        edge,
        { width: 0, points: { show: true, size: 6, width: 0, fill: color("--warn-mark") } },
      ],
      bands: [{ series: [2, 3], fill: color("--band") }],
      cursor: {
        y: false,
        dataIdx: (u, _, nearest) => pointed(u, nearest),
        drag: { x: true, y: false, setScale: false, dist: 4 },
        bind: { dblclick: () => null },
        points: { size: (_, i) => (i === 1 ? 9 : 0), fill: color("--accent") },
      },
      hooks: {
        drawAxes: [(u) => shade(u, series.short ?? [], color("--warn-mark")), (u) => series.bars && drawBars(u, rows, values, window, color)],
        setSelect: [(u) => u.select.width > 0 && this.#select(u.posToVal(u.select.left, "x"), u.posToVal(u.select.left + u.select.width, "x"))],
        setCursor: [(u) => this.#describe(u, rows[pointed(u, u.cursor.idx)], series.headings, window.clock)],
      },
    }, [times, values, column("max"), column("min"), values.map((value, i) => (rows[i].estimated > 0 ? value : null))], this.#element);
    this.#tooltip.hidden = true;
    this.#plot.over.append(this.#tooltip);
  }

  #describe(u, row, headings, clock) {
    const tip = this.#tooltip;
    tip.hidden = !row?.cells;
    if (tip.hidden) return;
    fill(tip, html("b", {}, clock.text(row.time)), headings.map((heading, i) => html("p", {}, `${heading} `, html("b", {}, row.cells[i]))));
    const fits = u.cursor.left + tip.offsetWidth + 14 < u.over.clientWidth;
    tip.style.left = `${fits ? u.cursor.left + 14 : u.cursor.left - tip.offsetWidth - 14}px`;
  }
}
