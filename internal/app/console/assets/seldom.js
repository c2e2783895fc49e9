// Finds the meters that are read seldom, such as each month. In a total their readings hold for far less than their interval,
// so only the readings themselves tell whether they were reporting.

import { read } from "./api.js";
import { readMeters } from "./moves.js";
import { DARK_AFTER } from "./pace.js";
import { ALL_TIME, bounds, DAY, median } from "./window.js";

// A meter is read seldom if its usual pause is over SELDOM. SIGHT, on each side of the window, shows that of a yearly one.
const SELDOM = 2 * DAY, SIGHT = 400 * DAY;
const COUNTED_DAYS = 30;

// sparseOf keeps those of some last readings whose meters have few readings in each of some summaries.
function sparseOf(latest, { summaries }) {
  const dense = new Set(summaries.filter(({ count }) => count > (COUNTED_DAYS * DAY) / SELDOM).map(({ meter }) => meter));
  return latest.filter(({ meter }) => !dense.has(meter));
}

// findSeldom takes the last readings of a selection's series. It returns {meters, missing}, and each meter is {meter, last, lapse, overdue}.
// lapse is its last reading before it was dark in the window, if it was, and overdue says that it still is at the end.
export async function findSeldom(selected, latest, { from, to, now }, signal) {
  const counts = { ...selected, every: `${COUNTED_DAYS}d` }, end = Math.min(to, now);
  const between = (first, last) => bounds({ from: Math.max(first, ALL_TIME.from), to: Math.min(last, ALL_TIME.to) }), inSight = between(from - SIGHT, to + SIGHT);
  // A short look rules out the many meters of an outage, whose years would be costly to count.
  const near = await read("/v1/summary", { ...counts, ...between(from - SELDOM, to) }, signal);
  const ask = (path, some, question) => (some.length > 0 ? readMeters(path, some, { ...question, meter: null, ...inSight }, signal) : { summaries: [], points: [] });
  const far = await ask("/v1/summary", sparseOf(latest, near), counts);
  const readings = await ask("/v1/points", sparseOf(sparseOf(latest, near), far), selected);
  const meters = [...Map.groupBy(readings.points, ({ meter }) => meter)].flatMap(([meter, points]) => {
    const times = [...new Set(points.map(({ time }) => Date.parse(time)))].sort((a, b) => a - b);
    const pace = median(times.slice(1).map((time, i) => time - times[i])), last = times.findLast((time) => time < to);
    const lapse = times.find((time, i) => Math.max(time + DARK_AFTER * pace, from) < Math.min(times[i + 1] ?? end, end));
    return pace > SELDOM && last !== undefined ? { meter, last, lapse, overdue: last + DARK_AFTER * pace < end } : [];
  });
  return { meters, missing: [near, far, readings].flatMap(({ missing = [] }) => missing) };
}
