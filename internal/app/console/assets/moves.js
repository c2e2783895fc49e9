// Tells a meter that has moved to another feeder from one that has gone dark.
//
// A stay is {feeder, meter, channel, at}: an id on one feeder, and the channel and time of its last reading there.

import { get, literal, read } from "./api.js";
import { DARK_AFTER, fetchPaceBefore } from "./pace.js";

// Proxies refuse an address of 8 KB, and one may have two lists.
const LIST_BYTES = 3000;
// A move that so many requests have not shown counts as none.
const MAX_LOOKS_BACK = 100;

const stayOf = ({ feeder, meter, channel, time }) => ({ feeder, meter, channel, at: Date.parse(time) });

function latestBy(key, points) {
  const stays = new Map();
  for (const stay of points.map(stayOf)) {
    if (!(stays.get(key(stay))?.at >= stay.at)) stays.set(key(stay), stay);
  }
  return stays;
}

const byMeter = (points) => latestBy(({ meter }) => meter, points);

export const staysOf = (points) => [...latestBy(({ feeder, meter }) => JSON.stringify([feeder, meter]), points).values()];

// lists writes ids as parameters that are short enough for an address.
function lists(ids) {
  const all = [];
  let bytes = Infinity;
  for (const id of new Set(ids.map(literal))) {
    const own = String(new URLSearchParams({ id })).length;
    if (bytes + own > LIST_BYTES) {
      all.push([]);
      bytes = 0;
    }
    all.at(-1).push(id);
    bytes += own;
  }
  return all.map((list) => list.join());
}

// readMeters asks about the ids of any number of stays. The heading lets a meter be named "meter".
export const readMeters = (path, stays, question, signal) =>
  get(path, { ...question, format: "json", partial: true }, signal, undefined, ["meter", ...new Set(stays.map(({ meter }) => literal(meter)))].join("\n"));

const fetchAnywhere = (stays, question, signal) => readMeters("/v1/points", stays, question, signal);

// asker gives a function that reads, and adds what its answers lack to missing.
const asker = (missing, signal) => async (path, parameters) => {
  const answer = await read(path, parameters, signal);
  missing.push(...(answer.missing ?? []));
  return answer;
};

// lastPlaced asks for the last readings that these meters sent with a feeder.
async function lastPlaced(meters, question, ask) {
  const answers = [];
  for (const meter of lists(meters)) {
    const listed = await ask("/v1/meters", { meter });
    for (const feeder of lists(listed.meters.map(({ feeder }) => feeder).filter((id) => id !== ""))) {
      answers.push(await ask("/v1/points", { ...question, feeder, meter }));
    }
  }
  return answers.flatMap(({ points }) => points);
}

// lookBack maps each stay to the time of its id's last reading on its feeder before its time, if there is one.
async function lookBack(stays, question, ask) {
  const found = new Map();
  let looks = 0;
  for (let [feeder, open] of Map.groupBy(stays.toSorted((a, b) => b.at - a.at), (stay) => stay.feeder)) {
    while (open.length > 0 && looks++ < MAX_LOOKS_BACK) {
      const points = [], to = new Date(open[0].at).toISOString();
      for (const meter of lists(open.map((stay) => stay.meter))) points.push(...(await ask("/v1/points", { ...question, feeder: literal(feeder), meter, to })).points);
      const earlier = byMeter(points);
      open = open.filter((stay) => earlier.has(stay.meter));
      for (const stay of open) if (earlier.get(stay.meter).at < stay.at) found.set(stay, earlier.get(stay.meter).at);
      open = open.filter((stay) => !found.has(stay));
    }
    for (const stay of open) found.set(stay, stay.at);
  }
  return found;
}

// lastTrips maps those stays during which the id also reported elsewhere to its last reading there, and to the last here up to that one.
async function lastTrips(stays, question, ask) {
  const there = await lookBack(stays.map((stay) => ({ ...stay, feeder: stay.elsewhere, stay })), question, ask);
  // A meter that has gone back has readings there too, but all from before it came here.
  const here = await lookBack([...there].map(([{ stay }, at]) => ({ ...stay, at: at + 1, stay })), question, ask);
  return new Map([...here].map(([{ stay, at }, left]) => [stay, { left, away: at - 1 }]));
}

// namesakesAmong returns the stays of some trips, but for those on which the id took turns: it was dark there when it left, and dark here when it came back.
async function namesakesAmong(trips, question, ask, signal) {
  const apart = [...trips].filter(([, { left, away }]) => left < away).slice(0, MAX_LOOKS_BACK);
  const before = await lookBack(apart.map(([stay, { left }]) => ({ ...stay, feeder: stay.elsewhere, at: left + 1, stay })), question, ask);
  const earlier = new Map([...before].map(([{ stay }, at]) => [stay, at])), namesakes = new Set(trips.keys());
  const paceAt = (stay, feeder, at) => fetchPaceBefore([{ ...stay, feeder, time: new Date(at).toISOString() }], signal);
  await Promise.all(apart.map(async ([stay, { left, away }]) => {
    const hold = DARK_AFTER * Math.max(...(await Promise.all([paceAt(stay, stay.feeder, left), paceAt(stay, stay.elsewhere, away)])));
    if (hold > 0 && away - left > hold && !(left - earlier.get(stay) <= hold)) namesakes.delete(stay);
  }));
  return namesakes;
}

// followMeters adds to each stay the feeder on which its id reported later (elsewhere), whether that is a move, and when it was
// last heard if not. The question asks for last readings.
export async function followMeters(stays, question, signal) {
  if (stays.length === 0) return { stays, missing: [] };
  // Without the declarations, fewer ids pass for moved than if they are unique.
  const ids = await fetchIDs(signal);
  if (ids === "per-feeder") return { stays: stays.map((stay) => ({ ...stay, heard: stay.at, moved: false })), missing: [] };

  const anywhere = await fetchAnywhere(stays, question, signal);
  const missing = anywhere.missing ?? [], ask = asker(missing, signal);
  // A reading with no feeder stands in front of the one that would show a move.
  const unplaced = byMeter(anywhere.points.filter(({ feeder }) => feeder === ""));
  const behind = await lastPlaced(stays.filter(({ meter, at }) => unplaced.get(meter)?.at > at).map(({ meter }) => meter), question, ask);
  const placed = byMeter([...anywhere.points, ...behind].filter(({ feeder }) => feeder !== ""));
  const followed = stays.map((stay) => {
    const later = placed.get(stay.meter);
    if (later?.at > stay.at && later.feeder !== stay.feeder) return { ...stay, heard: stay.at, elsewhere: later.feeder };
    // A later reading is no move if it names no feeder, or the same one, having come between two requests.
    return { ...stay, heard: Math.max(stay.at, later?.at ?? stay.at, unplaced.get(stay.meter)?.at ?? stay.at) };
  });
  const doubted = ids === "unique" ? [] : followed.filter((stay) => stay.elsewhere && stay.feeder !== "");
  const namesakes = await namesakesAmong(await lastTrips(doubted, question, ask), question, ask, signal);
  return { stays: followed.map((stay) => ({ ...stay, moved: Boolean(stay.elsewhere) && !namesakes.has(stay) })), missing };
}

// findReturned gives the ids of one feeder's stays that were on another in between. It leaves out those that may have a namesake.
export async function findReturned(stays, question, signal) {
  const missing = [], ask = asker(missing, signal), others = [], ids = stays.length > 0 && (await fetchIDs(signal));
  if (stays.length === 0 || ids === "per-feeder") return { ids: new Set(), missing };
  const here = new Map(stays.map((stay) => [stay.meter, stay]));
  for (const list of lists([...here.keys()])) {
    for (const { feeder, meter } of (await ask("/v1/meters", { meter: list })).meters) {
      if (feeder !== "" && feeder !== here.get(meter).feeder) others.push({ ...here.get(meter), elsewhere: feeder });
    }
  }
  const trips = await lastTrips(others, question, ask), returned = new Set([...trips.keys()].map(({ meter }) => meter));
  for (const { meter } of ids === "unique" ? [] : await namesakesAmong(trips, question, ask, signal)) returned.delete(meter);
  return { ids: returned, missing };
}

// findMixed gives the feeders whose readings one id's summaries mix, as those of two meters. Such a summary names only one feeder for each bucket.
export async function findMixed(summary, summaries, signal) {
  const missing = [], ask = asker(missing, signal);
  const feeders = summary.feeder === null ? (await ask("/v1/meters", { meter: summary.meter })).meters.map(({ feeder }) => feeder).filter((id) => id !== "") : [];
  if (feeders.length < 2 || (await fetchIDs(signal)) === "unique") return { feeders: [], missing };
  const question = { latest: true, channel: summary.channel, to: summary.to }, from = Date.parse(summary.from);
  const onEach = (path, request) => Promise.all(feeders.map((feeder) => ask(path, { ...request, meter: summary.meter, feeder: literal(feeder) })));
  const [own, latest] = await Promise.all([onEach("/v1/summary", summary), onEach("/v1/points", question)]);
  const stays = staysOf(latest.flatMap(({ points }) => points)).filter(({ at }) => at >= from);
  const count = (buckets) => buckets.reduce((total, s) => total + s.count, 0), doubled = count(own.flatMap((answer) => answer.summaries)) > count(summaries);
  const pairs = doubled ? [] : stays.flatMap((stay) => stays.filter((other) => other !== stay).map((other) => ({ ...stay, elsewhere: other.feeder })));
  const trips = new Map([...(await lastTrips(pairs, question, ask))].filter(([, { away }]) => away >= from));
  const namesakes = [...(await namesakesAmong(trips, question, ask, signal))];
  return { feeders: stays.map(({ feeder }) => feeder).filter((feeder) => doubled || namesakes.some((stay) => [stay.feeder, stay.elsewhere].includes(feeder))), missing };
}

// darkOnTheWay returns those of some moved stays after which the id was heard nowhere for a while, as when a blackout ends with a change of feeder.
// Stays that end within one pace share a request.
export async function darkOnTheWay(stays, pace, question, signal) {
  const dark = [];
  let open = stays.toSorted((a, b) => a.at - b.at);
  for (let looks = 0; open.length > 0 && looks < MAX_LOOKS_BACK; looks++) {
    const together = open.filter(({ at }) => at <= open[0].at + pace), to = new Date(together.at(-1).at + DARK_AFTER * pace + 1).toISOString();
    const heard = byMeter((await fetchAnywhere(together, { ...question, to }, signal)).points);
    dark.push(...together.filter(({ meter, at }) => !(heard.get(meter)?.at > at)));
    open = open.slice(together.length);
  }
  return dark;
}

// fetchIDs gives what is declared of meters' ids, or nothing if that cannot be read.
export async function fetchIDs(signal) {
  const declared = await get("/v1/declarations", {}, signal).catch(() => ({}));
  return declared.lost ? undefined : declared.ids;
}
