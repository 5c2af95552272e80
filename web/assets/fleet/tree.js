import { svg } from '../common/dom.js';
import { count } from '../common/units.js';
import { layOut } from './layout.js';
import { seatsInService, stateOf, worseFirst } from './model.js';
import { shorten } from './names.js';

/** @import { Box, Wire } from './layout.js' */
/** @import { Node } from './model.js' */

// Of a name in a card, in pixels; a generous average.
const LETTER_WIDTH = 8;

/**
 * Draws the tree. Each node's element has its name in data-node.
 * @param {Node[]} nodes
 * @param {number} width in pixels
 * @param {string} selected
 */
export function drawTree(nodes, width, selected) {
  const { boxes, wires, height } = layOut(nodes, width);
  const names = boxes.filter((box) => box.labelled).map((box) => box.node.name);
  const worstOnTop = wires.sort((a, b) => worseFirst(b.tone, a.tone));
  return svg('svg', { width, height, role: 'img', 'aria-label': 'The tree. The table of nodes has the same facts.' },
    ...worstOnTop.map(drawWire),
    ...boxes.map((box) => drawNode(box, box.node.name === selected, names)));
}

/** @param {Wire} wire */
function drawWire({ from, to, tone }) {
  const [x1, y1, x2, y2] = [from.x + from.width / 2, from.y + from.height, to.x + to.width / 2, to.y];
  const middle = (y1 + y2) / 2;
  return svg('path', { class: 'wire', 'data-tone': tone, d: `M${x1} ${y1}C${x1} ${middle} ${x2} ${middle} ${x2} ${y2}` });
}

/**
 * @param {Box} box
 * @param {boolean} selected
 * @param {string[]} names all that the tree shows
 */
function drawNode({ node, labelled, x, y, width, height }, selected, names) {
  const taken = Math.min(node.report.viewers / Math.max(seatsInService(node.report), 1), 1);
  const group = svg('g', { class: selected ? 'node selected' : 'node', 'data-node': node.name, 'data-tone': node.tone, transform: `translate(${x} ${y})` },
    svg('title', {}, `${node.name}: ${caption(node)}`),
    svg('rect', { class: 'body', width, height, rx: labelled ? 6 : 1.5 }));
  if (!labelled) {
    group.append(svg('rect', { class: 'taken', y: height * (1 - taken), width, height: height * taken }));
    return group;
  }
  const letters = Math.floor((width - 12) / LETTER_WIDTH);
  group.append(
    svg('rect', { class: 'taken', x: 6, y: height - 7, width: (width - 12) * taken, height: 3 }),
    svg('text', { class: 'name', x: width / 2, y: 18 }, shorten(node.name, names, letters)),
    svg('text', { class: 'caption', x: width / 2, y: 33 }, caption(node)),
  );
  return group;
}

/** @param {Node} node */
function caption(node) {
  const { viewers, seats, children } = node.report;
  if (node.tone !== 'good') return viewers > 0 ? `${stateOf(node)}, ${count(viewers)}` : stateOf(node);
  if (node.tier === 'packager') return 'HLS';
  return seats > 0 ? `${count(viewers)} of ${count(seatsInService(node.report))}` : `${count(children)} below`;
}
