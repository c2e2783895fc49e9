// Draws a stretch of the skiplist. Each range is a column: its tower, its load, its seats and its first key.

import { svg } from "./dom.js";
import { boundText, bytes, compact, counted, levelText, ROOT_LEVEL } from "./format.js";
import { numberedHops } from "./path.js";

const GUTTER = 132, RIGHT_MARGIN = 12, MIN_COLUMN = 20, MAX_COLUMN = 150;
const LANE = 44, LOAD_HEIGHT = 72, SEAT_ROW = 18, LETTER = 6.4, SECTION_GAP = 30, KEY_HEIGHT = 42;
// With more nodes than this, only leaders are named.
const MAX_SEAT_ROWS = 16;
const KEY_LABEL_WIDTH = 104, LABEL_LETTERS = 16;

export const MEASURES = {
  cores: { label: "Load", of: (load) => load.cores, text: (n) => `${Number((100 * n).toPrecision(n < 0.001 ? 1 : 3))}% core` },
  read: { label: "Reads", of: (load) => load.points_read_per_second, text: (n) => `${compact(n)}/s` },
  written: { label: "Writes", of: (load) => load.points_written_per_second, text: (n) => `${compact(n)}/s` },
  bytes: { label: "Size", of: (load) => load.bytes, text: bytes },
};

export const columnsIn = (width) => Math.max(Math.floor((width - GUTTER - RIGHT_MARGIN) / MIN_COLUMN), 16);

export const toneOf = (range) => (range.unavailable ? "bad" : range.partial || range.under_replicated || range.problem || !range.load ? "warn" : "good");

export function stateText(range) {
  if (range.unavailable) return "unavailable";
  if (!range.load) return "no leader answered";
  return [range.partial && "may lack points", range.under_replicated && "short of copies"].filter(Boolean).join(", ") || (range.problem ? "needs attention" : "healthy");
}

// A parent is the nearest range to the left with a higher level. It is -1 if that is out of view.
const parentOf = (ranges, i) => ranges.findLastIndex((other, j) => j < i && other.level > ranges[i].level);

const clip = (text) => (text.length > LABEL_LETTERS ? `…${text.slice(1 - LABEL_LETTERS)}` : text);
const label = (x, y, text, style) => svg("text", { x, y, class: style, "dominant-baseline": "middle" }, text);
const line = (x1, y1, x2, y2, style) => svg("line", { x1, y1, x2, y2, class: style });

export function drawTree({ survey, lowest, searches, measure, selected, width, choose }) {
  const { ranges } = survey;
  const column = Math.min(Math.max((width - GUTTER - RIGHT_MARGIN) / ranges.length, MIN_COLUMN), MAX_COLUMN);
  const frame = { x: (i) => GUTTER + (i + 0.5) * column, column, right: GUTTER + ranges.length * column };

  // Each section has a backdrop, and a part in every column.
  let height = 0;
  const sections = [
    (top) => towers(survey, lowest, searches, frame, top),
    (top) => loadBars(ranges, MEASURES[measure], frame, top),
    (top) => owners(ranges, frame, top),
    (top) => keyLabels(ranges, frame, top - SECTION_GAP + 12),
  ].map((draw) => {
    const section = draw(height);
    height = section.bottom + SECTION_GAP;
    return section;
  });
  height -= SECTION_GAP;

  return svg("svg", { width: Math.floor(frame.right + RIGHT_MARGIN), height, role: "presentation" },
    svg("g", { "aria-hidden": true }, sections.map((section) => section.backdrop)),
    ranges.map((range, i) => svg("g", {
      id: `range-${range.id}`, class: `column ${toneOf(range)}`, role: "option", "aria-selected": range.id === selected, onclick: () => choose(range),
    },
    svg("title", {}, `From ${boundText(range.from)}, ${levelText(range.level).toLowerCase()}, ${stateText(range)}`,
      range.load && `, ${MEASURES[measure].text(MEASURES[measure].of(range.load))}, led by ${range.leader}`),
    svg("rect", { class: "backdrop", x: frame.x(i) - column / 2, y: 0, width: column, height: height - KEY_HEIGHT, rx: 5 }),
    sections.map((section) => section.column?.(range, i)))));
}

function towers({ ranges, before }, lowest, searches, { x, right }, top) {
  const drawn = ranges.map((range) => range.level).filter((level) => level !== ROOT_LEVEL);
  const highest = Math.max(lowest, ...drawn);
  const levels = [...(drawn.length < ranges.length ? [ROOT_LEVEL] : []), ...Array.from({ length: highest - lowest + 1 }, (_, i) => highest - i)];
  const y = (level) => top + 34 + LANE * levels.indexOf(level);
  const hops = numberedHops(searches);

  // The way down the tree to each range that a search found.
  const searched = new Set();
  for (const { found } of searches) {
    for (let i = ranges.findIndex((range) => range.id === found?.id); i >= 0; i = parentOf(ranges, i)) searched.add(i);
  }
  const edge = (range, i) => {
    const parent = parentOf(ranges, i);
    if (parent < 0 && !before) return null;
    const [fromX, fromY] = parent < 0 ? [GUTTER, y(range.level) - 24] : [x(parent), y(ranges[parent].level)];
    // Children hang from a rail just above their level.
    const rail = y(range.level) - 24, start = parent < 0 ? "" : `V${rail - 8} q0 8 8 8`;
    return svg("path", { class: searched.has(i) ? "edge searched" : "edge", d: `M${fromX} ${fromY} ${start} H${x(i) - 8} q8 0 8 8 V${y(range.level)}` });
  };
  const edges = ranges.map(edge);

  return {
    bottom: y(lowest) + 8,
    backdrop: [
      levels.map((level) => [label(0, y(level), levelText(level), "heading"), line(GUTTER, y(level), right, y(level), "lane")]),
      ranges.map((range, i) => line(x(i), y(range.level), x(i), y(lowest), "tower")),
      edges.filter((_, i) => !searched.has(i)), edges.filter((_, i) => searched.has(i)),
    ],
    column: (range, i) => {
      const hop = hops.findLast((each) => each.next?.id === range.id);
      const mark = { bad: "×", warn: "!" }[toneOf(range)];
      return [
        levels.filter((level) => level < range.level).map((level) => svg("circle", { class: "storey", cx: x(i), cy: y(level), r: 3.5 })),
        svg("circle", { class: "head", cx: x(i), cy: y(range.level), r: mark ? 8.5 : 7 }),
        mark && label(x(i), y(range.level) + 1, mark, "middle mark"),
        hop && svg("g", { class: "hop" }, svg("circle", { cx: x(i), cy: y(range.level) - 21, r: 10 }), label(x(i), y(range.level) - 20, hop.number, "middle")),
      ];
    },
  };
}

function loadBars(ranges, measure, { x, column, right }, top) {
  const peak = Math.max(0, ...ranges.map((range) => (range.load ? measure.of(range.load) : 0)));
  const bottom = top + LOAD_HEIGHT, width = Math.min(column - 6, 44);
  return {
    bottom,
    backdrop: [
      label(0, top + LOAD_HEIGHT / 2, measure.label, "heading"),
      [[top, measure.text(peak)], [bottom, "0"]].map(([y, text]) => [label(GUTTER - 8, y, text, "end"), line(GUTTER, y, right, y, "rule")]),
    ],
    column: (range, i) => {
      if (!range.load) return label(x(i), bottom - 8, "?", "middle unknown");
      const height = Math.max(peak && (LOAD_HEIGHT * measure.of(range.load)) / peak, 1);
      return svg("rect", { class: "load", x: x(i) - width / 2, y: bottom - height, width, height, rx: 2 });
    },
  };
}

function owners(ranges, { x, right }, top) {
  const names = [...new Set(ranges.flatMap((range) => range.seats.map((seat) => seat.node.name)))]
    .sort((a, b) => a.localeCompare(b, "en", { numeric: true }));
  if (names.length > MAX_SEAT_ROWS) {
    return {
      bottom: top + LETTER * Math.max(9, ...ranges.map((range) => clip(range.leader).length)) - 16,
      backdrop: [label(0, top, "Leader", "heading"), label(0, top + 16, `${counted(names.length, "node")} in view`)],
      column: (range, i) => svg("g", { transform: `translate(${x(i)} ${top - 16}) rotate(90)` },
        range.leader ? label(0, 0, clip(range.leader)) : label(0, 0, "no leader", "silent")),
    };
  }
  const y = (name) => top + SEAT_ROW * names.indexOf(name);
  const silent = new Set(ranges.flatMap((range) => range.silent_nodes));
  return {
    bottom: y(names.at(-1)) + 4,
    backdrop: names.map((name) => [label(0, y(name), clip(name), silent.has(name) ? "silent" : null), line(GUTTER, y(name), right, y(name), "rule")]),
    column: (range, i) => range.seats.map(({ node: { name }, role }) => (range.silent_nodes.includes(name)
      ? svg("path", { class: "seat", d: `M${x(i) - 3} ${y(name) - 3} l6 6 m0 -6 l-6 6` })
      : svg("circle", { class: `seat ${name === range.leader ? "leader" : role}`, cx: x(i), cy: y(name), r: 3.5 }))),
  };
}

function keyLabels(ranges, { x, column, right }, top) {
  const every = Math.ceil(KEY_LABEL_WIDTH / column);
  const labelled = (range, i) => {
    const left = x(i) - column / 2;
    const words = boundText(range.from).replace(/ (channel|at) .*/, "").split(/ (?=meter|feeder)/).slice(0, 2);
    return i % every === 0 && (i === 0 || left + KEY_LABEL_WIDTH - 24 <= right + RIGHT_MARGIN) &&
      [line(left, top, left, top + 34, "lane"), words.map((text, row) => label(left + 5, top + 12 + 14 * row, clip(text)))];
  };
  return { bottom: top + KEY_HEIGHT, backdrop: [label(0, top + 12, "First key", "heading"), ranges.map(labelled)] };
}
