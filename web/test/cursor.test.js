import assert from 'node:assert/strict';
import { test } from 'node:test';
import { changeover, guessHandover, isBefore, later, outrunsGuess } from '../assets/player/cursor.js';

const LAST = 2 ** 32 - 1;

test('timestamps compare across the wrap', () => {
  assert.ok(isBefore(LAST, 5));
  assert.ok(!isBefore(5, LAST));
  assert.ok(!isBefore(5, 5));
  assert.deepEqual([later(LAST, 5), later(5, LAST), later(undefined, 0), later(0, undefined)], [5, 5, 0, 0]);
});

test('a guessed hand-over lies ahead, also across the wrap', () => {
  assert.equal(guessHandover(LAST), 62_999);
});

test('a drained line stops before a guess, unless its own cursor is no later', () => {
  const guess = 63_000;
  assert.ok(!outrunsGuess({ cursor: 90_000, handover: 45_000 }));
  assert.ok(!outrunsGuess({ cursor: 50_000, guess }));
  assert.ok(outrunsGuess({ cursor: 60_000, guess }));
  assert.ok(outrunsGuess({ cursor: 60_000, guess, handover: guess + 1 }));
  assert.ok(!outrunsGuess({ cursor: 90_000, guess, handover: guess }));
  assert.ok(outrunsGuess({ cursor: LAST, guess: 5 }));
});

/** @type {[string, Parameters<typeof changeover>, string][]} */
const CHANGEOVERS = [
  ['a first session is shown at once', [{ running: false }, {}], 'show'],
  ['a drained line plays until the new one starts', [{ cursor: 100, running: true }, { after: 900 }], 'keep'],
  ['a new line that is ahead takes over', [{ cursor: 100, running: true }, { after: 50, cursor: 200 }], 'show'],
  ['a new line that trails is waited for', [{ cursor: 300, running: true }, { after: 50, cursor: 200 }], 'hold'],
  ['a failover starts after the last frame', [{ cursor: 100, running: false }, { after: 100 }], 'show'],
  ['frames shown since the request are not repeated', [{ cursor: 150, running: false }, { after: 100 }], 'hold'],
  ['nor are they when the request had no cursor', [{ cursor: 150, running: false }, {}], 'hold'],
  ['another timeline is not waited for', [{ cursor: 1e9, running: false }, { after: 1e9, cursor: 7 }], 'show'],
];
for (const [name, input, expected] of CHANGEOVERS) test(name, () => assert.equal(changeover(...input), expected));
