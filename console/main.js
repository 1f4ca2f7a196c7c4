// The console: it asks for the status and the history every second, and draws them. `docs/monitoring.md` has both.

import { get, post, signIn } from "./api.js";
import { showChart } from "./chart.js";
import { byId } from "./dom.js";
import { staleness } from "./freshness.js";
import { showGraph } from "./graph.js";
import { showInput } from "./input.js";
import { showLogs } from "./logs.js";
import { showRecoveries } from "./recoveries.js";
import { showStages } from "./stages.js";
import { askForState, forgetAnswer, forgetRefusal, showStateForm } from "./state.js";
import { showNotices, showSummary } from "./summary.js";
import { showWorkers } from "./workers.js";

const INTERVAL_MS = 1000;
/** A large job's status is a megabyte or more, and is asked for less often. */
const INTERVAL_MS_PER_WORKER = 4;
/** A hidden tab still shows its title. */
const HIDDEN_INTERVAL_MS = 5000;
const THEME_KEY = "tarn-theme";
const PARTS = [showSummary, showGraph, showStages, showInput, showStateForm, showChart, showRecoveries, showWorkers, showLogs];

/** All that the page is drawn from. `chosen` has whatever was clicked, such as a vertex or a worker. */
const view = {
  status: null,
  history: { now_unix_ms: Date.now(), latencies: [], commit_delays: [], checkpoints: [], errors: [], output: [] },
  chosen: {},
  trouble: null,
  /** When the request that is under way was sent, when the last status came, and when the last came that a leader gave. */
  askedAtMs: null,
  answeredAtMs: null,
  ledAtMs: null,
  stale: null,
  /** Why the last press of the button failed, until a recovery or the job's return makes that old news. */
  killTrouble: null,
  isKilling: false,
  /** The process that the button last killed. A status that still lists it is wrong to say that the job is protected. */
  killedPid: null,
};

function draw() {
  view.stale = staleness(view);
  showNotices(view);
  document.body.classList.toggle("stale", view.stale !== null);
  if (!view.status) return;
  document.querySelector("main").hidden = false;
  for (const showPart of PARTS) showPart(view);
}

async function refresh() {
  try {
    view.askedAtMs = Date.now();
    const answer = await get("status");
    const isLed = answer.coordinators.some((it) => it.leader);
    // The page says that its figures are as of the last leader's answer, and a launcher that has just started has none.
    const { warnings, error, coordinators } = answer;
    const status = isLed || !view.ledAtMs ? answer : { ...view.status, warnings, error, coordinators };
    // Between two leaders the launcher has a status and no history.
    view.history = await get("history").catch(() => view.history);
    const failures = (it) => it?.takeovers + it?.rollbacks;
    if (view.trouble || failures(status) !== failures(view.status)) view.killTrouble = null;
    if (status.state === "running" && isLed && (view.stale || view.status?.state !== "running")) forgetRefusal();
    if (view.status && status.job !== view.status.job) forgetAnswer();
    [view.status, view.trouble, view.askedAtMs, view.answeredAtMs] = [status, null, null, Date.now()];
    if (isLed) view.ledAtMs = view.answeredAtMs;
    if (!view.status.workers.some((worker) => worker.name === view.chosen.worker)) delete view.chosen.worker;
  } catch (error) {
    view.trouble = error;
  }
  draw();
}

/** Kills the chosen worker, or else any that runs a task. */
async function kill(event) {
  if (event.detail > 1) return;
  const runners = view.status.workers.filter((worker) => worker.tasks.some((task) => task.role === "primary"));
  const name = view.chosen.worker ?? runners[Math.floor(Math.random() * runners.length)].name;
  const pid = view.status.workers.find((worker) => worker.name === name)?.pid;
  view.isKilling = byId("kill").disabled = true;
  try {
    await post(`workers/${encodeURIComponent(name)}/kill`);
    [view.killTrouble, view.killedPid, view.chosen] = [null, pid, { vertex: view.chosen.vertex }];
  } catch (error) {
    view.killTrouble = `Cannot kill ${name}: ${error.message}.`;
  }
  view.isKilling = false;
  draw();
}

function choose(event) {
  if (event.target.id === "sign-in") return signIn().then(refresh, draw);
  if (event.target.id === "dismiss") view.killTrouble = null;
  const target = event.target.closest("[data-vertex], [data-worker], [data-recovery], [data-waivers], [data-progress], [data-tasks]");
  if (!target) return draw();
  const [[kind, value]] = Object.entries(target.dataset);
  view.chosen[kind] = view.chosen[kind] === value ? undefined : value;
  draw();
}

function switchTheme() {
  const root = document.documentElement;
  const isDark = root.dataset.theme ? root.dataset.theme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
  root.dataset.theme = isDark ? "light" : "dark";
  localStorage.setItem(THEME_KEY, root.dataset.theme);
}

document.documentElement.dataset.theme = localStorage.getItem(THEME_KEY) ?? "";
byId("theme").addEventListener("click", switchTheme);
byId("kill").addEventListener("click", kill);
byId("query").addEventListener("submit", askForState);
byId("query").addEventListener("input", forgetAnswer);
addEventListener("click", choose);
addEventListener("resize", draw);
// A request that hangs draws nothing.
setInterval(() => view.askedAtMs && !view.stale && draw(), INTERVAL_MS / 2);

for (;;) {
  await refresh().catch(reportError);
  const intervalMs = Math.max(document.hidden ? HIDDEN_INTERVAL_MS : INTERVAL_MS, INTERVAL_MS_PER_WORKER * (view.status?.workers.length ?? 0));
  await new Promise((resolve) => setTimeout((document.onvisibilitychange = resolve), intervalMs));
}
