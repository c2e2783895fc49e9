// The SQL page: a statement, and its answer as a plot, a table and a file.

import { Latest, Refusal } from "./api.js";
import { action, byId, fill, html, notice, prose, table } from "./dom.js";
import { counted, whole } from "./format.js";
import { go, redirect } from "./location.js";
import { clearPlot, showPlot } from "./plot.js";
import { fetchFile, fetchRows, runsSQL } from "./statement.js";

const MAX_CELLS = 10_000, MAX_TABLE_ROWS = 1000, MAX_CELL_LETTERS = 2000;
const EXAMPLE = "select feeder, channel, count(*) as meters\nfrom latest\ngroup by 1, 2\norder by 1, 2";

const form = byId("statement"), editor = form.elements.q;
const running = new Latest();
// A link fills the editor and runs nothing, since a statement can take hours. Only Run sets submitted.
let submitted = false;
// shown is the statement in the address, which an answer on the page belongs to.
let shown = null;
// answer is the one on the page, and plotted the column that the address names.
let answer = null, plotted;
// file is the address of the last download.
let file;

form.addEventListener("submit", (event) => {
  event.preventDefault();
  submitted = true;
  go("sql", { q: editor.value, plot: editor.value === shown ? plotted : null });
});
editor.addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || !(event.ctrlKey || event.metaKey)) return;
  event.preventDefault();
  form.requestSubmit();
});
byId("sql-stop").addEventListener("click", stop);

function stop() {
  const ran = running.running;
  running.cancel();
  showWork();
  if (ran) fill(byId("sql-status"), "Stopped");
}

// A statement or a download goes on while another page is open.
export function leave() {}

const plot = () => showPlot(answer, plotted, (name) => redirect({ plot: name }));

export function show({ q, plot: column }) {
  const runs = submitted;
  [submitted, plotted] = [false, column];
  document.title = "SQL · Meterline";
  if (q === shown && !runs) {
    if (answer) plot();
    return;
  }
  stop();
  [shown, editor.value, answer] = [q, q ?? EXAMPLE, null];
  clearPlot();
  for (const id of ["sql-notice", "sql-table"]) fill(byId(id));
  byId("sql-answer").hidden = true;
  if (runs) run(q);
  runsSQL().then((can) => ([form.hidden, byId("sql-elsewhere").hidden] = [!can, can]));
}

function showWork(what) {
  fill(byId("sql-status"), what);
  byId("sql-stop").hidden = !what;
}

function work(what, task) {
  showWork(what);
  fill(byId("sql-notice"));
  running.run(async (signal) => {
    await task(signal);
    showWork();
  }, (error) => {
    showWork();
    fill(byId("sql-notice"), error instanceof Refusal
      ? notice("bad", "The statement was refused", html("p", {}, error.message)) : notice("bad", "The statement failed", html("p", {}, prose(error.message))));
  });
}

function run(text) {
  work("Running…", async (signal) => {
    const began = performance.now(), fetched = await fetchRows(text, signal);
    signal.throwIfAborted();
    answer = fetched;
    showAnswer(text, performance.now() - began);
  });
}

function download(text, format) {
  work("Downloading…", async (signal) => {
    const blob = await fetchFile(text, format, signal);
    signal.throwIfAborted();
    URL.revokeObjectURL(file);
    html("a", { href: (file = URL.createObjectURL(blob)), download: `answer.${format}` }).click();
  });
}

function cellView(cell) {
  if (!cell) return html("td", { class: "null" }, "NULL");
  return html("td", {}, cell.text.slice(0, MAX_CELL_LETTERS), cell.text.length > MAX_CELL_LETTERS && html("span", { class: "null" }, "…"));
}

function showAnswer(text, took) {
  const { names, rows, cut } = answer, listed = rows.slice(0, Math.min(MAX_TABLE_ROWS, Math.ceil(MAX_CELLS / names.length)));
  byId("sql-answer").hidden = false;
  fill(byId("sql-title"), cut && "The first ", counted(rows.length, "row"));
  fill(byId("sql-took"), `${whole(took)} ms`);
  byId("sql-cut").hidden = !cut;
  fill(byId("sql-downloads"), html("span", { class: "muted" }, "Download"), action("CSV", () => download(text, "csv")), action("Parquet", () => download(text, "parquet")));
  plot();
  fill(byId("sql-table"), rows.length > 0 && table(listed.length < rows.length && `The table has the first ${counted(listed.length, "row")}`, names, listed.map((row) => row.map(cellView))));
}
