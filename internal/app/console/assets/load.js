// The cluster page's tables of the nodes' load and the busiest ranges.

import { get, Latest } from "./api.js";
import { byId, folded, html, prose, table, update } from "./dom.js";
import { boundText, bytes, counted, whole } from "./format.js";
import { link } from "./location.js";
import { MEASURES } from "./tree.js";

const NODES_IN_VIEW = 10;
// A poll calls every node, so a large cluster gets fewer.
const POLL_EVERY_MS = 4000;
const POLL_MS_FOR_A_NODE = 30;

const loading = new Latest();
let dueAt = 0;

export const cancelLoad = () => loading.cancel();

export function pollLoad() {
  if (loading.running || performance.now() < dueAt) return;
  loading.run(async (signal) => {
    const { nodes, busiest } = await get("/console/load", {}, signal);
    dueAt = performance.now() + Math.max(POLL_MS_FOR_A_NODE * nodes.length - POLL_EVERY_MS, 0);
    update(byId("node-loads"), nodesView(nodes));
    update(byId("busiest"), nodes.some(({ cores }) => cores > 0) ? rangesView(busiest)
      : html("p", { class: "muted" }, prose("No node has told its load. None does before `meterline upgrade finish`.")));
  }, (error) => {
    update(byId("node-loads"), html("p", { class: "muted" }, "The load is unknown: ", prose(error.message)));
    update(byId("busiest"));
  });
}

function nodesView(nodes) {
  const sorted = nodes.toSorted((a, b) => (a.state === "up") - (b.state === "up") || Math.round(100 * b.busy) - Math.round(100 * a.busy));
  const view = (caption, some) => table(caption, ["Node", "Zone", "State", "CPU", "Seats", "Leads", "Stored", "Disk free"], some.map(nodeRow));
  const rest = sorted.slice(NODES_IN_VIEW);
  return [
    view("Nodes: first any that are not up, then the busiest", sorted.slice(0, NODES_IN_VIEW)),
    rest.length > 0 && folded("nodes", `${whole(rest.length)} more`, view("The other nodes", rest)),
  ];
}

function nodeRow({ name, zone, state, busy, cores, seats, leads, stored_bytes: stored, disk_free_bytes: free }) {
  const answers = state !== "silent" && state !== "outdated";
  const cpu = [html("meter", { value: busy, high: 0.8, "aria-hidden": true }), ` ${Math.round(100 * busy)}% of ${counted(cores, "core")}`];
  return [
    name, zone || "–", html("td", { class: answers ? null : "bad" }, state),
    ...[cores > 0 && cpu, answers && whole(seats), cores > 0 && whole(leads), answers && bytes(stored), answers && bytes(free)].map((cell) => cell || "–"),
  ];
}

function rangesView(ranges) {
  const measures = Object.values(MEASURES);
  return table("The busiest ranges", ["Range", "From", "Leader", ...measures.map(({ label }) => label)], ranges.map(({ id, from, start, leader, load }) => [
    [html("a", { href: link("cluster", { around: start }), onclick: () => byId("tree").scrollIntoView({ block: "center" }) }, id.slice(0, 7))], boundText(from), leader, ...measures.map(({ of, text }) => text(of(load))),
  ]));
}
