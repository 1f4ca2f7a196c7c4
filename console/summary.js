// The top of the page: the job's condition, whatever needs attention, and the main figures.

import { BASE, Refusal } from "./api.js";
import { bar, byId, html, places, show } from "./dom.js";
import { bytes, counted, dateAndTime, duration, short, sum, timeOfDay, whole } from "./format.js";
import { NOTABLE_LAG_MS, isHeard, measuredVertices } from "./known.js";

const TONES = { running: "good", failed: "bad", stopped: "calm", cancelled: "calm" };
/** A latency older than this is no longer the present one. */
const FRESH_MS = 5000;
const TASKS_SHOWN = 6;
/** For this long a recovery is told of at the top of the page. */
const NEWS_MS = 60_000;

export function showSummary({ status, history, chosen, stale, isKilling, killedPid }) {
  const state = status.state.replace("-", " ");
  const since = stale && `${stale.words} since ${timeOfDay(stale.sinceMs)}`;
  document.title = `${status.job || "Tarn"}: ${since || [state, ...status.troubles].join(", ")}`;
  const troubles = status.troubles.map((words) => html("span.pill.warn", words));
  const pills = stale ? html("span.pill.bad", since) : [html("span.pill", { is: TONES[status.state] ?? "warn" }, state), protection(status), troubles];
  show(byId("name"), html("span", "Tarn"), status.job);
  show(byId("condition"), pills);
  show(byId("figures"), [input, lag, delay, deadLetters, workers, checkpoint, recoveries, models].map((draw) => draw(status, history)));

  const isDying = isKilling || status.workers.some((worker) => worker.pid === killedPid);
  const [textContent, disabled] = [`Kill ${chosen.worker ?? "a worker"}`, !status.protected || stale !== null || isDying];
  Object.assign(byId("kill"), { hidden: !status.kill_button, disabled, textContent });
}

function protection({ protected: isProtected, promotable, protected_share: share, tolerate, job }) {
  if (job && tolerate === 0) return html("span.pill", { title: "Any failure means a rollback" }, "no standbys");
  if (isProtected) return html("span.pill.good", `protected against the loss of ${counted(tolerate, "host")}`);
  if (promotable) return html("span.pill.warn", { title: "A takeover may have to wait for a download" }, "promotable, but standbys lack files");
  const rest = share > 0 ? `; ${Math.floor(share * 100)}% of the tasks have theirs` : "";
  return html("span.pill.warn", { title: `Some task lacks a standby that could take over${rest}` }, "not protected");
}

const figure = (name, value, note, tone) => html("div.figure", { is: tone }, html("h2", name), html("b", value), html("small", note));

function input(status) {
  const [{ vertices }, measured] = [status, measuredVertices(status)];
  if (vertices.length === 0 || vertices.some(({ source }, index) => source && !measured[index])) return figure("Input", "–", "not every source is live");
  const rate = sum(vertices.filter((vertex) => vertex.source), (vertex) => vertex.load.records_per_second);
  return figure("Input", `${short(rate)}/s`, `records; ${counted(sum(vertices, (it) => it.parallelism), "task")}`);
}

function deadLetters({ dead_letters, stages }) {
  const recent = sum(stages, (it) => it.last_minute.dead_letters);
  const note = dead_letters === null && recent === 0 ? "not known yet" : `last minute: ${short(recent)}`;
  return figure("Dead letters", dead_letters === null ? "–" : short(dead_letters), note, recent > 0 && "warn");
}

function lag({ vertices, lag_ms, lag_is_upper_bound, error }) {
  if (error) return figure("Lag", "–", "nothing is being read");
  const sources = vertices.filter((vertex) => vertex.source);
  const total = sum(sources, (source) => source.lag ?? 0);
  if (lag_ms === undefined) return figure("Lag", "–", "not known yet");
  return figure("Lag", `${lag_is_upper_bound ? "≤ " : ""}${duration(lag_ms)}`, total > 0 ? `${sources.some((it) => it.lag === null) ? "over" : "about"} ${short(total)} records wait` : "of the oldest input", lag_ms >= NOTABLE_LAG_MS && "warn");
}

function delay(_, { latencies, commit_delays, now_unix_ms }) {
  const [last, commit] = [latencies.at(-1), commit_delays.at(-1)];
  if (!last || now_unix_ms - last.at_unix_ms > FRESH_MS) return figure("Latency", "–", "no recent commits");
  return figure("Latency", duration(last.p99_ms), `p99; commit ${duration(commit.p99_ms)}`);
}

function workers({ workers }) {
  const busiest = workers.some(isHeard) ? `; busiest ${Math.max(...workers.map((worker) => worker.busy_percent))}%` : "";
  const [hosts, zones] = ["host", "zone"].map((place) => new Set(workers.flatMap((worker) => worker[place] ?? [])).size);
  return figure("Workers", whole(workers.length), `${counted(hosts, "host")}${zones ? `, ${counted(zones, "zone")}` : ""}${busiest}`);
}

function checkpoint({ last_checkpoint: last, checkpoints }, { now_unix_ms }) {
  if (!last) return figure("Last checkpoint", "–", checkpoints ? `${whole(checkpoints)} under earlier leaders` : "none yet");
  const age = duration(Math.max(1000, Math.round((now_unix_ms - last.at_unix_ms) / 1000) * 1000));
  return figure("Last checkpoint", `${age} ago`, `${bytes(last.size_bytes)} in ${duration(last.duration_ms)}`);
}

function recoveries({ takeovers, rollbacks, handovers }) {
  return figure("Takeovers", whole(takeovers), [counted(rollbacks, "rollback"), handovers > 0 && `, ${counted(handovers, "handover")}`]);
}

function models({ models = [] }) {
  return models.map(({ name, version, file, set_at_unix_ms: at, workers_behind: behind }) => {
    const note = behind > 0 ? `${counted(behind, "worker")} yet to confirm` : `${file}, ${at === null ? "the job's own" : `set at ${dateAndTime(at)}`}`;
    return figure(`Model ${name}`, version, note, behind > 0 && "warn");
  });
}

export function showNotices({ status, history, chosen, stale, trouble, killTrouble }) {
  const kinds = [
    trouble && html("p.notice.warn", explain(trouble)),
    stale && html("p.notice.bad", html("b", "Out of date: "), `the figures below are as of ${timeOfDay(stale.sinceMs)}.`),
    killTrouble && html("p.notice.warn", killTrouble, " ", html("button.plain", { id: "dismiss" }, "Dismiss")),
    status?.error && html("p.notice.bad.verbatim", html("b", "The job has stopped: "), withCommands(status.error)),
    status && !stale && !status.error && latestRecovery(status, history),
    status?.warnings.map((warning) => html("p.notice.warn", html("b", "Warning: "), warning)),
    status?.progress.map((all) => progress(all, status, chosen.progress === all.work)),
    status?.waivers.length > 0 && waivers(status.waivers, chosen.waivers),
  ];
  show(byId("notices"), places("div", kinds));
}

/** Makes the command in an error fit to paste. */
function withCommands(error) {
  const command = () => html("code.command", `tarn recover --url ${BASE.replace(/\/$/, "")}`);
  return error.split("`tarn recover`").map((words, index) => [index > 0 && command(), words]);
}

function latestRecovery({ recoveries }, { now_unix_ms }) {
  const latest = recoveries.findLast((it) => it.kind !== "handover" && now_unix_ms - it.at_unix_ms < NEWS_MS);
  if (!latest) return null;
  const [live, safe] = ["frontier moving", "protected again"].map((event) => latest.timeline.find((it) => it.event === event));
  return html(
    "p.notice.news",
    html("b", `${latest.kind === "rollback" ? "Rollback" : "Takeover"} at ${timeOfDay(latest.at_unix_ms)}: `),
    `${latest.cause}. `,
    live ? [`${counted(latest.tasks, "task")} ran again `, html("b", duration(live.ms)), " after that was noticed"] : "The job is recovering",
    safe ? `, and the job was protected again after ${duration(safe.ms)}.` : ".",
  );
}

/** They stay in the status for good, so they take one line until they are asked for. */
function waivers(all, isOpen) {
  const when = ({ at_unix_ms }) => new Date(at_unix_ms).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
  const times = all.length === 1 ? "on" : `${all.length} times, last on`;
  const details = (waiver) => [
    html("p", html("b", when(waiver)), waiver.checkpoint === "0.0.0" ? ", from its first start" : `, from checkpoint ${waiver.checkpoint}`),
    html("ul", [`It had failed: ${waiver.error}`, ...waiver.losses].map((line) => html("li", line))),
  ];
  return html(
    "div.notice.waivers",
    html("b", "Not exactly once: "),
    `an operator had the job go on without replay ${times} ${when(all.at(-1))}. `,
    html("button.plain", { "data-waivers": "open", "aria-expanded": Boolean(isOpen) }, isOpen ? "Hide" : "Show what was given up"),
    isOpen && all.toReversed().map(details),
  );
}

function explain(error) {
  if (!(error instanceof Refusal)) return "The job does not answer. Trying again.";
  if (error.wantsToken) return [`The job says: ${error.message}. `, html("button.plain", { id: "sign-in" }, "Give a token")];
  if (!error.leader) return `The job says: ${error.message}.`;
  const link = html("a", { href: `${location.protocol}//${error.leader}/` }, error.leader);
  return ["This coordinator is a spare. The leader is at ", link, "."];
}

/** One kind of slow work, and under it each task. Many are listed only when they are asked for. */
function progress(all, { task_progress, vertices }, isOpen) {
  const what = {
    restore: `Restoring ${counted(all.tasks, "task")}`,
    replay: `Replaying ${counted(all.tasks, "task")}`,
    copy: `Copying state to ${counted(all.tasks, "new standby")}`,
    "catch-up": `Bringing ${counted(all.tasks, "new standby")} up to date`,
    download: `Downloading the remaining files of ${counted(all.tasks, "task")}`,
  }[all.work];
  const areMany = all.tasks > TASKS_SHOWN;
  const tasks = task_progress.filter(({ work }) => work === all.work && (isOpen || !areMany));
  const toggle = html("button.plain", { "data-progress": all.work, "aria-expanded": isOpen }, isOpen ? "Hide" : "Show each");
  const name = ({ vertex, index, worker }) => html("span", `${vertices[vertex]?.stages[0]} ${index} on ${worker}`);
  return html(
    "div.notice.progress",
    html("span", html("b", what), " ", areMany && toggle),
    amount(all),
    tasks.flatMap((task) => [name(task), ...amount(task)]),
  );
}

function amount({ work, done, total, seconds_left }) {
  const size = work === "replay" ? `${whole(done)} of ${counted(total, "step")}` : `${bytes(done)} of ${bytes(total)}`;
  const left = Number.isFinite(seconds_left) ? `about ${duration(1000 * Math.max(seconds_left, 1))} left` : "";
  return [bar(total && (100 * done) / total), html("span", total > 0 ? size : "starting"), html("span", left)];
}
