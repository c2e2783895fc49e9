// Polls the cluster's status, for the pill on every page and the top of the cluster page.

import { get } from "./api.js";
import { byId, figure, folded, html, notice, prose, update } from "./dom.js";
import { boundText, bytes, compact, counted, whole } from "./format.js";
import { link } from "./location.js";

const POLL_EVERY_MS = 2000;
const PATIENCE_MS = 5000;
const PROBLEMS_IN_VIEW = 3;
const RANGE_AND_BOUNDS = /^range \w+ \[(?:"(?:[^"\\]|\\.)*"|[^")])*\): /;

// watchHealth calls heard with each status.
export async function watchHealth(heard) {
  if (!document.hidden) {
    try {
      const status = await get("/v1/status", {}, undefined, PATIENCE_MS);
      showStatus(status);
      heard(status);
    } catch (error) {
      showVerdict("bad", "Status unknown", "The cluster's health is unknown");
      update(byId("status-notice"), notice("bad", "No status", html("p", {}, prose(error.message))));
      for (const id of ["totals", "problems"]) update(byId(id));
    }
  }
  setTimeout(watchHealth, POLL_EVERY_MS, heard);
}

function showVerdict(tone, brief, full) {
  byId("health").className = `pill ${tone}`;
  byId("verdict").className = tone;
  update(byId("health"), brief);
  update(byId("verdict"), full);
}

function showStatus(s) {
  const down = s.ranges_unavailable, short = s.ranges_under_replicated;
  if (down > 0) showVerdict("bad", `${counted(down, "range")} unavailable`, `${whole(down)} of ${counted(s.ranges, "range")} unavailable`);
  else if (s.ranges_partial > 0) showVerdict("warn", `${counted(s.ranges_partial, "range")} partial`, `${whole(s.ranges_partial)} of ${counted(s.ranges, "range")} may lack points; see meterline loss list`);
  else if (short > 0) showVerdict("warn", "Degraded", `${whole(short)} of ${counted(s.ranges, "range")} short of copies; all are available`);
  else if (s.only_checking) showVerdict("good", "Healthy cluster", `All ranges are available and have their copies; the files of ${whole(s.ranges_unchecked)} are being checked`);
  else if (s.problems.length + s.silent_nodes.length > 0) showVerdict("warn", "Needs attention", "All ranges are available, but the cluster needs attention");
  else showVerdict("good", "Healthy cluster", "All ranges are available and fully replicated");
  update(byId("status-notice"));
  update(byId("cluster-id"), `Cluster ${s.cluster}`);
  update(byId("totals"),
    figure("Live nodes", whole(s.nodes)),
    figure("Ranges", whole(s.ranges)),
    figure("Tree height", whole(s.tree_height)),
    figure("Short of copies", whole(short), short > 0 ? "warn" : null),
    figure("Unavailable", whole(down), down > 0 ? "bad" : null),
    figure("Size of one copy", bytes(s.bytes)),
    figure("Points written/s", compact(s.points_written_per_second)),
    figure("Points read/s", compact(s.points_read_per_second)));

  // One silent node troubles many ranges, so each piece of advice is given once.
  const groups = [...Map.groupBy(s.problems, (text) => text.replace(RANGE_AND_BOUNDS, ""))];
  const list = (some) => html("ul", {}, some.map(problemItem));
  const rest = groups.slice(PROBLEMS_IN_VIEW);
  update(byId("problems"), s.problems.length + s.silent_nodes.length > 0 && notice(down > 0 ? "bad" : "warn", "Problems",
    s.silent_nodes.length > 0 && html("p", {}, html("b", {}, "Start these nodes, which do not answer: "), s.silent_nodes.join(", ")),
    list(groups.slice(0, PROBLEMS_IN_VIEW)),
    rest.length > 0 && folded("more", `${whole(rest.length)} more`, list(rest)),
    short > s.problems.length && html("p", { class: "muted" }, "These are a sample of the problems.")));
}

function problemItem([advice, texts]) {
  if (texts.length === 1) return rangeItem(texts[0]);
  const ranges = texts.map((text) => rangeItem(text.slice(0, -`: ${advice}`.length)));
  return html("li", {}, prose(advice), folded(advice, `in ${counted(texts.length, "range")}`, html("ul", {}, ranges)));
}

// A problem begins with its range's bounds. Where those name plain ids, it links to that part of the tree.
function rangeItem(text) {
  const [, range, directory, feeder, meter] = text.match(/^range (\w+) \[(?:directory meter "([^"\\]+)"|feeder "([^"\\]*)"(?: meter "([^"\\]+)")?)/) ?? [];
  const view = directory ? { meter: directory } : feeder !== undefined && { feeder, meter };
  return html("li", {}, prose(boundText(text)), " ", view && html("a", { href: link("cluster", { ...view, range }) }, "Show"));
}
