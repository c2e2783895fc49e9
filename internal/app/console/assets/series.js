// Fetches one channel of a meter or a feeder at the resolution that suits a window.
//
// A series has rows of {time, value, min, max, cells}, where cells are the
// words for the tooltip and the table, under the series' headings.

import { get, literal, read } from "./api.js";
import { drawable } from "./chart.js";
import { idText, rounded, whole } from "./format.js";
import { idsOf } from "./related.js";
import { judgeSteps, widened } from "./steps.js";
import { ALL_TIME, bounds, bucketFor, DAY, lengthOf, lengthText, median } from "./window.js";

const MAX_BUCKETS = 750;
const MAX_POINTS = 1500;
// Up to this many readings are fetched, to draw a bucket that has NaN among its values.
const MAX_SIFTED = 200_000;
const FULL_ENOUGH = 0.8;
const PACE_SAMPLE = 3;

export const selection = (subject, channel, window) => ({ ...idsOf(subject), channel: `"${channel}"`, ...bounds(window) });

// Summaries come first even when zoomed in: their counts tell whether the raw
// points are few enough, whatever the meter's pace.
export async function fetchSeries(question, signal) {
  const { subject, channel, window } = question;
  const chosen = selection(subject, channel, window);
  const every = bucketFor(window, MAX_BUCKETS);
  const summary = { ...chosen, every, tz: window.clock.zone };
  if (subject.kind === "feeder") return fetchFeederSeries(question, summary, signal);

  const { summaries, missing = [] } = await read("/v1/summary", summary, signal);
  const count = sum(summaries, (s) => s.count);
  // The figures are always the node's, so that no zoom changes what they mean.
  const figures = meterFigures(summaries, count);
  const few = count <= MAX_POINTS, spoilt = count <= MAX_SIFTED && summaries.some((s) => !drawable(s.mean));
  const bucketed = (buckets) => ({ bucket: lengthOf(every), ...meterSeries(buckets, lengthText(every)) });
  if (count === 0 || missing.length > 0 || !(few || spoilt)) return { summary, missing, figures, ...bucketed(summaries) };
  const raw = await read("/v1/points", chosen, signal);
  return { summary, missing: raw.missing ?? [], figures, ...(few ? pointSeries(raw.points) : bucketed(sifted(summaries, raw.points))) };
}

// sifted describes each bucket by those of its points that can be drawn, and counts the others.
function sifted(summaries, points) {
  let next = 0;
  return summaries.map((s, i) => {
    const end = i + 1 < summaries.length ? Date.parse(summaries[i + 1].time) : Infinity, first = next;
    while (next < points.length && Date.parse(points[next].time) < end) next++;
    if (drawable(s.mean)) return s;
    const sound = points.slice(first, next).filter((p) => drawable(p.value)), value = (p) => p.value;
    const undrawn = next - first - sound.length;
    return sound.length === 0 ? { ...s, undrawn } : { ...s, undrawn, mean: sum(sound, value) / sound.length, min: least(sound, value), max: most(sound, value) };
  });
}

// fetchLatest gives each of the subject's series' last reading before a time.
export const fetchLatest = ({ subject, channel }, to, signal) => read("/v1/points", { ...selection(subject, channel, { exact: { to } }), latest: true }, signal);

async function fetchFeederSeries(question, perMeter, signal) {
  const { window } = question, bucket = lengthOf(perMeter.every), summary = { ...perMeter, total: true };
  const latest = await fetchLatest(question, bounds(window).to, signal), meters = latest.points.map((p) => p.meter);
  const lastTime = most(latest.points, (p) => Date.parse(p.time));
  // A meter that is dark throughout the window tells nothing of the pace.
  const heard = latest.points.filter((p) => Date.parse(p.time) >= window.from), pool = heard.length > 0 ? heard : latest.points;
  const sample = pool.filter((_, i) => i % Math.ceil(pool.length / PACE_SAMPLE) === 0);
  const pace = Math.max(await fetchPace(perMeter, sample, signal), bucket);
  const { summaries, missing } = await read("/v1/summary", { ...summary, ...bounds(widened(window, bucket, pace)) }, signal);
  const runs = judgeSteps(summaries.map((s) => ({ ...s, time: Date.parse(s.time) })), window, bucket, pace);
  const earlier = runs[0]?.[0].time > window.from + bucket ? await fetchLatest(question, bounds(window).from, signal) : { points: [] };
  const known = { meters, lastTime, beginsDark: earlier.points.length > 0 };
  return {
    summary, missing: missing ?? latest.missing ?? earlier.missing ?? [], bucket, onlyUndrawable: runs.length === 0 && heard.length > 0,
    ...feederSeries(runs, { ...question, ...known }, lengthText(perMeter.every), bucket + pace),
  };
}

// fetchPace gives the usual time from one of a meter's buckets to its next, or 0. sample has some meters' last readings.
// Where the window holds no two readings of any, it goes by the ones before.
async function fetchPace(perMeter, sample, signal) {
  if (sample.length === 0) return 0;
  const { summaries } = await read("/v1/summary", { ...perMeter, meter: sample.map((p) => literal(p.meter)).join(",") }, signal);
  const pauses = summaries.slice(1).flatMap((s, i) => (s.meter === summaries[i].meter ? [Date.parse(s.time) - Date.parse(summaries[i].time)] : []));
  if (pauses.length > 0) return median(pauses);
  const earlier = await Promise.all(sample.map((last) => fetchPausesBefore(last, perMeter, signal)));
  return Math.min(median(earlier.flat()) ?? 0, DAY);
}

async function fetchPausesBefore({ meter, time }, { feeder, channel }, signal) {
  const pauses = [];
  while (pauses.length < PACE_SAMPLE) {
    const [before] = (await read("/v1/points", { feeder, meter: literal(meter), channel, to: time, latest: true }, signal)).points;
    if (!before) break;
    pauses.push(Date.parse(time) - Date.parse(before.time));
    time = before.time;
  }
  return pauses;
}

// findEdge returns the ten seconds that hold a window's first reading (0) or its last (-1), or null if it has none.
// It takes no partial answer, which could put the readings in the wrong place.
export async function findEdge({ subject, channel }, window, which, signal) {
  for (const every of ["30d", "1h", "10s"]) {
    const question = { ...selection(subject, channel, window), every, total: subject.kind === "feeder", format: "json" };
    const bucket = (await get("/v1/summary", question, signal)).summaries.at(which);
    if (!bucket) return null;
    const start = Date.parse(bucket.time);
    window = { from: Math.max(start, window.from), to: Math.min(start + lengthOf(every), window.to) };
  }
  return window;
}

// findReadings returns the window of a channel's last 90 days of readings, or null if it has none.
// A stray reading from the future must not draw it away from the rest.
export async function findReadings(question, signal) {
  const last = (await findEdge(question, { ...ALL_TIME, to: question.window.now }, -1, signal)) ?? (await findEdge(question, ALL_TIME, -1, signal));
  const first = last && (await findEdge(question, { from: Math.max(last.to - lengthOf("90d"), ALL_TIME.from), to: last.to }, 0, signal));
  return first && { from: first.from, to: last.to };
}

const sum = (rows, part) => rows.reduce((total, row) => total + Number(part(row)), 0);

// JSON has no infinities, so they come as text.
const numberOf = (value) => ({ "+Inf": Infinity, Inf: Infinity, "-Inf": -Infinity })[value] ?? Number(value);

const least = (rows, part) => rows.reduce((low, row) => Math.min(low, numberOf(part(row))), Infinity);
const most = (rows, part) => rows.reduce((high, row) => Math.max(high, numberOf(part(row))), -Infinity);

// valueText leaves out the bits of a NaN.
const valueText = (value) => String(value).replace(/^NaN.*/, "NaN");

const meterFigures = (summaries, count) => [
  ["Latest", valueText(summaries.at(-1)?.last)], ["Minimum", rounded(least(summaries, (s) => s.min))], ["Mean", rounded(sum(summaries, (s) => s.sum) / count)],
  ["Maximum", rounded(most(summaries, (s) => s.max))], ["Readings", whole(count)],
];

function pointSeries(points) {
  const doubled = points.some((p, i) => p.time === points[i - 1]?.time);
  return {
    cautions: doubled ? ["Some times have readings under several feeders. All are drawn, and the figures take the first feeder's."] : [],
    legend: [["point", "single readings"]],
    headings: ["Value", "Feeder"],
    rows: points.map((p) => ({ time: Date.parse(p.time), value: p.value, undrawn: Number(!drawable(p.value)), cells: [valueText(p.value), idText(p.feeder)] })),
  };
}

function meterSeries(summaries, each) {
  return {
    legend: [["line", `${each} mean`], ["band", "minimum to maximum"]],
    headings: ["Mean", "Minimum", "Maximum", "Readings"],
    rows: summaries.map((s) => ({
      time: Date.parse(s.time), value: s.mean, min: s.min, max: s.max, undrawn: s.undrawn,
      cells: [valueText(rounded(s.mean)), valueText(s.min), valueText(s.max), whole(s.count) + (s.undrawn ? `, of which ${whole(s.undrawn)} cannot be drawn` : "")],
    })),
  };
}

// A feeder is dark if it has had no step for longer than slack.
function feederSeries(runs, { window, measure, meters, lastTime, beginsDark }, each, slack) {
  const spread = measure === "spread", steps = runs.flat();
  const value = (s) => (spread ? s.mean : s.sum);
  const noun = spread ? "average" : "total";
  const finished = steps.filter((s) => s.finished), rough = finished.length === 0, counted = rough ? steps : finished;
  const fewest = runs.length > 1 || beginsDark ? 0 : least(counted, (s) => s.count), fullest = most(counted, (s) => s.count), expected = Math.max(fullest, meters.length);
  const figures = [
    [`Latest ${noun}`, rounded(counted.map(value).at(-1))],
    [`Lowest ${noun}`, rounded(least(counted, value))],
    [spread ? "Overall average" : "Mean total", rounded(sum(counted, value) / counted.length)],
    [`Highest ${noun}`, rounded(most(counted, value))],
    ["Meters reporting", fewest === fullest ? whole(fewest) : `${whole(fewest)} to ${whole(fullest)}`],
  ];
  return {
    cautions: [
      rough && `The readings fill no ${each} step, so these figures may be too low. Zoom in, or wait for more.`,
      !rough && fewest < FULL_ENOUGH * expected && `At times ${whole(fewest)} of ${whole(expected)} meters were reporting, and the figures count only those that were.`,
      lastTime + 2 * slack < Math.min(window.to, window.now) && `The readings stop at about ${window.clock.text(lastTime)}.`,
    ].filter(Boolean),
    legend: spread
      ? [["line", `average of the meters' ${each} means`], ["band", "lowest to highest meter"]]
      : [["line", `${each} mean of the meters' total`]],
    headings: [...(spread ? [] : ["Total"]), "Average meter", "Lowest meter", "Highest meter", "Meters reporting"],
    rows: steps.map((s) => ({
      time: s.time, drawn: s.drawn, value: value(s), ...(spread && { min: s.min, max: s.max }),
      cells: [...[...(spread ? [] : [s.sum]), s.mean, s.min, s.max].map(rounded), whole(s.count) + (s.finished ? "" : ", unfinished step")],
    })),
    figures: rough ? figures.map(([label, text]) => [`${label} (unfinished)`, text]) : figures,
  };
}
