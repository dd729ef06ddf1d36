// The map itself, and the boxes that float over it. Other modules bring the layers.
import { byId, element, empty } from "./dom.js";
import { graticule } from "./graticule.js";
import * as maplibre from "./lib/maplibre-gl.mjs";

/** From the bottom up. Each is an empty layer, under which the layers of that depth go. */
const DEPTHS = ["graticule", "quilt", "points", "shapes", "result", "mark"];

const MAX_LATITUDE = 85.0511;
const CLICK_PIXELS = 2;

export const IS_AREA = ["==", ["geometry-type"], "Polygon"];
export const IS_POINT = ["==", ["geometry-type"], "Point"];

const clamp = (value, limit) => Math.min(Math.max(value, -limit), limit);

/** Null in a browser without WebGL, where all else still works. */
export const map = await open().catch(() => {
  byId("map").replaceChildren(empty("The map needs WebGL, which this browser does not offer."));
  return null;
});

async function open() {
  const layers = DEPTHS.map((id) => ({ id, type: "background", layout: { visibility: "none" } }));
  const opened = new maplibre.Map({
    container: "map",
    style: { version: 8, sources: {}, layers },
    attributionControl: false,
    dragRotate: false,
    maxPitch: 0,
    fadeDuration: 0,
    // By default the world must fill the map's height, and so a tall map could not show all of it.
    renderWorldCopies: false,
    transformConstrain: ({ lng, lat }, zoom) =>
      ({ center: new maplibre.LngLat(clamp(lng, 180), clamp(lat, MAX_LATITUDE)), zoom: Math.min(Math.max(zoom, 0), 22) }),
  });
  opened.touchZoomRotate.disableRotation();
  opened.keyboard.disableRotation();
  opened.addControl(new maplibre.NavigationControl({ showCompass: false }));
  opened.addControl(new maplibre.ScaleControl(), "bottom-right");
  await opened.once("style.load");
  return opened;
}

/** By source: from a feature to pairs of names and values. */
const describers = new Map();
let describedSource = null;

/** Adds a source with its layers, and returns a function that removes them. */
export function addSource(id, source, depth, layers, pairs) {
  const all = layers.map((layer, at) => ({ ...layer, id: `${id} ${at}`, source: id }));
  describers.set(id, pairs);
  map?.addSource(id, source);
  all.forEach((layer) => map?.addLayer(layer, depth));
  return () => {
    all.forEach((layer) => map?.removeLayer(layer.id));
    map?.removeSource(id);
    describers.delete(id);
    if (describedSource === id) describe([]);
  };
}

/** Adds layers of shapes that the page holds, and returns a function that replaces those. */
export function addShapes(id, depth, layers, pairs) {
  const collection = (features) => ({ type: "FeatureCollection", features });
  addSource(id, { type: "geojson", data: collection([]), tolerance: 0.2, maxzoom: 20 }, depth, layers, pairs);
  return (features) => map?.getSource(id).setData(collection(features));
}

export const feature = (geometry, properties = {}) => ({ type: "Feature", geometry, properties });

/** West, south, east and north of GeoJSON shapes, with each longitude moved by `turn`; null if they have no vertex. */
function boxOf(shapes, turn) {
  const box = [Infinity, Infinity, -Infinity, -Infinity];
  const visit = (part, path) => {
    if (part.type) return visit(part.geometries ?? part.coordinates);
    if (typeof part[0] !== "number") return part.forEach((inner) => visit(inner, part));
    [clamp(part[0], 180) + turn(path ?? [part]), clamp(part[1], MAX_LATITUDE)].forEach((value, axis) => {
      box[axis] = Math.min(box[axis], value);
      box[axis + 2] = Math.max(box[axis + 2], value);
    });
  };
  visit(shapes);
  return box[0] <= box[2] ? box : null;
}

/** The box of GeoJSON shapes within the world. */
export const extentOf = (shapes) => boxOf(shapes, () => 0);

/** The same, but its east lies beyond 180 if all the shapes lie near the date line, on both of its sides. */
export function viewOf(shapes) {
  const plain = extentOf(shapes);
  const across = boxOf(shapes, ([[longitude]]) => (longitude < 0 ? 360 : 0));
  return plain && 2 * (across[2] - across[0]) < plain[2] - plain[0] ? across : plain;
}

/** Whether all of a shape lies nearer to a pole than the map reaches. */
export function isPolar(shape) {
  const [, south, , north] = extentOf([shape]) ?? [];
  return south === MAX_LATITUDE || north === -MAX_LATITUDE;
}

export function show(extent, { duration = 0, margin = 0 } = {}) {
  if (!map || !extent) return;
  const extra = margin * Math.min(byId("map").clientWidth, byId("map").clientHeight);
  const padding = { top: 56 + extra, right: 24 + extra, bottom: 40 + extra, left: 24 + extra };
  map.setRenderWorldCopies(extent[2] > 180);
  map.fitBounds(extent, { padding, maxZoom: 15, duration });
}

export const inView = (extent) => map?.getBounds().intersects(extent);

const legends = new Map();

/** Replaces an owner's legend; with no content, removes it. */
export function legend(owner, ...content) {
  legends.get(owner)?.remove();
  legends.set(owner, element("div", {}, ...content));
  if (content.length > 0) byId("legends").append(legends.get(owner));
}

export const rampKey = (ramp, low, high) => [
  element("div", { className: "ramp", style: { background: `linear-gradient(to right, ${ramp})` } }),
  element("div", { className: "ends" }, element("small", {}, low), element("small", {}, high)),
];

/** Shows pairs of names and values; with none, hides the box. They leave the map with their source. */
export function describe(pairs, source = null) {
  describedSource = source;
  byId("details").hidden = pairs.length === 0;
  byId("details").replaceChildren(
    ...pairs.flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, value ?? "null")]));
}

const showGraticule = addShapes("graticule", "graticule", [
  { type: "line", paint: { "line-color": "#182031" } },
  {
    type: "symbol",
    filter: IS_POINT,
    layout: { "text-field": ["get", "label"], "text-anchor": ["get", "anchor"], "text-font": ["sans-serif"], "text-size": 10 },
    paint: { "text-color": "#6b7891", "text-translate": [-4, -4] },
  },
]);

map?.on("moveend", () => showGraticule(graticule(map.getBounds().toArray().flat())));
map?.on("click", ({ point: { x, y } }) => {
  const near = map.queryRenderedFeatures([[x - CLICK_PIXELS, y - CLICK_PIXELS], [x + CLICK_PIXELS, y + CLICK_PIXELS]]);
  const top = near.find(({ source }) => describers.get(source));
  describe(top ? describers.get(top.source)(top) : [], top?.source);
});
map?.on("dataloading", () => (byId("map").ariaBusy = true));
map?.on("idle", () => (byId("map").ariaBusy = false));
