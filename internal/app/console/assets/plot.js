// Plots one column of a statement's answer: as lines over time if the rows have times, and otherwise as a bar for each row.

import { axesOf, drawable, unitOf } from "./chart.js";
import { byId, choices, fill, html, svg } from "./dom.js";
import { counted, rounded, UTC, whole } from "./format.js";
import { SECOND } from "./window.js";

const MAX_LINES = 8, MAX_BARS = 40, HEIGHT = 320;
const NOT_FINITE = /^(NaN|[-+]?Inf)/;

const element = byId("sql-plot");
let lines = null, redraw = null;

new ResizeObserver(() => element.clientWidth > 0 && lines?.setSize({ width: element.clientWidth, height: HEIGHT })).observe(element);
addEventListener("themechange", () => redraw?.());

export function clearPlot() {
  lines?.destroy();
  lines = redraw = null;
  for (const id of ["sql-plot", "sql-plotted", "sql-columns"]) fill(byId(id));
}

// columnsOf returns those that have some value of a kind, and none of another but such as are allowed.
const columnsOf = ({ names, rows }, kind, allowed) => [...names.keys()].filter((i) =>
  rows.some((row) => row[i]?.[kind] !== undefined) && rows.every((row) => !row[i] || row[i][kind] !== undefined || allowed.test(row[i].text)));

export function showPlot(answer, chosen) {
  clearPlot();
  const { names, rows } = answer, numbers = columnsOf(answer, "number", NOT_FINITE), times = columnsOf(answer, "time", /^-?infinity$/);
  if (numbers.length === 0) return;
  const column = chosen ?? numbers.find((i) => names[i] === "value" || names[i] === "sum") ?? numbers.at(-1);
  redraw = () => showPlot(answer, column);
  if (numbers.length > 1) choices(byId("sql-columns"), numbers.map((i) => [i, names[i]]), column, (i) => showPlot(answer, i));

  const others = [...names.keys()].filter((i) => i !== column), texts = others.filter((i) => !numbers.includes(i) && !times.includes(i));
  const pointsBy = (labels) => rows.map((row) => ({
    label: labels.map((i) => row[i]?.text ?? "NULL").join(" · "), time: row[times[0]]?.time, value: row[column]?.number, text: row[column]?.text ?? "NULL",
  }));
  const series = [...Map.groupBy(pointsBy(texts).filter(({ time }) => time !== undefined), ({ label }) => label).values()];
  const [noun, count, most] = series.some((points) => points.length > 1) ? ["line", series.length, MAX_LINES] : ["bar", rows.length, MAX_BARS];
  if (noun === "line") drawLines(series.slice(0, most), names[column]);
  else drawBars(pointsBy(texts.length > 0 ? texts : others.slice(0, 1)).slice(0, most));
  fill(byId("sql-plotted"), names[column], noun === "line" && ` by ${names[times[0]]}`, count > most && `: the first ${whole(most)} of ${counted(count, noun)}`);
}

function drawLines(series, name) {
  const points = series.flat().sort((a, b) => a.time - b.time), unit = unitOf(points);
  const from = points[0].time, window = { from, to: Math.max(points.at(-1).time, from + SECOND), clock: UTC };
  // A line breaks at null, and goes on past undefined, which stands for another line's point.
  const valuesOf = ([{ label }]) => points.map((p) => (p.label !== label ? undefined : drawable(p.value) ? p.value / unit : null));
  const lineOf = (own, i) => {
    const stroke = `oklch(0.62 0.14 ${210 + 137.5 * i})`;
    return {
      label: own[0].label || name, stroke, width: 1.5, points: { show: own.length < 100, size: 5, fill: stroke },
      value: (_, value, __, at) => (value == null ? "" : points[at].text),
    };
  };
  // Lines may share a time, and the legend gives each one's value there.
  const dataIdx = (u, line, nearest) => {
    let at = nearest;
    while (at > 0 && points[at - 1].time === points[nearest].time) at--;
    for (; at != null && points[at]?.time === points[nearest].time; at++) if (u.data[line][at] !== undefined) return at;
    return nearest;
  };
  lines = new uPlot({
    width: element.clientWidth, height: HEIGHT, padding: [8, 24, 0, 0],
    scales: { x: { time: false, range: [window.from, window.to] } },
    axes: axesOf(element, window, unit),
    series: [{ label: "Time", value: (_, time) => (time == null ? "" : UTC.text(time)) }, ...series.map(lineOf)],
    cursor: { y: false, dataIdx, drag: { x: false } },
  }, [points.map(({ time }) => time), ...series.map(valuesOf)], element);
}

function drawBars(points) {
  const values = points.map(({ value }) => value).filter(drawable), low = Math.min(0, ...values), span = Math.max(0, ...values) - low || 1;
  const share = (length) => `${100 * (length / span)}%`;
  fill(element, html("div", { class: "bars" }, points.map(({ label, value, text }) => [
    html("span", {}, label),
    svg("svg", { height: 14, "aria-hidden": true }, drawable(value) && svg("rect", { x: share(Math.min(value, 0) - low), width: share(Math.abs(value)), height: 14, rx: 2 })),
    html("b", {}, drawable(value) ? rounded(value) : text)])));
}
