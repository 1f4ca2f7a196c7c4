// Whether the page's figures are of the present. A job that is paused or cut off must never look well.

/** An answer may be overdue by this much before the page says so. */
const SLACK_MS = 2500;

/** Gives `{ words, sinceMs }` if the figures are old: why, and the time that they are of, by the browser's clock. */
export function staleness({ status, trouble, answeredAtMs, ledAtMs, askedAtMs }) {
  if (!status) return null;
  if (trouble || (askedAtMs && Date.now() - askedAtMs > SLACK_MS)) return { words: trouble?.leader ? "not the leader" : "unreachable", sinceMs: ledAtMs ?? answeredAtMs };
  // While no coordinator leads, the launcher repeats what it last knew.
  if (ledAtMs && ledAtMs < answeredAtMs) return { words: "no leader", sinceMs: ledAtMs };
  const silentMs = Math.min(...status.workers.map((worker) => worker.silent_ms));
  return silentMs > 0 && silentMs < Infinity ? { words: "workers silent", sinceMs: answeredAtMs - silentMs } : null;
}
