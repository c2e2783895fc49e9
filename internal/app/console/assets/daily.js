// Fetches how much a register grew on each day, for a meter or a whole feeder. It gives a series, as series.js does.

import { read, Refusal } from "./api.js";
import { counted, rounded, whole } from "./format.js";
import { least, markOf, most, selection, sum } from "./series.js";
import { DAY } from "./window.js";

const MAX_DAYS = 3700;

export async function fetchDays({ subject, channel, window }, signal) {
  const { from, to, now, clock } = window, feeder = subject.kind === "feeder";
  if (to - from > MAX_DAYS * DAY) throw new Refusal(`measure: at most ${whole(MAX_DAYS)} days are shown; choose a shorter window`);
  const summary = { ...selection(subject, channel, window), every: "1d", tz: clock.zone, increase: true, total: true };
  const { summaries, missing = [] } = await read("/v1/summary", summary, signal);
  const days = summaries.map((s) => {
    const time = Date.parse(s.time), end = clock.bucketEnd(time, DAY);
    return { ...s, time, end, cut: time < from || end > Math.min(to, now) };
  });
  const full = days.filter((day) => !day.cut), highest = most(full, (day) => day.sum);
  const fewest = least(days, (day) => day.count), fullest = most(days, (day) => day.count);
  const meters = (day) => (feeder ? [whole(day.count), whole(day.estimated)] : [day.estimated === 0 ? "no" : day.count === 0 ? "yes, and in doubt" : "yes"]);
  return {
    summary, missing, bucket: DAY, step: "day", bars: true,
    legend: [["bar", "growth of the register in a day"], ...(full.length < days.length ? [["band", "part of a day"]] : [])],
    headings: ["Energy", "Covers", ...(feeder ? ["Meters counted", "Meters estimated"] : ["Estimated"])],
    rows: days.map((day) => ({ ...day, min: null, max: null, value: day.sum, cells: [rounded(day.sum), day.cut ? "part of the day" : "the day", ...meters(day)] })),
    figures: [
      ["Energy", rounded(sum(days, (day) => day.sum)), markOf(...days)],
      full.length > 0 && ["Mean day", rounded(sum(full, (day) => day.sum) / full.length), markOf(...full)],
      full.length > 0 && ["Highest day", rounded(highest), markOf(full.find((day) => day.sum === highest))],
      ["Days estimated", `${whole(sum(days, (day) => day.estimated > 0))} of ${whole(days.length)}`],
      feeder && ["Meters counted", fewest === fullest ? whole(fewest) : `${whole(fewest)} to ${whole(fullest)}`],
    ].filter(Boolean),
    cautions: !feeder && fullest > 1 ? [`Up to ${counted(fullest, "meter")} on different feeders have this id, and are added up.`] : [],
  };
}
