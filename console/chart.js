// The chart of latency, with a mark at each recovery.

import { aside, byId, show, svg } from "./dom.js";
import { duration, timeOfDay } from "./format.js";

const HEIGHT = 236;
const MARGIN = { left: 52, right: 8, top: 18, bottom: 22 };
const SPANS_MS = [30_000, 60_000, 120_000, 300_000];
/** Points further apart than this are not joined, since nothing was committed between them. */
const GAP_MS = 2500;

export function showChart({ status, history }) {
  const now = history.now_unix_ms;
  const points = history.latencies.filter((point) => now - point.at_unix_ms <= SPANS_MS.at(-1));
  if (points.length === 0) return show(byId("chart"), aside("Nothing has been committed in the last five minutes."));

  const width = byId("chart").clientWidth;
  const spanMs = SPANS_MS.find((span) => span >= now - points[0].at_unix_ms);
  const stepMs = roundUp(Math.max(...points.map((point) => point.max_ms)) / 4);
  const x = (unixMs) => MARGIN.left + (width - MARGIN.left - MARGIN.right) * (1 - (now - unixMs) / spanMs);
  const y = (ms) => MARGIN.top + (HEIGHT - MARGIN.top - MARGIN.bottom) * (1 - ms / (4 * stepMs));
  const recoveries = status.recoveries.filter((recovery) => now - recovery.at_unix_ms <= spanMs);
  const parts = [
    [0, 1, 2, 3, 4].map((line) => level(line * stepMs, y, width)),
    [0, 1, 2, 3].map((third) => moment(now - (spanMs * third) / 3, third, x)),
    svg("g", runsOf(points).map((run) => curves(run, x, y))),
    svg("g", recoveries.map((recovery, index) => mark(recovery, recoveries[index - 1], x, y))),
    svg("g", points.map((point) => hint(point, x))),
  ];
  show(byId("chart"), svg("svg", { width, height: HEIGHT, role: "img", "aria-label": "Latency over time" }, parts));
}

function roundUp(ms) {
  const power = 10 ** Math.floor(Math.log10(Math.max(ms, 1)));
  return power * [1, 2, 3, 5, 10].find((factor) => factor * power >= ms);
}

function runsOf(points) {
  const runs = [];
  for (const point of points) {
    if (point.at_unix_ms - (runs.at(-1)?.at(-1).at_unix_ms ?? 0) > GAP_MS) runs.push([]);
    runs.at(-1).push(point);
  }
  return runs;
}

const level = (ms, y, width) => [
  svg("path.grid", { d: `M${MARGIN.left},${y(ms)} H${width - MARGIN.right}` }),
  svg("text", { x: MARGIN.left - 8, y: y(ms) + 4, "text-anchor": "end" }, duration(ms)),
];

function moment(unixMs, third, x) {
  const anchor = ["end", "middle", "middle", "start"][third];
  return svg("text", { x: x(unixMs), y: HEIGHT - 4, "text-anchor": anchor }, timeOfDay(unixMs));
}

/** A line's last stroke has no length, so that a point on its own shows as a dot. */
function curves(run, x, y) {
  const through = (field) => run.map((point) => `${x(point.at_unix_ms)},${y(point[field])}`).join(" L");
  return [
    svg("path.max", { d: `M${x(run[0].at_unix_ms)},${y(0)} L${through("max_ms")} V${y(0)} z` }),
    svg("path.p99", { d: `M${through("p99_ms")} h0` }),
    svg("path.p50", { d: `M${through("p50_ms")} h0` }),
  ];
}

/** A mark that is close after another goes without a name, for which there is no room. */
function mark({ kind, at_unix_ms }, previous, x, y) {
  const hasRoom = !previous || x(at_unix_ms) - x(previous.at_unix_ms) > 60;
  return svg(
    "g.mark",
    { is: kind },
    svg("path", { d: `M${x(at_unix_ms)},${MARGIN.top - 4} V${y(0)}` }),
    hasRoom && svg("text", { x: x(at_unix_ms), y: MARGIN.top - 8, "text-anchor": "end" }, kind),
  );
}

function hint({ at_unix_ms, p50_ms, p99_ms, max_ms }, x) {
  const width = x(at_unix_ms + 1000) - x(at_unix_ms);
  const words = `${timeOfDay(at_unix_ms)}: median ${duration(p50_ms)}, p99 ${duration(p99_ms)}, longest ${duration(max_ms)}`;
  const height = HEIGHT - MARGIN.top - MARGIN.bottom;
  return svg("rect.hint", { x: x(at_unix_ms) - width / 2, y: MARGIN.top, width, height }, svg("title", words));
}
