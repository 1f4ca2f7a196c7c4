// Requests to whoever served the page, with the password that the browser has or else a token that it asks for.

import { byId } from "./dom.js";

// The page's address, less any name and password in it, which `fetch` would refuse.
export const BASE = location.origin + location.pathname;
const PATIENCE_MS = 15_000;
const TOKEN_KEY = "tarn-token";

/** An answer other than 200. A spare coordinator's says where the leader is. */
export class Refusal extends Error {
  constructor(status, { error, leader }) {
    // The job's own words for a wrong token are about the command's flags.
    super(status === 401 ? "this needs a valid token, which is the job's read token or its admin token" : (error ?? `the answer was ${status}`));
    this.leader = leader;
    this.wantsToken = [401, 403].includes(status);
  }
}

/** For the page's own polling, which must never open a dialog that nobody asked for. */
export const get = async (path) => (await send("GET", path, undefined, sessionStorage.getItem(TOKEN_KEY))).json();
export const post = (path, body) => insist("POST", path, body);
export const signIn = () => insist("GET", "status");

async function send(method, path, body, token) {
  // With a token of our own, the browser must not answer a refusal by asking for a password.
  const proof = token ? { headers: { Authorization: basic(token) }, credentials: "omit" } : {};
  const response = await fetch(new URL(path, BASE), { method, body, ...proof, signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!response.ok) throw new Refusal(response.status, await response.json().catch(() => ({})));
  return response;
}

/** Unlike a bearer token, this can hold any character that may be typed. */
const basic = (token) => `Basic ${btoa(String.fromCharCode(...new TextEncoder().encode(`:${token}`)))}`;

/** Asks for tokens until one is enough, or the person gives up. Only a token that has worked replaces the one in use. */
async function insist(method, path, body) {
  for (let token = sessionStorage.getItem(TOKEN_KEY); ; ) {
    try {
      const response = await send(method, path, body, token);
      if (token) sessionStorage.setItem(TOKEN_KEY, token);
      return response;
    } catch (error) {
      token = error.wantsToken && (await askForToken(error.message));
      if (!token) throw error;
    }
  }
}

/** Gives nothing after Escape or Cancel, whatever has been typed. */
async function askForToken(reason) {
  const dialog = byId("token");
  const [words, input] = dialog.querySelectorAll("p, input");
  [words.textContent, input.value, dialog.returnValue] = [`It says: ${reason}.`, "", ""];
  byId("cancel").onclick = () => dialog.close();
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  return dialog.returnValue === "given" && input.value.trim();
}
