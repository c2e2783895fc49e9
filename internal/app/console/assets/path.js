// Retraces the searches that a query for a meter or a feeder makes.

import { get, literal, read } from "./api.js";
import { html, notice, prose } from "./dom.js";
import { boundText, counted, levelText, wait } from "./format.js";

const MAX_FEEDERS = 3;
const MAX_HOPS_SHOWN = 12;

// fetchSearches follows a meter as a query does: to the directory, then to each of its feeders.
// Troubled searches met an outage, and must be made again, or their warnings would outlast it.
export async function fetchSearches({ feeder, meter }, signal) {
  const search = (sought) => get("/console/search", sought, signal);
  const judged = (searches, remark) =>
    ({ searches, remark, troubled: Boolean(remark) || searches.some(({ failure, found, hops }) => failure || found.silent || hops?.some((hop) => !hop.answered)) });
  if (feeder !== undefined) return judged([await search({ feeder, meter })]);
  const [directory, listing] = await Promise.all([search({ meter }), read("/v1/meters", { meter: literal(meter), limit: MAX_FEEDERS }, signal)]);
  // The directory has named the feeders whose ranges could not be read, and the gaps tell which they are.
  const missing = listing.missing ?? [], unread = missing.flatMap(({ from }) => from.match(/^feeder ("(?:[^"\\]|\\["\\])*")/)?.[1] ?? []);
  const feeders = [...new Set([...listing.meters.map((listed) => listed.feeder), ...unread.map((quoted) => JSON.parse(quoted))])].slice(0, MAX_FEEDERS);
  const points = await Promise.all(feeders.map((listed) => search({ feeder: listed, meter })));
  const remark = missing.some((gap) => gap.directory) ? "The directory could not be read in full, so this meter's points may lie elsewhere too."
    : missing.length > 0 ? "Some of this meter's points could not be read." : points.length === 0 && "The directory has no such meter.";
  return judged([directory, ...points], remark);
}

// numberedHops counts through all the searches, as the tree's markers do.
export const numberedHops = (searches) => searches.flatMap((search) => search.hops ?? []).map((hop, i) => ({ ...hop, number: i + 1 }));

// pathView makes each range's name with rangeLink.
export function pathView({ searches, remark }, rangeLink) {
  const hops = numberedHops(searches);
  return [
    searches.map((search) => {
      const own = hops.splice(0, search.hops?.length ?? 0);
      return html("div", {},
        html("h3", {}, `Search for ${boundText(search.sought)} `,
          html("span", { class: "muted" }, `· ${counted(own.length, "hop")} in ${wait(search.elapsed_ns)}, uncached`,
            own.length > MAX_HOPS_SHOWN && `; the first ${MAX_HOPS_SHOWN} are shown`)),
        html("ol", { class: "hops" }, own.slice(0, MAX_HOPS_SHOWN).map((hop) => hopView(hop, rangeLink))),
        search.failure ? notice("bad", "The search failed", html("p", {}, prose(search.failure)))
          : search.found.silent && notice("bad", "No seat of the range answered", html("p", {}, "Other nodes point to ", rangeLink(search.found), ".")));
    }),
    remark && notice("warn", remark),
  ];
}

function hopView({ number, node, answered, owner, next, wait_ns }, rangeLink) {
  const outcome = !answered ? "did not answer in time" : !next ? "knows no range"
    : [owner ? "holds it, in " : "points to ", rangeLink(next), ` (${levelText(next.level).toLowerCase()})`];
  return html("li", { class: answered ? (owner ? "good" : null) : "bad" },
    html("span", { class: "hop-number" }, number),
    html("div", {}, html("p", {}, html("b", {}, node.name || node.addr), html("span", { class: "muted" }, ` · ${wait(wait_ns)}`)), html("p", {}, outcome)));
}
