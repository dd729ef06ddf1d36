// What a run gave: its rows, its plan and its work.
import { ofWorker } from "./colours.js";
import { bar, byId, cell, element, empty, figures, row, table } from "./dom.js";
import { bytes, count, duration, naturally } from "./format.js";
import { mark } from "./result-layer.js";

/** Rows join the table in pages, as it is scrolled. */
const PAGE = 200;
const MAX_SHOWN_CHARACTERS = 1000;
const NANOS_PER_MILLI = 1e6;

function value(content, { kind }) {
  if (content === null) return cell(`${kind} null`, "null");
  const whole = content.label ?? content;
  const text = whole.length > MAX_SHOWN_CHARACTERS ? `${whole.slice(0, MAX_SHOWN_CHARACTERS)}… (cut short)` : whole;
  return element("td", { className: kind, title: text }, text);
}

/** With no result, only clears the table. */
export function showRows(result) {
  const box = byId("rows");
  box.onscroll = null;
  if (!result) return box.replaceChildren();
  const { columns, rows } = result;
  if (columns[0]?.name === "QUERY PLAN") return box.replaceChildren(planText(rows.flat()));
  const body = element("tbody");
  const extend = () =>
    body.append(...rows.slice(body.rows.length, body.rows.length + PAGE).map((values) =>
      row(values.map((content, at) => value(content, columns[at])), () => mark(columns, values))));
  const head = columns.map(({ name, type, kind }) =>
    element("th", { className: kind }, name, element("small", {}, type)));
  extend();
  box.replaceChildren(element("table", {}, element("thead", {}, row(head)), body));
  box.scrollTo(0, 0);
  box.onscroll = () => box.scrollHeight - box.scrollTop < 2 * box.clientHeight && extend();
}

/** Indented by margins, so that a long line wraps under its own beginning. */
function planLine(line) {
  const [, indent, arrow, text] = /^( *)(-> )?(.*)$/s.exec(line);
  const className = arrow ? "step" : indent ? "detail" : "";
  return element("p", { className, style: { marginLeft: `${Math.floor(indent.length / 3) * 14}px` } }, text);
}

const planText = (lines) => element("div", { className: "plan" }, ...lines.map((line) => planLine(line ?? "")));

export const showPlan = (lines) =>
  byId("plan").replaceChildren(lines.length > 0 ? planText(lines) : empty("None."));

function showFigures(captioned, ...more) {
  byId("work").replaceChildren(element("div", { className: "figures" }, ...figures(captioned)), ...more);
}

export const clearWork = () => byId("work").replaceChildren();

/** Of the page's own run, from its latest Work event. A user from whom rows are hidden gets none. */
export function showWork(millis, work) {
  if (!work) return showFigures({ waited: duration(millis) });
  const { cpuNanos, exchangedBytes, retries } = work;
  const workers = Object.entries(cpuNanos).sort(([a], [b]) => naturally(a, b));
  const busiest = Math.max(...Object.values(cpuNanos));
  const total = workers.reduce((sum, [, nanos]) => sum + nanos, 0);
  const rows = workers.map(([name, nanos]) =>
    row([cell("", name), bar(nanos / busiest, ofWorker(name)), cell("number", duration(nanos / NANOS_PER_MILLI))]));
  showFigures(
    { waited: duration(millis), CPU: duration(total / NANOS_PER_MILLI), exchanged: bytes(exchangedBytes), retries: count(retries) },
    element("h2", {}, "Time on each worker"),
    table(["worker", "", "CPU"], rows));
}

/** Of a row of system.queries, which keeps only totals. */
export function showRecordedWork(query) {
  if (query.cpu_ms === null) return showFigures({}, empty("The work is not shown, since a policy hides rows from you."));
  showFigures({
    waited: duration(query.elapsed_ms),
    [`CPU on ${count(query.workers)} workers`]: duration(query.cpu_ms),
    "on the busiest": duration(query.busiest_worker_cpu_ms),
    exchanged: bytes(query.exchanged_bytes),
  });
}
