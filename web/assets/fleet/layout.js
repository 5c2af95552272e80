import { TIERS, worseFirst } from './model.js';

/** @import { Node, Tone } from './model.js' */

/** @typedef {{x: number, y: number, width: number, height: number}} Rectangle */
/** @typedef {Rectangle & {node: Node, labelled: boolean}} Box */
/** @typedef {{from: Rectangle, to: Rectangle, tone: Tone}} Wire */

// All in pixels.
const CARD = { width: 150, height: 46, narrowest: 84 };
const CELL = { largest: 26, smallest: 5 };
const BLOCK_HEIGHT = 200;
const GAP = 4;
const TIER_GAP = 56;

/**
 * Places the tree in rows. Edges that are too many for a row become blocks of cells, each
 * below the parent that feeds it and joined to it by one wire, in the tone of its worst link.
 * @param {Node[]} nodes
 * @param {number} width
 * @returns {{boxes: Box[], wires: Wire[], height: number}}
 */
export function layOut(nodes, width) {
  const rows = sortIntoRows(nodes);
  const last = rows.at(-1) ?? [];
  const crowd = last[0]?.tier === 'edge' && last.length * (CARD.narrowest + GAP) > width ? (rows.pop() ?? []) : [];
  const top = rows.length * (CARD.height + TIER_GAP);

  const cards = rows.flatMap((row, index) => placeRow(row, index * (CARD.height + TIER_GAP), width));
  const named = new Map(cards.map((box) => [box.node.name, box]));
  const wires = cards.flatMap((to) => to.node.links.flatMap((link) => wire(named.get(link.name), to, link.tone)));
  const blocks = placeBlocks(crowd, [...named.keys()], top, width);
  const feeds = blocks.flatMap((block) => wire(named.get(block.feeder), block, block.tone));

  const boxes = [...cards, ...blocks.flatMap((block) => block.boxes)];
  return { boxes, wires: [...wires, ...feeds], height: Math.max(0, ...boxes.map((box) => box.y + box.height)) };
}

/**
 * Gives each tier a row, and another to the relays that feed from relays. Packagers share the edges' row. Front doors have no links, and go on top.
 * @param {Node[]} nodes
 */
function sortIntoRows(nodes) {
  const [origins, relays, edges, packagers, doors] = TIERS.map((tier) => nodes.filter((node) => node.tier === tier));
  const branches = relays.filter((relay) => relays.some((other) => other.name === relay.feeder));
  const trunks = relays.filter((relay) => !branches.includes(relay));
  return [doors, origins, trunks, branches, [...edges, ...packagers]].filter((row) => row.length > 0);
}

/**
 * @param {Rectangle | undefined} from
 * @param {Rectangle} to
 * @param {Tone} tone
 */
function wire(from, to, tone) {
  return from && from.y < to.y ? [{ from, to, tone }] : [];
}

/**
 * @param {Node[]} row
 * @param {number} y
 * @param {number} total the width to spread over
 * @returns {Box[]}
 */
function placeRow(row, y, total) {
  const slot = total / row.length;
  const width = Math.max(Math.min(CARD.width, slot - GAP), 1);
  const labelled = width >= CARD.narrowest;
  return row.map((node, index) => ({ node, labelled, x: slot * (index + 0.5) - width / 2, y, width, height: CARD.height }));
}

/**
 * @param {Node[]} edges
 * @param {string[]} parents in their order on the page
 * @param {number} y
 * @param {number} total the width to spread over
 */
function placeBlocks(edges, parents, y, total) {
  const groups = new Map([...parents, ''].map((name) => [name, /** @type {Node[]} */ ([])]));
  for (const edge of edges) (groups.get(edge.feeder ?? '') ?? groups.get(''))?.push(edge);
  const used = [...groups].filter(([, group]) => group.length > 0);
  const slot = total / used.length;
  const most = Math.max(...used.map(([, group]) => group.length));
  const columns = Math.max(Math.floor((slot - GAP) / CELL.largest), Math.ceil(Math.sqrt((most * slot) / BLOCK_HEIGHT)));
  const pitch = Math.max(Math.min((slot - GAP) / columns, CELL.largest), CELL.smallest);

  return used.map(([feeder, group], index) => {
    const width = Math.min(columns, group.length) * pitch;
    const x = slot * (index + 0.5) - width / 2;
    const boxes = group.map((node, cell) => ({
      node,
      labelled: false,
      x: x + (cell % columns) * pitch,
      y: y + Math.floor(cell / columns) * pitch,
      width: pitch * 0.85,
      height: pitch * 0.85,
    }));
    const tones = group.flatMap((node) => node.links.filter((link) => link.name === feeder).map((link) => link.tone));
    return { feeder, boxes, tone: tones.sort(worseFirst)[0] ?? 'bad', x, y, width, height: 0 };
  });
}
