// All that chooses a view is in the address's fragment, so a link shares it and Back undoes a zoom.

import { Refusal } from "./api.js";

export function current() {
  const [page, query] = location.hash.slice(1).split(/\?(.*)/s);
  const parts = new URLSearchParams(query), names = [...parts.keys()];
  const twice = names.find((name, i) => names.indexOf(name) < i);
  return { page: ["cluster", "outage", "sql"].includes(page) ? page : "readings", view: Object.fromEntries(parts), twice };
}

// checkAddress refuses what a query would, since a misspelt bound would silently show another window.
export function checkAddress(parameters) {
  const { view, twice } = current();
  const unknown = Object.keys(view).find((name) => !parameters.includes(name));
  if (unknown !== undefined) {
    throw new Refusal(`unknown parameter ${JSON.stringify(unknown)}; the parameters are [${parameters.join(" ")}]`, { mend: ["Leave it out", { [unknown]: null }] });
  }
  // The empty feeder is a real one.
  const empty = parameters.find((name) => view[name] === "" && name !== "feeder");
  if (empty) throw new Refusal(`${empty} is empty; give a value, or leave it out`, { mend: ["Leave it out", { [empty]: null }] });
  if (twice) throw new Refusal(`${twice} is given twice`, { mend: ["Keep the last", {}] });
}

export function link(page, view) {
  const query = new URLSearchParams(Object.entries(view).filter(([, value]) => value != null)).toString();
  return `#${page}${query && "?"}${query.replace(/%3A|%2F/g, decodeURIComponent)}`;
}

// go shows a view, afresh if it is the current one.
export function go(page, view) {
  const target = link(page, view);
  if (target === location.hash) dispatchEvent(new Event("hashchange"));
  else location.hash = target;
}

// change goes to the current view with some parts replaced. Null removes one.
export function change(parts) {
  const { page, view } = current();
  go(page, { ...view, ...parts });
}

// redirect is change without a step for Back to return to.
export function redirect(parts) {
  const { page, view } = current();
  location.replace(link(page, { ...view, ...parts }));
}

// extend is redirect for parts that the view lacks. It leaves the rest of the address as it was typed.
export function extend(parts) {
  const added = link(current().page, parts), [, typed] = location.hash.split(/\?(.*)/s);
  location.replace(typed ? added.replace("?", () => `?${typed}&`) : added);
}

// subjectOf returns the meter or feeder that a view names, if any. A meter may be narrowed to one feeder.
export function subjectOf(view) {
  const kind = ["meter", "feeder"].find((name) => name in view);
  return kind && { kind, id: view[kind], feeder: kind === "meter" ? view.feeder : undefined };
}

// typedSubject returns the parts of a view that a form's meter or feeder changes, if it has one. As in queries, "" is the empty feeder.
export function typedSubject(form) {
  // The id that is shown may really have spaces at its edges.
  const typed = form.elements.subject.value, id = typed === subjectOf(current().view)?.id ? typed : typed.trim();
  return id ? { meter: null, feeder: null, [form.elements.kind.value]: id === '""' ? "" : id } : undefined;
}

export function onSubject(form, chosen) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const subject = typedSubject(form);
    if (subject) chosen(subject);
  });
}

export function showSubject(form, subject) {
  form.elements.subject.value = subject ? subject.id || '""' : "";
  if (subject) form.elements.kind.value = subject.kind;
}
