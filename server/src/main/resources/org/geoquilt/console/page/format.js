const whole = new Intl.NumberFormat("en");
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const count = (number) => whole.format(number);

export const compact = (number) => short.format(number);

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export function duration(millis) {
  if (millis < 999.5) return `${Number(millis).toFixed(millis < 10 ? 1 : 0)} ms`;
  return millis < 120_000 ? `${(millis / 1000).toFixed(1)} s` : `${count(Math.round(millis / 60_000))} min`;
}

export function bytes(number) {
  const power = Math.min(Math.floor(Math.log10(Math.max(1, number)) / 3), 4);
  return `${Number((number / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** Puts worker-2 before worker-10. */
export const naturally = new Intl.Collator("en", { numeric: true }).compare;
