// Elements are built from nodes and text. Nothing in the console parses markup.

export const byId = (id) => document.getElementById(id);

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.slice("on".length), value);
    else if (value != null) element.setAttribute(name, value);
  }
  element.append(...present(children));
  return element;
}

const present = (children) => children.flat(Infinity).filter((child) => child != null && child !== false);

export const html = (tag, attributes = {}, ...children) => build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const FOCUSABLE = "a[href], button, summary";

// fill replaces an element's children. It keeps the keyboard's place among them, and keeps open the details that have a key.
export function fill(element, ...children) {
  const place = [...element.querySelectorAll(FOCUSABLE)].indexOf(document.activeElement);
  const open = new Set([...element.querySelectorAll("details[data-key][open]")].map((details) => details.dataset.key));
  element.replaceChildren(...present(children));
  for (const details of element.querySelectorAll("details[data-key]")) details.open = open.has(details.dataset.key);
  element.querySelectorAll(FOCUSABLE)[place]?.focus({ preventScroll: true });
}

// update is fill for what is polled. Unchanged words are left alone, so that a
// screen reader does not repeat them and a selection survives.
export function update(element, ...children) {
  const next = html("div", {}, children);
  if (next.textContent !== element.textContent) fill(element, [...next.childNodes]);
}

// choices fills a group with one button for each [value, label].
export function choices(group, options, chosen, choose) {
  fill(group, options.map(([value, label]) =>
    html("button", { type: "button", "aria-pressed": value === chosen, onclick: () => choose(value) }, label)));
}

// action is a button that stays focusable while it has nothing to do.
export const action = (label, onclick, enabled = true) =>
  html("button", { type: "button", "aria-disabled": !enabled, onclick: enabled ? onclick : null }, label);

export const figure = (label, value, tone, mark) => html("div", { class: tone }, html("dt", {}, label), html("dd", {}, value, mark && [" ", html("small", {}, mark)]));

export const folded = (key, summary, content) => html("details", { "data-key": key }, html("summary", {}, summary), content);

export const notice = (tone, title, ...details) => html("div", { class: `notice ${tone}` }, html("strong", {}, title), details);

export const table = (caption, headings, rows) =>
  html("table", {},
    html("caption", {}, caption),
    html("thead", {}, html("tr", {}, headings.map((heading) => html("th", { scope: "col" }, heading)))),
    html("tbody", {}, rows.map((cells) => html("tr", {}, cells.map((cell) => (cell instanceof Node ? cell : html("td", {}, cell)))))));

// prose sets the commands in a message from the server as code.
export const prose = (text) => text.split("`").map((part, i) => (i % 2 ? html("code", {}, part) : part));
