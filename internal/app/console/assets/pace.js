// Measures how often meters report, from a few of them.

import { literal, read } from "./api.js";
import { DAY, median } from "./window.js";

const SAMPLE = 3;

// As in a total, a meter is dark after so many of its intervals.
export const DARK_AFTER = 2.5;

export const sampleOf = (points) => points.filter((_, i) => i % Math.ceil(points.length / SAMPLE) === 0);

// fetchPace gives the usual time from one of a meter's buckets to its next, or 0. sample has some meters' last readings.
// Where the window holds no two readings of any, it goes by the ones before.
export async function fetchPace(perMeter, sample, signal) {
  if (sample.length === 0) return 0;
  const { summaries } = await read("/v1/summary", { ...perMeter, meter: sample.map((p) => literal(p.meter)).join(",") }, signal);
  const pauses = summaries.slice(1).flatMap((s, i) => (s.meter === summaries[i].meter ? [Date.parse(s.time) - Date.parse(summaries[i].time)] : []));
  return median(pauses) ?? fetchPaceBefore(sample, signal);
}

// fetchPaceBefore is fetchUsualPause as a total takes it, in which none is over a day.
export const fetchPaceBefore = async (sample, signal) => Math.min(await fetchUsualPause(sample, signal), DAY);

// fetchUsualPause gives the usual time between the readings that lead up to some last ones, or 0.
export async function fetchUsualPause(sample, signal) {
  const earlier = await Promise.all(sample.map((last) => fetchPausesBefore(last, signal)));
  return median(earlier.flat()) ?? 0;
}

async function fetchPausesBefore({ feeder, meter, channel, time }, signal) {
  const pauses = [], series = { feeder: literal(feeder), meter: literal(meter), channel: `"${channel}"` };
  while (pauses.length < SAMPLE) {
    const [before] = (await read("/v1/points", { ...series, to: time, latest: true }, signal)).points;
    if (!before) break;
    pauses.push(Date.parse(time) - Date.parse(before.time));
    time = before.time;
  }
  return pauses;
}
