// Finds the times at which fewer meters were reporting than should have been, whatever the chart's resolution.
//
// A total's count misses an outage that begins and ends within one step. But its `held`, or else its sum over its mean, is how many meters
// were reporting on average, which any outage lowers. Finer steps are fetched only to say more exactly when and how many.
//
// A span is {from, to, count, reporting}. No more than `reporting` were reporting at some moment of it.

import { bounds, bucketFor, lengthOf, MINUTE, SECOND } from "./window.js";

const ROUNDING = 1e-6;
// The node's clock, which ends the window, may be a little ahead of the cluster's present, which ends the steps.
const NOW_SLACK = 5 * SECOND;
const PARTS_OF_A_STEP = 400;
const LOOKS_AT_ONCE = 6;

const heldIn = (step) => step.held ?? step.sum / step.mean;

// countedTogether gives the steps of several totals, each of other meters, as those of one. It has only their counts.
export const countedTogether = (steps) => [...Map.groupBy(steps, (step) => Date.parse(step.time))].sort(([a], [b]) => a - b).map(([, parts]) => (
  parts.reduce((a, b) => ({ time: a.time, count: a.count + b.count, held: heldIn(a) + heldIn(b) }))));

function spansOf(steps, bucket, { from, to, clock }) {
  return steps.flatMap((step) => {
    const start = Date.parse(step.time), end = clock.bucketEnd(start, bucket), held = heldIn(step), known = Number.isFinite(held);
    if (end <= from || start >= to) return [];
    return {
      from: Math.max(start, from), to: Math.min(end, to), known,
      count: known ? Math.max(step.count, Math.floor(held + ROUNDING)) : step.count, reporting: known ? Math.floor(held + ROUNDING) : step.count,
      uneven: known && Math.abs(held - step.count) > ROUNDING,
    };
  });
}

// worthALook picks the spans that the window cuts, the emptiest, and those in which newcomers could make up for an outage.
function worthALook(spans, longerThan) {
  const uneven = spans.map((span, i) => ({ ...span, rise: span.count - (spans[i - 1]?.count ?? 0) })).filter((span) => span.uneven && span.to - span.from > longerThan);
  const gainsAndLosesNone = (span) => span.rise > 0 && span.reporting >= span.count - span.rise;
  const top = (order) => uneven.toSorted(order).slice(0, 2);
  return uneven.length === 0 ? [] : [...new Set([uneven[0], uneven.at(-1), ...top((a, b) => a.reporting - b.reporting), ...top((a, b) => b.rise - a.rise), ...uneven.filter(gainsAndLosesNone)])];
}

// fetchSpans covers the part of a window that has passed. steps answer the request for a total, and fetchTotal answers those for finer ones.
export async function fetchSpans(steps, total, window, fetchTotal) {
  const past = { ...window, to: Math.min(window.to, window.now - NOW_SLACK) }, missing = [];
  if (past.to <= past.from) return { spans: [], missing };
  let spans = spansOf(steps, lengthOf(total.every), past);
  const refine = async ({ from, to }, every) => {
    const answer = await fetchTotal({ ...total, ...bounds({ from, to }), every });
    missing.push(...(answer.missing ?? []));
    spans = [...spans.filter((span) => span.to <= from), ...spansOf(answer.summaries, lengthOf(every), { ...past, from, to }), ...spans.filter((span) => span.from >= to)];
  };
  for (const longerThan of [0, 5 * MINUTE]) {
    const open = worthALook(spans, longerThan);
    while (open.length > 0) await Promise.all(open.splice(0, LOOKS_AT_ONCE).map((span) => refine(span, bucketFor(span, PARTS_OF_A_STEP))));
  }

  const dark = (from, to) => (from < to ? [{ from, to, count: 0, reporting: 0 }] : []);
  return { spans: [...spans.flatMap((span, i) => [...dark(spans[i - 1]?.to ?? past.from, span.from), span]), ...dark(spans.at(-1)?.to ?? past.from, past.to)], missing };
}

// shortfalls returns {from, to, reporting, expected} for each span that lacks a meter. One is expected from its first reading until it moves.
// So many had readings before the spans. Those that moved had their last ones at these times, and are counted for at most a hold longer.
export function shortfalls(spans, before, moves = [], hold = 0) {
  const times = moves.toSorted((a, b) => a - b);
  let expected = before, gone = 0, uncounted = 0;
  return spans.flatMap(({ from, to, count, reporting }) => {
    for (; times[gone] < to; gone++) expected--;
    while (times[uncounted] < from - hold) uncounted++;
    const short = reporting < expected ? [{ from, to, reporting, expected }] : [];
    expected = Math.max(expected, count - (gone - uncounted));
    return short;
  });
}
