// Makes the page see a real job's status as that of 600 workers with 3,600 tasks, some of which are being copied, and
// puts markup where a job's own words go.

const realFetch = fetch;
const WORKERS = 600;
const MARKUP = "<img id=injected src=x>";

function enlarge(status) {
  const workers = Array.from({ length: WORKERS }, (_, number) => ({
    ...status.workers[0],
    name: `worker-${number + 1}`,
    host: `host-${number >> 2}`,
    busy_percent: number === 411 ? 97 : 15 + ((number * number * 37) % 47),
    tasks: [],
  }));
  for (const [vertex, { load }] of status.vertices.entries()) {
    status.vertices[vertex] = { ...status.vertices[vertex], parallelism: WORKERS };
    status.vertices[vertex].load = { ...load, records_per_second: WORKERS * load.records_per_second };
    for (let index = 0; index < WORKERS; index++) {
      const role = index % 97 === 0 && vertex === 0 ? "joining" : "standby";
      workers[index].tasks.push({ vertex, index, role: "primary", load });
      workers[(index + 4 * vertex + 4) % WORKERS].tasks.push({ vertex, index, role });
    }
  }
  const progress = [{ work: "copy", tasks: 7, done: 3e9, total: 8e9, seconds_left: 140 }];
  const copy = (index) => ({ work: "copy", worker: `worker-${index + 5}`, vertex: 0, index, done: 3e9 / 7, total: 8e9 / 7, seconds_left: 140 });
  return { ...status, workers, progress, task_progress: [0, 97, 194, 291, 388, 485, 582].map(copy), protected: false };
}

function mischief(history) {
  const error = { at_unix_ms: history.now_unix_ms, process: "worker-412", message: MARKUP, count: 600 };
  return { ...history, errors: [error], output: [...history.output, { at_unix_ms: history.now_unix_ms, stream: "verdicts", key: MARKUP, value: MARKUP }] };
}

fetch = async (url, options) => {
  const real = await (await realFetch(url, options)).json();
  return Response.json(url.pathname === "/status" ? enlarge(real) : mischief(real));
};
