import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Mirrors } from '../assets/player/mirrors.js';

/**
 * Returns mirrors whose servers answer with a status, fail or stay silent, and the list of those that have been asked.
 * @param {import('node:test').TestContext} t
 * @param {Record<string, number | 'dead' | 'silent'>} servers
 */
function mirrorsOf(t, servers) {
  /** @type {string[]} */
  const asked = [];
  t.mock.timers.enable({ apis: ['setTimeout'] });
  t.mock.method(globalThis, 'fetch', async (/** @type {string} */ url) => {
    const [server] = url.split('/');
    const status = servers[server];
    asked.push(server);
    if (status === 'dead') throw new TypeError('Failed to fetch');
    return status === 'silent' ? new Promise(() => {}) : new Response(server, { status });
  });
  const mirrors = new Mirrors();
  mirrors.update(Object.keys(servers));
  return { mirrors, asked, get: () => mirrors.fetch('/part', new AbortController().signal) };
}

test('a request passes over packagers that are dead or lack the file, and stays with the one that answers', async (t) => {
  const { mirrors, asked, get } = mirrorsOf(t, { a: 'dead', b: 404, c: 200, d: 200 });
  assert.equal(await (await get()).text(), 'c');
  mirrors.update(['d', 'c']);
  await get();
  t.mock.timers.tick(10_000);
  assert.deepEqual(asked, ['a', 'b', 'c', 'c']);
});

test('the next packager is asked while a silent one may still answer', async (t) => {
  const { asked, get } = mirrorsOf(t, { a: 'silent', b: 200 });
  const answer = get();
  t.mock.timers.tick(450);
  assert.deepEqual(asked, ['a'], 'a blocking reload takes as long as a part');
  t.mock.timers.tick(450);
  assert.equal(await (await answer).text(), 'b');
});

test('a revoked token is not tried at every packager', async (t) => {
  const { asked, get } = mirrorsOf(t, { a: 403, b: 200 });
  assert.deepEqual([(await get()).status, asked], [403, ['a']]);
});

test('a refusal counts for more than a packager that is dead', async (t) => {
  assert.equal((await mirrorsOf(t, { a: 409, b: 'dead' }).get()).status, 409);
});

test('a request fails once every packager has', async (t) => {
  await assert.rejects(mirrorsOf(t, { a: 'dead', b: 'dead' }).get(), /no packager answers/);
});
