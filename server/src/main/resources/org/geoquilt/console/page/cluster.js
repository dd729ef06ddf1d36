// The state of the cluster, read again and again while the page can be seen.
import * as api from "./api.js";
import { ofWorker } from "./colours.js";
import { bar, byId, cell, element, empty, figures, row, table } from "./dom.js";
import { bytes, compact, count, duration, naturally, plural } from "./format.js";
import * as quilt from "./quilt.js";
import { repeatedPresses } from "./run-gestures.js";

const LATEST = 8;
const LATEST_FILTERED = 50;
const WATCHED_MILLIS = 1500;
const UNWATCHED_MILLIS = 10_000;

/** A large cluster takes longer to survey, and is asked that many times as rarely. */
const REST_FACTOR = 5;
const LONGEST_REST_MILLIS = 30_000;

/** After so long without an answer, the last one is no longer shown. */
const PATIENCE_MILLIS = 10_000;

const MOODS = { up: "good", finished: "good", committed: "good", down: "bad", failed: "bad", aborted: "bad", unknown: "bad" };

const state = (word) => cell("", element("span", { className: `badge ${MOODS[word] ?? ""}` }, word));
const number = (value, format) => cell("number", value === null ? "–" : format(value));

/** A table that is the same stays, and keeps its focus and its tooltips. */
function update(id, latest) {
  if (!latest.isEqualNode(byId(id).firstChild)) byId(id).replaceChildren(latest);
}

function showHealth(mood, text) {
  Object.assign(byId("health"), { className: `badge ${mood}`, textContent: text });
}

/** A user from whom a policy hides rows gets no tiles, and so is told nothing of replicas. */
function showSummary(workers, tiles) {
  const down = workers.filter((worker) => worker.state === "down").length;
  const short = tiles.filter(quilt.isShort).length;
  const lost = tiles.filter((tile) => tile.healthy_replicas === 0).length;
  const faults = [
    down > 0 && `${count(down)} of ${plural(workers.length, "worker")} down`,
    lost > 0 ? `${plural(lost, "tile")} unreachable` : short > 0 && `${plural(short, "tile")} short of replicas`,
  ].filter(Boolean);
  if (faults.length > 0) showHealth(lost > 0 ? "bad" : "", faults.join(" · "));
  else if (tiles.length === 0) showHealth("good", `${plural(workers.length, "worker")} up`);
  else showHealth("good", `${plural(workers.length, "worker")} · ${plural(tiles.length, "tile")} · all replicas healthy`);
  byId("summary").replaceChildren(...figures({
    "workers up": `${count(workers.length - down)} of ${count(workers.length)}`,
    ...(tiles.length > 0 && {
      tiles: count(tiles.length),
      "short of replicas": count(short),
      stored: bytes(workers.reduce((sum, worker) => sum + worker.bytes, 0)),
    }),
  }));
}

/** The last survey may no longer be true, so it goes. That a user may not see the cluster is no fault of the cluster. */
function showFailure({ code, message }) {
  showHealth(...(code === api.DENIED ? ["", ""] : ["bad", message]));
  if (code === api.DENIED) quilt.update([]);
  byId("query-filter").oninput = null;
  ["summary", "coordinators", "queries", "loads"].forEach((id) => byId(id).replaceChildren());
  update("workers", empty(message));
}

function showWorkers(workers, coordinators) {
  const heaviest = Math.max(...workers.map((worker) => worker.weight));
  const rows = workers.sort((a, b) => naturally(a.name, b.name)).map((worker) =>
    row([
      element("td", { title: worker.host }, worker.name),
      state(worker.state),
      bar(worker.weight / heaviest, ofWorker(worker.name)),
      number(worker.tiles, count),
      number(worker.bytes, bytes),
      number(worker.cpu_ms, duration),
      number(worker.utilisation, (share) => [`${Math.round(100 * share)}%`, worker.balancing].filter(Boolean).join(" ")),
    ]));
  update("workers", table(["name", "state", "weight", "tiles", "stored", "CPU", "busy"], rows));
  const up = coordinators.filter((coordinator) => coordinator.state === "up").length;
  const leader = coordinators.find((coordinator) => coordinator.leader === "t")?.name ?? "nobody";
  byId("coordinators").textContent = `placed by ${leader}; ${up} of ${coordinators.length} coordinators up`;
}

const ENDED = ["finished", "failed", "cancelled", "uncommitted", "rolled_back", "unknown"];

/** Each word must occur somewhere in it. */
function matches(query, words) {
  const text = [query.user_name, query.state, query.application_name, query.sql].join("\n").toLowerCase();
  return words.every((word) => text.includes(word));
}

export const remark = (text) => (byId("query-remark").textContent = text);

/** After a stop the next query moves up, under the pointer. */
const isRepeated = repeatedPresses();

function stopButton(query) {
  const onclick = (event) => {
    event.stopPropagation();
    if (isRepeated(event)) return;
    (query.state === "uncommitted" ? api.terminate(query.pid) : api.stop(query.id))
      .then((found) => remark(found ? `Stopped a query of ${query.user_name}.` : "It had ended."))
      .catch((error) => remark(error.message))
      .finally(refresh);
  };
  const onkeydown = (event) => event.stopPropagation();
  return element("button", { className: "stop", value: query.id, onclick, onkeydown }, "Stop");
}

const awaitedPids = (query) => (query.waits_for?.match(/\d+/g) ?? []).map(Number);

/** Returns the queries that run, and the last uncommitted write of each session that another waits for. */
function activeAmong(queries) {
  const blocking = queries.flatMap(awaitedPids).map((pid) => queries.findLast((query) => query.pid === pid && query.state === "uncommitted"));
  return new Set([...queries.filter((query) => !ENDED.includes(query.state)), ...blocking]);
}

/** Names the sessions whose locks a write waits for, with their users where those are listed. */
function waitOf(query, queries) {
  const holders = awaitedPids(query).map((pid) =>
    [`pid ${pid}`, queries.findLast((other) => other.pid === pid)?.user_name].filter(Boolean).join(" of "));
  return holders.length > 0 ? `Waits for ${holders.join(", ")}: ` : "";
}

function showQueries(queries, inspect) {
  byId("query-filter").oninput = () => showQueries(queries, inspect);
  const words = byId("query-filter").value.toLowerCase().split(/\s+/).filter(Boolean);
  const wanted = queries.filter((query) => matches(query, words));
  const active = activeAmong(queries);
  const running = [...active].filter((query) => wanted.includes(query));
  const ended = wanted
    .filter((query) => !active.has(query) && query.application_name !== "console map")
    .slice(words.length > 0 ? -LATEST_FILTERED : -LATEST)
    .reverse();
  const rows = [...running, ...ended].map((query) =>
    row([
      state(query.state),
      cell("", query.user_name),
      number(query.elapsed_ms, duration),
      number(query.cpu_ms === null ? null : query.cpu_ms + query.gateway_cpu_ms, duration),
      number(query.peak_memory_bytes, bytes),
      number(query.exchanged_bytes, bytes),
      cell("", ...(active.has(query) ? [stopButton(query)] : [])),
      element("td", { className: "sql", title: `${query.application_name}\n${query.sql}` }, waitOf(query, queries) + query.sql),
    ], () => inspect(query)));
  // A button that is replaced between the press and the release gets no click.
  if (!byId("queries").matches(":active")) {
    update("queries", table(["state", "user", "time", "CPU", "memory", "exchanged", ""], rows));
  }
}

function showLoads(loads) {
  const rows = loads.slice(-LATEST).reverse().map((load) =>
    row([state(load.state), cell("", load.label ?? "–"), number(load.version, count), number(load.rows, compact)]));
  update("loads", table(["state", "label", "version", "rows"], rows));
}

async function survey(inspect) {
  const [workers, tiles] = await Promise.all(["workers", "tiles"].map(api.system));
  showSummary(workers, tiles);
  quilt.update(tiles);
  if (!byId("cluster").hidden) {
    showWorkers(workers, await api.system("coordinators"));
    showQueries(await api.system("queries"), inspect);
    showLoads(await api.system("loads"));
  }
}

let wake = () => {};

/** Looks again as soon as it can. */
export const refresh = () => wake();

/** Never returns. A query that the analyst picks is handed to `inspect`. */
export async function watch(inspect) {
  document.addEventListener("visibilitychange", refresh);
  for (;;) {
    const started = performance.now();
    const woken = new Promise((resolve) => (wake = resolve));
    const doubt = setTimeout(() => showFailure({ message: "no answer from the gateway" }), PATIENCE_MILLIS);
    const error = document.hidden ? null : await survey(inspect).then(() => null, (thrown) => thrown);
    clearTimeout(doubt);
    if (error) showFailure(error);
    const usual = quilt.isShown() || !byId("cluster").hidden ? WATCHED_MILLIS : UNWATCHED_MILLIS;
    // The time that a failure took says nothing of the cluster's size.
    const rest = error && error.code !== api.DENIED ? WATCHED_MILLIS : Math.max(usual, REST_FACTOR * (performance.now() - started));
    await Promise.race([woken, new Promise((resolve) => setTimeout(resolve, Math.min(rest, LONGEST_REST_MILLIS)))]);
  }
}
