// Lists the keys that a partial answer lacks.

import { folded, html, prose } from "./dom.js";
import { boundText, whole } from "./format.js";

const MAX_GAPS_SHOWN = 5;

// A gap's bounds may move with the window, so it is known by its place in the list.
const gapView = (gap, place) => folded(place,
  gap.directory ? "The list of this meter's feeders" : `From ${boundText(gap.from)} to ${boundText(gap.to)}`, html("p", {}, prose(gap.reason)));

export const gapsView = (missing) => [
  html("div", {}, missing.slice(0, MAX_GAPS_SHOWN).map(gapView)),
  missing.length > MAX_GAPS_SHOWN && html("p", {}, `and ${whole(missing.length - MAX_GAPS_SHOWN)} more`),
];
