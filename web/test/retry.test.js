import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { Refusal } from '../assets/common/refusal.js';
import { Policy, TIMEOUT_MS, Watchdog } from '../assets/common/retry.js';
import { search } from '../assets/common/search.js';
import { sleep } from '../assets/common/sleep.js';

/** @typedef {{ms?: number, reason?: string, retryAfter?: number, lasts?: number}} Reply */
/** @typedef {{name?: string, doors: string[], home?: string, shared?: string, sender?: boolean, replies: Reply[], random?: number, from?: number, for: number, offers?: string}} Case */

const STEP_MS = 5;

/**
 * Plays a case out in virtual time, with a client that asks until it has a session that lasts.
 * @param {import('node:test').TestContext} t
 * @param {Case} played
 */
async function play(t, { doors, home, shared = '', sender = false, replies, random = 0, from = 0, for: length }) {
  let now = 0;
  let count = 0;
  t.mock.timers.enable({ apis: ['setTimeout'] });
  t.mock.method(performance, 'now', () => now);
  const policy = Object.assign(new Policy(() => random, home), { shared, sender });
  /** @type {Record<'offers' | 'outcomes' | 'discarded', string[]>} */
  const log = { offers: [], outcomes: [], discarded: [] };

  /** @param {string} door */
  async function send(door) {
    const { ms, reason, retryAfter, lasts } = replies[Math.min(count++, replies.length - 1)];
    if (now >= from) log.offers.push(door + now);
    await sleep(ms ?? TIMEOUT_MS);
    if (reason || !ms) throw new Refusal(reason ?? 'unreachable', '', retryAfter);
    return { door, lasts };
  }

  async function client() {
    for (let failedSessions = 0; ;) {
      if (!policy.searching) policy.begin(failedSessions);
      const outcome = await search(policy, { doors: () => doors, send, discard: ({ door }) => log.discarded.push(door) }).catch((refusal) => refusal);
      log.outcomes.push(`${outcome.reason ?? outcome.door}@${now}`);
      if (outcome instanceof Refusal ? !outcome.passing : !outcome.lasts) return;
      if (outcome.lasts) await sleep(outcome.lasts).then(() => failedSessions++);
    }
  }

  client();
  while ((now += STEP_MS) < length) {
    t.mock.timers.tick(STEP_MS);
    await new Promise(setImmediate);
  }
  return log;
}

const table = JSON.parse(readFileSync(new URL('retry.json', import.meta.url), 'utf8'));

for (const { name, trains, stagger, silence } of table.silences) {
  test(name, () => {
    const watchdog = new Watchdog(stagger);
    let now = 0;
    for (const train of trains) {
      for (const end = now + train.for; now < end;) {
        now += train.every;
        if (train.packets > 0) watchdog.count(now, train.packets);
      }
    }
    assert.equal(watchdog.silenceMs, silence);
  });
}

for (const shared of table.cases) {
  test(shared.name, async (t) => assert.equal((await play(t, shared)).offers.join(' '), shared.offers));
}

test('the seat of a door that was overtaken is given back', async (t) => {
  const { outcomes, discarded } = await play(t, { doors: ['a', 'b'], replies: [{ ms: 900 }, { ms: 40 }], for: 2000 });
  assert.deepEqual([outcomes, discarded], [['b@490'], ['a']]);
});

test("a server's reason is preferred to a network error", async (t) => {
  const replies = [{ ms: 40, reason: 'draining' }, { ms: 10, reason: 'unreachable' }];
  assert.equal((await play(t, { doors: ['a', 'b'], replies, for: 100 })).outcomes[0], 'draining@50');
});

test('a refusal that waiting does not cure ends the search at once', async (t) => {
  const { offers, outcomes } = await play(t, { doors: ['a', 'b'], replies: [{ ms: 40, reason: 'unauthorized' }], for: 2000 });
  assert.deepEqual([offers, outcomes], [['a0'], ['unauthorized@40']]);
});

test('dead doors do not end the wait for one that is far away', async (t) => {
  const replies = [{ ms: 1500 }, { ms: 10, reason: 'unreachable' }];
  assert.deepEqual((await play(t, { doors: ['a', 'b', 'c'], replies, for: 2000 })).outcomes, ['a@1500']);
});
