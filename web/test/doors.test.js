import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Doors } from '../assets/common/doors.js';
import { Lineup } from '../assets/player/lineup.js';

for (const [reason, status, turns] of /** @type {const} */ ([['not-live', 409, 'home home home'], ['draining', 503, 'home far1']])) {
  test(`after ${reason} a client goes back to the address that it was given`, async (t) => {
    /** @type {string[]} */
    const asked = [];
    t.mock.method(globalThis, 'fetch', async (/** @type {string} */ url) => {
      asked.push(new URL(url).host);
      const Link = [asked.length, asked.length + 10].map((number) => `<http://far${number}>; rel="alternate"`).join();
      return new Response(JSON.stringify({ reason }), { status, headers: { Link } });
    });
    const doors = new Doors('http://home');
    while (asked.length < 6) await doors.ask('/whep/cup/game', { method: 'POST' }, { wanted: () => asked.length < 6 }).catch(() => {});
    assert.ok(asked.join(' ').startsWith(turns) && asked.lastIndexOf('home') > 1, asked.join(' '));
  });
}

test('a ninth stream takes the place of the one that stopped longest ago', async (t) => {
  const looks = ['abcdefgh', 'abcdefg', 'bcdefg', 'bcdefgi'];
  t.mock.method(globalThis, 'fetch', async () => Response.json({ streams: [...(looks.shift() ?? '')] }));
  const lineup = new Lineup(new Doors('http://home'), 'cup');
  for (let now = 1000; looks.length > 0; now += 5000) await lineup.look(now);
  assert.equal(lineup.names.join(''), 'abcdefgi');
});

test('a stream that is off air when the token is renewed has its place again when it is back', async (t) => {
  const looks = [['game', 'cam1'], ['cam1'], ['cam1', 'game']];
  t.mock.method(globalThis, 'fetch', async () => Response.json({ streams: looks.shift() }));
  const lineup = new Lineup(new Doors('http://home'), 'cup');
  await lineup.look(1000);
  lineup.doubt();
  await lineup.look(2000);
  await lineup.look(3000);
  assert.deepEqual(lineup.names, ['game', 'cam1']);
});

test('once a renewed token has expired, a move shows the one that its ticket was issued on', async (t) => {
  t.mock.method(globalThis, 'fetch', async (/** @type {string} */ _, /** @type {{headers: Headers}} */ { headers }) =>
    headers.get('Authorization') === 'Bearer first' ? new Response('answer') : Response.json({ reason: 'unauthorized', expired: true }, { status: 401 }));
  const doors = new Doors('http://home', 'first');
  await doors.ask('/whep/cup/game', { method: 'POST' });
  doors.token = 'renewed';
  await assert.rejects(doors.ask('/streams/cup'), { expired: true });
  assert.equal((await doors.ask('/whep/cup/game?ticket=t', { method: 'POST' })).body, 'answer');
});

test('a door that lists itself first is asked first in a move, once', async (t) => {
  /** @type {string[]} */
  const asked = [];
  t.mock.method(globalThis, 'fetch', async (/** @type {string} */ url) => {
    asked.push(new URL(url).host);
    return new Response('', { headers: asked.length === 1 ? { Link: '<http://home>; rel="alternate", <http://far>; rel="alternate"' } : {} });
  });
  const doors = new Doors('http://home');
  for (let move = 0; move < 3; move++) {
    await doors.ask('/streams/cup');
    doors.preferOthers();
  }
  assert.deepEqual(asked, ['home', 'home', 'far']);
});

test('a look that a new token overtakes does not call a live stream off air', async (t) => {
  const lineup = new Lineup(new Doors('http://home'), 'cup');
  let renewed = false;
  t.mock.method(globalThis, 'fetch', async () => {
    if (!renewed) lineup.doubt();
    renewed = true;
    return Response.json({ streams: ['game'] });
  });
  assert.equal(await lineup.look(1000), true);
  assert.deepEqual(lineup.names, ['game']);
});

test('a silent address is asked again on another connection, where a proxy that wants its cookie refuses nothing', async (t) => {
  let spares = 0;
  t.mock.method(globalThis, 'fetch', async (/** @type {string} */ _, /** @type {RequestInit} */ { credentials }) => {
    if (credentials !== 'omit') return new Promise(() => {});
    return spares++ === 0 ? new Response('sign in', { status: 403 }) : new Response('answer');
  });
  const giveUpAt = performance.now() + 5000;
  const reply = await new Doors('https://balancer').ask('/whep/cup/game', { method: 'POST' }, { wanted: () => performance.now() < giveUpAt });
  assert.equal(reply.body, 'answer');
});

test('an offer that is made again does not wait for its turn, though an outage has spent all offers', async (t) => {
  t.mock.method(performance, 'now', () => 0);
  t.mock.method(globalThis, 'fetch', async () => new Response('answer'));
  const doors = new Doors('http://home');
  await doors.ask('/whip/cup/game', { method: 'POST' });
  for (let again = 0; again < 10; again++) {
    doors.offerAgain();
    assert.ok(doors.seek(0, 0));
    await doors.ask('/whip/cup/game', { method: 'POST' });
  }
  assert.equal(doors.seek(0, 0), false);
});

for (const [live, seatedAt] of [['home far1 far2', 'home'], ['far2', 'far2']]) {
  for (const waitsWith of ['offers', 'looks']) {
    test(`a viewer that waits with ${waitsWith} while doors say unavailable is seated at ${seatedAt}, if the stream starts at ${live}`, async (t) => {
      let refusals = 0;
      let sessions = 0;
      t.mock.method(globalThis, 'fetch', async (/** @type {string} */ url, /** @type {RequestInit} */ { method }) => {
        const headers = { Link: '<http://far1>; rel="alternate", <http://far2>; rel="alternate"', Location: '/session/edge/1' };
        if (method !== 'DELETE' && (refusals < 4 || !live.includes(new URL(url).host))) {
          refusals++;
          return Response.json({ reason: 'unavailable' }, { status: 503, headers });
        }
        if (method) sessions += method === 'POST' ? 1 : -1;
        return new Response('', { headers });
      });
      const doors = new Doors('http://home');
      while (waitsWith === 'looks' && !(await doors.ask('/streams/cup').catch(() => {})));
      let reply;
      while (!reply) reply = await doors.ask('/whep/cup/game', { method: 'POST' }).catch(() => {});
      assert.deepEqual([reply.door, sessions], [`http://${seatedAt}`, 1]);
    });
  }
}

for (const far of ['answers', 'is silent']) {
  test(`a door that the fleet has lost gets a turn only if it answers: it ${far}`, async (t) => {
    /** @type {string[]} */
    const offers = [];
    t.mock.method(globalThis, 'fetch', async (/** @type {string} */ url, /** @type {RequestInit} */ { method }) => {
      const { host } = new URL(url);
      if (method === 'POST') offers.push(host);
      if (host === 'far') return far === 'answers' ? new Response('answer') : new Promise(() => {});
      const Link = '<http://near>; rel="alternate", <http://far>; rel="related"';
      return Response.json({ reason: 'unavailable' }, { status: 503, headers: { Link } });
    });
    const doors = new Doors('http://home');
    let reply;
    while (!reply && offers.length < 4) reply = await doors.ask('/whep/cup/game', { method: 'POST' }).catch(() => undefined);
    assert.equal(reply?.door, far === 'answers' ? 'http://far' : undefined);
    assert.equal(offers.includes('far'), far === 'answers');
  });
}

test('a token that has worked is given up only after several refusals in a row', async (t) => {
  let refusals = 0;
  t.mock.method(globalThis, 'fetch', async () => (refusals-- > 0 ? Response.json({ reason: 'unauthorized' }, { status: 401 }) : new Response('answer')));
  const doors = new Doors('http://home', 'good');
  /** @type {() => Promise<any>} */
  const ask = () => doors.ask('/whep/cup/game', { method: 'POST' }).catch((refusal) => (refusal.passing ? ask() : refusal.reason));
  const outcomes = [];
  for (refusals of [1, 0, 3, 4]) outcomes.push(await ask().then((outcome) => outcome.body ?? outcome));
  assert.deepEqual(outcomes, ['unauthorized', 'answer', 'answer', 'unauthorized']);
});
