import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Doors } from '../assets/common/doors.js';
import { Lineup } from '../assets/player/lineup.js';

for (const named of [[], ['game', 'cam1']]) {
  test(`a renewed token drops only the streams that it does not allow, of ${named.length} named`, async (t) => {
    const replies = [{ streams: ['game', 'cam1'] }, { streams: [] }, { streams: [], only: 'cam1' }, { streams: ['cam1', 'game'] }, { streams: [], only: 'cam2' }];
    t.mock.method(globalThis, 'fetch', async () => {
      const { streams, only = '' } = replies.shift() ?? {};
      return Response.json({ streams }, { headers: { 'Spillway-Only': only } });
    });
    const lineup = new Lineup(new Doors('http://home'), 'cup', named);
    for (const names of ['game,cam1', 'game,cam1', 'cam1', 'game,cam1']) {
      await lineup.look(0);
      assert.deepEqual([lineup.names.join(), lineup.barred], [names, false]);
      lineup.doubt();
    }
    await lineup.look(0);
    assert.ok(lineup.barred);
  });
}

test('commentaries stay commentaries while their stream is away', async (t) => {
  const commentaries = ['es', 'fr'].map((language) => ({ stream: `game.${language}`, language, of: 'game' }));
  const replies = [{ streams: ['game', 'game.es', 'game.fr'], commentaries }, { streams: ['game.es', 'game.fr'] }];
  t.mock.method(globalThis, 'fetch', async () => Response.json(replies.shift()));
  const lineup = new Lineup(new Doors('http://home'), 'cup');
  await lineup.look(0);
  assert.equal(lineup.shown.join(), 'game');
  await lineup.look(0);
  assert.equal(lineup.shown.join(), 'game');
});

test('a commentary that has stood in for its stream gives way to it', async (t) => {
  const commentaries = ['es', 'fr'].map((language) => ({ stream: `game.${language}`, language, of: 'game' }));
  const without = { streams: ['game.es', 'game.fr'], commentaries: [{ ...commentaries[1], of: 'game.es' }] };
  const replies = [without, { streams: ['game', 'game.es', 'game.fr'], commentaries }, without];
  t.mock.method(globalThis, 'fetch', async () => Response.json(replies.shift()));
  const lineup = new Lineup(new Doors('http://home'), 'cup');
  for (const shown of ['game.es', 'game', 'game']) {
    await lineup.look(0);
    assert.equal(lineup.shown.join(), shown);
    assert.ok(lineup.commentaries.every(({ of }) => of === shown));
  }
});
