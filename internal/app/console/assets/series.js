// Fetches one channel of a meter or a feeder at the resolution that suits a window.
//
// A series has rows of {time, value, min, max, estimated, cells}, where cells are the
// words for the tooltip and the table, under the series' headings. Its figures are
// [label, text, mark], and short has the spans in which meters were not reporting. whyEmpty explains readings that give no row.

import { get, literal, read, Refusal } from "./api.js";
import { drawable } from "./chart.js";
import { html } from "./dom.js";
import { counted, idText, rounded, whole } from "./format.js";
import { current, link } from "./location.js";
import { darkOnTheWay, fetchIDs, findMixed, findReturned, followMeters, readMeters, staysOf } from "./moves.js";
import { DARK_AFTER, fetchPace, fetchPaceBefore, sampleOf } from "./pace.js";
import { idsOf } from "./related.js";
import { findSeldom } from "./seldom.js";
import { countedTogether, fetchSpans, shortfalls } from "./shortfall.js";
import { judgeSteps, widened } from "./steps.js";
import { ALL_TIME, bounds, bucketFor, lengthOf, lengthText, MINUTE, SECOND } from "./window.js";

const MAX_BUCKETS = 750;
// Around an outage, a feeder's extremes come from up to this many finer steps.
const MAX_FINE_STEPS = 5000;
const MAX_POINTS = 1500;
// Up to this many readings are fetched, to draw a bucket that has NaN among its values.
const MAX_SIFTED = 200_000;
// A longer reading is rounded among the figures. The table has it in full.
const FIGURE_LETTERS = 12;
// No reading counts in a total for as long as this.
const HOLD_IN_PACES = 4;

export const selection = (subject, channel, window) => ({ ...idsOf(subject), channel: `"${channel}"`, ...bounds(window) });

export const summaryOf = ({ subject, channel, window }) => ({ ...selection(subject, channel, window), every: bucketFor(window, MAX_BUCKETS), tz: window.clock.zone });

// Summaries come first even when zoomed in: their counts tell whether the raw
// points are few enough, whatever the meter's pace.
export async function fetchSeries(question, signal) {
  return (question.subject.kind === "feeder" ? fetchFeederSeries : fetchMeterSeries)(question, summaryOf(question), signal);
}

async function fetchMeterSeries(question, summary, signal) {
  const { subject, channel, window } = question;
  const { summaries, missing = [] } = await read("/v1/summary", summary, signal);
  const feeders = [...new Set(summaries.map((s) => s.feeder))];
  // The rows show it too, for when the declarations cannot be read.
  const goesBack = summaries.some((s, i) => i > 0 && Date.parse(s.time) <= Date.parse(summaries[i - 1].time));
  if (feeders.length > 1 && (goesBack || (await fetchIDs(signal)) === "per-feeder")) {
    throw new Refusal(`feeder: ids are per feeder, and ${counted(feeders.length, "meter")} have this one; choose a feeder`, { feeders });
  }
  const count = sum(summaries, (s) => s.count), spoilt = summaries.some((s) => !drawable(s.mean));
  const bucketed = (buckets) => ({ bucket: lengthOf(summary.every), ...meterSeries(buckets, lengthText(summary.every)) });
  if (count === 0 || missing.length > 0) return { summary, missing, figures: meterFigures(summaries), ...bucketed(summaries) };

  const total = { ...summary, total: true }, few = count <= MAX_POINTS;
  const [raw, steps, mixed] = await Promise.all([
    few || (spoilt && count <= MAX_SIFTED) ? read("/v1/points", selection(subject, channel, window), signal) : {}, read("/v1/summary", total, signal),
    findMixed(summary, summaries, signal)]);
  const outage = await fetchOutage(question, total, steps.summaries, [], signal);
  // The figures are the node's wherever it has any, so that no zoom changes what they mean.
  const buckets = raw.points ? sifted(summaries, raw.points) : summaries, series = few ? pointSeries(raw.points) : bucketed(buckets);
  const oddValues = raw.points
    ? `${whole(sum(buckets, (s) => s.undrawn ?? 0))} of ${counted(count, "reading")} are NaN, infinite or too large to draw. The chart, minimum, mean and maximum leave them out.`
    : "Some readings are NaN or infinite, and so are the figures that include them. Zoom in to leave them out.";
  const namesakes = mixed.feeders.length > 0 && `This id has readings under several feeders side by side (${mixed.feeders.map(idText).join(", ")}), so it may be more than one meter. ` +
    "The chart and the figures mix them, and at equal times the figures take the first feeder's. Choose a feeder to see one meter.";
  return {
    ...series, summary, missing: firstMissing(raw, steps, outage, mixed), short: outage.short, figures: meterFigures(buckets, outage.stopped),
    cautions: [...outageCautions(outage, window), spoilt && oddValues, ...(namesakes ? [namesakes] : (series.cautions ?? []))].filter(Boolean),
  };
}

export const firstMissing = (...answers) => answers.find(({ missing }) => missing?.length > 0)?.missing ?? [];

// fetchOutage finds when meters were not reporting, from the steps of a total. latest has the last readings of those that may have moved away.
// Meters that are read seldom are left out of that, and lapsed has those of them that missed readings.
export async function fetchOutage(question, total, steps, latest, signal) {
  const { subject, channel, window } = question, { to } = bounds(window);
  const ofAll = await fetchOutageOf(question, total, steps, latest, (path, parameters) => read(path, parameters, signal), signal);
  if (ofAll.short.length === 0 || ofAll.missing.length > 0) return ofAll;
  const last = latest.length > 0 ? { points: latest } : await fetchLatest(question, to, signal);
  const seldom = await findSeldom(selection(subject, channel, window), last.points, window, signal), ids = new Set(seldom.meters.map(({ meter }) => meter));
  if (ids.size === 0) return { ...ofAll, missing: firstMissing(last, seldom) };

  const overdue = new Set(seldom.meters.filter((each) => each.overdue).map(({ meter }) => meter));
  const followed = await followMeters(staysOf(latest.filter(({ meter }) => overdue.has(meter))), { latest: true, channel: total.channel, to }, signal);
  const moved = new Set(followed.stays.filter((stay) => stay.moved).map(({ meter }) => meter));
  const lapsed = seldom.meters.filter(({ meter, lapse, last }) => lapse !== undefined && !(lapse === last && moved.has(meter)));
  const others = last.points.filter(({ meter }) => !ids.has(meter)), readOthers = (path, parameters) => readMeters(path, others, parameters, signal);
  if (others.length === 0) {
    const stopped = overdue.size === ids.size;
    return { short: [], gaps: [], delayed: [], lapsed, stopped, stop: stopped ? most(seldom.meters, (each) => each.last) : undefined, missing: firstMissing(last, seldom, followed) };
  }
  const own = await readOthers("/v1/summary", total), ofOthers = await fetchOutageOf(question, total, own.summaries, others, readOthers, signal);
  return { ...ofOthers, lapsed, missing: firstMissing(seldom, followed, own, ofOthers) };
}

// fetchOutageOf is of the meters that ask reads.
async function fetchOutageOf(question, total, steps, latest, ask, signal) {
  const { from, to } = bounds(question.window), lastBefore = (time) => ask("/v1/points", latestOf(question, time));
  const [covered, earlier] = await Promise.all([fetchSpans(steps, total, question.window, (finer) => ask("/v1/summary", finer)),
    question.window.from > ALL_TIME.from ? lastBefore(from) : { points: [] }]);
  const lastReadings = { latest: true, channel: total.channel, to };
  const followed = await followMeters(shortfalls(covered.spans, earlier.points.length).length > 0 ? staysOf(latest) : [], lastReadings, signal);
  const moved = followed.stays.filter((stay) => stay.moved), lately = moved.filter(({ at }) => at >= question.window.from), ids = new Set(moved.map(({ meter }) => meter));
  const pace = await fetchPaceBefore(sampleOf(latest.filter(({ meter }) => ids.has(meter))), signal);
  const lacking = (spans, before) => shortfalls(spans, before, moved.map(({ at }) => at), HOLD_IN_PACES * pace);
  let short = lacking(covered.spans, earlier.points.length), anywhere = {};
  const returned = await findReturned(short.length > 0 ? staysOf(latest).filter(({ at }) => at >= question.window.from) : [], lastReadings, signal);
  if (returned.ids.size > 0) {
    anywhere = await fetchSpansFollowing(returned.ids, moved, question, total, latest, earlier.points, signal);
    // Where the feeder itself lacks no meter, a dark one has yet to come.
    short = lacking(anywhere.spans, anywhere.before).filter((span) => short.some((own) => own.from < span.to && span.from < own.to));
  }
  const stopped = covered.spans.at(-1)?.count === 0 && covered.spans.some((span) => span.count > 0 || earlier.points.length > 0);
  const last = stopped ? await lastBefore(to) : { points: [] };
  const stop = last.points.length > 0 ? most(last.points, (p) => Date.parse(p.time)) : undefined;
  const listed = question.subject.kind === "feeder" && short.length > 0;
  return {
    silence: listed && { feeder: question.subject.id, lasting: DARK_AFTER * await fetchPaceBefore(sampleOf(latest), signal) },
    short, stopped, stop, missing: firstMissing(covered, earlier, followed, returned, anywhere, last),
    // These are not just the end of the readings.
    gaps: short.filter((span) => !(span.from >= stop)),
    delayed: await darkOnTheWay(lately, pace, lastReadings, signal),
  };
}

// fetchSpansFollowing covers a window with a feeder's meters, and counts those with some ids on whichever feeder they were, until they moved for good.
// Merely not to expect them while they are away would hide another meter's outage in the same step. So many had readings before.
async function fetchSpansFollowing(ids, moved, { window }, total, meters, earlier, signal) {
  const followed = meters.filter(({ meter }) => ids.has(meter)), others = (points) => points.filter(({ meter }) => !ids.has(meter));
  const ends = new Map(moved.map(({ meter, at }) => [meter, at + 1]));
  const fetchTotal = async (request) => {
    const from = Date.parse(request.from), to = Date.parse(request.to), endOf = ({ meter }) => Math.min(ends.get(meter) ?? to, to);
    // Those that leave within one step can share a request. On any clock, a minute lies within one longer step.
    const together = Math.min(lengthOf(request.every), MINUTE);
    const groups = [...Map.groupBy(followed.filter((p) => endOf(p) > from), (p) => Math.ceil(endOf(p) / together)).values()];
    const answers = await Promise.all([
      ...groups.map((group) => [group, { feeder: null, ...(most(group, endOf) < to && { to: new Date(most(group, endOf)).toISOString() }) }]), [others(meters), {}],
    ].filter(([group]) => group.length > 0).map(([group, own]) => readMeters("/v1/summary", group, { ...request, ...own }, signal)));
    return { summaries: countedTogether(answers.flatMap(({ summaries }) => summaries)), missing: firstMissing(...answers) };
  };
  const [steps, heard] = await Promise.all([fetchTotal(total),
    window.from > ALL_TIME.from ? readMeters("/v1/points", followed, { latest: true, channel: total.channel, to: bounds(window).from }, signal) : { points: [] }]);
  const covered = await fetchSpans(steps.summaries, total, window, fetchTotal);
  return { spans: covered.spans, before: others(earlier).length + heard.points.length, missing: firstMissing(steps, heard, covered) };
}

const worstOf = (spans) => spans.reduce((worst, span) => (span.reporting / span.expected < worst.reporting / worst.expected ? span : worst), spans[0]);

const silentListAt = (time, { feeder, lasting }) => link("outage", {
  feeder: literal(feeder), to: new Date(time).toISOString(), last: lasting > 0 ? `${Math.ceil(lasting / SECOND)}s` : null, tz: current().view.tz,
});

// A total stops counting a meter after one interval, and the list has it only after DARK_AFTER. So the list is for a little later, while they are still dark.
function darkAt(span, short, { lasting }, windowEnd) {
  const end = short.reduce((to, next) => (next.from === to && next.reporting <= span.reporting ? next.to : to), span.to);
  return Math.min(span.to + Math.ceil(lasting * (1 - 1 / DARK_AFTER)), end < windowEnd ? end : Infinity);
}

export function outageCautions({ short, gaps, delayed, lapsed = [], stop, silence }, { clock, to }) {
  const worst = worstOf(short), gap = worstOf(gaps);
  const words = (span) => `${span.expected === 1 ? "the meter was not" : `${whole(span.reporting)} of ${whole(span.expected)} meters were`} reporting, as at about ${clock.text(span.from)}.`;
  const listLink = (span) => silence && [" ", html("a", { href: silentListAt(darkAt(span, short, silence, to), silence) }, `List the silent meters of feeder ${idText(silence.feeder)}`)];
  return [
    gap && gap !== worst && [`At times ${words(gap)}`, listLink(gap)],
    worst && [`At times ${words(worst)} Such times are shaded, and the figures count only what was reported.`, listLink(worst)],
    delayed.length > 0 && `${counted(delayed.length, "meter")} fell silent, the first at about ${clock.text(delayed[0].at)}, and only later reported on another feeder.`,
    lapsed.length > 0 && `Of the meters that are read days apart, ${whole(lapsed.length)} missed readings, the first after about ${clock.text(least(lapsed, ({ lapse }) => lapse))}.`,
    stop !== undefined && `The readings stop at about ${clock.text(stop)}.`,
  ];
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

const latestOf = ({ subject, channel }, to) => ({ ...selection(subject, channel, { exact: { to } }), latest: true });

// fetchLatest gives each of the subject's series' last reading before a time.
export const fetchLatest = (question, to, signal) => read("/v1/points", latestOf(question, to), signal);

async function fetchFeederSeries(question, perMeter, signal) {
  const { window } = question, bucket = lengthOf(perMeter.every), summary = { ...perMeter, total: true };
  // A total passes over NaN, which only each meter's own summary shows.
  const [latest, byMeter] = await Promise.all([fetchLatest(question, bounds(window).to, signal), read("/v1/summary", { ...perMeter, every: "365d" }, signal)]);
  const spoilt = new Set(byMeter.summaries.filter((s) => typeof s.min !== "number" || typeof s.max !== "number").map((s) => s.meter)).size;
  // A meter that is dark throughout the window tells nothing of the pace.
  const heard = latest.points.filter((p) => Date.parse(p.time) >= window.from);
  const sample = sampleOf(heard.length > 0 ? heard : latest.points);
  const answer = await fetchSteps(summary, window, await fetchPace(perMeter, sample, signal), signal);
  const outage = await fetchOutage(question, summary, answer.summaries, latest.points, signal), steps = answer.judge(outage.stopped);
  const fine = outage.short.length > 0 ? await fetchFineSteps(summary, window, steps, sample, outage.stopped, signal) : steps;
  return {
    summary, missing: firstMissing(steps, latest, byMeter, outage, fine), bucket, short: outage.short,
    whyEmpty: steps.judged.length === 0 && heard.length > 0 && "The readings in this window are all NaN or infinite.",
    ...feederSeries(steps, fine, question, outage, [
      ...outageCautions(outage, window),
      spoilt > 0 && `Some readings of ${counted(spoilt, "meter")} are NaN or infinite, and count as missed.`]),
  };
}

// fetchSteps gives the answer for a total. Its judge adds the steps as steps.js judges them, and their length in words.
async function fetchSteps(total, window, metersPace, signal) {
  const bucket = lengthOf(total.every), pace = Math.max(metersPace, bucket);
  const answer = await read("/v1/summary", { ...total, ...bounds(widened(window, bucket, pace)) }, signal);
  const steps = answer.summaries.map((s) => ({ ...s, time: Date.parse(s.time) }));
  return { ...answer, judge: (stopped) => ({ ...answer, each: lengthText(total.every), judged: judgeSteps(steps, window, bucket, pace, stopped).flat() }) };
}

// fetchFineSteps covers the readings again, since a step that an outage begins or ends in shows neither the load with it nor that without.
async function fetchFineSteps(total, window, steps, sample, stopped, signal) {
  if (steps.judged.length === 0) return steps;
  const bucket = lengthOf(total.every), from = Math.max(steps.judged[0].time, window.from), to = Math.min(window.clock.bucketEnd(steps.judged.at(-1).time, bucket), window.to);
  const every = bucketFor({ from, to }, Math.min(MAX_FINE_STEPS, (to - from) / MINUTE));
  if (3 * lengthOf(every) > bucket) return steps;
  const pace = Math.min(await fetchPaceBefore(sample, signal), MAX_FINE_STEPS * lengthOf(every));
  const fine = (await fetchSteps({ ...total, every }, { from, to, now: window.now, clock: window.clock }, pace, signal)).judge(stopped);
  return fine.missing?.length > 0 || fine.judged.some((s) => s.finished) ? fine : steps;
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
  if (!first) return null;
  // A total goes on until the last holds run out, which would look like an outage.
  const { points } = await fetchLatest(question, bounds(last).to, signal), step = lengthOf("10s");
  const end = (Math.floor(most(points, (p) => Date.parse(p.time)) / step) + 1) * step;
  return { from: first.from, to: end > first.from ? end : last.to };
}

export const sum = (rows, part) => rows.reduce((total, row) => total + Number(part(row)), 0);

// JSON has no infinities, so they come as text.
const numberOf = (value) => ({ "+Inf": Infinity, Inf: Infinity, "-Inf": -Infinity })[value] ?? Number(value);

export const least = (rows, part) => rows.reduce((low, row) => Math.min(low, numberOf(part(row))), Infinity);
export const most = (rows, part) => rows.reduce((high, row) => Math.max(high, numberOf(part(row))), -Infinity);

// valueText leaves out the bits of a NaN.
const valueText = (value) => String(value).replace(/^NaN.*/, "NaN");

export const markOf = (...steps) => (steps.some((s) => s?.estimated > 0) ? "estimated" : undefined);

export const markWithGaps = (steps, gaps) => [markOf(...steps), gaps && "with gaps"].filter(Boolean).join(", ") || undefined;

function meterFigures(summaries, stopped) {
  const sound = summaries.filter((s) => !(s.undrawn >= s.count)), last = summaries.at(-1)?.last, mark = markOf(...summaries);
  const text = (value) => (sound.length === 0 ? "none" : rounded(value)), drawn = (s) => s.count - (s.undrawn ?? 0);
  return [
    ["Latest", valueText(last).length > FIGURE_LETTERS ? rounded(last) : valueText(last), stopped ? "stale" : markOf(summaries.at(-1))],
    ["Minimum", text(least(sound, (s) => s.min)), mark],
    ["Mean", text(sum(sound, (s) => s.mean * drawn(s)) / sum(sound, drawn)), mark],
    ["Maximum", text(most(sound, (s) => s.max)), mark],
    ["Readings", whole(sum(summaries, (s) => s.count))],
  ];
}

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
    headings: ["Mean", "Minimum", "Maximum", "Readings", "Estimated"],
    rows: summaries.map((s) => ({
      time: Date.parse(s.time), value: s.mean, min: s.min, max: s.max, undrawn: s.undrawn, estimated: s.estimated,
      cells: [valueText(rounded(s.mean)), valueText(s.min), valueText(s.max), whole(s.count) + (s.undrawn ? `, of which ${whole(s.undrawn)} cannot be drawn` : ""), s.estimated > 0 ? "yes" : "no"],
    })),
  };
}

// finishedOf falls back on all the steps.
const finishedOf = ({ judged }) => (judged.some((s) => s.finished) ? judged.filter((s) => s.finished) : judged);

// feederSeries draws one set of steps, and takes its extremes from another that may be finer.
function feederSeries(drawn, fine, { measure }, { short, gaps, stopped }, cautions) {
  const spread = measure === "spread", { judged: steps, each } = drawn;
  const value = (s) => (spread ? s.mean : s.sum);
  const noun = spread ? "average" : "total";
  const used = finishedOf(drawn), rough = !steps.some((s) => s.finished), close = finishedOf(fine);
  const fewest = Math.min(least(used, (s) => s.count), least(short, (span) => span.reporting)), fullest = most(steps, (s) => s.count);
  // A total passes over readings that are not finite, so such a figure has overflowed.
  const text = (level) => (Number.isFinite(level) ? rounded(level) : "too large"), overflows = steps.some((s) => /Inf/.test(value(s)));
  const mark = (...some) => markWithGaps(some, gaps.length > 0);
  const extreme = (label, level) => [`${label}, ${fine.each} mean`, text(level), mark(close.find((s) => value(s) === level && !s.estimated) ?? close.find((s) => value(s) === level))];
  const figures = [
    [`Latest ${noun}, ${each} mean`, text(used.map(value).at(-1)), stopped ? "stale" : markOf(used.at(-1))],
    extreme(`Lowest ${noun}`, least(close, value)),
    [(spread ? "Overall average" : "Mean total") + (rough ? "" : ", finished steps"), text(sum(used, value) / used.length), mark(...used)],
    extreme(`Highest ${noun}`, most(close, value)),
    ["Meters reporting", fewest === fullest ? whole(fewest) : `${whole(fewest)} to ${whole(fullest)}`, short.length > 0 ? "with gaps" : undefined],
  ];
  return {
    cautions: [...cautions, overflows && "Some readings are too large to add up. Open a meter to see its own.",
      rough && `The readings fill no ${each} step, so these figures may be too low. Zoom in, or wait for more.`].filter(Boolean),
    legend: spread
      ? [["line", `average of the meters' ${each} means`], ["band", "lowest to highest meter"]]
      : [["line", `${each} mean of the meters' total`]],
    headings: [...(spread ? [] : ["Total"]), "Average meter", "Lowest meter", "Highest meter", "Meters reporting", "Meters estimated"],
    rows: steps.map((s) => ({
      time: s.time, drawn: s.drawn, estimated: s.estimated, value: value(s), ...(spread && { min: s.min, max: s.max }),
      cells: [...[...(spread ? [] : [s.sum]), s.mean, s.min, s.max].map(rounded), whole(s.count) + (s.finished ? "" : ", unfinished step"), whole(s.estimated)],
    })),
    figures: rough ? figures.map(([label, ...rest]) => [`${label} (unfinished)`, ...rest]) : figures,
  };
}
