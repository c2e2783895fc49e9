// The outage page: which meters of some feeders have been silent, and since when.

import { address, get, Latest, literal, read, Refusal } from "./api.js";
import { action, byId, figure, fill, html, notice, prose, table, update } from "./dom.js";
import { counted, idText, LOCAL_ZONE, whole } from "./format.js";
import { gapsView } from "./gaps.js";
import { change, checkAddress, extend, link } from "./location.js";
import { followMeters, staysOf } from "./moves.js";
import { DARK_AFTER, fetchUsualPause, sampleOf } from "./pace.js";
import { fetchWindow } from "./when.js";
import { DAY, HOUR, MINUTE, SECOND } from "./window.js";

const FIELDS = ["feeder", "last", "to", "tz"];
const USUAL_SILENCE = "5m";
const MAX_ROWS = 2000;
const REFRESH_MS = 10_000;

const form = byId("silence");
const loading = new Latest();
let refresh;
// listFile is the address of the list that can be downloaded.
let listFile;

form.addEventListener("submit", (event) => {
  event.preventDefault();
  change(Object.fromEntries(FIELDS.map((name) => [name, form.elements[name].value.trim() || null])));
});

export function leave() {
  loading.cancel();
  clearTimeout(refresh);
}

export function show(view) {
  leave();
  if (view.tz === undefined) return extend({ tz: LOCAL_ZONE });
  document.title = "Outage · Meterline";
  for (const name of FIELDS) form.elements[name].value = view[name] ?? "";
  showNothing();
  fill(byId("silent-title"), view.feeder === undefined ? "Find the meters that went dark" : "Loading…");
  if (view.feeder !== undefined) load(view);
}

function showNothing(...why) {
  for (const id of ["silent-figures", "silent-table", "silent-download", "silent-window"]) fill(byId(id));
  update(byId("silent-notice"), why);
}

function load(view) {
  const again = () => (refresh = setTimeout(() => (document.hidden ? again() : load(view)), REFRESH_MS));
  loading.run(async (signal) => {
    checkAddress(FIELDS);
    const found = await findSilent(view, signal);
    showSilent(view, found);
    if (!view.to || /^now/i.test(view.to) || found.missing.length > 0) again();
  }, (error) => {
    const refused = error instanceof Refusal;
    fill(byId("silent-title"), "No answer");
    showNothing(notice("bad", refused ? "This view cannot be shown" : "The query failed", html("p", {}, refused ? error.message : prose(error.message)),
      !refused && action("Try again", () => change({}))));
    if (!refused) again();
  });
}

// unmatched returns the feeders and spans of a list, as they were typed, that have none of the points.
async function unmatched(list, points, question, signal) {
  const { terms } = await get("/console/feeders", { feeder: list }, signal), found = new Set(points.map(({ feeder }) => literal(feeder)));
  if (points.length === 0 || terms.length === 1) return points.length === 0 ? terms : [];
  const empty = [];
  for (const feeder of terms.filter((term) => !found.has(term))) {
    const answer = await read("/v1/points", { ...question, feeder }, signal);
    if (answer.points.length === 0 && !answer.partial) empty.push(feeder);
  }
  return empty;
}

// slowestPace goes by a few of the silent meters, and leaves out those that are dark by their own pace.
async function slowestPace(silent, points, { to }, signal) {
  const paces = await Promise.all(sampleOf(silent).map(async ({ feeder, meter, at }) => {
    const last = points.find((p) => p.meter === meter && p.feeder === feeder && Date.parse(p.time) === at);
    const pace = await fetchUsualPause([last], signal);
    return to - at < DARK_AFTER * pace ? pace : 0;
  }));
  return Math.max(0, ...paces);
}

async function findSilent(view, signal) {
  const window = await fetchWindow({ last: USUAL_SILENCE, ...view }, signal);
  if (window.to > window.now) throw new Refusal(`to: ${window.clock.text(window.to)} is in the future, when every meter is silent`);
  const question = { latest: true, to: window.exact.to };
  const here = await read("/v1/points", { ...question, feeder: view.feeder }, signal);
  const stays = staysOf(here.points), feeders = new Set(stays.map(({ feeder }) => feeder));
  const followed = await followMeters(stays.filter(({ at }) => at < window.from), question, signal);
  const silent = followed.stays.filter(({ moved, heard }) => !moved && heard < window.from).sort((a, b) => b.heard - a.heard);
  const moved = followed.stays.filter((stay) => stay.moved), missing = [...(here.missing ?? []), ...followed.missing];
  const [{ clock }, unknown, pace] = await Promise.all([
    silent.length === 0 ? window : fetchWindow({ from: new Date(silent.at(-1).heard).toISOString(), to: window.exact.to, tz: view.tz }, signal),
    missing.length > 0 ? [] : unmatched(view.feeder, here.points, question, signal),
    slowestPace(silent, here.points, window, signal)]);
  return {
    window, clock, question, silent, unknown, pace, missing, reporting: stays.length - silent.length - moved.length,
    moved: new Set(moved.filter(({ elsewhere }) => !feeders.has(elsewhere)).map(({ meter }) => meter)).size,
  };
}

function lengthText(ms) {
  const [unit, name] = [[DAY, "day"], [HOUR, "hour"], [MINUTE, "minute"]].find(([length]) => ms >= 2 * length) ?? [SECOND, "second"];
  return counted(Math.floor(ms / unit), name);
}

// cell keeps an id from being read as a formula, as the node's own CSV does.
const cell = (text) => `"${text.replace(/^(?='* *[-=+@\t\r\n])/, "'").replaceAll('"', '""')}"`;

function listAddress(silent) {
  URL.revokeObjectURL(listFile);
  const rows = silent.map(({ feeder, meter, heard }) => `${cell(feeder)},${cell(meter)},${new Date(heard).toISOString()}\n`);
  return (listFile = URL.createObjectURL(new Blob(["feeder,meter,last_reading\n", rows.join("")], { type: "text/csv" })));
}

function paceNotice(pace) {
  const last = `${Math.ceil((DARK_AFTER * pace) / MINUTE)}m`;
  return notice("warn", `Some of these meters report only every ${lengthText(pace)}`,
    html("p", {}, "They may be between two readings, and not dark."), action(`List those silent for ${last}`, () => change({ last })));
}

function showSilent(view, { window, clock, question, silent, unknown, pace, reporting, moved, missing }) {
  const partial = missing.length > 0;
  const marked = (label, count, tone) => (partial ? figure(`${label} (partial)`, whole(count), "warn") : figure(label, whole(count), tone));
  fill(byId("silent-title"), partial && "Partial answer: ",
    silent.length + reporting + moved === 0 ? "No meter was found on these feeders" : [counted(silent.length, "silent meter"), unknown.length > 0 && " on the feeders that were found"]);
  fill(byId("silent-window"), `No reading from ${clock.text(window.from)} to ${clock.text(window.to)} · ${clock.zone}`);
  update(byId("silent-notice"), partial && notice("warn", "Partial answer: some readings could not be read",
    html("p", {}, "Silent meters may be missing from the list, and a listed meter may have a later reading."), gapsView(missing)),
    unknown.length > 0 && notice("warn", `No meter was found on ${unknown.join(", ")}`, html("p", {}, "Nothing was reported there before that time. Ids are text, so 007 is not 7.")),
    pace > 0 && paceNotice(pace),
    silent.some(({ elsewhere }) => elsewhere) && notice("warn", "Some of these ids go on reporting on another feeder",
      html("p", {}, prose("They were on both side by side, so they count as two meters. If an id is always one meter, run `meterline declare ids unique`."))));
  update(byId("silent-figures"), marked("Silent", silent.length, silent.length > 0 ? "warn" : undefined), marked("Reporting", reporting),
    moved > 0 && marked("Moved to other feeders", moved));
  fill(byId("silent-download"), !partial && silent.length > 0 && html("a", { class: "button", href: listAddress(silent), download: "silent.csv" }, "Silent meters CSV"),
    !partial && html("a", { class: "button", href: address("/v1/points", { ...question, feeder: view.feeder }), download: "latest.csv" }, "Latest readings CSV"));
  const row = ({ feeder, meter, heard: at, elsewhere }) => [
    html("td", {}, html("a", { href: link("readings", { meter, last: "1h", to: new Date(at + 10 * MINUTE).toISOString(), tz: view.tz }) }, meter)),
    idText(feeder) + (elsewhere ? ` (id also on ${elsewhere})` : ""), clock.text(at), lengthText(window.to - at)];
  update(byId("silent-table"), silent.length > 0 && table(
    silent.length > MAX_ROWS ? `The ${whole(MAX_ROWS)} that fell silent last. The download has all ${whole(silent.length)}.` : "The last to fall silent come first",
    ["Meter", "Feeder", "Last reading", "Silent for"], silent.slice(0, MAX_ROWS).map(row)));
}
