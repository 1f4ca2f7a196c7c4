// Requests to whoever served the page, with the password that the browser has or else a token that it asks for.

import { byId } from "./dom.js";

// The page's address, less any name and password in it, which `fetch` would refuse.
const BASE = location.origin + location.pathname;
const PATIENCE_MS = 15_000;
const TOKEN_KEY = "tarn-token";

/** An answer other than 200. A spare coordinator's says where the leader is. */
export class Refusal extends Error {
  constructor(status, { error, leader }) {
    super(error ?? `the answer was ${status}`);
    this.leader = leader;
  }
}

export const get = async (path) => (await request("GET", path)).json();
export const post = (path, body) => request("POST", path, body);

async function request(method, path, body) {
  for (;;) {
    const token = sessionStorage.getItem(TOKEN_KEY);
    // With a token of our own, the browser must not answer a refusal by asking for a password.
    const proof = token ? { headers: { Authorization: `Bearer ${token}` }, credentials: "omit" } : {};
    const response = await fetch(new URL(path, BASE), { method, body, ...proof, signal: AbortSignal.timeout(PATIENCE_MS) });
    if (response.ok) return response;
    const refusal = new Refusal(response.status, await response.json().catch(() => ({})));
    if (![401, 403].includes(response.status) || !(await askForToken(refusal.message))) throw refusal;
  }
}

/** Says whether one was given. */
async function askForToken(reason) {
  const dialog = byId("token");
  const [words, input] = dialog.querySelectorAll("p, input");
  if (!dialog.open) {
    [words.textContent, input.value] = [`It says: ${reason}.`, ""];
    dialog.showModal();
  }
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  const token = input.value.trim();
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  return token !== "";
}
