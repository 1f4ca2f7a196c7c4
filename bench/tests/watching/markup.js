// Puts markup in every name and message that a job or its operator chooses, and adds what a small job does not have.

const realFetch = fetch;
const MARKUP = "<img id=injected src=x>";

function embellish(status) {
  status.workers.forEach((worker, number) => (worker.zone = `zone-${number}`));
  const recoveries = [{ kind: "takeover", cause: "worker-1 died", tasks: 1, at_unix_ms: Date.now(), timeline: [] }];
  const vertex = status.vertices.findIndex(({ stages }) => stages.includes("count"));
  const [bottleneck, savepoint] = [{ vertex, words: "worker-1 is busy." }, { read_ms_ago: 0, pinned: true }];
  return { ...status, recoveries, bottleneck, savepoint, tolerate: 1, protected: false, promotable: true };
}

fetch = async (url, options) => {
  const real = await (await realFetch(url, options)).json();
  const text = JSON.stringify(url.pathname === "/status" ? embellish(real) : real);
  return new Response(text.replace(/\b(served|visit|count|poison|first|worker-\d|zone-\d|coordinator-\d)\b/g, `$&${MARKUP}`));
};
