// Sends a statement to the gateway that served the page.

import { address, Refusal } from "./api.js";

// The page holds no more of an answer than this.
const MAX_ROWS = 20_000, MAX_LETTERS = 16 << 20;

const TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|[^"{}:,]+/gs;
const MOMENT = /^\d{4}-\d\d-\d\d(T\d\d:\d\d:\d\d(\.\d+)?Z?)?$/;
const CUT_SHORT = "The answer was cut short, so none of it is given.";
// A browser drops the last bytes of a broken answer, which have the reason. So the gateway is asked to end a failed one in good order,
// with a line of this mark and the reason. No row can have it by chance.
const FAILURE_MARK = `failed-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}:`, LONGEST_FAILURE = 8192;

function checkEnding(text) {
  const [, reason] = text.split(FAILURE_MARK);
  if (reason !== undefined) throw new Error(`${CUT_SHORT} The reason: ${reason.trim()}`);
}

// runsSQL is false on a node. If nothing answers, running a statement will say so.
export const runsSQL = () => fetch(address("/v1/sql")).then(({ status }) => status !== 404, () => true);

async function send(text, format, signal) {
  const response = await fetch(address("/v1/sql", { format }), { method: "POST", body: text, headers: { "Meterline-Failure-Mark": FAILURE_MARK }, signal }).catch(() => {
    throw new Error(`The gateway at ${location.host} cannot be reached.`);
  });
  if (response.ok) return response;
  const { message = `The gateway answered with status ${response.status}.` } = await response.json().catch(() => ({}));
  throw response.status < 500 ? new Refusal(message) : new Error(message);
}

// fetchFile gives a whole answer or none. The gateway's CSV keeps text from being read as a formula.
export async function fetchFile(text, format, signal) {
  const blob = await (await send(text, format, signal)).blob().catch(() => {
    throw new Error(CUT_SHORT);
  });
  checkEnding(await blob.slice(-LONGEST_FAILURE).text());
  return blob;
}

// A cell is null for NULL, or else {text, number, time, truth}, of which the last three are set only if it is one.
function cellOf(token) {
  if (token === "null") return null;
  if (token === "true" || token === "false") return { text: token, truth: true };
  if (token[0] !== '"') return { text: token, number: Number(token) };
  const text = JSON.parse(token), time = MOMENT.test(text) ? Date.parse(text.replace(/(T[\d:.]+)$/, "$1Z")) : NaN;
  return { text, time: Number.isNaN(time) ? undefined : time };
}

// fetchRows returns {names, rows, cut}, where cut says that the answer goes on.
// Each row is a line of JSON. JSON.parse would round long numbers, and put a column named 1 before the others.
export async function fetchRows(text, signal) {
  const reader = (await send(text, "json", signal)).body.pipeThrough(new TextDecoderStream()).getReader();
  const answer = { names: [], rows: [], cut: false };
  try {
    for (let rest = "", letters = 0; letters < MAX_LETTERS;) {
      const { value, done } = await reader.read().catch(() => ({ done: true }));
      if (done) throw new Error(CUT_SHORT);
      const lines = (rest + value).split("\n");
      [rest, letters] = [lines.pop(), letters + value.length];
      for (const line of lines) {
        if (line.startsWith("]")) return answer;
        if (line.startsWith(FAILURE_MARK)) checkEnding(line);
        if (line.startsWith("ERROR: ") || !/\},?$/.test(line)) continue;
        if (answer.rows.length === MAX_ROWS) return { ...answer, cut: true };
        const tokens = line.match(TOKEN);
        if (answer.rows.length === 0) answer.names = tokens.filter((_, i) => i % 2 === 0).map((name) => JSON.parse(name));
        answer.rows.push(tokens.filter((_, i) => i % 2 === 1).map(cellOf));
      }
    }
    return { ...answer, cut: true };
  } finally {
    reader.cancel().catch(() => {}); // which ends the statement, if it is still running
  }
}
