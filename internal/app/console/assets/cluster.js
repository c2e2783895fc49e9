// The cluster page's tree. It holds one screenful of ranges, however many there are.

import { get, Latest } from "./api.js";
import { action, byId, choices, fill, html, notice, prose, update } from "./dom.js";
import { counted, whole } from "./format.js";
import { cancelLoad, pollLoad } from "./load.js";
import { change, current, go, link, onSubject, showSubject, subjectOf } from "./location.js";
import { fetchSearches, pathView } from "./path.js";
import { rangeView } from "./range.js";
import { columnsIn, drawTree, MEASURES } from "./tree.js";

const BRANCHING = 16;
const POLL_EVERY_MS = 4000;

const surveying = new Latest();
const tree = byId("tree");
let rangeCount = 0;
// traced is the searches for the view's subject; shown is the survey on screen.
let traced = null;
let shown = null;
// selected is the start of the chosen range, if that is not the centre. A change of measure keeps it.
let selected = null;
let shownMeasure;

onSubject(byId("trace"), (subject) => {
  traced = null;
  go("cluster", { ...subject, measure: current().view.measure });
});
addEventListener("resize", draw);
setInterval(() => {
  const { page, view } = current();
  if (page !== "cluster" || document.hidden) return;
  if (!surveying.running) survey(view);
  pollLoad();
}, POLL_EVERY_MS);

tree.addEventListener("keydown", (event) => {
  if (!shown || event.altKey || event.ctrlKey || event.metaKey) return;
  const { ranges, before, after } = shown.survey;
  const at = ranges.indexOf(chosen());
  const step = (to, more) => () => (to in ranges ? choose(ranges[to]) : more && centre(ranges[at]));
  const act = {
    ArrowLeft: step(at - 1, before), ArrowRight: step(at + 1, after), Home: step(0), End: step(ranges.length - 1),
    ArrowUp: () => setLevel(Math.min(shown.lowest + 1, topLevel())), ArrowDown: () => setLevel(Math.max(shown.lowest - 1, 0)),
  }[event.key];
  if (act) {
    event.preventDefault();
    act();
  }
});
tree.addEventListener("dblclick", () => shown && setLevel(Math.max(shown.lowest - 1, 0)));

export function leave() {
  surveying.cancel();
  cancelLoad();
}

export function heardStatus(status) {
  if (rangeCount !== status.ranges) {
    rangeCount = status.ranges;
    draw();
  }
}

export function show(view) {
  document.title = "Cluster · Meterline";
  showSubject(byId("trace"), subjectOf(view));
  if (view.measure === shownMeasure) selected = null;
  shownMeasure = view.measure;
  tree.classList.add("busy");
  tree.setAttribute("aria-busy", true);
  survey(view);
  pollLoad();
}

// topLevel is the lowest level that is likely to fit on the screen, with room to spare.
const topLevel = () => Math.max(Math.ceil(Math.log((1.25 * rangeCount) / columnsIn(tree.clientWidth)) / Math.log(BRANCHING)), 1, shown?.lowest ?? 0);

function chosen() {
  const { ranges } = shown.survey;
  const { range: named, around } = current().view;
  return ranges.find((range) => (selected ? range.start === selected : !around && range.id === named)) ?? ranges[shown.survey.centre];
}

const centre = (range) => change({ around: range.start });
const setLevel = (level) => change({ level, around: chosen().start });

function choose(range) {
  selected = range.start;
  markChosen();
  byId(`range-${range.id}`).scrollIntoView({ block: "nearest", inline: "nearest" });
}

function markChosen() {
  const range = chosen(), id = `range-${range.id}`;
  for (const column of tree.querySelectorAll(".column")) column.setAttribute("aria-selected", column.id === id);
  tree.setAttribute("aria-activedescendant", id);
  byId("range").hidden = false;
  update(byId("range"), rangeView(range));
}

async function trace(view, signal) {
  const of = JSON.stringify([view.feeder, view.meter]);
  if (traced?.of === of && !traced.troubled) return;
  if (traced?.of !== of) {
    traced = null;
    fill(byId("path"));
  }
  traced = { of, ...(subjectOf(view) ? await fetchSearches(view, signal) : { searches: [] }) };
  const rangeLink = ({ id, start }) => html("a", { href: link("cluster", { ...view, around: start, level: null }) }, id.slice(0, 7));
  fill(byId("path"), pathView(traced, rangeLink));
}

function survey(view) {
  const settle = (failure) => {
    tree.classList.remove("busy");
    tree.setAttribute("aria-busy", false);
    update(byId("tree-notice"), failure && notice("bad", "The tree cannot be read", html("p", {}, prose(failure.message)), action("Try again", () => change({}))));
    draw();
  };
  surveying.run(async (signal) => {
    if (view.measure !== undefined && !Object.hasOwn(MEASURES, view.measure)) {
      throw new Error(`measure: ${JSON.stringify(view.measure)} is not one of ${Object.keys(MEASURES).join(", ")}`);
    }
    await trace(view, signal);
    const around = view.around ?? traced.searches.at(-1)?.found?.start;
    const lowest = Number(view.level ?? 0);
    const found = await get("/console/ranges", { around, level: view.level, count: columnsIn(tree.clientWidth) }, signal);
    shown = { survey: found, lowest };
    settle();
  }, (error) => {
    shown = null;
    settle(error);
  });
}

function draw() {
  const { page, view } = current();
  if (page !== "cluster") return;
  if (!shown) {
    for (const id of ["tree", "tree-scope", "levels", "pages", "loads"]) fill(byId(id));
    tree.removeAttribute("aria-activedescendant");
    byId("range").hidden = true;
    return;
  }
  const { survey: { ranges, before, after }, lowest } = shown;
  const measure = Object.hasOwn(MEASURES, view.measure) ? view.measure : "cores";
  const all = !before && !after;
  fill(byId("tree-scope"), lowest > 0
    ? `${all ? "All " : ""}${counted(ranges.length, "range")} of level ${lowest} or higher: a random sample, about one range in ${whole(BRANCHING ** lowest)}. Each bar is that range's own load.`
    : all ? `All ${counted(ranges.length, "range")}, in key order. A range hangs from the nearest higher one to its left.`
      : `${whole(ranges.length)} neighbours among ${counted(rangeCount, "range")}. Choose a higher level to see further.`);
  choices(byId("levels"), Array.from({ length: topLevel() + 1 }, (_, level) => [level, level === 0 ? "Every range" : `Level ${level}+`]), lowest, setLevel);
  fill(byId("pages"), !all && [
    action("Start", () => change({ around: "AA" }), before),
    action("← Earlier keys", () => centre(ranges[0]), before),
    action("Later keys →", () => centre(ranges.at(-1)), after),
  ]);
  choices(byId("loads"), Object.entries(MEASURES).map(([name, { label }]) => [name, label]), measure, (name) => change({ measure: name }));
  fill(tree, drawTree({ ...shown, searches: traced?.searches ?? [], measure, selected: chosen().id, width: tree.clientWidth, choose }));
  markChosen();
}
