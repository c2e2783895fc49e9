// The readings page: one channel of a meter or a feeder, over a window.

import { address, Latest } from "./api.js";
import { Chart, drawable } from "./chart.js";
import { action, byId, choices, figure, fill, html, notice, prose, table, update } from "./dom.js";
import { boundText, counted, idText, LOCAL_ZONE, moment, subjectText, whole } from "./format.js";
import { change, current, onSubject, redirect, showSubject, subjectOf } from "./location.js";
import { fetchRelated, showRelated, showSuggestions } from "./related.js";
import { fetchSeries, findReadings, selection } from "./series.js";
import { fixed, lengthOf, moved, PRESETS, windowOf, zoomed } from "./window.js";

const MAX_GAPS_SHOWN = 5;
// Windows up to this length follow the clock.
const LONGEST_LIVE = lengthOf("24h");
const LIVE_EVERY_MS = 10_000;

const loading = new Latest();
const chart = new Chart(byId("chart"), (from, to) => change(fixed(from, to)));
// related is kept while the subject stays the same, so that a zoom costs no listing.
let related = null;
let showTable = () => {};

const shownWindow = () => windowOf(current().view);
const zoom = (factor, about) => change(zoomed(shownWindow(), factor, about));
const move = (share) => change(moved(shownWindow(), share));

function changeAfresh(parts) {
  related = null;
  change(parts);
}

onSubject(byId("pick"), changeAfresh);
fill(byId("moves"), action("← Earlier", () => move(-0.5)), action("Zoom out", () => zoom(3)), action("Zoom in", () => zoom(1 / 3)), action("Later →", () => move(0.5)));
byId("values").addEventListener("toggle", () => showTable());
byId("chart").addEventListener("dblclick", () => zoom(3, chart.pointedTime));
byId("chart").addEventListener("keydown", (event) => {
  const sideways = (direction) => () => (event.shiftKey ? chart.step(direction) : move(direction / 4));
  const zoomIn = () => zoom(1 / 3, chart.pointedTime);
  const act = { "+": zoomIn, "=": zoomIn, "-": () => zoom(3, chart.pointedTime), ArrowLeft: sideways(-1), ArrowRight: sideways(+1) }[event.key];
  if (act && !event.ctrlKey && !event.metaKey && !event.altKey) {
    event.preventDefault();
    act();
  }
});

setInterval(() => {
  const { page, view } = current();
  const { last } = windowOf(view);
  const inUse = chart.pointedTime !== undefined || byId("answer").querySelector("details[open]");
  if (page === "readings" && subjectOf(view) && last && lengthOf(last) <= LONGEST_LIVE && !document.hidden && !loading.running && !inUse) load(view);
}, LIVE_EVERY_MS);

export const leave = () => loading.cancel();

export function show(view) {
  const subject = subjectOf(view), zone = zoneOf(view);
  showSubject(byId("pick"), subject);
  choices(byId("presets"), PRESETS.map((last) => [last, last]), windowOf(view).last, (last) => change({ last, from: null, to: null }));
  choices(byId("zones"), LOCAL_ZONE === "UTC" ? [] : [[LOCAL_ZONE, "Local"], ["UTC", "UTC"]], zone, (tz) => change({ tz: tz === "UTC" ? tz : null }));
  byId("welcome").hidden = Boolean(subject);
  byId("answer").hidden = !subject;
  document.title = `${subject ? subjectText(subject) : "Readings"} · Meterline`;
  if (!subject) {
    byId("related").hidden = true;
    loading.run(showSuggestions, (error) => fill(byId("suggestions"), notice("bad", "The feeders cannot be listed", error.message)));
    return;
  }
  if (related?.of !== subjectText(subject)) {
    // Nothing of another subject may stand under the new title.
    related = null;
    byId("related").hidden = true;
    fill(byId("channels"));
    fill(byId("answer-notice"));
    showNothing(undefined, "Loading…");
  }
  fill(byId("subject"), subjectText(subject));
  choices(byId("measures"), subject.kind === "feeder" ? [["total", "Total"], ["spread", "Spread"]] : [], view.measure ?? "total", (measure) => change({ measure }));
  setBusy(true);
  load(view);
}

const zoneOf = (view) => (view.tz === "UTC" ? "UTC" : LOCAL_ZONE);

function setBusy(busy) {
  byId("answer").setAttribute("aria-busy", busy);
  for (const id of ["chart", "figures", "downloads"]) byId(id).classList.toggle("busy", busy);
}

function load(view) {
  const subject = subjectOf(view), window = windowOf(view), zone = zoneOf(view);
  const showWindow = () => {
    setBusy(false);
    fill(byId("window"), `${moment(window.from, zone)} to ${moment(window.to, zone)} · ${zone}`);
  };
  loading.run(async (signal) => {
    if (!related || related.channels.length === 0) {
      related = { of: subjectText(subject), ...(await fetchRelated(subject, signal)) };
    }
    // A listing that is cut or partial may lack the channel that was asked for.
    const unsure = (related.cut || related.missing.length > 0) && view.channel;
    const channels = [...new Set([...related.channels, ...(unsure ? [view.channel] : [])])];
    const channel = channels.includes(view.channel) ? view.channel : channels.find((name) => /power/i.test(name)) ?? channels[0];
    choices(byId("channels"), channels.map((name) => [name, name]), channel, (name) => change({ channel: name }));
    if (channel === undefined) {
      showWindow();
      showMissing(related.missing);
      if (related.missing.length > 0) showNothing("warn", "Partial answer");
      else showNothing(undefined, `The cluster has no ${subject.kind} ${idText(subject.id)}. Ids are text, so 007 is not 7.`);
      return;
    }
    showRelated(subject, related, view);
    const question = { subject, channel, window, zone, measure: view.measure, meters: related.seriesOn(channel) };
    const series = await fetchSeries(question, signal);
    // Imported files are often years old. Unless a window was chosen, go to them.
    const found = series.rows.length + series.missing.length === 0 && !view.last && !view.from && (await findReadings(question, signal));
    if (found) {
      redirect(fixed(found.from, found.to));
      return;
    }
    showWindow();
    showSeries(question, series);
  }, (error) => {
    showWindow();
    showNothing("bad", "No answer");
    update(byId("answer-notice"), notice("bad", "The query failed", html("p", {}, prose(error.message)), retry()));
  });
}

const retry = () => action("Try again", () => changeAfresh({}));

function stamp(tone, text, ...more) {
  byId("stamp").hidden = !text;
  byId("stamp").className = `stamp ${tone ?? ""}`;
  fill(byId("stamp"), html("span", {}, text), more);
}

function showNothing(tone, text, ...more) {
  chart.clear();
  showTable = () => {};
  byId("values").hidden = byId("caution").hidden = true;
  for (const id of ["figures", "downloads", "resolution", "value-table"]) fill(byId(id));
  stamp(tone, text, ...more);
}

function showMissing(missing) {
  const gapView = (gap) => html("details", {},
    html("summary", {}, gap.directory ? "The list of this meter's feeders" : `From ${boundText(gap.from)} to ${boundText(gap.to)}`),
    html("p", {}, prose(gap.reason)));
  update(byId("answer-notice"), missing.length > 0 && notice("warn", "Partial answer: some readings could not be read",
    html("p", {}, "The chart may lack readings, and totals may be too low. These keys are unavailable; open one to see why."),
    html("div", {}, missing.slice(0, MAX_GAPS_SHOWN).map(gapView)),
    missing.length > MAX_GAPS_SHOWN && html("p", {}, `and ${whole(missing.length - MAX_GAPS_SHOWN)} more`),
    retry()));
}

function showSeries(question, series) {
  const partial = series.missing.length > 0;
  showMissing(series.missing);
  if (series.rows.length === 0) {
    if (partial) showNothing("warn", "Partial answer");
    else showNothing(undefined, "No readings in this window.", action("Go to the latest readings", () => change({ last: null, from: null, to: null })));
    return;
  }
  stamp("warn", partial && "Partial answer");
  chart.show(series, question.window, question.zone);
  fill(byId("figures"), series.figures.map(([label, value]) => (partial ? figure(`${label} (partial)`, value, "warn") : figure(label, value))));
  const undrawn = series.rows.filter((row) => !drawable(row.value)).length;
  update(byId("resolution"), series.legend.map(([key, text]) => [html("i", { class: `key-${key}` }), text]),
    undrawn > 0 && html("b", {}, ` · ${counted(undrawn, "value")} cannot be drawn; see the table`));
  fill(byId("downloads"), partial ? html("span", { class: "muted" }, "Downloads are off while the answer is partial.") : downloads(question, series));

  byId("caution").hidden = partial || !series.caution;
  fill(byId("caution"), series.caution);
  byId("values").hidden = false;
  showTable = () => fill(byId("value-table"), byId("values").open && table(
    `${partial ? "Partial answer: " : ""}${counted(series.rows.length, "row")}`, [`Time (${question.zone})`, ...series.headings],
    series.rows.map((row) => [moment(row.time, question.zone), ...row.cells])));
  showTable();
}

// Downloads never ask for a partial answer, so a file that the browser finishes is whole.
function downloads({ subject, channel, window }, { summary }) {
  const name = `${subject.kind}-${subject.id}-${channel}`.replace(/[^\p{L}\p{N}._-]+/gu, "_");
  const file = (label, path, parameters, ending) => html("a", { class: "button", href: address(path, parameters), download: name + ending }, label);
  const points = selection(subject, channel, window);
  return [
    html("span", { class: "muted" }, "Download"),
    file("Readings CSV", "/v1/points", points, ".csv"),
    file("Readings Arrow", "/v1/points", { ...points, format: "arrow" }, ".arrows"),
    file("Summary CSV", "/v1/summary", summary, `-${summary.every}.csv`),
  ];
}
