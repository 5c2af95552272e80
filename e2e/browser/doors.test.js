import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer, request } from 'node:http';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { sleep, until } from './support/wait.js';
import { plays, says } from './support/watch-page.js';

/** @import { AddressInfo } from 'node:net' */

test('a seated page gets a new stream of a sold-out fleet, sits out a hiccup, and frees its seat when closed', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1, seats: 1 });
  const warmUp = await cluster.send([{ stream: 'cam1' }]);
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  await plays(page, 'cam1');
  await cluster.send([{ stream: 'game' }]);
  await warmUp.stop();
  await plays(page, 'game');
  await until('one session', async () => (await cluster.viewers()) === 1);

  await cluster.inflict('edge-1', 'paused');
  await sleep(600);
  await cluster.revive('edge-1', 'paused');
  await plays(page, 'game');
  assert.equal(await page.evaluate('player.viewer.moves'), 0);

  const session = await page.evaluate('player.viewer.session.connection.reply.headers.get("Location")');
  await page.close({ runBeforeUnload: true });
  // An edge that is told nothing keeps a silent session for longer.
  await until('the seat to be free', async () => (await fetch(cluster.door + session)).status === 404, 1000);
});

test('the page says that its link is too thin', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send([{ stream: 'game', layers: [{ height: 270, rate: '2500kbit' }] }]);
  const { door } = await cluster.link('delay: 40ms, rate: 200kbit, queue: 300ms');
  await says(await openPage(t, `${door}/watch/cup#token=${cluster.token}`), 'Your connection is too slow');
});

test('a page that waits for the broadcast starts although its own door has died', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const page = await openPage(t, `${cluster.node('relay-2').http}/watch/cup#token=${cluster.token}`);
  await says(page, 'Not live');
  await cluster.inflict('relay-2', 'killed');
  await cluster.send([{ stream: 'game' }]);
  await plays(page, 'game');
});

test('below a prefix at a balancer, silent doors are overtaken, and named if none answers', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send([{ stream: 'game' }]);
  let silent = 2;
  /** @type {number[]} */
  const offers = [];
  const balancer = createServer((incoming, outgoing) => {
    if (incoming.method === 'POST' && incoming.url?.includes('/whep/') && offers.push(performance.now()) && silent-- > 0) return;
    if (!incoming.url?.startsWith('/live/')) return void outgoing.writeHead(404).end();
    const { method, headers } = incoming;
    incoming.pipe(request(cluster.door + incoming.url.slice('/live'.length), { method, headers }, (reply) => {
      delete reply.headers.link; // as with TLS at the balancer, when it is the only door that the page can use
      reply.pipe(outgoing.writeHead(reply.statusCode ?? 502, reply.headers));
    }).on('error', () => outgoing.destroy()));
  }).listen(0, '127.0.0.1');
  t.after(() => balancer.close().closeAllConnections());
  await once(balancer, 'listening');

  const page = await openPage(t, `http://127.0.0.1:${/** @type {AddressInfo} */ (balancer.address()).port}/live/watch/cup#token=${cluster.token}`);
  await plays(page, 'game');
  t.diagnostic(`two silent doors cost ${Math.round(offers[2] - offers[0])} ms`);
  assert.ok(offers[2] - offers[0] < 3000, 'it waited for a request to time out');

  silent = Infinity;
  await page.reload();
  await says(page, 'The servers are busy');
  silent = 0;
  await plays(page, 'game');
});
