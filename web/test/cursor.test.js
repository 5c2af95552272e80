import assert from 'node:assert/strict';
import { test } from 'node:test';
import { changeover, isBefore, later, outlivesDrain } from '../assets/player/cursor.js';

const LAST = 2 ** 32 - 1;

test('timestamps compare across the wrap', () => {
  assert.ok(isBefore(LAST, 5));
  assert.ok(!isBefore(5, LAST));
  assert.ok(!isBefore(5, 5));
  assert.deepEqual([later(LAST, 5), later(5, LAST), later(undefined, 0), later(0, undefined)], [5, 5, 0, 0]);
});

/** @type {[string, Parameters<typeof changeover>, string][]} */
const CHANGEOVERS = [
  ['a first session is shown at once', [{ running: false }, {}], 'show'],
  ['a drained line plays until the new one starts', [{ cursor: 100, running: true }, { after: 900 }], 'keep'],
  ['and gives way to its first frame', [{ cursor: 990, handover: 900, running: true }, { after: 900, first: 999, cursor: 999 }], 'show'],
  ['unless its cursor came too late', [{ cursor: 990, handover: 900, running: true }, { after: 800, first: 999, cursor: 999 }], 'keep'],
  ['a new line that is ahead takes over', [{ cursor: 100, running: true }, { after: 50, first: 180, cursor: 200 }], 'show'],
  ['but not if its stamps alone may be ahead', [{ cursor: 100, running: true }, { after: 50, first: 190, cursor: 200 }], 'keep'],
  ['a new line that trails is waited for', [{ cursor: 300, running: true }, { after: 50, first: 60, cursor: 200 }], 'hold'],
  ['a failover starts after the last frame', [{ cursor: 100, running: false }, { after: 100 }], 'show'],
  ['frames shown since the request are not repeated', [{ cursor: 150, running: false }, { after: 100 }], 'hold'],
  ['nor are they when the request had no cursor', [{ cursor: 150, running: false }, {}], 'hold'],
  ['however far that line has come', [{ cursor: 150, running: false }, { first: 160, cursor: 900_000 }], 'hold'],
  ['another timeline is not waited for', [{ cursor: 1e9, running: false }, { after: 1e9, first: 7, cursor: 7 }], 'show'],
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
      );
      let live = up;
      while (decide(live) === 'keep' && live <= 2 * begun) live++;
      const brought = Math.min(key + 3 * (live - begun), live);
      assert.deepEqual([decide(live), brought], ['show', live], `asked at frame ${asked}, up at ${up}`);
    }
  }
});

test('a line in another publication is not shown if the old one has played since the request', () => {
  const shown = { cursor: 990, publication: 11, movedAt: 500, handover: 900 };
  const asked = { after: 900, askedAt: 10 };
  const begun = { ...asked, first: 1000, cursor: 1000 };
  assert.equal(changeover({ ...shown, running: true }, asked), 'keep');
  assert.equal(changeover({ ...shown, running: false }, asked), 'hold');
  assert.equal(changeover({ ...shown, running: true }, { ...begun, publication: 13 }), 'ask');
  assert.equal(changeover({ ...shown, running: true }, { ...begun, publication: 11 }), 'show');
});

test('a line in another publication is shown at once if the edge was told of the last frame', () => {
  assert.equal(changeover({ cursor: 100, publication: 11, movedAt: 0, running: false }, { after: 100, askedAt: 10, publication: 13, first: 900, cursor: 900 }), 'show');
});

test('a drain counts only while the frames past its cursor carry it', () => {
  assert.equal(outlivesDrain({ cursor: 9000, handover: 6000 }, 9000), false);
  assert.equal(outlivesDrain({ cursor: 3000, handover: 6000 }, undefined), false);
  assert.equal(outlivesDrain({ cursor: 9000 }, 3000), false);
  assert.equal(outlivesDrain({ cursor: 9000, handover: 6000 }, 3000), true);
  assert.equal(outlivesDrain({ cursor: 9000, handover: 6000 }, undefined), true);
});
