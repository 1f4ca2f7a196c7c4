// The job graph, with a box for each vertex however many tasks it has, and the tasks of the chosen one.

import { aside, byId, html, meter, show, svg, table } from "./dom.js";
import { counted, short, whole } from "./format.js";

const TASKS_SHOWN = 12;
/** Less pushback than this is not worth a colour. */
const NOTABLE_PERCENT = 10;

export function showGraph({ status, chosen }) {
  const columns = columnsOf(status.vertices);
  const boxes = status.vertices.map((vertex, id) => box(vertex, id, status.bottleneck, chosen));
  const stack = (column) => html("div", boxes.filter((_, id) => columns[id] === column));
  show(byId("vertices"), Array.from({ length: Math.max(-1, ...columns) + 1 }, (_, column) => stack(column)));
  show(byId("edges"), edges(status.vertices, columns));
  show(byId("tasks"), chosen.vertex && tasks(status, Number(chosen.vertex)));

  byId("bottleneck").className = status.bottleneck ? "notice warn" : "aside";
  show(byId("bottleneck"), verdict(status));
}

function verdict({ bottleneck, state }) {
  if (bottleneck) return [html("b", "Bottleneck: "), bottleneck.words];
  return state === "running" ? "No bottleneck: nothing is held up, and every worker has time to spare." : "Not every task is live.";
}

/** Each vertex goes after all its upstreams, and a source just before its first consumer. */
function columnsOf(vertices) {
  const columns = [];
  for (const { upstreams } of vertices) columns.push(Math.max(-1, ...upstreams.map((id) => columns[id])) + 1);
  return columns.map((column, id) => {
    const consumers = columns.filter((_, other) => vertices[other].upstreams.includes(id));
    return column === 0 && consumers.length > 0 ? Math.min(...consumers) - 1 : column;
  });
}

function box({ stages, parallelism, source, sink, load }, id, bottleneck, chosen) {
  const isHeld = load.pushed_back_percent >= NOTABLE_PERCENT;
  const facts = [counted(parallelism, "task"), source && `reads ${source}`, sink && "sink"].filter(Boolean).join(" · ");
  return html(
    "button.vertex",
    { "data-vertex": id, "aria-pressed": chosen.vertex === String(id), is: bottleneck?.vertex === id && "limiting" },
    html("span.stages", stages.map((stage) => html("span", stage))),
    html("small.facts", { title: facts }, facts),
    html("b", short(load.records_per_second), html("small", " records/s")),
    html("span.gauge", "busy", meter(load.busy_percent)),
    html("span.gauge", "pushed back", meter(load.pushed_back_percent, "warn")),
    isHeld && html("small.cause", `waits for ${load.pushed_back_by}`),
  );
}

/** Drawn once the boxes have been laid out. An edge that skips a column goes round underneath. */
function edges(vertices, columns) {
  const frame = byId("graph").getBoundingClientRect();
  const place = (id) => {
    const { left, right, top, height } = document.querySelector(`[data-vertex="${id}"]`).getBoundingClientRect();
    return { left: left - frame.left, right: right - frame.left, y: top - frame.top + height / 2 };
  };
  const bend = (x1, y1, x2, y2) => `C${(x1 + x2) / 2},${y1} ${(x1 + x2) / 2},${y2} ${x2},${y2}`;
  const gap = parseFloat(getComputedStyle(byId("vertices")).columnGap);
  const edge = (producer, consumer) => {
    const [from, to, lane] = [place(producer), place(consumer), frame.height - 3];
    const way =
      columns[consumer] === columns[producer] + 1
        ? bend(from.right, from.y, to.left - 6, to.y)
        : `${bend(from.right, from.y, from.right + gap, lane)} H${to.left - gap} ${bend(to.left - gap, lane, to.left - 6, to.y)}`;
    const { pushed_back_by, pushed_back_percent } = vertices[producer].load;
    return svg(
      "g",
      { is: pushed_back_by === "consumers" && pushed_back_percent >= NOTABLE_PERCENT && "held" },
      svg("path.way", { d: `M${from.right},${from.y} ${way}` }),
      svg("path.head", { d: `M${to.left},${to.y} l-7,-4 v8 z` }),
    );
  };
  return vertices.map(({ upstreams }, consumer) => upstreams.map((producer) => edge(producer, consumer)));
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
