// The recoveries, newest first, with the timeline of the chosen one, or else of the latest that a failure caused.

import { aside, byId, html, show } from "./dom.js";
import { counted, duration, timeOfDay } from "./format.js";

export function showRecoveries({ status, chosen }) {
  const all = status.recoveries.toReversed();
  if (all.length === 0) return show(byId("recoveries"), aside("None under this leader."));
  const isChosen = (recovery) => String(recovery.at_unix_ms) === chosen.recovery;
  const open = all.find(isChosen) ?? all.find((recovery) => recovery.kind !== "handover") ?? all[0];
  const others = all.filter((recovery) => recovery !== open);
  show(byId("recoveries"), headline(open), timeline(open), others.length > 0 && html("div.others", others.map(headline)));
}

function headline({ kind, cause, tasks, at_unix_ms }) {
  const words = `${counted(tasks, "task")}: ${cause}`;
  return html(
    "button.recovery",
    { "data-recovery": at_unix_ms },
    html("span.tag", { is: kind }, kind),
    html("span", { title: words }, words),
    html("time", timeOfDay(at_unix_ms)),
  );
}

/** Each milestone's bar is the time since the one before. */
function timeline({ timeline }) {
  const totalMs = Math.max(1, ...timeline.map((milestone) => milestone.ms));
  const row = ({ event, ms }, index) => {
    const fromMs = timeline[index - 1]?.ms ?? 0;
    const style = `left: ${(100 * fromMs) / totalMs}%; width: ${(100 * (ms - fromMs)) / totalMs}%`;
    const stretch = html("span", { style, is: event === "protected again" && "good" });
    return html("li", html("span", event), html("span.track", stretch), html("b", duration(ms)));
  };
  return html("ol.timeline", timeline.map(row));
}
