// Numbers and times in words. The words are English, so the digits are too.

import { Clock } from "./clock.js";

export const UTC = new Clock("UTC", [{ at: 0, offset: 0 }]);

const formatter = (options) => new Intl.NumberFormat("en", options).format;

export const whole = formatter({ maximumFractionDigits: 0 });
const significant = formatter({ maximumSignificantDigits: 4 });
const short = formatter({ notation: "compact", maximumSignificantDigits: 3 });
const scientific = formatter({ notation: "scientific", maximumSignificantDigits: 5 });
const decimal = formatter({ maximumFractionDigits: 3 });

export const compact = (n) => (n < 0.05 ? "0" : short(n));

// rounded is for figures that sum readings up. Readings themselves are shown exactly.
export function rounded(value) {
  const size = Math.abs(value);
  if (typeof value !== "number" || !Number.isFinite(value)) return String(value);
  if (size >= 1e12 || (size > 0 && size < 1e-6)) return scientific(value);
  return size >= 1 ? decimal(value) : significant(value);
}

export function bytes(n) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 5);
  return `${Number((n / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export const counted = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;

export const wait = (nanoseconds) => `${Number((nanoseconds / 1e6).toPrecision(2))} ms`;

export const idText = (id) => (id === "" ? "(none)" : id);

export const subjectText = ({ kind, id, feeder }) =>
  `${kind === "meter" ? "Meter" : "Feeder"} ${idText(id)}${feeder === undefined ? "" : ` under feeder ${idText(feeder)}`}`;

export const LOCAL_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone ?? "UTC";

// boundText spells out the time in a range's bound, and drops its quotes where that is unambiguous.
export const boundText = (bound) => bound.replace(/("(?:[^"\\]|\\.)*")(?: at (-?\d+))?/g, (_, name, nanoseconds) =>
  name.replace(/^"([\w.-]+)"$/, "$1") + (nanoseconds ? ` at ${UTC.text(nanoseconds / 1e6)} UTC` : ""));

export const ROOT_LEVEL = 15;

export const levelText = (level) => (level === ROOT_LEVEL ? "Root" : `Level ${level}`);
