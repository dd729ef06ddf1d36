// Meridians and parallels, which stand in for a base map.

const STEPS = [45, 20, 10, 5, 2, 1, 0.5, 0.2, 0.1, 0.05, 0.02, 0.01, 0.005, 0.002, 0.001];
const LEAST_LINES = 3;

const degrees = (value, [positive, negative]) =>
  `${Number(Math.abs(value).toFixed(4))}°${value < 0 ? negative : positive}`;

function multiples(step, from, to) {
  const first = Math.ceil(from / step);
  return Array.from({ length: Math.floor(to / step) - first + 1 }, (_, at) => (first + at) * step);
}

/** The lines around a view, each with a labelled point at the view's lower or right edge. */
export function graticule([west, south, east, north]) {
  const width = east - west;
  const step = STEPS.find((each) => width / each >= LEAST_LINES) ?? STEPS.at(-1);
  const shape = (type, coordinates, properties) => ({ type: "Feature", geometry: { type, coordinates }, properties });
  const meridians = multiples(step, Math.max(west - width, -180), Math.min(east + width, 180)).flatMap((x) => [
    shape("LineString", [[x, -85], [x, 85]]),
    shape("Point", [x, south], { label: degrees(x, "EW"), anchor: "bottom-right" }),
  ]);
  const parallels = multiples(step, Math.max(south - width, -85), Math.min(north + width, 85)).flatMap((y) => [
    shape("LineString", [[-180, y], [180, y]]),
    shape("Point", [Math.min(east, 179.99), y], { label: degrees(y, "NS"), anchor: "bottom-right" }),
  ]);
  return [...meridians, ...parallels];
}
