// Judges what a site's player has put on the screen.
import assert from 'node:assert/strict';
import { until } from './wait.js';

/** @import { TestContext } from 'node:test' */
/** @import { ViewerOptions } from '../../../web/assets/player/index.js' */
/** @import { Sight } from '../site/probe.js' */
/** @import { Cluster } from './cluster.js' */
/** @import { Call } from './site.js' */

export const FIRST_PICTURE_MS = 3000;
export const RESUME_MS = 5000;
export const STALL_MS = 3000;
// A hand-over waits for no keyframe. The rest is for a busy machine.
const HAND_OVER_MS = 700;
/** The first two use up the session's backups, and the third brings a session with new ones. */
export const FOUR_FAULTS = /** @type {const} */ ([['killed', 'migrates'], ['paused', 'migrates'], ['paused', 'asks again'], ['drained', 'migrates']]);

/**
 * Waits until each stream has shown some new pictures, and returns all that they have shown.
 * @param {Call} call
 * @param {string[]} streams
 * @param {number} pictures
 */
export async function moving(call, streams, pictures) {
  const since = Date.now();
  /** @type {Sight[][]} */
  let shown = [];
  await until(`${streams} to move`, async () => {
    const sights = await call('sights');
    shown = streams.map((name) => sights[name] ?? []);
    return shown.every((all) => all.filter((sight) => sight.at >= since).length >= pictures);
  }).catch(async (error) => assert.fail(`${error.message}: ${JSON.stringify([shown.map((all) => all.slice(-5)), await call('describe')])}`));
  return shown;
}

/**
 * Joins, checks the promise of a first picture for every stream, and returns the slowest in ms.
 * @param {Call} call
 * @param {string[]} streams those to expect
 * @param {Partial<ViewerOptions>} options
 */
export async function join(call, streams, options) {
  const asked = await call('join', options);
  const shown = await moving(call, streams, 2);
  const ms = Math.max(...shown.map(([first]) => first.at - asked));
  assert.ok(ms <= FIRST_PICTURE_MS, `the first picture took ${ms} ms`);
  return ms;
}

/**
 * Fails on a picture that is black, damaged, repeated or older than the one before.
 * @param {{number: number | null}[]} pictures
 */
export function assertRising(pictures) {
  pictures.forEach(({ number }, index) => {
    const around = JSON.stringify(pictures.slice(Math.max(index - 2, 0), index + 3));
    assert.ok(number !== null, `a picture has no number: ${around}`);
    assert.ok(index === 0 || number > Number(pictures[index - 1].number), `the picture went back: ${around}`);
  });
}

/**
 * Inflicts a fault on the viewer's edge, and checks the promises of a move on every stream.
 * @param {TestContext} t
 * @param {Cluster} cluster
 * @param {Call} call
 * @param {string[]} streams
 * @param {'killed' | 'paused' | 'drained'} fault
 * @param {'migrates' | 'asks again'} way how the viewer must get to its next edge
 */
export async function survive(t, cluster, call, streams, fault, way) {
  await moving(call, streams, 30);
  const before = await call('status');
  if (way === 'migrates') {
    await cluster.covered(before.edge);
    await until('the player to allow for a migration', async () => (await call('status')).silenceMs > 1000);
  }
  const faultAt = Date.now();
  await cluster.inflict(before.edge, fault);
  await until('a move to another edge', async () => {
    const { state, edge, video } = await call('status');
    return state === 'playing' && edge !== before.edge && video.length === streams.length && video.every((line) => line.framesDecoded > 0);
  });
  const shown = await moving(call, streams, 15);
  const gaps = shown.map((sights) => longestGap(sights, faultAt));
  t.diagnostic(`edge ${fault}, and it ${way}: longest gap ${gaps.map((gap) => gap.ms).join(' and ')} ms`);
  shown.forEach(assertRising);
  for (const { ms, endedAt } of gaps) {
    if (fault === 'drained') assert.ok(ms <= (way === 'migrates' ? HAND_OVER_MS : STALL_MS), `the picture stopped for ${ms} ms`);
    else assert.ok(endedAt - faultAt <= RESUME_MS, `the picture came back after ${endedAt - faultAt} ms`);
  }
  const after = await call('status');
  assert.equal(after.moves - before.moves, way === 'migrates' ? 0 : 1);
  if (way === 'migrates') assert.equal(after.offers, before.offers, 'it made an offer although it migrated');
  if (fault === 'drained') assert.equal(after.interruptions, before.interruptions, 'the old session ended before the new one began');
}

/**
 * @param {Sight[]} sights
 * @param {number} since
 */
export function longestGap(sights, since) {
  const gaps = sights.slice(1).map(({ at }, index) => ({ ms: at - sights[index].at, endedAt: at }));
  return gaps.filter((gap) => gap.endedAt >= since).reduce((a, b) => (b.ms > a.ms ? b : a));
}

/** @param {number[]} times ms */
export function spread(times) {
  const sorted = times.toSorted((a, b) => a - b);
  return `median ${sorted[Math.floor(sorted.length / 2)]} ms, slowest ${sorted.at(-1)} ms, of ${sorted.length}`;
}
