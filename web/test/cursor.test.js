import assert from 'node:assert/strict';
import { test } from 'node:test';
import { changeover, isBefore, later } from '../assets/player/cursor.js';

const LAST = 2 ** 32 - 1;

test('timestamps compare across the wrap', () => {
  assert.ok(isBefore(LAST, 5));
  assert.ok(!isBefore(5, LAST));
  assert.ok(!isBefore(5, 5));
  assert.deepEqual([later(LAST, 5), later(5, LAST), later(undefined, 0), later(0, undefined)], [5, 5, 0, 0]);
});

/** @type {[string, Parameters<typeof changeover>, string][]} */
const CHANGEOVERS = [
  ['a first session is shown at once', [{ running: false }, {}, 0], 'show'],
  ['a drained line plays until the new one starts', [{ cursor: 100, running: true }, { after: 900 }, 0], 'keep'],
  ['and gives way to its first frame', [{ cursor: 990, handover: 900, running: true }, { after: 900, first: 999, cursor: 999 }, 0], 'show'],
  ['unless its cursor came too late', [{ cursor: 990, handover: 900, running: true }, { after: 800, first: 999, cursor: 999 }, 0], 'keep'],
  ['a new line that is ahead takes over', [{ cursor: 100, running: true }, { after: 50, first: 180, cursor: 200 }, 0], 'show'],
  ['but not if its stamps alone may be ahead', [{ cursor: 100, running: true }, { after: 50, first: 190, cursor: 200 }, 0], 'keep'],
  ['a new line that trails is waited for', [{ cursor: 300, running: true }, { after: 50, first: 60, cursor: 200 }, 0], 'hold'],
  ['a failover starts after the last frame', [{ cursor: 100, running: false }, { after: 100 }, 0], 'show'],
  ['frames shown since the request are not repeated', [{ cursor: 150, running: false }, { after: 100 }, 0], 'hold'],
  ['nor are they when the request had no cursor', [{ cursor: 150, running: false }, {}, 0], 'hold'],
  ['however far that line has come', [{ cursor: 150, running: false }, { first: 160, cursor: 900_000 }, 0], 'hold'],
  ['another timeline is not waited for', [{ cursor: 1e9, running: false }, { after: 1e9, first: 7, cursor: 7 }, 0], 'show'],
];
for (const [name, input, expected] of CHANGEOVERS) test(name, () => assert.equal(changeover(...input), expected));

test('a line that plays on gives way without a step back or a pause, however long the new one takes', () => {
  const FRAME = 3000;
  const GROUP = 60;
  /** The timestamps wrap soon after the request. @param {number} frame */
  const stampOf = (frame) => (LAST + (frame - 70) * FRAME) >>> 0;
  for (let asked = 0; asked < GROUP; asked++) {
    for (let up = asked + 1; up < asked + 1200; up += 7) {
      const key = Math.max(up - (up % GROUP), GROUP);
      const begun = Math.max(up, key);
      /** @param {number} live the frame that the old line shows, and that the new one stamps its own as */
      const decide = (live) => changeover(
        { cursor: stampOf(live), running: true },
        { after: stampOf(asked), ...(live >= begun && { first: stampOf(begun), cursor: stampOf(live) }) },
        0,
      );
      let live = up;
      while (decide(live) === 'keep' && live <= 2 * begun) live++;
      const brought = Math.min(key + 3 * (live - begun), live);
      assert.deepEqual([decide(live), brought], ['show', live], `asked at frame ${asked}, up at ${up}`);
    }
  }
});

test('a line from the other side of a split is shown only once it is past all that the old one has shown', () => {
  const AFTER = 45_000;
  for (const [lag, AHEAD] of [0, 150, 450].flatMap((ms) => [[ms, 18_001], [ms, 90_000]])) {
    for (const cached of [0, 300, 1500]) {
      // The offer leaves at 0 ms. The old line plays until it is let go, and the new one opens with a keyframe of 400 ms.
      const firstAt = 400 + cached;
      let [movedAt, now, step] = [0, firstAt, 'keep'];
      for (; step !== 'show'; now += 50) {
        if (step === 'keep') movedAt = now;
        const next = { after: AFTER, askedAt: 0, apart: AHEAD % 2 === 0, first: 90 * firstAt + AHEAD, firstAt, cursor: 90 * now + AHEAD };
        step = changeover({ cursor: 90 * movedAt, movedAt, handover: AFTER, running: step === 'keep' }, next, now);
        const captured = Math.min(400 + 3 * (now - firstAt), now) - lag;
        assert.ok(step !== 'show' || captured > movedAt, `${lag} ms behind and ${cached} ms in the cache: ${captured} follows ${movedAt}`);
        assert.ok(now - movedAt <= 1000, 'the picture stands for over a second');
      }
    }
  }
});

test('a line on other ticks is not waited for if nothing has been shown since it was asked for', () => {
  assert.equal(changeover({ cursor: 100, movedAt: 0, running: false }, { after: 100, askedAt: 10, first: 901, firstAt: 60, cursor: 901 }, 60), 'show');
});
