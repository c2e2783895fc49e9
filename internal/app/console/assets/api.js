// Calls to the node that served the page. The browser adds the password, if there is one.

const PATIENCE_MS = 60_000;

// address leaves out empty parameters. It starts from the origin, since fetch
// refuses a URL that inherits a password from the page's.
export function address(path, parameters = {}) {
  const given = Object.entries(parameters).filter(([, value]) => value != null);
  return `${location.origin}${path}?${new URLSearchParams(given)}`;
}

// Refusal is a fault in what was asked, so asking again cannot help. Its body is the node's answer, if that refused.
export class Refusal extends Error {
  constructor(message, body = {}) {
    super(message);
    this.body = body;
  }
}

// get returns a whole JSON answer, or throws an Error that is fit to show. Any posted text is a list of meters.
export async function get(path, parameters, signal, patience = PATIENCE_MS, posted = undefined) {
  const deadline = AbortSignal.timeout(patience);
  const explain = (otherwise) => () => {
    throw new Error(deadline.aborted ? `The node did not answer within ${patience / 1000} s.` : otherwise);
  };
  const response = await fetch(address(path, parameters), { method: posted ? "POST" : "GET", body: posted, signal: signal ? AbortSignal.any([signal, deadline]) : deadline })
    .catch(explain(`The node at ${location.host} cannot be reached. Any other node serves the console too.`));
  const body = await response.json()
    .catch(explain(response.ok ? "The answer was cut short, so none of it is shown." : `The node answered with status ${response.status}.`));
  if (response.status === 400) throw new Refusal(body.message, body);
  if (!response.ok) throw new Error(body.message ?? `The node answered with status ${response.status}.`);
  signal?.throwIfAborted();
  return body;
}

// read asks for whatever is available. Callers must show the answer's "missing".
export const read = (path, parameters, signal) => get(path, { ...parameters, format: "json", partial: true }, signal);

// literal keeps an id from being read as a list or a span.
export const literal = (id) => (id === "" ? '""' : id.replace(/[\t-\r -/:-@[-`{-~]/g, "\\$&"));

// Latest runs one task at a time, so that a slow answer never replaces a newer one.
export class Latest {
  #controller = null;

  get running() {
    return this.#controller !== null;
  }

  cancel() {
    this.#controller?.abort();
    this.#controller = null;
  }

  async run(task, failed) {
    this.cancel();
    const controller = (this.#controller = new AbortController());
    try {
      await task(controller.signal);
    } catch (error) {
      if (!controller.signal.aborted) failed(error);
    }
    if (this.#controller === controller) this.#controller = null;
  }
}
