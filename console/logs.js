// The history's three lists: checkpoints, errors and committed output.

import { aside, byId, html, show, table } from "./dom.js";
import { bytes, duration, timeOfDay, whole } from "./format.js";

export function showLogs({ history }) {
  show(byId("checkpoints"), checkpoints(history.checkpoints.toReversed()));
  show(byId("errors"), history.errors.length > 0 ? history.errors.toReversed().map(error) : aside("None has been logged."));
  if (byId("output").matches(":hover")) return;
  show(byId("output"), history.output.length > 0 ? history.output.toReversed().map(message) : aside("None under this leader."));
}

function checkpoints(newestFirst) {
  if (newestFirst.length === 0) return aside("None under this leader.");
  const unfinished = (checkpoint) => html("span.tag", checkpoint === newestFirst[0] ? "under way" : "given up");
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

function message({ stream, key, value }) {
  return html("p", { title: value }, html("span.tag", stream), key !== null && html("span.key", key), value);
}
