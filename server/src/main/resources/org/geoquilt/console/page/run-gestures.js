// Which presses of Run and Ctrl-Enter ask for a run. A write can end between the halves of a double click.
import { byId } from "./dom.js";
import * as editor from "./editor.js";

/** Most systems take two clicks within this time for a double click. */
const DOUBLE_PRESS_MILLIS = 500;

/** Calls `run` with the editor's SQL, once for a double click or for keys that are held down. */
export function whenAsked(run) {
  let last = null;
  const press = ({ detail: clicks, timeStamp }) => {
    const sql = editor.text();
    const repeats = sql === last?.sql && (clicks > 1 || timeStamp - last.timeStamp < DOUBLE_PRESS_MILLIS);
    last = { sql, timeStamp };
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
