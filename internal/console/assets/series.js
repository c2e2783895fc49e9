// Fetches one channel of a meter or a feeder at the resolution that suits a window.
//
// A series has rows of {time, value, min, max, cells}, where cells are the
// words for the tooltip and the table, under the series' headings.

import { get, literal, read } from "./api.js";
import { idText, rounded, whole } from "./format.js";
import { ALL_TIME, bounds, bucketFor, lengthOf, lengthText } from "./window.js";

const MAX_BUCKETS = 750;
const MAX_POINTS = 1500;
// A feeder's total counts only the meters that report in a bucket, so buckets must not be too short.
const LEAST_BUCKET = { meter: "1s", feeder: "10s" };
const FULL_ENOUGH = 0.8;

export const selection = ({ kind, id }, channel, window) => ({ [kind]: literal(id), channel, ...bounds(window) });

// Summaries come first even when zoomed in: their counts tell whether the raw
// points are few enough, whatever the meter's pace.
export async function fetchSeries({ subject, channel, window, zone, measure, meters }, signal) {
  const chosen = selection(subject, channel, window);
  const every = bucketFor(window, MAX_BUCKETS, LEAST_BUCKET[subject.kind]);
  const summary = { ...chosen, every, tz: zone, total: subject.kind === "feeder" ? true : null };
  const { summaries, missing = [] } = await read("/v1/summary", summary, signal);
  const shared = { summary, missing, bucket: lengthOf(every) };
  if (subject.kind === "feeder") return { ...shared, ...feederSeries(summaries, lengthText(every), measure, meters) };

  const count = sum(summaries, (s) => s.count);
  if (count > MAX_POINTS || count === 0 || missing.length > 0) return { ...shared, ...meterSeries(summaries, lengthText(every), count) };
  const raw = await read("/v1/points", chosen, signal);
  return { summary, missing: raw.missing ?? [], ...pointSeries(raw.points) };
}

// findReadings returns the window of a channel's last 90 days of readings, or null if it has none.
// It takes no partial answer, which could put the readings in the wrong place.
export async function findReadings({ subject, channel }, signal) {
  const edge = async (window, which) => {
    for (const every of ["30d", "1h", "10s"]) {
      const question = { ...selection(subject, channel, window), every, total: true, format: "json" };
      const bucket = (await get("/v1/summary", question, signal)).summaries.at(which);
      if (!bucket) return null;
      const start = Date.parse(bucket.time);
      window = { from: Math.max(start, window.from), to: Math.min(start + lengthOf(every), window.to) };
    }
    return window;
  };
  const last = await edge(ALL_TIME, -1);
  const first = last && (await edge({ from: Math.max(last.to - lengthOf("90d"), ALL_TIME.from), to: last.to }, 0));
  return first && { from: first.from, to: last.to };
}

const sum = (rows, part) => rows.reduce((total, row) => total + Number(part(row)), 0);

// JSON has no infinities, so they come as text.
const numberOf = (value) => ({ "+Inf": Infinity, Inf: Infinity, "-Inf": -Infinity })[value] ?? Number(value);

const least = (rows, part) => Math.min(...rows.map((row) => numberOf(part(row))));
const most = (rows, part) => Math.max(...rows.map((row) => numberOf(part(row))));

const meterFigures = (latest, min, mean, max, count) =>
  [["Latest", String(latest)], ["Minimum", rounded(min)], ["Mean", rounded(mean)], ["Maximum", rounded(max)], ["Readings", whole(count)]];

function pointSeries(points) {
  const value = (p) => p.value;
  return {
    legend: [["point", "single readings"]],
    headings: ["Value", "Feeder"],
    rows: points.map((p) => ({ time: Date.parse(p.time), value: p.value, cells: [String(p.value), idText(p.feeder)] })),
    figures: meterFigures(points.at(-1)?.value, least(points, value), sum(points, value) / points.length, most(points, value), points.length),
  };
}

function meterSeries(summaries, each, count) {
  return {
    legend: [["line", `${each} mean`], ["band", "minimum to maximum"]],
    headings: ["Mean", "Minimum", "Maximum", "Readings"],
    rows: summaries.map((s) => ({
      time: Date.parse(s.time), value: s.mean, min: s.min, max: s.max,
      cells: [rounded(s.mean), String(s.min), String(s.max), whole(s.count)],
    })),
    figures: meterFigures(summaries.at(-1)?.last, least(summaries, (s) => s.min), sum(summaries, (s) => s.sum) / count, most(summaries, (s) => s.max), count),
  };
}

// meters is how many are known to have the channel.
function feederSeries(totals, each, measure, meters) {
  const spread = measure === "spread";
  const value = (s) => (spread ? s.mean : s.sum);
  const fewest = least(totals, (s) => s.count), fullest = most(totals, (s) => s.count);
  const noun = spread ? "average" : "total";
  // The buckets at the ends may be cut by the window, so they are expected to be thin.
  const thinnest = least(totals.slice(1, -1), (s) => s.count), expected = Math.max(fullest, meters);
  return {
    caution: thinnest < FULL_ENOUGH * expected &&
      `As few as ${whole(thinnest)} of ${whole(expected)} meters reported in a ${each} step, and the ${noun} counts only those. If they report less often than that, zoom out.`,
    legend: spread
      ? [["line", `average of the meters' ${each} means`], ["band", "lowest to highest meter"]]
      : [["line", `sum of the meters' ${each} means`]],
    headings: ["Total", "Average meter", "Lowest meter", "Highest meter", "Meters reporting"],
    rows: totals.map((s) => ({
      time: Date.parse(s.time), value: value(s), ...(spread && { min: s.min, max: s.max }),
      cells: [...[s.sum, s.mean, s.min, s.max].map(rounded), whole(s.count)],
    })),
    figures: [
      [`Latest ${noun}`, rounded(totals.map(value).at(-1))],
      [`Lowest ${noun}`, rounded(least(totals, value))],
      [spread ? "Overall average" : "Mean total", rounded(sum(totals, value) / totals.length)],
      [`Highest ${noun}`, rounded(most(totals, value))],
      ["Meters reporting", fewest === fullest ? whole(fewest) : `${whole(fewest)} to ${whole(fullest)}`],
    ],
  };
}
