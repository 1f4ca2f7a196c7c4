// Which of the status's figures are known. One that is not must never be drawn as zero.

/** From this age on, input that waits is worth a mention. */
export const NOTABLE_LAG_MS = 2000;

/** For each vertex, whether each of its tasks has a primary that has said how hard it works. */
export function measuredVertices({ vertices, workers }) {
  const counts = vertices.map(() => 0);
  for (const { tasks } of workers) for (const { vertex, load } of tasks) if (load) counts[vertex]++;
  return vertices.map(({ parallelism }, vertex) => counts[vertex] >= parallelism);
}

/** Whether a worker has sent any figures. */
export const isHeard = ({ counters }) => Object.keys(counters).length > 0;
