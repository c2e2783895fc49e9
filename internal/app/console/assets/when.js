// The fields that choose a window, and the question to the node about what a view's times mean.

import { get } from "./api.js";
import { Clock } from "./clock.js";
import { byId, choices, fill, html } from "./dom.js";
import { LOCAL_ZONE } from "./format.js";
import { current } from "./location.js";
import { PRESETS } from "./window.js";

const BOUNDS = ["from", "to"];

const form = byId("pick");
const fields = (bound) => [form.elements[`${bound}-date`], form.elements[`${bound}-time`]];
// edited names the fields that have been typed in since the view was shown. A refresh leaves them alone then.
const edited = new Set();
let refreshing = false;

export const isChosen = (view) => Boolean(view.from || view.to || view.last);

const lastOf = (view) => (isChosen(view) ? view.last : "24h");

// fetchWindow returns {from, to, now, clock, exact}. An open start is null, and exact keeps the nanoseconds.
export async function fetchWindow(view, signal) {
  const { from, to, now, zone, shifts } = await get("/console/window", { from: view.from, to: view.to, last: lastOf(view), tz: view.tz }, signal);
  return { from: from ? Date.parse(from) : null, to: Date.parse(to), now: Date.parse(now), clock: new Clock(zone, shifts), exact: { from, to } };
}

function showBound(bound, text) {
  const [date, time] = fields(bound);
  [date.value, time.value = ""] = text.split(/(?<=\d)[T ](.*)/s);
  // In an address, a plus sign arrives as a space.
  time.value = time.value.replace(" ", "+");
}

// showAsked shows a view's times as they were written, so that a bad one can be mended.
export function showAsked(view, choosePreset) {
  edited.clear();
  refreshing = false;
  choices(byId("presets"), PRESETS.map((last) => [last, last]), !view.to && lastOf(view), (last) => choosePreset({ ...typedWindow(), last, from: null, to: null }));
  for (const bound of BOUNDS) showBound(bound, view[bound] ?? "");
  form.elements.tz.value = view.tz.replace(" ", "+");
}

export function showWindow(window) {
  if (edited.size > 0 || (refreshing && byId("when").contains(document.activeElement))) return;
  refreshing = true;
  for (const bound of BOUNDS) showBound(bound, window[bound] === null ? "" : window.clock.text(window[bound]).replace(/(?<= \d\d:\d\d):00(?!\.)/, ""));
}

// typedWindow returns the parts of a view that the fields change. An empty To date is the From date, if there is a time.
export function typedWindow() {
  const tz = form.elements.tz.value.trim() || LOCAL_ZONE, { view } = current();
  // A window that follows the clock goes on doing so in another zone.
  if (edited.size === 0 || (edited.size === 1 && edited.has("tz") && lastOf(view) && !view.to)) return { tz };
  const [[fromDate, fromTime], [toDate, toTime]] = BOUNDS.map((bound) => fields(bound).map((field) => field.value.trim()));
  const text = (...parts) => parts.filter(Boolean).join("T") || null;
  return { from: text(fromDate, fromTime), to: text(toDate || (toTime && fromDate), toTime), last: null, tz };
}

byId("when").addEventListener("input", (event) => edited.add(event.target.name));
fill(byId("zones"), [...new Set([LOCAL_ZONE, "UTC", ...Intl.supportedValuesOf("timeZone")])].map((value) => html("option", { value })));
