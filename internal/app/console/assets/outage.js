// The outage page: which meters of some feeders have been silent, and since when.

import { address, get, Latest, literal, read, Refusal } from "./api.js";
import { action, byId, figure, fill, html, notice, prose, table, update } from "./dom.js";
import { counted, idText, LOCAL_ZONE, whole } from "./format.js";
import { gapsView } from "./gaps.js";
import { change, checkAddress, extend, link } from "./location.js";
import { fetchWindow } from "./when.js";
import { DAY, HOUR, MINUTE, SECOND } from "./window.js";

const FIELDS = ["feeder", "last", "to", "tz"];
const USUAL_SILENCE = "5m";
const MAX_ROWS = 2000;
const REFRESH_MS = 10_000;
// Proxies refuse an address of 8 KB, and one may have two lists.
const LIST_BYTES = 3000;

const form = byId("silence");
const loading = new Latest();
let refresh;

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

// lastHeard gives each meter's last reading on any channel.
function lastHeard(points) {
  const meters = new Map();
  for (const { feeder, meter, time } of points) {
    const at = Date.parse(time);
    if (!(meters.get(meter)?.at >= at)) meters.set(meter, { feeder, meter, at });
  }
  return meters;
}

// lists writes ids as parameters that are short enough for an address.
function lists(ids) {
  const all = [];
  let bytes = Infinity;
  for (const id of ids.map(literal)) {
    const own = String(new URLSearchParams({ id })).length;
    if (bytes + own > LIST_BYTES) {
      all.push([]);
      bytes = 0;
    }
    all.at(-1).push(id);
    bytes += own;
  }
  return all.map((list) => list.join());
}

// lastPlaced asks for the last readings that these meters sent with a feeder.
async function lastPlaced(meters, question, signal) {
  const answers = [];
  for (const meter of lists(meters)) {
    const listed = await read("/v1/meters", { meter }, signal);
    answers.push(listed);
    for (const feeder of lists([...new Set(listed.meters.map(({ feeder }) => feeder))].filter((id) => id !== ""))) {
      answers.push(await read("/v1/points", { ...question, feeder, meter }, signal));
    }
  }
  return { points: answers.flatMap(({ points }) => points ?? []), missing: answers.flatMap(({ missing }) => missing ?? []) };
}

async function findSilent(view, signal) {
  const window = await fetchWindow({ last: USUAL_SILENCE, ...view }, signal);
  if (window.to > window.now) throw new Refusal(`to: ${window.clock.text(window.to)} is in the future, when every meter is silent`);
  const question = { latest: true, to: window.exact.to };
  const here = await read("/v1/points", { ...question, feeder: view.feeder }, signal);
  const meters = lastHeard(here.points);
  const quiet = [...meters.values()].filter(({ at }) => at < window.from);
  // A meter that has moved is silent only on its old feeder. The heading lets a meter be named "meter".
  const anywhere = quiet.length === 0 ? { points: [] } : await get("/v1/points", { ...question, format: "json", partial: true }, signal, undefined,
    ["meter", ...quiet.map(({ meter }) => literal(meter))].join("\n"));
  // A reading with no feeder stands in front of the one that would show a move.
  const unplaced = anywhere.points.filter(({ feeder, meter, time }) => feeder === "" && Date.parse(time) > meters.get(meter).at);
  const behind = await lastPlaced([...lastHeard(unplaced).keys()], question, signal);
  const heard = lastHeard(anywhere.points), placed = lastHeard([...anywhere.points, ...behind.points].filter(({ feeder }) => feeder !== ""));
  // A later reading is no move if it names no feeder, or the same one, having come between the two requests.
  const stayed = quiet.flatMap((here) => {
    const later = placed.get(here.meter);
    return later?.at > here.at && later.feeder !== here.feeder ? [] : [{ ...here, at: Math.max(here.at, heard.get(here.meter)?.at ?? here.at) }];
  });
  const silent = stayed.filter(({ at }) => at < window.from).sort((a, b) => b.at - a.at), moved = quiet.length - stayed.length;
  const { clock } = silent.length === 0 ? window : await fetchWindow({ from: new Date(silent.at(-1).at).toISOString(), to: window.exact.to, tz: view.tz }, signal);
  return { window, clock, question, silent, reporting: meters.size - silent.length - moved, moved, missing: [here, anywhere, behind].flatMap(({ missing }) => missing ?? []) };
}

function lengthText(ms) {
  const [unit, name] = [[DAY, "day"], [HOUR, "hour"], [MINUTE, "minute"]].find(([length]) => ms >= 2 * length) ?? [SECOND, "second"];
  return counted(Math.floor(ms / unit), name);
}

function showSilent(view, { window, clock, question, silent, reporting, moved, missing }) {
  const partial = missing.length > 0;
  const marked = (label, count, tone) => (partial ? figure(`${label} (partial)`, whole(count), "warn") : figure(label, whole(count), tone));
  fill(byId("silent-title"), partial && "Partial answer: ",
    silent.length + reporting + moved === 0 ? "No meter was found on these feeders" : counted(silent.length, "silent meter"));
  fill(byId("silent-window"), `No reading from ${clock.text(window.from)} to ${clock.text(window.to)} · ${clock.zone}`);
  update(byId("silent-notice"), partial && notice("warn", "Partial answer: some readings could not be read",
    html("p", {}, "Silent meters may be missing from the list, and a listed meter may have a later reading."), gapsView(missing)));
  update(byId("silent-figures"), marked("Silent", silent.length, silent.length > 0 ? "warn" : undefined), marked("Reporting", reporting),
    moved > 0 && marked("Moved to other feeders", moved));
  fill(byId("silent-download"), !partial &&
    html("a", { class: "button", href: address("/v1/points", { ...question, feeder: view.feeder }), download: "latest.csv" }, "Latest readings CSV"));
  const row = ({ feeder, meter, at }) => [
    html("td", {}, html("a", { href: link("readings", { meter, last: "1h", to: new Date(at + 10 * MINUTE).toISOString(), tz: view.tz }) }, meter)),
    idText(feeder), clock.text(at), lengthText(window.to - at)];
  update(byId("silent-table"), silent.length > 0 && table(
    silent.length > MAX_ROWS ? `The ${whole(MAX_ROWS)} that fell silent last` : "The last to fall silent come first",
    ["Meter", "Feeder", "Last reading", "Silent for"], silent.slice(0, MAX_ROWS).map(row)));
}
