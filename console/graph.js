// The job graph, from its input streams to its output: a box for each vertex however many tasks it has, with its stages
// as they branch. Below it, the tasks of the chosen vertex.

import { aside, byId, html, meter, places, show, table } from "./dom.js";
import { counted, duration, eventTime, short, sum, whole } from "./format.js";
import { NOTABLE_LAG_MS, measuredVertices } from "./known.js";
import { arrange, arrow, drawLayers } from "./layout.js";
import { failedStage, keyName } from "./stages.js";

const TASKS_SHOWN = 12;
/** A task with this many times its share of the records is worth a mention, unless they are so few that it may be chance. */
const [NOTABLE_SKEW, NOTABLE_RATE] = [1.8, 50];
/** Less pushback than this is not worth a colour. */
const NOTABLE_PERCENT = 10;
/** The least widths, gaps included. A graph that would not fit across the page runs down it. */
const [VERTEX_PIXELS, STREAMS_PIXELS] = [198, 210];

export function showGraph({ status, chosen }) {
  const { layers, paths } = arrange(nodesOf(status.vertices));
  const isDown = (layers.length - 2) * VERTEX_PIXELS + STREAMS_PIXELS > byId("graph").parentElement.clientWidth;
  const branches = status.vertices.map((vertex, id) => arrange(chainsOf(vertex, id)));
  const measured = measuredVertices(status);
  const draw = (node) => (node.vertex ? box(node, branches[node.index], measured[node.index], status, chosen) : stream(node));
  byId("vertices").className = isDown ? "down" : "across";
  byId("vertices").style.setProperty("--layers", layers.length);
  show(byId("vertices"), drawLayers(layers, draw));

  const frame = byId("graph").getBoundingClientRect();
  const isHeld = ([{ vertex }, ...rest]) =>
    vertex?.load.pushed_back_percent >= NOTABLE_PERCENT && vertex.load.pushed_back_by === (rest.at(-1).vertex ? "consumers" : "commits");
  show(
    byId("edges"),
    paths.map((path) => arrow(path, frame, isDown, isHeld(path) && "held")),
    branches.map(({ paths }) => paths.map((path) => arrow(path, frame, true, "branch"))),
  );
  show(byId("tasks"), chosen.vertex && tasks(status, Number(chosen.vertex), chosen.tasks === chosen.vertex));

  byId("bottleneck").className = status.bottleneck ? "notice warn" : "aside";
  show(byId("bottleneck"), verdict(status, measured));
}

function verdict({ bottleneck, state, vertices, error, lag_ms, lag_is_upper_bound }, measured) {
  const hot = vertices[bottleneck?.vertex]?.hot_keys[0];
  const key = hot && hot.key !== null && [" The hottest key is ", keyName(hot), `, with ${hot.percent}% of the vertex's records.`];
  if (bottleneck) return [html("b", "Bottleneck: "), bottleneck.words, key];
  if (error) return "No task is running.";
  if (state !== "running") return "Not every task is live.";
  if (lag_ms === undefined || measured.includes(false)) return "It is not known yet whether anything is held up.";
  if (lag_ms >= NOTABLE_LAG_MS) return `Input has waited ${lag_is_upper_bound ? "up to " : ""}${duration(lag_ms)}, and no one task has been found to hold it up so far.`;
  return "No bottleneck: nothing is held up, and every worker has time to spare.";
}

/** Input streams, vertices, and then outputs. A stream that several vertices read or write is drawn once. */
function nodesOf(vertices) {
  const [sources, boxes, outputs] = [new Map(), [], new Map()];
  const find = (streams, key, fields) => streams.get(key) ?? streams.set(key, { ...fields, inputs: [] }).get(key);
  for (const [index, vertex] of vertices.entries()) {
    const node = { id: `vertex-${index}`, index, vertex, inputs: vertex.upstreams.map((upstream) => boxes[upstream]) };
    boxes.push(node);
    if (vertex.source) {
      const input = find(sources, vertex.source, { id: `input-${sources.size}`, name: vertex.source });
      input.note = vertex.lag !== null && counted(vertex.partitions.length, "partition");
      node.inputs.push(input);
    }
    for (const { name, table, stages } of vertex.outputs) {
      const output = find(outputs, `${table} ${name}`, { id: `output-${outputs.size}`, name, isLast: true });
      output.stages = [...(output.stages ?? []), ...stages];
      output.note = table ? "table" : `from ${output.stages.join(", ")}`;
      output.inputs.push(node);
    }
  }
  return [...sources.values(), ...boxes, ...outputs.values()];
}

const stream = ({ id, name, note }) => html("span.stream", { id }, html("b", name), html("small", note));

/** A vertex's stages, gathered into chains: runs in which nothing branches off or joins in. */
function chainsOf({ stages, stage_inputs }, vertex) {
  const inputsOf = (stage) => (Object.hasOwn(stage_inputs, stage) ? stage_inputs[stage] : []).filter((it) => stages.includes(it));
  const feedsOne = (stage) => stages.filter((later) => inputsOf(later).includes(stage)).length === 1;
  const chains = [];
  const chainOf = (stage) => chains.find((chain) => chain.stages.includes(stage));
  for (const stage of stages) {
    const inputs = inputsOf(stage);
    if (inputs.length === 1 && feedsOne(inputs[0])) chainOf(inputs[0]).stages.push(stage);
    else chains.push({ id: `chain-${vertex}-${chains.length}`, stages: [stage], inputs: inputs.map(chainOf) });
  }
  return chains;
}

function box({ id, index, vertex }, { layers }, isMeasured, status, chosen) {
  const { parallelism, load, lag, queued, event_time, awaits_watermark } = vertex;
  const [failed, skew] = [failedStage(status), skewOf(tasksOf(status, index))];
  const deadLetters = sum(status.stages, (it) => (it.vertex === index && it.total?.dead_letters) || 0);
  const mark = vertex.stages.includes(failed) ? "broken" : status.bottleneck?.vertex === index && "limiting";
  const chain = ({ id, stages }) => html("span.stages", { id }, stages.map((stage) => html("span", { is: stage === failed && "failed" }, stage)));
  const fact = (name, value, kind) => html("span.gauge", name, html("span.fact", { is: kind }, value));
  const gauge = (name, percent, kind) => (isMeasured ? html("span.gauge", name, meter(percent, kind)) : fact(name, "–"));
  const late = sum(event_time, (stage) => stage.late_records);
  const watermarkUs = Math.min(...event_time.map((stage) => stage.watermark_us ?? 0));
  return html(
    "button.vertex",
    { id, "data-vertex": index, "aria-pressed": chosen.vertex === String(index), is: mark },
    html("span", { is: layers.flat().length > 1 && "branches" }, drawLayers(layers, chain)),
    html("b", isMeasured ? short(load.records_per_second) : "–", html("small", " records/s")),
    fact("tasks", whole(parallelism)),
    gauge("busy", load.busy_percent),
    gauge("pushed back", load.pushed_back_percent, "warn"),
    vertex.source && fact("lag", lag === null ? "–" : whole(lag)),
    queued > 0 && fact("queued", whole(queued)),
    awaits_watermark && event_time.length > 0 && fact("watermark", watermarkUs ? eventTime(watermarkUs).slice(-8) : "none yet"),
    skew && fact("skew", `${skew.times}×`, "cause"),
    deadLetters > 0 && fact("dead letters", whole(deadLetters), "cause"),
    late > 0 && fact("late records", whole(late), "cause"),
    load.pushed_back_percent >= NOTABLE_PERCENT && html("small.cause", `waits for ${load.pushed_back_by}`),
  );
}

function tasksOf({ workers }, vertex) {
  const byIndex = new Map();
  for (const { name, tasks } of workers) {
    for (const { index, role, load } of tasks.filter((task) => task.vertex === vertex)) {
      if (!byIndex.has(index)) byIndex.set(index, { index, standbys: [] });
      if (role === "primary") Object.assign(byIndex.get(index), { primary: name, load });
      else byIndex.get(index).standbys.push(role === "standby" ? name : `${name} (${role})`);
    }
  }
  return [...byIndex.values()].sort((a, b) => a.index - b.index);
}

const rateOf = (task) => task.load?.records_per_second ?? 0;

/** The task with the most records, if it has far more than its share. */
function skewOf(tasks) {
  if (tasks.length === 0 || tasks.some((task) => !task.load)) return null;
  const top = tasks.reduce((top, task) => (rateOf(task) > rateOf(top) ? task : top));
  const times = (rateOf(top) * tasks.length) / sum(tasks, rateOf);
  return times >= NOTABLE_SKEW && rateOf(top) >= NOTABLE_RATE ? { index: top.index, times: times.toFixed(1) } : null;
}

function tasks(status, vertex, areAllWanted) {
  const all = tasksOf(status, vertex);
  // Small percentages are mostly noise, so below a tenth the rate decides.
  const effort = ({ load }) => (load ? Math.floor((load.busy_percent + load.pushed_back_percent) / NOTABLE_PERCENT) : Number.MAX_VALUE);
  const [areMany, skew] = [all.length > TASKS_SHOWN, skewOf(all)];
  if (areMany) all.sort((a, b) => effort(b) - effort(a) || rateOf(b) - rateOf(a));
  const columns = {
    Task: (task) => task.index,
    Primary: (task) => task.primary,
    Standbys: (task) => task.standbys.join(", ") || "none",
    "#Records/s": ({ load }) => (load ? whole(load.records_per_second) : status.error ? "stopped" : "starting"),
    Busy: ({ load }) => load && meter(load.busy_percent),
    "Pushed back": ({ load }) => load && meter(load.pushed_back_percent, "warn"),
    "Waits for": ({ load }) => load?.pushed_back_by ?? "–",
  };
  const toggle = html("button.plain", { "data-tasks": vertex, "aria-expanded": areAllWanted }, areAllWanted ? "Show fewer" : "Show all");
  const notes = [
    skew && `Task ${skew.index} takes ${skew.times} times its share of the records. `,
    areMany && [areAllWanted ? "The busiest come first. " : `These are the busiest ${TASKS_SHOWN} of ${whole(all.length)}. `, toggle],
  ];
  return [aside(places("span", notes)), html("div.scroll", table(columns, areAllWanted ? all : all.slice(0, TASKS_SHOWN)))];
}
