// Real browsers watch and publish, beside a crowd, while nodes of every tier fail at random. SEED draws the faults.
import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { ROOT, scratch } from './support/programs.js';
import { RESUME_MS, STALL_MS, assertRising, join, longestGap, moving, spread } from './support/screen.js';
import { openSite } from './support/site.js';
import { sleep, until } from './support/wait.js';

/** @import { Call } from './support/site.js' */

const SEED = process.env.SEED ?? '1';
const FAULTS = 20;
const ROLES = ['edge', 'edge', 'relay', 'origin'];
const TOGETHER = [false, false, true];
const KINDS = /** @type {const} */ (['killed', 'paused', 'terminated']);
const LENGTHS_MS = [300, 500, 700, 1500, 3000, 8000];
const SETTLE_MS = 3000;
const CROWD = 500;
const FRAME_RATE = 30;
const BEHIND_MS = 1000;

let draws = 0;

/**
 * @template T
 * @param {readonly T[]} choices
 */
function draw(choices) {
  return choices[createHash('sha256').update(`${SEED} ${draws++}`).digest().readUInt32BE() % choices.length];
}

test(`browsers keep the promises through ${FAULTS} random faults of seed ${SEED}`, async (t) => {
  const cluster = await Cluster.start(t, { edges: 4, seats: 300 });
  await cluster.send([{ stream: 'game', audio: '32kbit', frame_rate: FRAME_RATE }]);
  const sender = await openSite(t, 'chromium', cluster.door);
  await sender('publishNumbers', 'cam1', cluster.publishToken);
  await cluster.live('cam1');
  cluster.lab(['audience', `${ROOT}/e2e/browser/crowd.yaml`, `--viewers=${CROWD}`, `--door=${cluster.door}`,
    '--broadcast=cup', `--record=${scratch()}/audience.json.gz`]);

  const viewers = [
    { browser: 'Chromium', streams: ['game', 'cam1'], call: await openSite(t, 'chromium', cluster.door) },
    { browser: 'Firefox', streams: ['cam1'], call: await openSite(t, 'firefox', cluster.door) },
  ];
  for (const { call, streams } of viewers) await join(call, streams, { token: cluster.token, streams });
  await until('the crowd', async () => (await cluster.viewers()) >= CROWD);
  const live = await lateness(viewers[0].call);

  /** @type {Record<string, number[]>} */
  const gaps = {};
  for (let made = 1; made <= FAULTS; made++) {
    const before = await Promise.all(viewers.map(({ call }) => call('status')));
    const role = draw(ROLES);
    const pair = role === 'edge' ? before.map(({ edge }) => edge) : [`${role}-1`, `${role}-2`];
    const names = draw(TOGETHER) ? [...new Set(pair)] : [draw(pair)];
    const what = role === 'edge' ? 'another edge' : `${names.length === 1 ? 'one' : 'every'} ${role}`;
    const [kind, lengthMs] = [draw(KINDS), draw(LENGTHS_MS)];

    await t.test(`${made}: ${names.join(' and ')} ${kind} for ${lengthMs} ms`, async () => {
      const faultAt = Date.now();
      for (const name of names) await cluster.inflict(name, kind);
      await sleep(lengthMs);
      await Promise.all(names.map((name) => cluster.revive(name, kind)));
      const darkMs = what === 'every origin' ? Date.now() - faultAt : 0;
      await sleep(SETTLE_MS);
      for (const [index, { browser, streams, call }] of viewers.entries()) {
        const struck = names.includes(before[index].edge);
        const ms = Math.max((await longestGapSince(faultAt, call, streams)) - darkMs, 0);
        (gaps[`${browser}, ${struck ? 'its edge' : what} ${kind}`] ??= []).push(ms);
        assert.ok(ms <= (darkMs || (struck && kind !== 'terminated') ? RESUME_MS : STALL_MS), `${browser}'s picture stopped for ${ms} ms`);
        const { moves, edge } = await call('status');
        const moved = moves > before[index].moves || edge !== before[index].edge;
        if (!struck && !what.startsWith('every')) assert.ok(!moved, `${browser} moved for nothing`);
        if (struck && lengthMs >= STALL_MS) assert.ok(moved, `${browser} did not move`);
      }
      const behind = (await lateness(viewers[0].call)) - live;
      assert.ok(behind <= BEHIND_MS, `the picture has fallen ${behind} ms behind`);
    });
  }
  assert.ok((await cluster.viewers()) >= CROWD, 'the crowd has gone');
  for (const fault of Object.keys(gaps).sort()) t.diagnostic(`${fault}: longest gap ${spread(gaps[fault])}`);
});

/**
 * Checks the order of the pictures since a fault, and returns the longest gap in any stream.
 * @param {number} faultAt
 * @param {Call} call
 * @param {string[]} streams
 */
async function longestGapSince(faultAt, call, streams) {
  const shown = await moving(call, streams, 5);
  for (const sights of shown) assertRising(sights.slice(sights.findLastIndex(({ at }) => at < faultAt - SETTLE_MS)));
  return Math.max(...shown.map((sights) => longestGap(sights, faultAt).ms));
}

/**
 * Returns the delay of the game's picture in ms, plus a constant.
 * @param {Call} call
 */
async function lateness(call) {
  const [sights] = await moving(call, ['game'], 1);
  const { at, number } = sights[sights.length - 1];
  return at - (Number(number) * 1000) / FRAME_RATE;
}
