// The clock of a time zone. Its offsets come from the node, so it agrees with the node's buckets.

import { DAY, HOUR, MINUTE, SECOND } from "./window.js";

const MONTH = 30 * DAY;
const MONTH_NAMES = "Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec".split(" ");
const TICK_STEPS = [[1, [10, 50, 100, 500]], [SECOND, [1, 5, 15, 30]], [MINUTE, [1, 2, 5, 10, 15, 30]], [HOUR, [1, 2, 3, 6, 12]],
  [DAY, [1, 2, 7, 14]], [MONTH, [1, 3, 6, 12, 24, 60, 120, 600, 2400]]].flatMap(([unit, counts]) => counts.map((count) => count * unit));

// marks lists the readings of a clock, from low to high, that are multiples of a step.
function marks(low, high, step) {
  const months = step / MONTH, year = new Date(low).getUTCFullYear();
  const nth = months < 1 ? (i) => (Math.ceil(low / step) + i) * step : (i) => Date.UTC(year - (year % Math.ceil(months / 12)), i * months);
  const found = [];
  for (let i = 0; nth(i) <= high; i++) if (nth(i) >= low) found.push(nth(i));
  return found;
}

export class Clock {
  // Each span of time has one offset. All are in milliseconds.
  #spans;

  constructor(zone, shifts) {
    this.zone = zone;
    this.#spans = shifts.map(({ at, offset }, i) =>
      ({ start: i === 0 ? -Infinity : at * SECOND, end: (shifts[i + 1]?.at ?? Infinity) * SECOND, offset: offset * SECOND }));
  }

  #offsetAt(ms) {
    return this.#spans.find(({ end }) => ms < end).offset;
  }

  #reading(ms) {
    return new Date(ms + this.#offsetAt(ms));
  }

  // suffix is the offset, such as +02:00, of a time that the clock showed twice. Other times need none.
  #suffix(ms) {
    const own = this.#offsetAt(ms);
    const twice = this.#spans.some(({ start, end, offset }) => offset !== own && start <= ms + own - offset && ms + own - offset < end);
    return twice ? (own < 0 ? "-" : "+") + new Date(Math.abs(own)).toISOString().slice(11, 16) : "";
  }

  // text gives a time as 2026-01-31 14:05:09, with milliseconds if it has any.
  text(ms) {
    return this.#reading(ms).toISOString().replace("T", " ").replace(/(\.000)?Z/, "") + this.#suffix(ms);
  }

  // bucketEnd is where the node ends the bucket that begins at a time. A change of the clock makes one longer or shorter.
  bucketEnd(time, length) {
    const unit = Math.min(length, DAY), due = Math.floor((time + this.#offsetAt(time)) / unit) * unit + length;
    const endIn = ({ start, offset }) => {
      const repeated = length < DAY && start > time ? Math.ceil((start + offset) / length) * length : Infinity;
      return Math.max(start, Math.min(due, repeated) - offset);
    };
    return endIn(this.#spans.find((span) => time < span.end && endIn(span) < span.end));
  }

  // ticks returns about `most` round times for an axis, or fewer, each with its label.
  ticks({ from, to }, most) {
    const step = TICK_STEPS.find((each) => each >= (to - from) / most) ?? TICK_STEPS.at(-1);
    const times = this.#spans.filter(({ start, end }) => start <= to && from < end).flatMap(({ start, end, offset }) =>
      marks(Math.max(from, start) + offset, Math.min(to, end - 1) + offset, step).map((mark) => mark - offset));
    let said;
    return times.map((time) => {
      const date = this.#reading(time), year = date.getUTCFullYear(), month = MONTH_NAMES[date.getUTCMonth()], day = `${date.getUTCDate()} ${month}`;
      const hands = date.toISOString().slice(11, step < SECOND ? 23 : step < MINUTE ? 19 : 16);
      const [label, context] = step >= 12 * MONTH ? [year, ""] : step >= MONTH ? [month, year] : step >= DAY ? [day, year] : [hands, this.#suffix(time) || day];
      const repeats = context === said;
      said = context;
      return { time, label: repeats ? String(label) : `${label}\n${context}` };
    });
  }
}
