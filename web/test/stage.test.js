import assert from 'node:assert/strict';
import { test } from 'node:test';
import { guessHandover } from '../assets/player/cursor.js';
import { Stage } from '../assets/player/stage.js';

test('a new lineup starts ahead of a line that plays on, and a failover at its last frame', () => {
  const line = { cursor: 9000 };
  const stage = Object.assign(new Stage(/** @type {never} */ (undefined)), {
    pictures: new Map([['game', line]]), newest: { lines: [line], line: () => line },
  });
  assert.deepEqual([true, false].map((playsOn) => stage.resumePoint('game', playsOn)), [guessHandover(9000), 9000]);
});
