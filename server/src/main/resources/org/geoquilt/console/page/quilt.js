// The cluster's tiles on the map. A tile that is short of replicas has a red edge.
import { HOT, along, distinct } from "./colours.js";
import { byId, choice, element, swatch } from "./dom.js";
import { compact, naturally } from "./format.js";
import { addShapes, extentOf, feature, legend, rampKey } from "./map.js";

const MAX_KEYS = 12;

/** Around smaller tiles, which are the hottest, seams would cover the colour. */
const MIN_SEAMED_PIXELS = 4;
const WORLD_PIXELS = 512;

/** The zoom must be the input of an outermost step, so there is one stop for each. */
const SEAM_OPACITY = ["step", ["zoom"], 0, ...Array.from({ length: 22 }, (_, zoom) =>
  [zoom, ["case", [">=", ["get", "degrees"], (MIN_SEAMED_PIXELS * 360) / (WORLD_PIXELS * 2 ** zoom)], 0.7, 0]]).flat()];

const showTiles = addShapes("quilt", "quilt", [
  { type: "fill", paint: { "fill-color": ["get", "colour"], "fill-opacity": ["get", "opacity"], "fill-antialias": false } },
  { type: "line", paint: { "line-color": "#0b0f17", "line-width": 0.75, "line-opacity": SEAM_OPACITY } },
  { type: "line", filter: ["get", "short"], paint: { "line-color": "#ff4d67", "line-width": 1.5 } },
], ({ properties: { id, weight, replicas, healthy_replicas } }) =>
  Object.entries({ tile: id, weight: compact(weight), replicas: replicas.replaceAll(",", ", "), healthy: healthy_replicas }));

let mode = "off";
let tiles = [];

export const isShort = (tile) => tile.healthy_replicas < tile.replicas.split(",").length;

function byWorker(placed) {
  const sets = [...new Set(tiles.map((tile) => tile.replicas))].sort(naturally);
  const colours = new Map(sets.map((set, at) => [set, distinct(at)]));
  const keys = sets.slice(0, MAX_KEYS).map((set) => element("span", {}, swatch(colours.get(set)), set.replaceAll(",", ", ")));
  const more = sets.length > MAX_KEYS ? [`and ${sets.length - MAX_KEYS} more`] : [];
  legend("quilt", "Tiles by their workers", element("div", { className: "keys" }, ...keys, ...more));
  return placed.map((tile) => colours.get(tile.replicas));
}

function byHeat(heats) {
  legend("quilt", "Work for a tile's area", ...rampKey(HOT, "least", "most"));
  return heats.map((heat) => along(HOT, heat));
}

/** From 0 to 1. Tiles are cut to weigh about the same, so what differs is weight for their area. */
function heatsOf(placed, boxes) {
  const logs = boxes.map(([west, south, east, north], at) => Math.log(placed[at].weight / (east - west) / (north - south)));
  const known = logs.filter(Number.isFinite).sort((a, b) => a - b);
  const [low, high] = [0.03, 0.97].map((share) => known[Math.floor(share * known.length)]);
  return logs.map((log) => (log - low + 1) / (high - low + 1));
}

/** From a box within the world, since an outermost tile has no end and would be drawn all around it. */
const rectangle = ([west, south, east, north]) =>
  ({ type: "Polygon", coordinates: [[[west, south], [east, south], [east, north], [west, north], [west, south]]] });

function redraw() {
  if (mode === "off") {
    showTiles([]);
    return legend("quilt");
  }
  const placed = tiles.filter((tile) => tile.geom?.shape);
  const boxes = placed.map((tile) => extentOf([tile.geom.shape]));
  const heats = heatsOf(placed, boxes);
  const colours = mode === "worker" ? byWorker(placed) : byHeat(heats);
  showTiles(placed.map(({ geom: _, ...tile }, at) => feature(rectangle(boxes[at]), {
    ...tile,
    colour: colours[at],
    // Tiles that are all but empty are also the largest, and would hide the pattern.
    opacity: heats[at] > 0 ? 0.75 : 0.1,
    degrees: boxes[at][2] - boxes[at][0],
    short: isShort(tile),
  })));
}

export const choose = choice(byId("quilt"), (chosen) => {
  mode = chosen;
  redraw();
});

export const isShown = () => mode !== "off";

export function update(latest) {
  if (JSON.stringify(latest) !== JSON.stringify(tiles)) {
    tiles = latest;
    redraw();
  }
}
