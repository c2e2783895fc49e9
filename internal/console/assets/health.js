// Polls the cluster's status, for the pill on every page and the top of the cluster page.

import { get } from "./api.js";
import { byId, figure, html, notice, prose, update } from "./dom.js";
import { boundText, bytes, compact, counted, whole } from "./format.js";
import { link } from "./location.js";

const POLL_EVERY_MS = 2000;
const PATIENCE_MS = 5000;
const PROBLEMS_IN_VIEW = 3;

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
  else if (short > 0) showVerdict("warn", "Degraded", `${whole(short)} of ${counted(s.ranges, "range")} short of copies; all are available`);
  else if (s.problems.length + s.silent_nodes.length > 0) showVerdict("warn", "Needs attention", "All ranges are available, but the cluster needs attention");
  else showVerdict("good", "Healthy", "All ranges are available and fully replicated");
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

  const list = (problems) => html("ul", {}, problems.map(problemItem));
  const rest = s.problems.slice(PROBLEMS_IN_VIEW);
  update(byId("problems"), s.problems.length + s.silent_nodes.length > 0 && notice(down > 0 ? "bad" : "warn", "Problems",
    s.silent_nodes.length > 0 && html("p", {}, html("b", {}, "Silent nodes: "), s.silent_nodes.join(", ")),
    list(s.problems.slice(0, PROBLEMS_IN_VIEW)),
    rest.length > 0 && html("details", { open: byId("problems").querySelector("details")?.open ? "" : null },
      html("summary", {}, `${whole(rest.length)} more${short > s.problems.length ? ", of a sample" : ""}`), list(rest))));
}

// A problem begins with its range's bounds. Where those name plain ids, it links to that part of the tree.
function problemItem(text) {
  const [, range, directory, feeder, meter] = text.match(/^range (\w+) \[(?:directory meter "([^"\\]+)"|feeder "([^"\\]*)"(?: meter "([^"\\]+)")?)/) ?? [];
  const view = directory ? { meter: directory } : feeder !== undefined && { feeder, meter };
  return html("li", {}, prose(boundText(text)), " ", view && html("a", { href: link("cluster", { ...view, range }) }, "Show"));
}
