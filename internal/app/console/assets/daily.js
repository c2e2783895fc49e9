// Fetches how much a register grew on each day, for a meter or a whole feeder. It gives a series, as series.js does.

import { read, Refusal } from "./api.js";
import { counted, rounded, whole } from "./format.js";
import { DARK_AFTER, fetchPaceBefore, sampleOf } from "./pace.js";
import { fetchLatest, fetchOutage, firstMissing, least, markWithGaps, most, outageCautions, selection, sum, summaryOf } from "./series.js";
import { ALL_TIME, bounds, DAY } from "./window.js";

const MAX_DAYS = 3700;
const TOO_FEW_READINGS = "A register's growth is known only between two of its readings.";

// fetchCover finds when the registers were being read. Their increases do not say: that of a day's first two hours passes for the day's.
async function fetchCover(question, firstDay, signal) {
  const total = { ...summaryOf(question), total: true };
  const [steps, latest, before, ever] = await Promise.all([read("/v1/summary", total, signal),
    ...[bounds(question.window).to, new Date(firstDay + 1).toISOString(), bounds(ALL_TIME).to].map((to) => fetchLatest(question, to, signal))]);
  const [outage, pace] = await Promise.all([
    fetchOutage(question, total, steps.summaries, question.subject.kind === "feeder" ? latest.points : [], signal), fetchPaceBefore(sampleOf(latest.points), signal)]);
  // Growth ends with the last reading, which is well before its meter counts as dark.
  const lag = Math.floor(DARK_AFTER) * pace;
  return {
    outage, latest: latest.points, missing: firstMissing(steps, latest, before, ever, outage),
    beginsLate: before.points.length === 0, end: most(ever.points, (p) => Date.parse(p.time)),
    hasGaps: (from, to) => outage.short.some((span) => span.from - lag < to && span.to > from),
  };
}

const markOfDays = (days) => markWithGaps(days, days.some((day) => day.gaps));

export async function fetchDays(question, signal) {
  const { subject, channel, window } = question;
  const { from, to, now, clock } = window, feeder = subject.kind === "feeder";
  if (to - from > MAX_DAYS * DAY) throw new Refusal(`measure: at most ${whole(MAX_DAYS)} days are shown; choose a shorter window`);
  const summary = { ...selection(subject, channel, window), every: "1d", tz: clock.zone, increase: true, total: true };
  const { summaries, missing = [] } = await read("/v1/summary", summary, signal);
  const cover = await fetchCover(question, summaries.length > 0 ? Date.parse(summaries[0].time) : from, signal);
  const days = summaries.map((s, i) => {
    const time = Date.parse(s.time), end = clock.bucketEnd(time, DAY);
    return { ...s, time, end, cut: time < from || (i === 0 && cover.beginsLate) || end > Math.min(to, now, cover.end), gaps: cover.hasGaps(time, end) };
  });
  const full = days.filter((day) => !day.cut), highest = most(full, (day) => day.sum);
  const fewest = least(days, (day) => day.count), fullest = most(days, (day) => day.count);
  const covers = (day) => (day.cut ? "part of the day" : "the day") + (day.gaps ? ", with gaps" : "");
  const meters = (day) => (feeder ? [whole(day.count), whole(day.estimated)] : [day.estimated === 0 ? "no" : day.count === 0 ? "yes, and in doubt" : "yes"]);
  return {
    summary, missing: firstMissing({ missing }, cover), bucket: DAY, step: "day", bars: true, short: cover.outage.short,
    whyEmpty: days.length === 0 && cover.latest.length > 0 && cover.end >= from && TOO_FEW_READINGS,
    legend: [["bar", "growth of the register in a day"], ...(days.some((day) => day.cut || day.gaps) ? [["band", "part of a day, or one with gaps"]] : [])],
    headings: ["Energy", "Covers", ...(feeder ? ["Meters counted", "Meters estimated"] : ["Estimated"])],
    rows: days.map((day) => ({ ...day, min: null, max: null, value: day.sum, cells: [rounded(day.sum), covers(day), ...meters(day)] })),
    figures: [
      ["Energy", rounded(sum(days, (day) => day.sum)), markOfDays(days)],
      full.length > 0 && ["Mean day", rounded(sum(full, (day) => day.sum) / full.length), markOfDays(full)],
      full.length > 0 && ["Highest day", rounded(highest), markOfDays([full.find((day) => day.sum === highest) ?? {}])],
      ["Days estimated", `${whole(sum(days, (day) => day.estimated > 0))} of ${whole(days.length)}`],
      feeder && ["Meters counted", fewest === fullest ? whole(fewest) : `${whole(fewest)} to ${whole(fullest)}`],
    ].filter(Boolean),
    cautions: [
      ...outageCautions(cover.outage, window),
      !feeder && fullest > 1 && `Up to ${counted(fullest, "meter")} on different feeders have this id, and are added up.`,
    ].filter(Boolean),
  };
}
