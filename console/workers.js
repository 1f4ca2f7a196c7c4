// The workers. A few get a row each. Many get a square each, and rows for the chosen one and the busiest.

import { aside, byId, html, meter, show, table } from "./dom.js";
import { bytes, duration, whole } from "./format.js";
import { isHeard } from "./known.js";

const ROWS_MAX = 12;
const ROWS_BESIDE_SQUARES = 5;

const countOf = (worker, role) => worker.tasks.filter((task) => task.role === role).length;

export function showWorkers({ status: { workers, coordinators, on_probation }, chosen }) {
  const roles = coordinators.map(({ name, leader }) => `${name} ${leader ? "leads" : "is a spare"}`);
  show(byId("coordinators"), roles.join(", "));
  if (workers.length === 0) return show(byId("workers"), aside("None has joined yet."));
  if (workers.length <= ROWS_MAX) return show(byId("workers"), rows(workers, chosen, on_probation));

  const rank = (worker) => (worker.name === chosen.worker ? 101 : worker.busy_percent);
  const foremost = workers.toSorted((a, b) => rank(b) - rank(a)).slice(0, ROWS_BESIDE_SQUARES);
  show(
    byId("workers"),
    html("div.squares", workers.map((worker) => square(worker, chosen))),
    aside(`A square for each of ${whole(workers.length)} workers, the stronger the busier. Amber ones are copying state.`),
    rows(foremost, chosen, on_probation),
  );
}

function square(worker, chosen) {
  return html("span", {
    "data-worker": worker.name,
    is: worker.name === chosen.worker ? "chosen" : countOf(worker, "joining") > 0 && "joining",
    title: `${worker.name} on ${worker.host}${worker.zone ? ` in ${worker.zone}` : ""}: ${worker.busy_percent}% busy`,
    style: `--busy: ${10 + 0.9 * worker.busy_percent}%`,
  });
}

function rows(workers, chosen, onProbation) {
  const size = (name) => ({ counters }) => (name in counters ? bytes(counters[name]) : "–");
  const columns = {
    Worker: ({ name, host, pid, leaving, silent_ms }) => [
      html("button.plain", { title: `process ${pid} on ${host}` }, name),
      leaving && html("span.tag", "leaving"),
      onProbation.includes(host) && html("span.tag", "on probation"),
      silent_ms > 0 && html("span.tag.bad", `silent for ${duration(silent_ms)}`),
    ],
    ...(workers.some((worker) => worker.zone) && { Zone: (worker) => worker.zone ?? "–" }),
    Busy: (worker) => (isHeard(worker) ? meter(worker.busy_percent) : "–"),
    "#Primaries": (worker) => countOf(worker, "primary"),
    "#Standbys": (worker) => [joining(countOf(worker, "joining")), countOf(worker, "standby")],
    "#State in memory": size("state_memory_bytes"),
    "#On disk": size("disk_used_bytes"),
    "#Disk free": size("disk_free_bytes"),
  };
  return table(columns, workers, ({ name }) => ({ "data-worker": name, is: name === chosen.worker && "chosen" }));
}

const joining = (count) => count > 0 && html("span.tag.warn", `${count} joining`);
