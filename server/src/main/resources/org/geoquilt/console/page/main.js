// Puts the page together.
import * as api from "./api.js";
import * as cluster from "./cluster.js";
import { distinct } from "./colours.js";
import { byId, choice, element, empty } from "./dom.js";
import * as editor from "./editor.js";
import { compact, plural } from "./format.js";
import { extentOf, inView, show } from "./map.js";
import * as query from "./query.js";
import * as quilt from "./quilt.js";
import * as resultLayer from "./result-layer.js";
import { whenAsked } from "./run-gestures.js";
import * as tableLayers from "./table-layers.js";

/** Over more rows than this, an example is real work and waits for Run. */
const SMALL_DATABASE_ROWS = 20_000_000;

/** So often it asks whether a table on the map has changed. */
const REDRAW_MILLIS = 10_000;

let listed = null;
let asking = 0;
const unfolded = new Set();

const chooseView = choice(byId("views"), (view) => {
  byId("query").hidden = view !== "query";
  byId("cluster").hidden = view !== "cluster";
  resultLayer.setVisible(view === "query");
  quilt.choose(view === "cluster" ? "worker" : "off");
  cluster.refresh();
});

const openExample = choice(byId("examples"), (index) => {
  const { tables, examples } = listed;
  if (byId("query").hidden) chooseView("query");
  editor.replace(examples[index].sql);
  if (tables.reduce((sum, table) => sum + (table.rows < 0 ? Infinity : table.rows), 0) <= SMALL_DATABASE_ROWS) query.run(examples[index].sql);
  else query.clear();
});

function tableEntry(table, index) {
  const colour = tableColour(index);
  const tick = element("input", {
    type: "checkbox",
    ariaLabel: `Draw ${table.name}`,
    disabled: !table.place,
    checked: tableLayers.isDrawn(table.name),
    style: { accentColor: colour },
    onchange() {
      if (!tick.checked) return tableLayers.remove(table.name);
      tableLayers.add(table, colour);
      if (!inView(table.place.extent)) show(table.place.extent);
    },
  });
  // A view has no count, and a negative one means that a policy hides some of the rows.
  const counted = table.rows !== null && table.rows >= 0;
  const size = counted ? element("small", { title: plural(table.rows, "row") }, compact(table.rows)) : element("small", {});
  const ontoggle = ({ target }) => void (target.open ? unfolded.add(table.name) : unfolded.delete(table.name));
  const columns = table.columns.map(({ name, type }) => element("li", {}, name, element("small", {}, type)));
  return element("li", {}, tick,
    element("details", { open: unfolded.has(table.name), ontoggle }, element("summary", {}, table.name, size), element("ul", {}, ...columns)));
}

function list(latest) {
  tableLayers.update(latest.tables, tableColour);
  if (JSON.stringify(latest) === JSON.stringify(listed)) return;
  listed = latest;
  const { tables, examples } = latest;
  byId("tables").replaceChildren(...tables.map(tableEntry));
  if (tables.length === 0) byId("tables").append(empty("None yet."));
  byId("examples").replaceChildren(
    ...examples.map(({ title }, value) => element("li", {}, element("button", { value }, title))));
  editor.completeFrom(tables);
}

const tableColour = (index) => distinct(index + 1);

/** A gateway that does not answer is reported in the header, so here the old list just stays. */
async function listTables() {
  asking++;
  await api.tables().then(list, () => {}).finally(() => asking--);
}

async function run(sql) {
  await query.run(sql);
  await listTables();
}

function inspect(recorded) {
  if (query.isBusy()) return cluster.remark("Wait for this page's own query, or cancel it.");
  chooseView("query");
  if (recorded.sql !== query.HIDDEN_SQL) editor.replace(recorded.sql);
  query.inspect(recorded);
}

whenAsked(run);
byId("quilt").addEventListener("click", cluster.refresh);
window.addEventListener("focus", listTables);
setInterval(() => !document.hidden && asking === 0 && tableLayers.isAtRest() && listTables(), REDRAW_MILLIS);
cluster.watch(inspect);

await listTables();
const places = listed?.tables.flatMap(({ place }) => place ?? []) ?? [];
show(extentOf(places.flatMap(({ extent }) => [extent.slice(0, 2), extent.slice(2)])));
if (listed?.examples.length > 0 && editor.text() === "") openExample("0");
