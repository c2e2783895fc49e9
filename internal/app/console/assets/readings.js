// The readings page: one channel of a meter or a feeder, over a window.

import { address, Latest, Refusal } from "./api.js";
import { Chart, drawable } from "./chart.js";
import { action, byId, choices, figure, fill, html, notice, prose, table, update } from "./dom.js";
import { counted, idText, LOCAL_ZONE, subjectText } from "./format.js";
import { change, checkAddress, current, extend, onSubject, redirect, showSubject, subjectOf, typedSubject } from "./location.js";
import { fetchDays } from "./daily.js";
import { gapsView } from "./gaps.js";
import { quantityOf } from "./quantity.js";
import { fetchRelated, showRelated, showSuggestions } from "./related.js";
import { fetchLatest, fetchSeries, findEdge, findReadings, selection } from "./series.js";
import { fetchWindow, isChosen, showAsked, showWindow, typedWindow } from "./when.js";
import { ALL_TIME, bounds, fixed, lengthOf, moved, zoomed } from "./window.js";

const PARAMETERS = ["meter", "feeder", "channel", "from", "to", "last", "tz", "measure"];
const MEASURES = { total: "Total", spread: "Spread", readings: "Readings", days: "Energy by day" };
// A window that reaches the present is kept up to date, if it is no longer than the longest day.
const LONGEST_LIVE = lengthOf("25h");
const LIVE_EVERY_MS = 10_000;
// A partial or failed answer is asked for again this soon, so that its warning ends with the outage.
const RETRY_AFTER_MS = 3000;

const loading = new Latest();
const chart = new Chart(byId("chart"), (from, to) => goTo(fixed(from, to)));
// related is the listing of the subject that is shown.
let related = null;
let showTable = () => {};

// known is the window of an address. A move sets it at once, so that quick moves add up.
let known = null;
let refresh;

const windowView = (window) => ({ ...bounds(window), last: null });

function goTo(window) {
  change(windowView(window));
  known = { of: location.hash, window: { ...window, now: known.window.now } };
}

const reshape = (how) => known?.of === location.hash && goTo(how(known.window));
const zoom = (factor, about) => reshape((window) => zoomed(window, factor, about));
const move = (share) => reshape((window) => moved(window, share));

function changeAfresh(parts) {
  related = null;
  change(parts);
}

function isShown(typed) {
  const shown = subjectOf(current().view);
  return shown && typed[shown.kind] === shown.id;
}

const pick = (subject, window) => (!subject || isShown(subject) ? change(window) : changeAfresh({ ...subject, measure: null, ...window }));

onSubject(byId("pick"), (subject) => pick(subject, typedWindow()));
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

export function leave() {
  loading.cancel();
  clearTimeout(refresh);
}

// loadLater waits for as long as the page is hidden, or in use.
function loadLater(view, delay, inUse = () => false) {
  refresh = setTimeout(() => (document.hidden || inUse() ? loadLater(view, delay, inUse) : load(view)), delay);
}

export function show(view) {
  leave();
  // With the zone in the address, a link means the same hours to everyone.
  if (view.tz === undefined) return extend({ tz: LOCAL_ZONE });
  const subject = subjectOf(view);
  showSubject(byId("pick"), subject);
  showAsked(view, (window) => pick(typedSubject(byId("pick")), window));
  byId("welcome").hidden = Boolean(subject);
  byId("answer").hidden = !subject;
  document.title = `${subject ? subjectText(subject) : "Readings"} · Meterline`;
  if (!subject || related?.of !== subjectText(subject)) {
    // Nothing of another subject may stand under the new title.
    related = null;
    byId("related").hidden = true;
    for (const id of ["channels", "measures", "answer-notice"]) fill(byId(id));
    showNothing(undefined, "Loading…");
  }
  fill(byId("subject"), subject && subjectText(subject));
  fill(byId("window"), "Loading…");
  setBusy(true);
  load(view);
}

function setBusy(busy) {
  byId("answer").setAttribute("aria-busy", busy);
  for (const id of ["chart", "figures", "caution", "downloads"]) byId(id).classList.toggle("busy", busy);
}

function load(view) {
  const subject = subjectOf(view);
  const of = location.hash;
  loading.run(async (signal) => {
    checkAddress(PARAMETERS);
    const window = await fetchWindow(view, signal);
    showWindow(window);
    showHeading(window);
    update(byId("welcome-notice"));
    const outcome = subject ? await answer(view, subject, window, of, signal) : { troubled: await showSuggestions(view, signal) };
    if (!outcome) return;
    setBusy(false);
    const inUse = () => chart.inUse || byId("values").open;
    if (outcome.troubled) loadLater(view, RETRY_AFTER_MS);
    else if (subject && window.to >= window.now && window.to - window.from <= LONGEST_LIVE) loadLater(view, LIVE_EVERY_MS, inUse);
  }, (error) => {
    setBusy(false);
    const refused = error instanceof Refusal;
    showNothing(refused ? undefined : "bad", refused ? "" : "No answer");
    for (const id of ["window", "suggestions"]) fill(byId(id));
    update(byId(subject ? "answer-notice" : "welcome-notice"), notice(refused ? "bad refusal" : "bad", refused ? "This view cannot be shown" : "The query failed",
      html("p", {}, refused ? error.message : prose(error.message)), refused ? html("div", { class: "bar" }, remedies(error.body)) : retry()));
    if (!refused) loadLater(view, RETRY_AFTER_MS);
  });
}

const showHeading = ({ from, to, clock }) => fill(byId("window"), `${from === null ? "The first reading" : clock.text(from)} to ${clock.text(to)} · ${clock.zone}`);

function remedies({ bound, choices: times = [], feeders = [], mend }) {
  const which = (time, i) => action(`${i === 0 ? "First" : "Second"} ${time.slice(11, 16)} (UTC${time.match(/[+-][\d:]+$/) ?? ""})`, () => change({ [bound]: time }));
  const on = (feeder) => action(`Feeder ${idText(feeder)}`, () => change({ feeder }));
  return [times.map(which), feeders.map(on), mend && action(mend[0], () => change(mend[1]))];
}

// answer shows a subject's readings and says whether an outage touched them. It returns nothing if it has gone to another view.
async function answer(view, subject, window, of, signal) {
  related = { of: subjectText(subject), ...(await fetchRelated(subject, signal)) };
  const channel = chooseChannel(view, subject);
  if (channel === undefined) {
    byId("related").hidden = true;
    fill(byId("measures"));
    showMissing(related.missing);
    if (related.missing.length > 0) showNothing("warn", "Partial answer");
    else showNothing(undefined, `The cluster has no ${subjectText(subject).replace(/^./, (first) => first.toLowerCase())}. Give one id; ids are text, so 007 is not 7.`);
    return { troubled: related.missing.length > 0 };
  }
  const question = { subject, channel, window, measure: chooseMeasure(view, subject, channel) };
  if (!related.channels.includes(channel)) {
    const ever = await fetchLatest(question, bounds(ALL_TIME).to, signal);
    if (ever.points.length === 0 && !ever.partial) throw noChannel(subject, channel);
  }
  if (window.from === null) {
    const first = await findEdge(question, { ...ALL_TIME, to: window.to }, 0, signal);
    window.from = first?.from ?? window.to - lengthOf("24h");
    window.exact.from = bounds({ from: window.from, to: window.to }).from;
  }
  // A move changes the address before this load is told to stop, and its window is the newer.
  if (of === location.hash) known = { of, window };
  const series = await (question.measure === "days" ? fetchDays : fetchSeries)(question, signal);
  // Imported files are often years old. Unless a window was chosen, go to them.
  const found = series.rows.length + series.missing.length === 0 && !series.whyEmpty && !isChosen(view) && (await findReadings(question, signal));
  if (found) return redirect(windowView(fixed(found.from, found.to)));
  showHeading(window);
  showSeries(question, series);
  return { troubled: series.missing.length + related.missing.length > 0 };
}

function chooseChannel(view, subject) {
  // A listing that is cut or partial may lack the channel that was asked for.
  const unsure = (related.cut || related.missing.length > 0) && view.channel;
  const channels = [...new Set([...related.channels, ...(unsure ? [view.channel] : [])])];
  const channel = view.channel || (channels.find((name) => quantityOf(name).load) ?? channels[0]);
  choices(byId("channels"), channels.map((name) => [name, name]), channel, (name) => change({ channel: name, measure: null }));
  if (channels.length === 0) return undefined;
  showRelated(subject, related, view.measure === "days" ? { ...view, channel } : view);
  if (!channels.includes(channel)) throw noChannel(subject, channel);
  return channel;
}

const noChannel = (subject, channel) => new Refusal(`channel: ${subject.kind} ${idText(subject.id)} has no channel ${JSON.stringify(channel)}; choose one of those above`);

function chooseMeasure(view, subject, channel) {
  const quantity = quantityOf(channel), feeder = subject.kind === "feeder";
  const measures = [...(feeder ? quantity.measures : ["readings"]), ...(quantity.register ? ["days"] : [])];
  const measure = (feeder || view.measure === "days" ? view.measure : null) || measures[0];
  const offered = feeder || quantity.register ? Object.entries(MEASURES).filter(([name]) => measures.includes(name)) : [];
  // The first view has only one day.
  choices(byId("measures"), offered, measure, (name) => change({ measure: name, ...(name === "days" && !isChosen(view) && { last: "30d" }) }));
  if (measures.includes(measure)) return measure;
  const fault = measure === "total" ? `${channel} ${quantity.whyNoTotal}`
    : measure === "days" ? `${channel} is not named as energy or a register` : `${JSON.stringify(measure)} is neither total nor spread, nor days`;
  throw new Refusal(`measure: ${fault}`, { mend: [`Show the ${measures[0]}`, { measure: null }] });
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
  update(byId("answer-notice"), missing.length > 0 && notice("warn", "Partial answer: some readings could not be read",
    html("p", {}, "The chart may lack readings, and totals may be too low. These keys are unavailable; open one to see why."),
    gapsView(missing),
    retry()));
}

function showSeries(question, series) {
  const partial = series.missing.length > 0;
  showMissing(series.missing);
  if (series.rows.length === 0) {
    if (partial) showNothing("warn", "Partial answer");
    else if (series.whyEmpty) {
      showNothing(undefined, series.whyEmpty);
      fill(byId("downloads"), downloads(question, series));
    } else showNothing(undefined, "No readings in this window.", action("Go to the latest readings", () => change({ last: null, from: null, to: null })));
    return;
  }
  stamp("warn", partial && "Partial answer");
  chart.show(series, question.window);
  fill(byId("figures"), series.figures.map(([label, value, mark]) => figure(partial ? `${label} (partial)` : label, value, partial || mark ? "warn" : null, mark)));
  const undrawn = series.rows.reduce((total, row) => total + (row.undrawn ?? 0), 0);
  const unsifted = series.rows.filter((row) => row.undrawn === undefined && !drawable(row.value)).length;
  const estimated = series.rows.filter((row) => row.estimated > 0 && row.drawn !== false).length;
  update(byId("resolution"), series.legend.map(([key, text]) => [html("i", { class: `key-${key}` }), text]),
    estimated > 0 && [html("i", { class: "key-estimate" }), `${counted(estimated, series.step ?? "step")} estimated`],
    undrawn > 0 && html("b", {}, ` · ${counted(undrawn, "value")} cannot be drawn; see the table`),
    unsifted > 0 && html("b", {}, ` · ${counted(unsifted, "bucket")} cannot be drawn, for a value that is not finite; zoom in`));
  fill(byId("downloads"), partial ? html("span", { class: "muted" }, "Downloads are off while the answer is partial.") : downloads(question, series));

  byId("caution").hidden = partial || !series.cautions?.length;
  update(byId("caution"), series.cautions?.map((text) => html("p", {}, text)));
  byId("values").hidden = false;
  const { clock } = question.window;
  showTable = () => fill(byId("value-table"), byId("values").open && table(
    `${partial ? "Partial answer: " : ""}${counted(series.rows.length, "row")}`, [`Time (${clock.zone})`, ...series.headings],
    series.rows.map((row) => [clock.text(row.time), ...row.cells])));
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
