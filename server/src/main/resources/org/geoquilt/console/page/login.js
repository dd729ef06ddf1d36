// Who is at the page. The token stays with this tab, and the password is not kept at all.
// A page serves one login: the modules that import this one wait for it, and its end reloads the page.
// So nothing that one user saw or began can reach the next.
import { byId } from "./dom.js";

const LOGOUT_LIMIT_MILLIS = 5000;

const dialog = byId("login");
const form = dialog.querySelector("form");
const ending = new AbortController();

/** It is aborted when the login ends. */
export const { signal } = ending;

const post = (path, Authorization, options) =>
  fetch(`api/${path}`, { method: "POST", headers: { "Geoquilt-Console": "1", Authorization }, ...options });

function unreachable() {
  throw new Error("The gateway cannot be reached. Try again, or open another gateway's console.");
}

/** What the tab has stored, such as the editor's text, stays only for the same user. */
async function logIn(user, password) {
  const credentials = btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${password}`)));
  const response = await post("login", `Basic ${credentials}`).catch(unreachable);
  const answer = await response.json().catch(unreachable);
  if (!response.ok) throw new Error(answer.message);
  await revoke();
  if (sessionStorage.getItem("user") !== user) sessionStorage.clear();
  sessionStorage.setItem("token", answer);
  sessionStorage.setItem("user", user);
  return answer;
}

/** Tells the gateway of a logout that it has not confirmed yet. Returns false if that fails. */
async function revoke() {
  const ended = sessionStorage.getItem("ended token");
  if (ended === null) return true;
  const options = { keepalive: true, signal: AbortSignal.timeout(LOGOUT_LIMIT_MILLIS) };
  const confirmed = await post("logout", ended, options).then(({ ok }) => ok, () => false);
  if (confirmed) sessionStorage.removeItem("ended token");
  return confirmed;
}

async function ask() {
  if (!(await revoke())) {
    byId("refusal").textContent = "The gateway has not confirmed the logout. Reload to try again.";
  } else if (sessionStorage.getItem("user") !== null) {
    const changedRole = sessionStorage.getItem("outcome") === "ALTER ROLE";
    byId("refusal").textContent = `The login has ended.${changedRole ? " Your last statement, ALTER ROLE, succeeded." : ""}`;
    sessionStorage.removeItem("outcome");
  }
  dialog.onclose = () => dialog.showModal();
  dialog.showModal();
  return new Promise((resolve) => {
    form.onsubmit = async (event) => {
      event.preventDefault();
      // A second token would replace the first in the tab's storage, and outlive the logout.
      form.querySelector("button").disabled = true;
      try {
        resolve(await logIn(form.user.value, form.password.value));
        form.reset();
        dialog.onclose = null;
        dialog.close();
      } catch ({ message }) {
        byId("refusal").textContent = message;
        form.querySelector("button").disabled = false;
      }
    };
  });
}

/** Keeps the tag of the last run, since a change of one's own password ends the login before that can be read. */
export const noteOutcome = (tag) => sessionStorage.setItem("outcome", tag ?? "");

/** The value of the Authorization header. */
export const token = sessionStorage.getItem("token") ?? (await ask());

/** Gives up the page and all its requests, and asks for a login on a new one. */
export async function end() {
  ending.abort();
  document.body.hidden = true;
  sessionStorage.removeItem("token");
  await revoke();
  location.reload();
}

byId("logout").textContent = `Log out ${sessionStorage.getItem("user")}`;
byId("logout").onclick = () => {
  sessionStorage.clear();
  sessionStorage.setItem("ended token", token);
  end();
};

// The Back button can bring a page back whose login has ended on a later one.
window.addEventListener("pageshow", ({ persisted }) => {
  if (persisted && sessionStorage.getItem("token") !== token) location.reload();
});
