// Plots one column of a statement's answer: as lines over time if the rows have times, and otherwise as a bar for each row.

import { axesOf, drawable, unitOf } from "./chart.js";
import { byId, choices, fill, html, svg } from "./dom.js";
import { counted, rounded, UTC, whole } from "./format.js";
import { axisOf, figureOf, labeller, numbersOf, timeOf } from "./roles.js";
import { SECOND } from "./window.js";

const MAX_LINES = 8, MAX_BARS = 40, HEIGHT = 320;
// A line breaks at a pause of this many times its usual one, so at a single missing bucket too.
const GAP = 1.5;

const element = byId("sql-plot");
let lines = null, redraw = null;

new ResizeObserver(() => element.clientWidth > 0 && lines?.setSize({ width: element.clientWidth, height: HEIGHT })).observe(element);
addEventListener("themechange", () => redraw?.());

export function clearPlot() {
  lines?.destroy();
  lines = redraw = null;
  for (const id of ["sql-plot", "sql-plotted", "sql-columns"]) fill(byId(id));
  caution();
}

function caution(...sentences) {
  const said = sentences.filter(Boolean);
  fill(byId("sql-undrawn"), said.join(" "));
  byId("sql-undrawn").hidden = said.length === 0;
}

// showPlot takes the name of the column to plot, if one has been chosen. choose is called with another's.
export function showPlot(answer, chosen, choose) {
  clearPlot();
  const { names, rows } = answer, numbers = numbersOf(answer), axis = axisOf(answer);
  if (numbers.length === 0) return;
  const column = numbers.find((i) => names[i] === chosen) ?? figureOf(answer, numbers), name = names[column];
  const unknown = chosen !== undefined && chosen !== name && `The link asks for a plot of ${chosen}, which is no column of numbers here.`;
  redraw = () => showPlot(answer, chosen, choose);
  if (numbers.length > 1) choices(byId("sql-columns"), numbers.map((i) => [names[i], names[i]]), name, choose);

  const pointsBy = (labelOf) => rows.map((row) => ({ label: labelOf(row), time: timeOf(row[axis]), value: row[column]?.number, text: row[column]?.text ?? "NULL" }));
  const placed = axis === undefined ? [] : pointsBy(labeller(answer, column, axis)).filter(({ time }) => time !== undefined);
  const series = [...Map.groupBy(placed, ({ label }) => label).values()].map((own) => own.sort((a, b) => a.time - b.time));
  const first = (most, count, noun) => count > most && `: the first ${whole(most)} of ${counted(count, noun)}`;
  if (series.every((own) => own[0].time === own.at(-1).time)) {
    drawBars(pointsBy(labeller(answer, column)).slice(0, MAX_BARS));
    fill(byId("sql-plotted"), name, first(MAX_BARS, rows.length, "bar"));
    caution(unknown);
  } else if (series.some((own) => own.some((p, i) => p.time === own[i - 1]?.time))) {
    caution(unknown, `This cannot be plotted, since several rows have the same ${names[axis]} and no column says which line each is of. Select one that does, such as meter.`);
  } else {
    const drawn = series.slice(0, MAX_LINES).map(withBreaks), odd = placed.filter(({ value }) => !drawable(value)).length;
    const lacking = (count, why) => count > 0 && `The plot leaves out ${whole(count)} of ${counted(rows.length, "row")}, whose ${why}.`;
    drawLines(drawn, name);
    fill(byId("sql-plotted"), `${name} by ${names[axis]}`, first(MAX_LINES, series.length, "line"));
    caution(unknown, lacking(rows.length - placed.length, `${names[axis]} is open or NULL`), lacking(odd, `${name} is NULL, NaN, infinite or too large`),
      drawn.some((own, i) => own.length > series[i].length) && "A line breaks where it has no rows for longer than usual.");
  }
}

// withBreaks puts a point with no value into each long pause of a line.
function withBreaks(own) {
  const pauses = own.slice(1).map((p, i) => p.time - own[i].time), usual = pauses.toSorted((a, b) => a - b)[(pauses.length - 1) >> 2];
  return own.flatMap((p, i) => (pauses[i] > GAP * usual ? [p, { label: p.label, time: p.time + usual }] : [p]));
}

// spreadBreaks takes a line's values. It breaks at null, and goes on past undefined, which stands for another line's point.
// But uPlot would break it only as far as the nearest of those.
function spreadBreaks(values) {
  for (let i = 1; i < values.length; i++) if (values[i] === undefined && values[i - 1] === null) values[i] = null;
  for (let i = values.length - 2; i >= 0; i--) if (values[i] === undefined && values[i + 1] === null) values[i] = null;
  return values;
}

function drawLines(series, name) {
  const points = series.flat().sort((a, b) => a.time - b.time), unit = unitOf(points), places = new Map(points.map((p, at) => [p, at]));
  const from = points[0].time, window = { from, to: Math.max(points.at(-1).time, from + SECOND), clock: UTC };
  const valuesOf = ([{ label }]) => spreadBreaks(points.map((p) => (p.label !== label ? undefined : drawable(p.value) ? p.value / unit : null)));
  // A point between two breaks has no line to show it.
  const dotsOf = (own) => own.filter((p, i) => drawable(p.value) && (own.length < 100 || (!drawable(own[i - 1]?.value) && !drawable(own[i + 1]?.value)))).map((p) => places.get(p));
  const lineOf = (own, i) => {
    const stroke = `oklch(0.62 0.14 ${210 + 137.5 * i})`;
    return {
      label: own[0].label || name, stroke, width: 1.5, points: { show: false, filter: dotsOf(own), size: 5, fill: stroke },
      value: (_, value, __, at) => (value == null ? "" : points[at].text),
    };
  };
  // Lines may share a time, and the legend gives each one's value there.
  const dataIdx = (_, line, nearest) => {
    let at = nearest;
    while (at > 0 && points[at - 1].time === points[nearest].time) at--;
    for (; at != null && points[at]?.time === points[nearest].time; at++) if (points[at].label === series[line - 1]?.[0].label) return at;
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
