import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Doors } from '../assets/common/doors.js';
import { Lists } from '../assets/player/lists.js';

function start(t, { shared = '/streams/cup/pass', status = () => 200 } = {}) {
  const asked = [];
  t.mock.method(globalThis, 'fetch', async (url, { headers, cache }) => {
    const path = url.replace('http://home/streams/', '');
    asked.push([path, headers.get('Authorization')?.slice(7), cache === 'default' && 'cached'].filter(Boolean).join(' '));
    if (status(path) !== 200) return Response.json({ reason: 'not-found' }, { status: status(path) });
    return Response.json({ streams: [] }, { headers: shared ? { 'Spillway-Shared': shared } : {} });
  });
  const doors = new Doors('http://home', 'ann');
  return { asked, doors, lists: new Lists(doors, 'cup') };
}

test('a waiting page shows its token every two minutes, and when that changes', async (t) => {
  const { asked, doors, lists } = start(t);
  await lists.fetch(0, false);
  for (const now of [200, 3000, 119_000, 121_000, 124_000]) await lists.fetch(now, true);
  doors.token = 'bob';
  await lists.fetch(127_000, true);
  assert.deepEqual(asked, ['cup ann', 'cup?waits=1 ann', 'cup/pass cached', 'cup/pass cached', 'cup?waits=1 ann', 'cup/pass cached', 'cup?waits=1 bob']);
});

test('a page goes on with its token where the shared address is refused', async (t) => {
  const { asked, lists } = start(t, { status: (path) => (path === 'cup/pass' ? 404 : 200) });
  for (const now of [0, 3000]) await lists.fetch(now, true);
  assert.deepEqual(asked, ['cup?waits=1 ann', 'cup/pass cached', 'cup?waits=1 ann']);
});

test('a page goes on with its token where none is given', async (t) => {
  const { asked, lists } = start(t, { shared: '' });
  for (const now of [0, 3000]) await lists.fetch(now, true);
  assert.deepEqual(asked, ['cup?waits=1 ann', 'cup?waits=1 ann']);
});
