// The gateway's requests. Each failure is an Error with a message fit to show, and maybe a SQLSTATE.

import * as login from "./login.js";

export const CANCELLED = "57014";
export const DENIED = "42501";
export const OUTCOME_UNKNOWN = "08007";

const LOST = "The connection to the gateway was lost.";

/** The tab stores this key while a run has no answer, so that the next page can tell of it. */
const UNANSWERED = "unanswered";

export const newId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

export const failure = ({ message, code, hint }) => Object.assign(new Error(message), { code, hint });

const unanswered = () => failure({
  code: OUTCOME_UNKNOWN,
  message: "the last run got no answer from the gateway",
  hint: "If it changes anything, that may have been stored. Look before you run it again.",
});

/** The failure of a run that this tab's previous page left without an answer, or null. */
export const abandoned = sessionStorage.getItem(UNANSWERED) && unanswered();

function lost() {
  throw new Error(LOST);
}

/** The ids of requests that have no answer yet. The gateway would not notice if their page left. */
const awaited = new Set();
window.addEventListener("pagehide", () => [...awaited].forEach(cancel));

async function call(path, parameters, body, signal) {
  const keepalive = path === "cancel";
  if (parameters?.id && !keepalive) awaited.add(parameters.id);
  // The browser may repeat a request by itself, and a run may write.
  const once = path === "run" && { once: newId() };
  const response = await fetch(`api/${path}?${new URLSearchParams({ ...parameters, ...once })}`, {
    method: body === undefined ? "GET" : "POST",
    headers: { "Geoquilt-Console": "1", Authorization: login.token },
    body,
    keepalive,
    signal: AbortSignal.any([login.signal, signal].filter(Boolean)),
  }).catch(lost).finally(() => awaited.delete(parameters?.id));
  if (response.ok) return response;
  if (response.status === 401) login.end();
  throw response.status === 400 ? failure(await response.json()) : new Error(await response.text());
}

export const tables = async () => (await call("tables")).json();

/** The rows of a system table, as objects. */
export async function system(table) {
  const { columns, rows } = await (await call("system", { table })).json();
  const read = (value, { kind }) => (kind === "number" && value !== null ? Number(value) : value);
  return rows.map((row) =>
    Object.fromEntries(columns.map((column, at) => [column.name, read(row[at], column)])));
}

export const tile = async (id, table, [z, x, y], signal) =>
  (await call("tile", { id, table, z, x, y }, undefined, signal)).arrayBuffer();

export const plan = async (sql) => (await call("plan", { id: newId() }, sql)).json();

/** A file that fails halfway is cut off, and the gateway keeps the reason. */
export async function download(id, sql, format) {
  try {
    return await (await call("download", { id, format }, sql)).blob().catch(lost);
  } catch (error) {
    const reason = error.code ? null : await (await call("failure", { id }, "")).json();
    throw reason ? failure(reason) : error;
  }
}

/** If this fails, so does the request that it was meant for, which reports it. */
export const cancel = (id) => call("cancel", { id }, "").catch(() => {});

/** Stops a query of system.queries, at whichever gateway. False if it had ended. */
export const stop = async (query) => (await call("stop", { query }, "")).json();

/** Ends a session, and so undoes its open transaction. False if it had ended. */
export async function terminate(pid) {
  let found = false;
  for await (const { rows } of events(newId(), `SELECT pg_terminate_backend(${Number(pid)})`)) found ||= rows?.[0][0] === "t";
  return found;
}

/** The events of a run, up to and including Done. Only the gateway's own word proves that it failed. */
export async function* run(id, sql) {
  sessionStorage.setItem(UNANSWERED, id);
  try {
    login.noteOutcome(null);
    for await (const event of events(id, sql)) {
      if (event.event === "Done") login.noteOutcome(event.tag);
      yield event;
    }
    sessionStorage.removeItem(UNANSWERED);
  } catch (error) {
    if (!error.code) throw unanswered();
    if (error.code !== OUTCOME_UNKNOWN) sessionStorage.removeItem(UNANSWERED);
    throw error;
  }
}

async function* events(id, sql) {
  const reader = (await call("run", { id }, sql)).body.pipeThrough(new TextDecoderStream()).getReader();
  let unfinished = "";
  for (;;) {
    const { value, done } = await reader.read().catch(lost);
    if (done) lost();
    const lines = value.split("\n");
    lines[0] = unfinished + lines[0];
    unfinished = lines.pop();
    for (const event of lines.map((line) => JSON.parse(line))) {
      if (event.event === "Failure") throw failure(event);
      yield event;
      if (event.event === "Done") return;
    }
  }
}
