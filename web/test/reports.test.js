import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Troubles } from '../assets/player/reports.js';

/**
 * Plays a script of phases, and returns the troubles as text.
 * @param {{ms: number, gapMs?: number, wanted?: boolean, reason?: string}[]} phases a frame comes after each gap
 */
function troublesOf(phases) {
  const troubles = new Troubles();
  let now = 0;
  /** @type {number | undefined} */
  let frameAt;
  for (const { ms, gapMs = Infinity, wanted = true, reason } of phases) {
    for (const until = now + ms; now < until; now += 50) {
      if (gapMs < Infinity && now - (frameAt ?? -Infinity) >= gapMs) frameAt = now;
      troubles.see(now, { wanted, started: frameAt !== undefined, frameAt, reason });
    }
  }
  troubles.leave(now);
  return troubles.found.map(({ kind, at, lastedMs, reason }) => `${kind} ${at} ${lastedMs} ${reason}`.trim());
}

const playing = { ms: 5000, gapMs: 50 };

test('a player that starts in time and plays on has nothing to report', () => {
  assert.deepEqual(troublesOf([{ ms: 2500 }, playing]), []);
  assert.deepEqual(troublesOf([{ ms: 60_000, wanted: false }, { ms: 1000 }, playing]), [], 'it has waited for the broadcast');
  assert.deepEqual(troublesOf([playing, { ms: 9000, wanted: false }, { ms: 900 }, playing]), [], 'it was hidden');
  assert.deepEqual(troublesOf([{ ms: 60_000, gapMs: 1000 }]), [], 'its sender shows slides');
});

test('a freeze has its time, its length and the last reason', () => {
  assert.deepEqual(troublesOf([playing, { ms: 500 }, { ms: 1000, reason: 'reconnecting' }, playing, { ms: 2000 }]), ['freeze 4950 1550 reconnecting', 'freeze 11450 2050']);
});

test('a start that is slow or never comes is told once', () => {
  assert.deepEqual(troublesOf([{ ms: 4000, reason: 'queued' }, playing]), ['slow-start 0 4000 queued']);
  assert.deepEqual(troublesOf([{ ms: 60_000, reason: 'full' }]), ['no-start 0 10000 full']);
  assert.deepEqual(troublesOf([{ ms: 5000, reason: 'full' }]), ['no-start 0 5000 full']);
});

test('of many freezes, the longest are kept', () => {
  const found = troublesOf([playing, { ms: 9000 }, ...Array.from({ length: 100 }, () => [playing, { ms: 600 }]).flat()]);
  assert.deepEqual([found.length, found[0]], [16, 'freeze 4950 9050']);
});
