// Which presses ask for something. A write can end, or a list can move on, between the halves of a double click.
import { byId } from "./dom.js";
import * as editor from "./editor.js";

/** Most systems take two clicks within this time for a double click. */
const DOUBLE_PRESS_MILLIS = 500;

/** Returns a test of whether a press repeats the one before it, wherever that fell. */
export function repeatedPresses() {
  let last = -Infinity;
  return ({ detail: clicks, timeStamp }) => {
    const repeats = clicks > 1 || timeStamp - last < DOUBLE_PRESS_MILLIS;
    last = timeStamp;
    return repeats;
  };
}

/** Calls `run` with the editor's SQL, once for a double click or for keys that are held down. */
export function whenAsked(run) {
  const isRepeated = repeatedPresses();
  let lastSql = null;
  const press = (event) => {
    const sql = editor.text();
    const repeats = isRepeated(event) && sql === lastSql;
    lastSql = sql;
    if (!repeats) run(sql);
  };
  byId("run").onclick = press;
  // Enter, held on a button, would click it again and again.
  byId("run").addEventListener("keydown", (event) => {
    if (event.key === "Enter" && event.repeat) event.preventDefault();
  });
  byId("editor").addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) press(event);
  });
}
