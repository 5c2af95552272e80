import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Doors } from '../assets/common/doors.js';
import { Refusal } from '../assets/common/refusal.js';
import { Fallback } from '../assets/player/fallback.js';
import { Lineup } from '../assets/player/lineup.js';

test('a viewer whose token has expired looks for packagers with its ticket', async (t) => {
  Object.assign(globalThis, { MediaSource: {} });
  const asked = new Promise((resolve) => t.mock.method(globalThis, 'fetch', async (/** @type {URL} */ url) => (resolve(String(url)), Response.json({ streams: ['game'] }))));
  const viewer = /** @type {any} */ ({ pictures: [], main: 'game', session: { ticket: 'stub', connection: { alive: false } } });
  new Fallback(viewer, { server: 'http://home', broadcast: 'cup' }, new Lineup(new Doors('http://home'), 'cup', ['game']), () => 'expired').tick(0, new Refusal('no-connection', ''), 0);
  assert.equal(new URL(await asked).searchParams.get('ticket'), 'stub');
});
