// Asking for a key's state.

import { post } from "./api.js";
import { aside, byId, html, show } from "./dom.js";
import { timeOfDay } from "./format.js";

const LINE_CHARACTERS = 72;

export function showStateForm({ status: { vertices } }) {
  const stages = vertices.flatMap((vertex) => vertex.queryable);
  byId("query").parentElement.hidden = stages.length === 0;
  show(byId("query").elements.stage, stages.map((stage) => html("option", { value: stage }, stage)));
}

export const forgetAnswer = () => show(byId("answer"));
/** For when the job runs again, since that may have been the reason. */
export const forgetRefusal = () => byId("answer").querySelector(".notice")?.remove();

export async function askForState(event) {
  event.preventDefault();
  const { stage, key, ask } = event.target.elements;
  ask.disabled = true;
  try {
    const response = await post("state", JSON.stringify({ stage: stage.value, key: key.value }));
    const text = await response.text();
    const answer = JSON.parse(text, keepDigits);
    const [, shown] = fieldsOf(JSON.parse(numbered(text), keepDigits)).find(([field]) => field === "state");
    const { state, also, truncated, cut, worker, role } = answer;
    const name = ({ key, type }) => [html("code", JSON.stringify(key)), type && ` (${type})`];
    const whose = [html("b", answer.stage), " for ", name(answer)];
    show(
      byId("answer"),
      aside([whose, `, as of cut ${cut}, from the ${role} on ${worker} at ${timeOfDay(Date.now())}.`]),
      also?.map((other) => aside(["The same text could be ", name(other), ", which has state too. Give text in quotes, or use tarn state --type."])),
      html("pre", indent(shown)),
      state.value === null && aside("No value is stored: either the stage has never had this key, or its value is the default, such as 0."),
      truncated && aside("There may be more; see tarn state --limit."),
    );
  } catch (error) {
    show(byId("answer"), html("p.notice.warn", `No answer: ${error.message}.`));
  }
  ask.disabled = false;
}

/** JavaScript would round an id of 64 bits. */
function keepDigits(_, value, context) {
  return typeof value === "number" && context?.source ? JSON.rawJSON(context.source) : value;
}

/** Puts a number before each field's name. An object would sort names that look like numbers, and keep one of two that are alike. */
function numbered(json) {
  return json.replace(/"((?:[^"\\]|\\.)*")(:?)/g, (text, rest, colon, place) => (colon ? `"${place} ${rest}:` : text));
}

const fieldsOf = (object) => Object.entries(object).map(([field, part]) => [field.replace(/^\d+ /, ""), part]);

/** A value whose fields are numbered, as JSON in which whatever fits on a line is on one. With no margin, it all is. */
function indent(value, margin = "") {
  if (value === null || typeof value !== "object" || JSON.isRawJSON?.(value)) return JSON.stringify(value);
  const [open, close] = Array.isArray(value) ? "[]" : "{}";
  const name = (field, space) => (open === "[" ? "" : `${JSON.stringify(field)}:${space}`);
  const line = `${open}${fieldsOf(value).map(([field, part]) => name(field, "") + indent(part, null))}${close}`;
  if (margin === null || margin.length + line.length <= LINE_CHARACTERS) return line;
  const parts = fieldsOf(value).map(([field, part]) => `${margin}  ${name(field, " ")}${indent(part, `${margin}  `)}`);
  return `${open}\n${parts.join(",\n")}\n${margin}${close}`;
}
