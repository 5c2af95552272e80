import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Doors } from '../assets/common/doors.js';
import { Bulletin, listOf, textOf } from '../assets/player/bulletin.js';
import { Lineup } from '../assets/player/lineup.js';

// As an edge sends them: internal/rtc/bulletin has the same numbers.
const TEXT = '?game,game.es:es:game';
const PARTS = [0xc000001560f9d9f6n, 0xc13f67616d652c67n, 0xc2616d652e65733an, 0xc365733a67616d65n];

/**
 * @param {Bulletin} bulletin
 * @param {number} now
 * @param {bigint[]} parts
 */
function report(bulletin, now, parts) {
  for (const part of parts) {
    bulletin.sample(now, [{ type: 'remote-outbound-rtp', id: 'a', remoteTimestamp: now, packetsSent: Number(part >> 32n), bytesSent: Number(part % 2n ** 32n) }]);
  }
}

test('a bulletin is read from its parts in any order', () => {
  const bulletin = new Bulletin(0);
  report(bulletin, 0, [PARTS[3], PARTS[0], PARTS[1]]);
  assert.equal(bulletin.text, undefined);
  report(bulletin, 0, [PARTS[2]]);
  assert.equal(bulletin.text, TEXT);
  assert.deepEqual(listOf(TEXT), { streams: ['game', 'game.es'], commentaries: [{ stream: 'game.es', language: 'es', of: 'game' }], partial: true });
  assert.equal(textOf(listOf(TEXT)), TEXT);
});

test('a bulletin gives the reason for an end, if it knows that', () => {
  for (const [part, reason] of [[0xfe00000000000000n, 'by-operator'], [0xfe00000000000001n, 'too-many-screens'], [0xfe00000000000002n], [0xff00000000000000n]]) {
    const bulletin = new Bulletin(0);
    report(bulletin, 0, [...PARTS, /** @type {bigint} */ (part)]);
    assert.deepEqual([bulletin.dismissal, bulletin.text], [reason, TEXT]);
  }
});

test('a page asks a door only while its edge does not inform it', async (t) => {
  t.mock.method(globalThis, 'fetch', async () => Response.json({ streams: ['game'] }));
  t.mock.method(performance, 'now', () => 0);
  const lineup = new Lineup(new Doors('http://home'), 'cup');
  await lineup.look(0);
  const session = { open: true, bulletin: new Bulletin(0) };
  const dueAfter = (/** @type {number} */ now, /** @type {bigint[]} */ parts) => {
    report(session.bulletin, now, parts);
    lineup.hear(now, session);
    return lineup.due(now);
  };
  assert.equal(dueAfter(0, []), false);
  assert.equal(dueAfter(10_000, [PARTS[0]]), false);
  assert.equal(dueAfter(15_000, []), true, 'the other parts have been lost');
  assert.equal(dueAfter(16_000, PARTS), false);
  assert.equal(dueAfter(20_000, PARTS), false);
  assert.deepEqual([lineup.names, lineup.shown], [['game', 'game.es'], ['game']]);
  assert.equal(dueAfter(35_000, []), true, 'the browser shows no reports');
  assert.equal(dueAfter(36_000, PARTS), false);
  assert.equal(dueAfter(37_000, [1000n << 32n]), true, 'the session has gone to an older edge');
});
