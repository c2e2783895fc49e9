// A window is {from, to} in milliseconds.

export const SECOND = 1000, MINUTE = 60 * SECOND, HOUR = 60 * MINUTE, DAY = 24 * HOUR;
const UNITS = { s: [SECOND, "second"], m: [MINUTE, "minute"], h: [HOUR, "hour"], d: [DAY, "day"] };
const BUCKETS = ["1s", "5s", "10s", "30s", "1m", "2m", "5m", "10m", "15m", "30m", "1h", "2h", "3h", "6h", "12h", "1d", "7d", "30d", "365d"];

// Times are int64 nanoseconds, which reach a little further than this.
const EARLIEST = Date.UTC(1700, 0), LATEST = Date.UTC(2250, 0);

export const ALL_TIME = { from: EARLIEST, to: LATEST };

export const PRESETS = ["15m", "1h", "24h", "7d", "30d", "90d"];

export const lengthOf = (text) => Number(text.slice(0, -1)) * UNITS[text.at(-1)][0];

export const lengthText = (text) => `${text.slice(0, -1)}-${UNITS[text.at(-1)][1]}`;

export const bounds = ({ from, to, exact }) => exact ?? { from: new Date(from).toISOString(), to: new Date(to).toISOString() };

// fixed rounds a window as far as its length allows.
export function fixed(from, to) {
  const grain = to - from > MINUTE ? SECOND : 1;
  from = Math.min(Math.max(Math.floor(from / grain) * grain, EARLIEST), LATEST - SECOND);
  to = Math.min(Math.max(Math.ceil(to / grain) * grain, from + SECOND), LATEST);
  return { from, to };
}

// zoomed scales a window about a time. One that ends in the past does not grow into the future.
export function zoomed({ from, to, now }, factor, about = (from + to) / 2) {
  const end = Math.min(about + (to - about) * factor, Math.max(to, now));
  return fixed(end - (to - from) * factor, end);
}

export const moved = ({ from, to }, share) => fixed(from + (to - from) * share, to + (to - from) * share);

export const median = (lengths) => lengths.toSorted((a, b) => a - b)[lengths.length >> 1];

// bucketFor is the shortest bucket of which at most `most` fill the window.
export const bucketFor = ({ from, to }, most) => BUCKETS.find((bucket) => lengthOf(bucket) >= (to - from) / most) ?? BUCKETS.at(-1);
