// How far the job has come: each partition's lag and watermark, and each stage's watermark and late records.

import { aside, byId, html, show, table } from "./dom.js";
import { eventTime, whole } from "./format.js";

/** More than the first have to be scrolled to, so those that are furthest behind are then put on top. */
const [PARTITIONS_IN_SIGHT, PARTITIONS_SHOWN] = [5, 100];

export function showInput({ status: { vertices } }) {
  show(byId("partitions"), partitions(vertices));
  // An untimed source counts as idle, and never has a watermark.
  const timed = (vertex) => vertex.event_time.filter((stage) => stage.watermark_us || !stage.idle);
  const stages = vertices.flatMap((vertex) => timed(vertex).map((stage) => ({ ...stage, heldBackBy: vertex.held_back_by })));
  byId("stages").parentElement.hidden = !vertices.some((vertex) => vertex.awaits_watermark);
  const columns = {
    Stage: ({ stage, idle }) => [stage, idle && html("span.tag", "idle")],
    "Watermark, in UTC": watermark,
    "Held back by": ({ heldBackBy }) => (heldBackBy ? `partition ${heldBackBy.partition} of ${heldBackBy.stream}` : "–"),
    "#Late records": ({ late_records }) => whole(late_records),
  };
  show(byId("stages"), stages.length > 0 ? table(columns, stages) : aside("Not every task is live."));
}

const watermark = ({ watermark_us }) => (watermark_us ? eventTime(watermark_us) : "none yet");

function partitions(vertices) {
  const holders = vertices.filter((vertex) => vertex.awaits_watermark).map((vertex) => vertex.held_back_by);
  const holdsBack = (stream, partition) => holders.some((holder) => holder?.stream === stream && holder.partition === partition);
  const describe = ({ source, partitions }) => partitions.map((it) => ({ ...it, source, isSlowest: holdsBack(source, it.partition) }));
  const all = vertices.flatMap(describe);
  if (all.length === 0) return aside("No source is live.");
  const isCut = all.length > PARTITIONS_SHOWN;
  if (all.length > PARTITIONS_IN_SIGHT) all.sort((a, b) => b.isSlowest - a.isSlowest || b.lag - a.lag);
  const condition = ({ idle, quiet, held_by_transaction, isSlowest }) => [
    isSlowest && html("span.tag", { is: quiet && "warn" }, "lowest"),
    (idle || quiet) && html("span.tag", idle ? "idle" : "quiet"),
    held_by_transaction && html("span.tag", "open transaction"),
  ];
  const ofEventTime = { "Watermark, in UTC": (it) => (it.watermark_us === null ? "–" : [watermark(it), condition(it)]) };
  const columns = {
    Stream: (it) => it.source,
    "#Partition": (it) => it.partition,
    "#Offset": (it) => whole(it.offset),
    "#Lag": (it) => (it.lag === null ? "–" : whole(it.lag)),
    ...(all.some((it) => it.watermark_us !== null) && ofEventTime),
  };
  return [table(columns, all.slice(0, PARTITIONS_SHOWN)), isCut && aside(`The ${PARTITIONS_SHOWN} of ${whole(all.length)} that are furthest behind.`)];
}
