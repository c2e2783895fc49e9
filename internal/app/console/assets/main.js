// Shows the page that the address names, and runs what all pages share.

import * as cluster from "./cluster.js";
import { byId, fill } from "./dom.js";
import { watchHealth } from "./health.js";
import { current } from "./location.js";
import * as outage from "./outage.js";
import * as readings from "./readings.js";
import * as sql from "./sql.js";

const PAGES = { readings, outage, sql, cluster };

function route() {
  const { page, view } = current();
  for (const [name, module] of Object.entries(PAGES)) {
    byId(name).hidden = name !== page;
    byId(`to-${name}`).ariaCurrent = name === page ? "page" : null;
    if (name !== page) module.leave();
  }
  // A page's tab leads back to where one left it.
  byId(`to-${page}`).href = location.hash || `#${page}`;
  PAGES[page].show(view);
}

const systemDark = matchMedia("(prefers-color-scheme: dark)");

// storage is null where the browser forbids it.
const storage = (() => {
  try {
    return localStorage;
  } catch {
    return null;
  }
})();

function setTheme(theme = storage?.getItem("theme") ?? (systemDark.matches ? "dark" : "light")) {
  document.documentElement.dataset.theme = theme;
  fill(byId("theme"), theme === "dark" ? "Light theme" : "Dark theme");
  dispatchEvent(new Event("themechange"));
}

byId("theme").addEventListener("click", () => {
  const theme = document.documentElement.dataset.theme === "dark" ? "light" : "dark";
  // Choosing what the system prefers goes back to following it.
  if ((theme === "dark") === systemDark.matches) storage?.removeItem("theme");
  else storage?.setItem("theme", theme);
  setTheme(theme);
});
systemDark.addEventListener("change", () => setTheme());

addEventListener("keydown", (event) => {
  if (event.key === "/" && !event.target.matches("input, textarea") && !event.ctrlKey && !event.metaKey) {
    event.preventDefault();
    const input = byId(current().page).querySelector("input, textarea");
    input.focus();
    input.select();
  }
});
addEventListener("hashchange", route);

setTheme();
// A view that was typed with no #readings before its ? is still the view that was meant.
if (location.search && !location.hash) location.replace(`/#readings${location.search}`);
else route();
watchHealth(cluster.heardStatus);
