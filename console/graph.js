// The job graph, from its input streams to its output: a box for each vertex however many tasks it has, with its stages
// as they branch. Below it, the tasks of the chosen vertex.

import { aside, byId, html, meter, show, table } from "./dom.js";
import { counted, eventTime, short, sum, whole } from "./format.js";
import { arrange, arrow, drawLayers } from "./layout.js";

const TASKS_SHOWN = 12;
/** Less pushback than this is not worth a colour. */
const NOTABLE_PERCENT = 10;
/** The least widths, gaps included. A graph that would not fit across the page runs down it. */
const [VERTEX_PIXELS, STREAMS_PIXELS] = [198, 210];

export function showGraph({ status, chosen }) {
  const { layers, paths } = arrange(nodesOf(status.vertices));
  const isDown = (layers.length - 2) * VERTEX_PIXELS + STREAMS_PIXELS > byId("graph").parentElement.clientWidth;
  const branches = status.vertices.map((vertex, id) => arrange(chainsOf(vertex, id)));
  const draw = (node) => (node.vertex ? box(node, branches[node.index], status.bottleneck, chosen) : stream(node));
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
  show(byId("tasks"), chosen.vertex && tasks(status, Number(chosen.vertex)));

  byId("bottleneck").className = status.bottleneck ? "notice warn" : "aside";
  show(byId("bottleneck"), verdict(status));
}

function verdict({ bottleneck, state }) {
  if (bottleneck) return [html("b", "Bottleneck: "), bottleneck.words];
  return state === "running" ? "No bottleneck: nothing is held up, and every worker has time to spare." : "Not every task is live.";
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

function box({ id, index, vertex }, { layers }, bottleneck, chosen) {
  const { parallelism, load, lag, queued, event_time, awaits_watermark } = vertex;
  const chain = ({ id, stages }) => html("span.stages", { id }, stages.map((stage) => html("span", stage)));
  const fact = (name, value, kind) => html("span.gauge", name, html("span.fact", { is: kind }, value));
  const late = sum(event_time, (stage) => stage.late_records);
  const watermarkUs = Math.min(...event_time.map((stage) => stage.watermark_us ?? 0));
  return html(
    "button.vertex",
    { id, "data-vertex": index, "aria-pressed": chosen.vertex === String(index), is: bottleneck?.vertex === index && "limiting" },
    html("span", { is: layers.flat().length > 1 && "branches" }, drawLayers(layers, chain)),
    html("b", short(load.records_per_second), html("small", " records/s")),
    fact("tasks", whole(parallelism)),
    html("span.gauge", "busy", meter(load.busy_percent)),
    html("span.gauge", "pushed back", meter(load.pushed_back_percent, "warn")),
    vertex.source && fact("lag", lag === null ? "–" : whole(lag)),
    queued > 0 && fact("queued", whole(queued)),
    awaits_watermark && event_time.length > 0 && fact("watermark", watermarkUs ? eventTime(watermarkUs).slice(-8) : "none yet"),
    late > 0 && fact("late records", whole(late), "cause"),
    load.pushed_back_percent >= NOTABLE_PERCENT && html("small.cause", `waits for ${load.pushed_back_by}`),
  );
}

function tasks({ workers }, vertex) {
  const byIndex = new Map();
  for (const { name, tasks } of workers) {
    for (const { index, role, load } of tasks.filter((task) => task.vertex === vertex)) {
      if (!byIndex.has(index)) byIndex.set(index, { index, standbys: [] });
      if (role === "primary") Object.assign(byIndex.get(index), { primary: name, load });
      else byIndex.get(index).standbys.push(role === "standby" ? name : `${name} (${role})`);
    }
  }
  const effort = ({ load }) => (load ? load.busy_percent + load.pushed_back_percent : Infinity);
  const all = [...byIndex.values()].sort((a, b) => a.index - b.index);
  const shown = all.length > TASKS_SHOWN ? all.toSorted((a, b) => effort(b) - effort(a)).slice(0, TASKS_SHOWN) : all;
  const columns = {
    Task: (task) => task.index,
    Primary: (task) => task.primary,
    Standbys: (task) => task.standbys.join(", ") || "none",
    "#Records/s": ({ load }) => (load ? whole(load.records_per_second) : "starting"),
    Busy: ({ load }) => load && meter(load.busy_percent),
    "Pushed back": ({ load }) => load && meter(load.pushed_back_percent, "warn"),
    "Waits for": ({ load }) => load?.pushed_back_by ?? "–",
  };
  const isCut = shown.length < all.length;
  return [table(columns, shown), isCut && aside(`The ${TASKS_SHOWN} of ${whole(all.length)} that have least time to spare.`)];
}
