// Works out what each column of a statement's answer is for in a plot. Columns go by their places.

const NOT_FINITE = /^(NaN|[-+]?Inf)/;
// The table meters gives an open period these ends.
const OPEN_ENDS = [Date.UTC(1600, 0), Date.UTC(3000, 0)];
// Numbers under these names say how sound a figure is, whose it is, and when.
const QUALIFIER = /^(estimated|covered|hours|(\w+_)?meters)$/, ID = /^(feeder|meter|transformer|phase|tariff|(\w+_)?id)$/;
// An aggregate that has no alias is named after its function.
const AGGREGATE = /^(count|sum|min|max|avg)$/;
const PART_OF_TIME = /^(extract|date_part|minute|hour|day|(iso)?dow|doy|week|month|quarter|year)$/;

// columnsOf returns those that have some value of a kind, and none of another but such as are allowed.
const columnsOf = ({ names, rows }, kind, allowed) => [...names.keys()].filter((i) =>
  rows.some((row) => row[i]?.[kind] !== undefined) && rows.every((row) => !row[i] || row[i][kind] !== undefined || allowed.test(row[i].text)));

export const numbersOf = (answer) => columnsOf(answer, "number", NOT_FINITE);
const timesOf = (answer) => columnsOf(answer, "time", /^-?infinity$/);

// timeOf is undefined for a cell that has no place on an axis.
export const timeOf = (cell) => (OPEN_ENDS.includes(cell?.time) ? undefined : cell?.time);

const distinct = (rows, part) => new Set(rows.map(part)).size;

// figureOf returns the column of numbers that a statement is likeliest to be about.
export function figureOf({ names }, numbers) {
  const isFigure = (i) => i > 0 && ![QUALIFIER, ID, PART_OF_TIME].some((known) => known.test(names[i]));
  return numbers.find((i) => names[i] === "value" || names[i] === "sum") ?? numbers.findLast(isFigure) ?? numbers.findLast((i) => names[i] !== "estimated") ?? numbers.at(-1);
}

// axisOf returns the column of times that spreads the rows most, if there is one.
export function axisOf(answer) {
  const spread = (i) => (answer.names[i] === "time" ? Infinity : distinct(answer.rows, (row) => timeOf(row[i])));
  return timesOf(answer).reduce((best, i) => (best === undefined || spread(i) > spread(best) ? i : best), undefined);
}

// isOneSeries reports whether the rows follow each other in time, either way, and mostly at one pace.
function isOneSeries(rows, axis) {
  const steps = rows.slice(1).map((row, i) => timeOf(row[axis]) - timeOf(rows[i][axis])), usual = steps.toSorted((a, b) => a - b)[steps.length >> 1];
  return steps.every((step) => step / usual > 0) && steps.filter((step) => Math.abs(step / usual - 1) < 1 / 4).length > steps.length * 2 / 3;
}

// labeller returns a function that names a row's group. Texts and ids always count. Whole numbers, truths and times do as far as
// it takes to tell apart the rows that have one time on the axis, which may be undefined.
export function labeller(answer, plotted, axis) {
  const { names, rows } = answer, numbers = numbersOf(answer), times = timesOf(answer);
  const others = [...names.keys()].filter((i) => i !== plotted && i !== axis && rows.some((row) => row[i]));
  const isText = (i) => !numbers.includes(i) && !times.includes(i) && !rows.every((row) => !row[i] || row[i].truth);
  const isCode = (i) => !numbers.includes(i) || rows.every((row) => !row[i] || Number.isInteger(row[i].number));
  const placed = axis === undefined ? rows : rows.filter((row) => timeOf(row[axis]) !== undefined);
  // Groups may be out of step, so that their times alone tell the rows apart.
  const leadsTime = (i) => i < axis && distinct(rows, (row) => row[i]?.text) < rows.length && !QUALIFIER.test(names[i]) && !AGGREGATE.test(names[i]) && !isOneSeries(placed, axis);
  const isGroup = (i) => numbers.includes(i) && isCode(i) && (ID.test(names[i]) || leadsTime(i));
  const bare = new Set(others.filter((i) => isText(i) || times.includes(i)));
  const labelBy = (columns) => (row) => columns.map((i) => `${bare.has(i) ? "" : `${names[i]} `}${row[i]?.text ?? "NULL"}`).join(" · ");
  const toldApart = (columns) => distinct(placed, (row) => `${row[axis]?.time} ${labelBy(columns)(row)}`);

  let columns = others.filter((i) => isText(i) || isGroup(i)), told = toldApart(columns);
  // A grouping by fractions, such as bands of voltage, comes before its figure.
  for (const i of others.filter((i) => !columns.includes(i) && (isCode(i) || i < plotted))) {
    if (told === placed.length) break;
    const more = [...columns, i].sort((a, b) => a - b), toldNow = toldApart(more);
    if (toldNow > told) [columns, told] = [more, toldNow];
  }
  return labelBy(columns.length === 0 && axis === undefined ? others.slice(0, 1) : columns);
}
