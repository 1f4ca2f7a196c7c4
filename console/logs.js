// The history's lists: checkpoints, errors, committed output and dead letters.

import { aside, byId, html, show, table } from "./dom.js";
import { bytes, duration, timeOfDay, whole } from "./format.js";

/** The list that is being pointed at. On a touch screen `:hover` would stay after the finger has left. */
let held = null;
for (const list of [byId("output"), byId("letters")]) {
  list.addEventListener("pointerenter", () => (held = list));
  list.addEventListener("pointerleave", () => (held = null));
}

export function showLogs({ history, status }) {
  show(byId("checkpoints"), savepoint(status, history), checkpoints(history.checkpoints.toReversed(), status));
  show(byId("errors"), history.errors.length > 0 ? history.errors.toReversed().map(error) : aside("None has been logged."));
  const letters = history.dead_letters ?? [];
  byId("letters").parentElement.hidden = letters.length === 0 && !status.dead_letters;
  showMessages(byId("output"), history.output);
  showMessages(byId("letters"), letters);
}

function showMessages(list, all) {
  if (list !== held) show(list, all.length > 0 ? all.toReversed().map(message) : aside("This leader has seen none yet."));
}

function savepoint({ savepoint }, { now_unix_ms }) {
  if (!savepoint) return null;
  const ended = () => `tarn savepoint last read a checkpoint at ${timeOfDay(now_unix_ms - savepoint.read_ms_ago).slice(0, 5)}.`;
  return aside(savepoint.pinned ? "A savepoint is being taken, or just was, so no checkpoint is removed." : ended());
}

function checkpoints(newestFirst, { checkpoints, checkpoint, state }) {
  if (newestFirst.length === 0) return aside(checkpoints > 0 ? `The last is ${checkpoint}, from before this leader.` : "None yet.");
  const unfinished = (checkpoint) => html("span.tag", checkpoint === newestFirst[0] && state !== "failed" ? "under way" : "given up");
  const columns = {
    Began: (checkpoint) => timeOfDay(checkpoint.at_unix_ms),
    "#Took": (checkpoint) => (checkpoint.duration_ms === null ? unfinished(checkpoint) : duration(checkpoint.duration_ms)),
    "#Size": (checkpoint) => bytes(checkpoint.size_bytes),
  };
  return table(columns, newestFirst);
}

function error({ at_unix_ms, process, message, count }) {
  const when = `${timeOfDay(at_unix_ms)} on ${process}${count > 1 ? `, ${whole(count)} times in all` : ""}`;
  return html("p.verbatim", html("small", when), message);
}

function message({ at_unix_ms, stream, key, value }) {
  return html("p", html("time", timeOfDay(at_unix_ms)), html("span.tag", stream), key !== null && html("span.key", key), html("span.value", value));
}
