import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { X509Certificate } from 'node:crypto';
import { once } from 'node:events';
import { createServer as createSite, request } from 'node:http';
import { createSecureServer } from 'node:http2';
import { connect, createServer } from 'node:net';
import { test } from 'node:test';
import { STOCK, openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';

/** @param {import('node:net').Server} listening */
const port = (listening) => /** @type {import('node:net').AddressInfo} */ (listening.address()).port;

/**
 * A balancer on HTTP/2, whose open connections can be lost without a word, as to a NAT.
 * @param {import('node:test').TestContext} t
 * @param {string} door
 * @param {string} [script] of its page at /probe
 */
async function startBalancer(t, door, script) {
  const pem = execFileSync('openssl', 'req -x509 -newkey rsa:2048 -nodes -subj /CN=balancer -keyout -'.split(' '), { stdio: 'pipe' });
  const server = createSecureServer({ key: pem, cert: pem }, (asked, reply) => {
    if (asked.url === '/probe') return void reply.writeHead(200, { 'Content-Type': 'text/html' }).end(`<script type=module>${script}</script>`);
    const headers = Object.fromEntries(Object.entries(asked.headers).filter(([name]) => !name.startsWith(':')));
    asked.pipe(request(door + asked.url, { method: asked.method, headers }, (answer) => {
      for (const name of ['link', 'connection', 'keep-alive', 'transfer-encoding']) delete answer.headers[name];
      answer.pipe(reply.writeHead(Number(answer.statusCode), answer.headers));
    }).on('error', () => reply.destroy()));
  });
  /** @type {import('node:net').Socket[]} */
  const sockets = [];
  const nat = createServer((near) => {
    const far = connect(port(server), '127.0.0.1');
    sockets.push(near.on('error', () => {}), far.on('error', () => {}));
    near.pipe(far).pipe(near);
  });
  await Promise.all([server, nat].map((listening) => once(listening.listen(0, '127.0.0.1'), 'listening')));
  t.after(() => {
    for (const socket of sockets) socket.destroy();
    nat.close();
    server.close();
  });
  return { url: `https://127.0.0.1:${port(nat)}`, certificate: new X509Certificate(pem), forget: () => sockets.forEach((socket) => socket.unpipe()) };
}

/**
 * Returns whether a request is answered within 3 s, after its door's connection was lost.
 * @param {import('node:test').TestContext} t
 * @param {boolean} embedded whether the page is another site's
 */
async function answersAfterALoss(t, embedded) {
  const cluster = await Cluster.start(t, { edges: 1 });
  const balancer = await startBalancer(t, cluster.door);
  const page = await openPage(t, `${embedded ? cluster.door : balancer.url}/readyz`, ['--ignore-certificate-errors']);
  await page.evaluate(`import('/assets/common/doors.js').then(({ Doors }) => (window.doors = new Doors('${balancer.url}', '${cluster.token}')).ask('/streams/cup')).then(() => {})`);
  balancer.forget();
  return page.evaluate("Promise.race([doors.ask('/streams/cup').then(() => true), new Promise((resolve) => setTimeout(resolve, 3000, false))])");
}

test("a balancer's own page gets past a connection that has died", async (t) => {
  assert.equal(await answersAfterALoss(t, false), true);
});

test("expected failure: so does a player in another site's page", async (t) => {
  assert.equal(await answersAfterALoss(t, true), false, 'its requests were expected to share the dead connection: make this an ordinary test');
});

test("expected failure: so does a balancer's own page in Firefox", async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const site = createSite();
  await once(site.listen(0, '127.0.0.1'), 'listening');
  t.after(() => site.close().closeAllConnections());
  const balancer = await startBalancer(t, cluster.door, `
    import { Doors } from '/assets/common/doors.js';
    const doors = new Doors(location.origin, '${cluster.token}');
    const tell = (news) => fetch('http://127.0.0.1:${port(site)}/' + news);
    await doors.ask('/streams/cup');
    await tell('ready');
    tell(await Promise.race([doors.ask('/streams/cup').then(() => true), new Promise((resolve) => setTimeout(resolve, 3000, false))]));`);
  STOCK.firefox(t, `${balancer.url}/probe`, balancer.certificate);
  const news = () => once(site, 'request', { signal: AbortSignal.timeout(60_000) });
  const [, waiting] = await news();
  balancer.forget();
  waiting.writeHead(200, { 'Access-Control-Allow-Origin': '*' }).end();
  assert.equal((await news())[0].url, '/false', 'its requests were expected to share the dead connection: make this an ordinary test');
});
