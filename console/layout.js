// Drawing a directed graph in layers. The browser places the boxes, and the arrows are drawn to where they came to be.

import { byId, html, svg } from "./dom.js";

const HEAD = 6;

/**
 * Puts each of `nodes`, which come after their `inputs`, in a layer after those. A node that `isLast` goes in the last.
 *
 * Gives the `layers`, and the `paths` of the edges as lists of nodes. An edge that skips a layer gets a waypoint there,
 * so that it passes between the boxes and not through one.
 */
export function arrange(nodes) {
  const depths = new Map();
  for (const node of nodes) depths.set(node, Math.max(-1, ...node.inputs.map((input) => depths.get(input))) + 1);
  const last = Math.max(-1, ...depths.values());
  for (const node of nodes) if (node.isLast) depths.set(node, last);

  const layers = Array.from({ length: last + 1 }, () => []);
  const [paths, before] = [[], new Map(nodes.map((node) => [node, []]))];
  for (const node of nodes) {
    layers[depths.get(node)].push(node);
    for (const input of node.inputs) {
      const path = [input];
      for (let depth = depths.get(input) + 1; depth < depths.get(node); depth++) {
        const waypoint = { id: `${input.id}-${node.id}-${depth}`, isWaypoint: true };
        layers[depth].push(waypoint);
        before.set(waypoint, [path.at(-1)]);
        path.push(waypoint);
      }
      before.get(node).push(path.at(-1));
      paths.push([...path, node]);
    }
  }
  // Few edges cross if each node is level with those that lead to it.
  for (const [depth, layer] of layers.entries()) {
    const places = (node) => before.get(node).map((input) => layers[depth - 1].indexOf(input));
    const level = (node) => places(node).reduce((total, place, _, all) => total + place / all.length, 0);
    layer.sort((a, b) => level(a) - level(b));
  }
  return { layers, paths };
}

/** One element for each layer. `draw` makes a node's, which must have the node's id. */
export function drawLayers(layers, draw) {
  const place = (node) => (node.isWaypoint ? html("span.waypoint", { id: node.id }) : draw(node));
  return layers.map((layer) => html("span.layer", layer.map(place)));
}

/** The arrow for a path whose nodes are on the page. It runs rightwards, or else downwards. */
export function arrow(path, frame, isDown, kind) {
  // Points are [along, across] until they are written.
  const write = ([along, across]) => (isDown ? `${across},${along}` : `${along},${across}`);
  const ends = path.map(({ id }) => {
    const { left, top, width, height } = byId(id).getBoundingClientRect();
    const [x, y] = [left - frame.left, top - frame.top];
    const [start, length, across] = isDown ? [y, height, x + width / 2] : [x, width, y + height / 2];
    return { entry: [start, across], exit: [start + length, across] };
  });
  const [tip, across] = ends.at(-1).entry;
  ends.at(-1).entry = ends.at(-1).exit = [tip - HEAD + 1, across];
  const stretch = ({ entry, exit }, index) => {
    const from = ends[index].exit;
    const middle = (from[0] + entry[0]) / 2;
    return `C${write([middle, from[1]])} ${write([middle, entry[1]])} ${write(entry)} L${write(exit)}`;
  };
  const head = [[tip, across], [tip - HEAD, across - 3.5], [tip - HEAD, across + 3.5]];
  return svg(
    "g",
    { is: kind },
    svg("path.way", { d: `M${write(ends[0].exit)} ${ends.slice(1).map(stretch).join(" ")}` }),
    svg("path.head", { d: `M${head.map(write).join(" L")} z` }),
  );
}
