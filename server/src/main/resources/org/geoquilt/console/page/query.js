// Running, cancelling and downloading: one at a time.
import * as api from "./api.js";
import { byId, choice, element } from "./dom.js";
import { bytes, duration, plural } from "./format.js";
import * as output from "./output.js";
import * as resultLayer from "./result-layer.js";

const VERDICTS = { [api.CANCELLED]: "Cancelled", [api.OUTCOME_UNKNOWN]: "Outcome unknown" };

/** These tags say no more than the count of rows does. */
const QUERY_TAG = /^(SELECT|SHOW|EXPLAIN|FETCH)/;

/** A row of system.queries has this in place of another user's SQL, and at most so many characters of any. */
export const HIDDEN_SQL = "<insufficient privilege>";
const RECORDED_CHARACTERS = 8192;

let activeId = null;
let downloadable = null;

/** Whether the plan is in front only because a listed query was chosen. */
let inspecting = false;

const chooseOutput = choice(byId("outputs"), (chosen) => {
  byId("rows").hidden = chosen !== "rows";
  byId("profile").hidden = chosen !== "profile";
});

const report = (text) => (byId("status").textContent = text);

function say(className, lines) {
  Object.assign(byId("message"), { className, textContent: lines.join("\n"), hidden: lines.length === 0 });
}

function showFailure({ code, message, hint }) {
  report(VERDICTS[code] ?? "Failed");
  say("error", [[code, message].filter(Boolean).join(": "), hint].filter(Boolean));
}

function setActive(id) {
  activeId = id;
  byId("query").ariaBusy = id !== null;
  Object.assign(byId("progress"), { hidden: id === null, value: 0 });
  byId("run").disabled = id !== null;
  byId("example-choice").disabled = id !== null;
  byId("cancel").hidden = id === null;
  byId("downloads").hidden = id !== null || downloadable === null;
}

/** The work is given the id under which it can be cancelled. */
async function exclusively(work) {
  if (activeId !== null) return;
  setActive(api.newId());
  say("", []);
  try {
    await work(activeId);
  } catch (error) {
    showFailure(error);
  } finally {
    setActive(null);
  }
}

function forgetResult() {
  downloadable = null;
  resultLayer.clear();
  output.showRows(null);
  output.showPlan([]);
  output.clearWork();
}

export const isBusy = () => activeId !== null;

/** Takes away all that belongs to the last run, when other SQL is shown without being run. */
export function clear() {
  forgetResult();
  setActive(null);
  say("", []);
  report("");
}

function progress(result, work, millis) {
  const workers = Object.keys(work?.cpuNanos ?? {}).length;
  return [
    result && plural(result.rows.length, "row"),
    duration(millis),
    workers > 0 && plural(workers, "worker"),
  ].filter(Boolean).join(" · ");
}

/** Rows are shown only once all have come, so that part of an answer is never taken for it. */
function present(result, { truncated, downloadable: whole, notices }) {
  const { undrawn, polar } = result ? resultLayer.draw(result) : {};
  output.showRows(result);
  say("", [
    ...notices,
    truncated && `Only the first ${plural(result.rows.length, "row")} are shown.${whole ? " A download has them all." : ""}`,
    undrawn > 0 && `Not on the map, being empty, beyond longitude and latitude, or in an unknown reference system: ${plural(undrawn, "row")}.`,
    polar > 0 && `The map ends at 85 degrees north and south, and shows what lies beyond at its edge: ${plural(polar, "row")}.`,
  ].filter(Boolean));
}

export const run = (sql) =>
  exclusively(async (id) => {
    const started = performance.now();
    let result = null;
    let work = null;
    forgetResult();
    if (inspecting) chooseOutput("rows");
    inspecting = false;
    report("Running");
    for await (const event of api.run(id, sql)) {
      const millis = performance.now() - started;
      if (event.event === "Start") {
        result = { columns: event.columns, rows: [] };
        output.showPlan(event.plan);
      } else if (event.event === "Planned") {
        output.showPlan(event.plan);
      } else if (event.event === "Rows") {
        result.rows.push(...event.rows);
      } else if (event.event === "Done") {
        present(result, event);
        downloadable = event.downloadable ? sql : null;
        output.showWork(millis, work);
        report([!(result && QUERY_TAG.test(event.tag)) && event.tag, progress(result, work, millis)].filter(Boolean).join(" · "));
      } else {
        work = event.event === "Work" ? event : work;
        output.showWork(millis, work);
        byId("progress").value = work?.progress ?? 0;
        const percent = work && `${Math.min(99, Math.floor(100 * work.progress))}%`;
        report(["Running", percent, progress(result, work, millis)].filter(Boolean).join(" · "));
      }
    }
  });

/** Shows what a row of system.queries used, and the plan that it would have now. It is not run. */
export const inspect = (query) =>
  exclusively(async () => {
    forgetResult();
    inspecting ||= byId("profile").hidden;
    chooseOutput("profile");
    output.showRecordedWork(query);
    report(`A query of ${query.application_name || "another client"}, ${query.state}`);
    if (query.sql === HIDDEN_SQL) return say("", ["Only an administrator can see another user's SQL."]);
    if (query.sql.length >= RECORDED_CHARACTERS) return say("", ["The editor has only the beginning of this SQL. The rest was not recorded."]);
    // That the text has no plan here and now says nothing of how the query ended.
    await api.plan(query.sql).then(output.showPlan, ({ message }) => say("", [`Its plan cannot be shown: ${message}`]));
  });

const download = (format) =>
  exclusively(async (id) => {
    report("Downloading");
    const file = await api.download(id, downloadable, format);
    const link = element("a", { href: URL.createObjectURL(file), download: `result.${format}` });
    link.click();
    setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
    report(`Saved ${link.download} · ${bytes(file.size)}`);
  });

if (api.abandoned) showFailure(api.abandoned);
byId("cancel").onclick = () => api.cancel(activeId);
byId("downloads").onclick = ({ target }) => target.value && download(target.value);
