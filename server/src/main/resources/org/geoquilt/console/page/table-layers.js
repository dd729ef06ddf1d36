// Whole tables on the map, as vector tiles.
import * as api from "./api.js";
import { HOT } from "./colours.js";
import { element } from "./dom.js";
import { compact, count } from "./format.js";
import { addProtocol } from "./lib/maplibre-gl.mjs";
import { IS_AREA, IS_POINT, addSource, legend, map, rampKey } from "./map.js";

/** A browser has six connections; the others stay free for queries and for cancelling them. */
const MAX_LOADING = 3;

/** The density ramp leaves out this part of the cells in view at its dark end. */
const SPARSEST_SHARE = 0.2;

/** By table: the id of its source, what was drawn, whether a tile failed, and a function that erases it. */
const drawn = new Map();
const waiting = [];
let loading = 0;
let sources = 0;

/** The newest first, since that is where the analyst is looking. */
function loadMore() {
  while (loading < MAX_LOADING && waiting.length > 0) {
    loading++;
    waiting.pop()().finally(() => {
      loading--;
      loadMore();
    });
  }
}

/** The map aborts a tile that has left the view, and its query is then cancelled or never sent. */
async function loadTile(name, place, signal) {
  const id = api.newId();
  const cancel = () => api.cancel(id);
  signal.addEventListener("abort", cancel);
  try {
    return signal.aborted ? null : await api.tile(id, name, place, signal);
  } catch (error) {
    if (!signal.aborted) {
      // A query that ran out of time would only do so again.
      if (drawn.has(name) && error.code !== api.CANCELLED) drawn.get(name).incomplete = true;
      legend(`failure of ${name}`, element("span", { className: "badge bad" }, `${name}: ${error.message}`));
    }
    return null;
  } finally {
    signal.removeEventListener("abort", cancel);
  }
}

addProtocol("table", ({ url }, { signal }) => new Promise((resolve) => {
  const [name, ...place] = url.slice("table://".length).split("/").map(decodeURIComponent);
  waiting.push(async () => resolve({ data: (await loadTile(name, place, signal)) ?? new ArrayBuffer(0) }));
  loadMore();
}));

function layers(colour) {
  const ofRows = (type, filter, paint) => ({ type, "source-layer": "rows", filter, paint });
  return [
    { type: "fill", "source-layer": "density", paint: { "fill-color": HOT[1], "fill-antialias": false } },
    ofRows("fill", IS_AREA, { "fill-color": colour, "fill-opacity": 0.12, "fill-antialias": false }),
    ofRows("line", ["!", IS_POINT], { "line-color": colour, "line-opacity": 0.75, "line-width": 0.75 }),
    ofRows("circle", IS_POINT, { "circle-color": colour, "circle-opacity": 0.8, "circle-radius": 1.5 }),
  ];
}

function pairs(name, { sourceLayer, properties }) {
  const rows = Number(properties.at_least);
  return sourceLayer === "density"
    ? [[name, `${count(rows)} to ${count(2 * rows - 1)} rows in this cell`]]
    : [["table", name], ...Object.entries(properties)];
}

/** Stretches the ramp over the cells in view, whose counts depend on the zoom as much as on the data. */
function fitRamp(name, id) {
  const counts = map.querySourceFeatures(id, { sourceLayer: "density" })
    .flatMap(({ geometry, properties }) => geometry.coordinates.map(() => Number(properties.at_least)))
    .sort((a, b) => a - b);
  if (counts.length === 0) return legend(`density of ${name}`);
  const low = counts[Math.floor(SPARSEST_SHARE * counts.length)];
  const high = Math.max(counts.at(-1), 4 * low);
  const stops = HOT.flatMap((shade, at) => [Math.log(low) + (Math.log(high / low) * at) / (HOT.length - 1), shade]);
  map.setPaintProperty(`${id} 0`, "fill-color", ["interpolate", ["linear"], ["ln", ["to-number", ["get", "at_least"]]], ...stops]);
  legend(`density of ${name}`, `${name} in a cell`, ...rampKey(HOT, compact(low), `${compact(high)} or more`));
}

map?.on("idle", () => drawn.forEach(({ id }, name) => fitRamp(name, id)));

export const isDrawn = (name) => drawn.has(name);

/** Whether a table is on the map, and none is still being drawn. */
export const isAtRest = () => drawn.size > 0 && loading === 0;

/** Draws afresh each table on the map that has changed or lacks a tile, and removes those that are gone. */
export function update(tables, colourAt) {
  for (const [name, { picture, incomplete }] of [...drawn]) {
    const at = tables.findIndex((table) => table.name === name);
    if (!incomplete && picture === pictureOf(tables[at], colourAt(at))) continue;
    remove(name);
    if (tables[at]?.place) add(tables[at], colourAt(at));
  }
}

const pictureOf = (table, colour) => JSON.stringify([table, colour]);

export function add(table, colour) {
  const { name, place } = table;
  const id = `table ${sources++}`;
  const source = { type: "vector", tiles: [`table://${encodeURIComponent(name)}/{z}/{x}/{y}`] };
  const depth = place.points ? "points" : "shapes";
  const erase = addSource(id, source, depth, layers(colour), (each) => pairs(name, each));
  drawn.set(name, { id, picture: pictureOf(table, colour), incomplete: false, erase });
}

export function remove(name) {
  drawn.get(name).erase();
  drawn.delete(name);
  legend(`density of ${name}`);
  legend(`failure of ${name}`);
}
