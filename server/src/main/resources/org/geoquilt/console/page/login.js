// Who is at the page. The token stays with this tab, and the password is not kept at all.
import { byId } from "./dom.js";

const dialog = byId("login");
const form = dialog.querySelector("form");
let pending = null;

/** The value of the Authorization header. If there is none, it asks the user and waits. */
export async function authorization() {
  return sessionStorage.getItem("token") ?? (pending ??= ask().finally(() => (pending = null)));
}

/** The gateway no longer takes this one. */
export function forget(token) {
  if (sessionStorage.getItem("token") === token) sessionStorage.removeItem("token");
}

async function logIn(user, password) {
  const credentials = btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${password}`)));
  const response = await fetch("api/login", {
    method: "POST",
    headers: { "Geoquilt-Console": "1", Authorization: `Basic ${credentials}` },
  });
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.message);
  sessionStorage.setItem("token", answer);
  sessionStorage.setItem("user", user);
  return answer;
}

function showUser() {
  byId("logout").textContent = `Log out ${sessionStorage.getItem("user") ?? ""}`;
}

function ask() {
  dialog.showModal();
  return new Promise((resolve) => {
    form.onsubmit = async (event) => {
      event.preventDefault();
      try {
        resolve(await logIn(form.user.value, form.password.value));
        form.reset();
        byId("refusal").textContent = "";
        dialog.close();
        showUser();
      } catch ({ message }) {
        byId("refusal").textContent = message;
      }
    };
  });
}

dialog.onclose = () => sessionStorage.getItem("token") ?? dialog.showModal();
byId("logout").onclick = () => {
  sessionStorage.clear();
  location.reload();
};
showUser();
