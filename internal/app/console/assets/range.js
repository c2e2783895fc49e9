// The card that describes the chosen range.

import { figure, html, notice, prose, table } from "./dom.js";
import { boundText, levelText } from "./format.js";
import { MEASURES, stateText, toneOf } from "./tree.js";

export function rangeView(range) {
  const seatRow = ({ node, role, standing }) => [
    node.name, node.addr, node.zone || "–", standing === "voter" ? role : `${role}, ${standing}`,
    range.silent_nodes.includes(node.name) ? html("td", { class: "bad" }, "silent") : node.name === range.leader ? "leading" : range.load ? "following" : "no leader",
  ];
  return [
    html("div", { class: "bar" },
      html("div", {},
        html("h2", {}, `Range ${range.id}`),
        html("p", { class: "muted" }, `${levelText(range.level)} · from ${boundText(range.from)} to ${boundText(range.to)}`)),
      html("span", { class: "spacer" }),
      html("span", { class: `pill ${toneOf(range)}` }, stateText(range))),
    range.problem !== "" && notice(range.unavailable ? "bad" : "warn", "Problem", html("p", {}, prose(boundText(range.problem)))),
    html("dl", { class: "figures" }, Object.values(MEASURES).map(({ label, of, text }) => figure(label, range.load ? text(of(range.load)) : "unknown"))),
    html("div", { class: "scroll" }, table("Seats. Keepers store the points; witnesses store only the log.", ["Node", "Address", "Zone", "Role", "State"], range.seats.map(seatRow))),
  ];
}
