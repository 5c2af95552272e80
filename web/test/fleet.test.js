import assert from 'node:assert/strict';
import { test } from 'node:test';
import { chart } from '../assets/fleet/broadcasts.js';
import { layOut } from '../assets/fleet/layout.js';
import { Model } from '../assets/fleet/model.js';
import { shorten } from '../assets/fleet/names.js';
import { omissions } from '../assets/fleet/quality.js';
import { healthyFleet } from './fixtures.js';

test('a link is amber only while it is repairing', () => {
  const model = new Model();
  const seen = [10, 50, 50, 0].map((repairs, index) => {
    const fleet = healthyFleet(2, 1);
    fleet.time = new Date(index * 2000).toISOString();
    Object.assign(fleet.nodes[4].parents?.[0] ?? {}, { repairs });
    const view = model.update(fleet);
    return [view.nodes[4].links[0].tone, view.repairs['Links to edges'].perSecond];
  });
  assert.deepEqual(seen, [['good', 0], ['warn', 20], ['good', 0], ['good', 0]]);
});

test('a dead edge stays below the parent that last fed it', () => {
  const model = new Model();
  const fleet = healthyFleet(2, 1);
  model.update(fleet);
  Object.assign(fleet.nodes[4], { state: 'unreachable', parents: null });
  const { feeder, tone } = model.update(fleet).nodes[4];
  assert.deepEqual([feeder, tone], ['relay-1', 'bad']);
});

test('a warning that many nodes share is listed once', () => {
  const fleet = healthyFleet(2, 100);
  for (const node of fleet.nodes) node.warnings = ['raise rmem_max'];
  const { warnings } = new Model().update(fleet);
  assert.deepEqual(warnings.map(({ text, about }) => [text, about.length]), [['raise rmem_max', 104]]);
});

test('a relay that feeds from another hangs below it', () => {
  const fleet = healthyFleet(2, 1);
  const [, , , branch, edge] = fleet.nodes;
  branch.parents = edge.parents?.slice(0, 1) ?? null;
  const { boxes, wires } = layOut(new Model().update(fleet).nodes, 1200);
  const [trunkBox, branchBox] = ['relay-1', 'relay-2'].map((name) => boxes.find((box) => box.node.name === name));
  assert.ok(wires.some(({ from, to }) => from === trunkBox && to === branchBox));
});

for (const [relays, edges] of [[2, 3], [4, 80], [50, 948], [1, 997]]) {
  test(`${relays} relays and ${edges} edges fit on a screen without overlapping`, () => {
    const { boxes, wires, height } = layOut(new Model().update(healthyFleet(relays, edges)).nodes, 1200);
    assert.equal(boxes.length, 2 + relays + edges);
    assert.ok(height < 600 && wires.length <= 150, `${height} px, ${wires.length} wires`);
    boxes.forEach((a, index) => {
      assert.ok(a.x >= 0 && a.x + a.width <= 1200 && a.width >= 8, a.node.name);
      const covering = boxes.slice(index + 1).find((b) => a.x < b.x + b.width && b.x < a.x + a.width && a.y < b.y + b.height && b.y < a.y + a.height);
      assert.equal(covering, undefined);
    });
  });
}

test('long names are shortened to parts that differ', () => {
  for (const form of ['edge-0#.fra.live.example.com', 'spillway-production-edge-#', 'spillway-production-#.live.example.com']) {
    const names = ['1', '2', '3'].map((digit) => form.replace('#', digit));
    const short = names.map((name) => shorten(name, names, 12));
    assert.ok(new Set(short).size === 3 && short.every((name) => name.length <= 12), short.join());
  }
});

test('a broadcast that is too young for a chart is not said to have had no viewers', (t) => {
  globalThis.document = { createElement: () => ({ getAttribute() {}, setAttribute() {}, append(text) { this.text = text; } }) };
  t.after(() => delete globalThis.document);
  const texts = [{ sessions: 0, viewers: 0 }, { sessions: 5, viewers: 5 }].map((figures) => chart({ name: 'cup', trend: [], ...figures })[0].text);
  assert.deepEqual(texts.map((text) => text.includes('no viewers')), [true, false]);
});

test('the table of quality says what it lacks, and misses viewers only for a node that may have some', () => {
  const fleet = { ...healthyFleet(1, 2), broadcasts: [{ name: 'cup', watch_seconds: 100, freezes: 2 }] };
  const notes = (/** @type {object} */ group, /** @type {string[]} */ unreached) => omissions('cup', { groups: [group], unreached }, fleet).join();
  const whole = { watch_ms: 99_900, freezes: 3 };
  assert.equal(notes(whole, []), '');
  assert.match(notes({ watch_ms: 60_000, freezes: 0 }, []), /incomplete.* 40\.0% of the watch time and 2 of the 2 freezes/);
  assert.doesNotMatch(notes(whole, ['relay-1']), /viewers/);
  assert.match(notes(whole, ['edge-1', 'relay-1', 'stranger']), /viewers of edge-1, stranger are left out.*reports to relay-1/);
});
