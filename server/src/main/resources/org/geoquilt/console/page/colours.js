// Both ramps brighten steadily, so that they can be read without telling hues apart.
export const COOL = ["#2b3a7a", "#2b6a9e", "#25a0a5", "#5fd08f", "#f2ee7c"];
export const HOT = ["#1f1a45", "#3d2270", "#8a2d7c", "#d9506a", "#f99a5a", "#fdf3b6"];

const DISTINCT = ["#4fd1c5", "#f6b95b", "#7c9cff", "#f27a9b", "#a5d86a", "#c492f5", "#ff9466", "#6cc7f5"];
const GOLDEN_ANGLE = 137.5;

const channels = (colour) => [1, 3, 5].map((at) => parseInt(colour.slice(at, at + 2), 16));

/** The colour so far along a ramp, from 0 to 1. */
export function along(ramp, share) {
  const position = Math.min(Math.max(share || 0, 0), 1) * (ramp.length - 1);
  const below = Math.min(Math.floor(position), ramp.length - 2);
  const [from, to] = [ramp[below], ramp[below + 1]].map(channels);
  const mixed = [0, 1, 2].map((at) => Math.round(from[at] + (to[at] - from[at]) * (position - below)));
  return `rgb(${mixed})`;
}

export const distinct = (index) => DISTINCT[index] ?? `hsl(${(index * GOLDEN_ANGLE) % 360}, 65%, 65%)`;

/** From the name alone, so that a worker keeps its colour as others come and go. */
export function ofWorker(name) {
  const number = /[1-9]\d{0,5}$/.exec(name);
  const hash = () => [...name].reduce((sum, letter) => (sum * 31 + letter.codePointAt(0)) % 9973, 0);
  return distinct(number ? number[0] - 1 : hash());
}
