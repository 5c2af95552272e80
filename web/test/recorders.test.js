import assert from 'node:assert/strict';
import { test } from 'node:test';
import { chooseRecorder, findRecorders } from '../assets/player/recorders.js';

/**
 * Asks servers that have so many seconds of some streams, have nothing, are dead, or stay silent.
 * @param {import('node:test').TestContext} t
 * @param {Record<string, Record<string, number> | 'nothing' | 'dead' | 'silent'>} servers
 */
function find(t, servers) {
  t.mock.method(globalThis, 'fetch', async (/** @type {string} */ url, /** @type {{signal: AbortSignal}} */ { signal }) => {
    const seconds = servers[url.split('/')[0]];
    if (seconds === 'dead') throw new TypeError('Failed to fetch');
    if (seconds === 'silent') return new Promise((_, reject) => signal.addEventListener('abort', () => reject(signal.reason)));
    return seconds === 'nothing' ? Response.json({ reason: 'not-found' }, { status: 404 }) : Response.json({ streams: Object.keys(seconds), seconds });
  });
  return findRecorders(Object.keys(servers), '/recordings');
}

test('each stream is replayed from the packager that has most of it', async (t) => {
  const recorders = await find(t, { late: { game: 18 }, none: 'nothing', paused: 'silent', whole: { game: 83, cam: 5 }, cams: { cam: 70 } });
  assert.equal(chooseRecorder(recorders, 'game', []), 'whole');
  assert.equal(chooseRecorder(recorders, 'cam', []), 'cams');
  assert.equal(chooseRecorder(recorders, 'game', ['whole']), 'late');
  assert.equal(chooseRecorder(recorders, 'game', ['whole', 'late']), 'whole');
});

test('there is no recording only if every packager says so', async (t) => {
  await assert.rejects(find(t, { a: 'nothing', b: 'nothing' }), { reason: 'not-found' });
  await assert.rejects(find(t, { a: 'nothing', b: 'dead' }), { reason: 'unreachable' });
  await assert.rejects(find(t, {}), { reason: 'unavailable' });
});
