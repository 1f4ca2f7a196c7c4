// What each stage has counted and how busy it is, the hottest keys, and how the callers of endpoints have fared.

import { aside, byId, html, meter, show, table } from "./dom.js";
import { duration, share, whole } from "./format.js";
import { measuredVertices } from "./known.js";

const KEYS_SHOWN = 5;

/** The stage that a failed job's error names first, if it names any. */
export function failedStage({ error, stages }) {
  const place = ({ stage }) => error?.indexOf(`stage "${stage}"`);
  return stages.filter((it) => place(it) >= 0).sort((a, b) => place(a) - place(b))[0]?.stage;
}

/** Whether the status has a warning that begins with these words. The leader decides what is worth one. */
const warnsOf = ({ warnings }, start) => warnings.some((warning) => warning.startsWith(start));

export function showStages({ status }) {
  show(byId("counts"), counts(status));
  show(byId("keys"), keys(status));
  byId("endpoints").parentElement.hidden = status.endpoints.length === 0;
  show(byId("endpoints"), endpoints(status));
}

function counts(status) {
  const [failed, measured] = [failedStage(status), measuredVertices(status)];
  const figure = (field) => ({ total, last_minute: recent }) => [
    recent[field] > 0 && html("span.tag.warn", { title: "Of the records of the last minute" }, share(recent[field], recent.records)),
    total ? whole(total[field]) : "–",
  ];
  const counter = ([name, count]) => html("span.counter", name, " ", html("b", whole(count)));
  const counters = ({ total }) => Object.entries(total?.counters ?? {}).map(counter);
  const columns = {
    Stage: ({ stage }) => [stage, stage === failed && html("span.tag.bad", "failed")],
    Busy: (it) => (measured[it.vertex] ? meter(it.busy_percent) : "–"),
    "#Dead letters": figure("dead_letters"),
    ...(status.vertices.some((vertex) => vertex.awaits_watermark) && { "#Late records": figure("late_records") }),
    ...(status.stages.some((it) => counters(it).length > 0) && { Counters: (it) => html("span.counters", counters(it)) }),
  };
  // The list scrolls, so stages in trouble come first, and then the busy ones.
  const trouble = ({ stage, last_minute }) => 4 * (stage === failed) + 2 * (last_minute.dead_letters > 0) + (last_minute.late_records > 0);
  const tenths = ({ busy_percent }) => Math.floor(busy_percent / 10);
  return table(columns, status.stages.toSorted((a, b) => trouble(b) - trouble(a) || tenths(b) - tenths(a)));
}

export const keyName = ({ key }) => (key === null ? html("small", "not shown") : html("code.key", { title: key }, key));

function keys({ vertices, state }) {
  const all = vertices.flatMap(({ hot_keys, stages }) => hot_keys.map((hot) => ({ ...hot, stage: stages[0] })));
  if (all.length === 0) return aside(state === "running" ? "No key stands out." : "Not every task is live.");
  const shown = all.sort((a, b) => b.percent - a.percent).slice(0, KEYS_SHOWN);
  const columns = {
    Key: keyName,
    "Share of records": (hot) => meter(hot.percent < 1 ? hot.percent : Math.round(hot.percent)),
    Stage: (hot) => hot.stage,
    "#Task": (hot) => hot.task,
  };
  const areHidden = shown.some((hot) => hot.key === null);
  return [table(columns, shown), areHidden && aside("Keys are shown only with the admin token, and only up to 256 bytes.")];
}

function endpoints(status) {
  const missed = (field) => (it) => {
    const tone = warnsOf(status, `endpoint "${it.name}"`) && "warn";
    return [it[field] > 0 && html("span.tag", { is: tone }, share(it[field], it.requests + it.overloaded)), whole(it[field])];
  };
  const columns = {
    Endpoint: ({ name }) => html("code", `/serve/${name}`),
    "#Requests": (it) => whole(it.requests),
    "#Fallbacks": missed("fallbacks"),
    "#Refused for overload": missed("overloaded"),
    "#Deadline": (it) => duration(it.deadline_ms),
  };
  return table(columns, status.endpoints);
}
