// Lists what there is to look at: channels, a meter's feeders and a feeder's meters.

import { literal, read } from "./api.js";
import { byId, fill, html } from "./dom.js";
import { counted, idText, subjectText, whole } from "./format.js";
import { link } from "./location.js";

const MAX_SUGGESTIONS = 12;
const MAX_RELATED = 120;
// A feeder's channels are those of its first series.
const MAX_SERIES = 1000;

// idsOf gives the parameters that select a subject.
export const idsOf = ({ kind, id, feeder }) => ({ feeder: feeder === undefined ? null : literal(feeder), [kind]: literal(id) });

// fetchRelated returns the subject's channels, and the ids on the other side of it.
export async function fetchRelated(subject, signal) {
  const answer = await read("/v1/channels", { ...idsOf(subject), limit: MAX_SERIES }, signal);
  const distinct = (name) => [...new Set(answer.channels.map((series) => series[name]))];
  const otherKind = subject.kind === "meter" ? "feeder" : "meter";
  return {
    channels: distinct("channel").sort(), otherKind, others: distinct(otherKind),
    cut: answer.channels.length >= MAX_SERIES, missing: answer.missing ?? [],
  };
}

// showRelated links to each, keeping the rest of the view.
export function showRelated(subject, { otherKind, others, cut, missing }, view) {
  const shown = others.slice(0, MAX_RELATED);
  byId("related").hidden = false;
  fill(byId("related-title"), otherKind === "feeder" ? "Reported under" : cut || others.length > shown.length
    ? `First ${whole(shown.length)} meters` : counted(others.length, "meter"), missing.length > 0 && " (partial list)");
  fill(byId("related-list"),
    shown.map((id) => html("a", { href: link("readings", { ...view, [subject.kind]: null, [otherKind]: id, measure: view.measure === "days" ? "days" : null }) },
      otherKind === "feeder" ? subjectText({ kind: otherKind, id }) : id)));
  byId("in-tree").href = link("cluster", { [subject.kind]: subject.id });
}

// showSuggestions links to some feeders, keeping the view. It returns whether the list is worth asking for again.
export async function showSuggestions(view, signal) {
  const { feeders, partial } = await read("/v1/feeders", { limit: MAX_SUGGESTIONS }, signal);
  fill(byId("suggestions"),
    feeders.map(({ feeder }) => html("a", { href: link("readings", { ...view, feeder }) }, `Feeder ${idText(feeder)}`)),
    partial ? html("p", {}, "This list is partial: some ranges are unavailable.")
      : feeders.length === 0 && html("p", {}, "The cluster holds no readings yet. Load some with ", html("code", {}, "meterline import FILE"), "."));
  return partial || feeders.length === 0;
}
