// A query's result on the map, coloured by one of its columns.
import { COOL, along, distinct } from "./colours.js";
import { element, swatch } from "./dom.js";
import { compact } from "./format.js";
import { IS_AREA, IS_POINT, addShapes, describe, feature, isPolar, legend, rampKey, show, viewOf } from "./map.js";

const MAX_CATEGORIES = 8;
const OTHER = "#77839b";
const COLOUR = ["get", "colour"];

let drawn = { columns: [], rows: [], features: [] };
let visible = true;

const pairs = (columns, row) => columns.map(({ name }, at) => [name, row[at]?.label ?? row[at]]);

const showResult = addShapes("result", "result", [
  { type: "fill", filter: IS_AREA, paint: { "fill-color": COLOUR, "fill-opacity": 0.72 } },
  { type: "line", filter: ["!", IS_POINT], paint: { "line-color": COLOUR, "line-width": ["case", IS_AREA, 1, 1.75] } },
  {
    type: "circle",
    filter: IS_POINT,
    paint: { "circle-color": COLOUR, "circle-radius": 3.5, "circle-stroke-color": "#0b0f17", "circle-stroke-width": 1 },
  },
], ({ properties }) => (drawn.rows[properties.at] ? pairs(drawn.columns, drawn.rows[properties.at]) : []));

const showMark = addShapes("mark", "mark", [
  { type: "line", filter: ["!", IS_POINT], paint: { "line-color": "#fff", "line-width": 2.5 } },
  {
    type: "circle",
    filter: IS_POINT,
    paint: { "circle-opacity": 0, "circle-radius": 8, "circle-stroke-color": "#fff", "circle-stroke-width": 1.5 },
  },
]);

const redraw = () => showResult(visible ? drawn.features : []);

/** By rank, since counts over space are so skewed that a linear scale shows one colour. */
function byRank(values) {
  const sorted = values.filter((value) => value !== null).map(Number).filter(Number.isFinite).sort((a, b) => a - b);
  // Equal values share their lowest rank, so that the least one has the colour that the key gives it.
  const top = sorted.indexOf(sorted.at(-1));
  const ranks = new Map(sorted.map((value, at) => [value, top === 0 ? 1 : at / top]).reverse());
  return {
    colour: (value) => (value !== null && ranks.has(Number(value)) ? along(COOL, ranks.get(Number(value))) : OTHER),
    key: sorted.length > 0 ? rampKey(COOL, compact(sorted[0]), compact(sorted.at(-1))) : [],
  };
}

function byCategory(values) {
  const groups = [...Map.groupBy(values, (value) => value)].sort(([, a], [, b]) => b.length - a.length);
  const colours = new Map(groups.slice(0, MAX_CATEGORIES).map(([value], at) => [value, distinct(at)]));
  const keys = [...colours, ...(groups.length > colours.size ? [["others", OTHER]] : [])];
  return {
    colour: (value) => colours.get(value) ?? OTHER,
    key: [element("div", { className: "keys" },
      ...keys.map(([value, colour]) => element("span", { title: value ?? "" }, swatch(colour), value ?? "null")))],
  };
}

function colourBy(chosen) {
  const { columns, rows, features } = drawn;
  const scheme = columns[chosen].kind === "number" ? byRank : byCategory;
  const { colour, key } = scheme(rows.map((row) => row[chosen]));
  features.forEach(({ properties }) => (properties.colour = colour(rows[properties.at][chosen])));
  redraw();
  const options = columns.flatMap(({ name, kind }, at) =>
    kind === "shape" ? [] : [element("option", { value: at, selected: at === chosen }, name)]);
  const onchange = ({ target }) => colourBy(Number(target.value));
  legend("result", element("label", {}, "Result by", element("select", { onchange }, ...options)), ...key);
}

export function clear() {
  drawn = { columns: [], rows: [], features: [] };
  redraw();
  showMark([]);
  legend("result");
  describe([]);
}

/** Draws the first spatial column, and counts the values that could not be drawn, or only at the map's edge. */
export function draw({ columns, rows: all }) {
  const spatial = columns.findIndex(({ kind }) => kind === "shape");
  const placed = all.filter((row) => row[spatial]);
  const rows = placed.filter((row) => row[spatial].shape);
  drawn = { columns, rows, features: rows.map((row, at) => feature(row[spatial].shape, { at, colour: distinct(0) })) };
  const chosen = columns.findLastIndex(({ kind }) => kind !== "shape");
  if (chosen < 0 || rows.length === 0) redraw();
  else colourBy(chosen);
  show(viewOf(drawn.features.map(({ geometry }) => geometry)));
  return { undrawn: placed.length - rows.length, polar: rows.filter((row) => isPolar(row[spatial].shape)).length };
}

/** Goes to one row's shape. */
export function mark(columns, row) {
  const shapes = row.filter((value) => value?.shape).slice(0, 1).map(({ shape }) => shape);
  describe(pairs(columns, row));
  showMark(shapes.map((shape) => feature(shape)));
  show(viewOf(shapes), { duration: 400, margin: 0.25 });
}

export function setVisible(shown) {
  visible = shown;
  redraw();
}
