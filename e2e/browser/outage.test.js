import assert from 'node:assert/strict';
import { once } from 'node:events';
import { connect } from 'node:net';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { Program } from './support/programs.js';
import { sleep } from './support/wait.js';

// Linux repeats a SYN after 31 or 35 s, and next after 63 or 67 s.
const OUTAGE_MS = 46_000;
const PROMISED_MS = 5000;

// While this is stopped and its queue is full, the kernel drops every SYN, as a dead network does.
const PROXY = `
  const net = require('node:net');
  const server = net.createServer((near) => require('node:stream').pipeline(near, net.connect(process.argv[1], '127.0.0.1'), near, () => {}));
  server.listen({ host: '127.0.0.1', port: 0, backlog: 1 }, () => console.log('http://127.0.0.1:' + server.address().port));`;

test('expected failure: with one address for all doors, the picture is back within 5 s of a long outage', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  await cluster.send([{ stream: 'game' }]);
  const proxy = new Program(t, process.execPath, ['-e', PROXY, new URL(cluster.door).port]);
  const server = await proxy.prints(/http:\S+/);
  const page = await openPage(t, `${cluster.door}/watch/cup#token=${cluster.token}`);
  process.kill(proxy.pid, 'SIGSTOP');
  const queued = [0, 1].map(() => connect(Number(new URL(server).port), '127.0.0.1').on('error', () => {})); // the kernel may reset them
  await Promise.all(queued.map((socket) => once(socket, 'connect')));
  await page.evaluate(`player.close(); window.viewer = new player.viewer.constructor(${JSON.stringify({ server, broadcast: 'cup', token: cluster.token })}); 0`);
  await sleep(OUTAGE_MS);
  process.kill(proxy.pid, 'SIGCONT');
  for (const socket of queued) socket.destroy();
  await sleep(PROMISED_MS);

  assert.equal((await fetch(`${server}/streams/cup`, { headers: { Authorization: `Bearer ${cluster.token}` } })).status, 200);
  assert.match(await page.evaluate('viewer.refusal?.reason ?? viewer.state'), /^(door-busy|unreachable)$/,
    "Chromium's six connections to the door were expected to be backing off still: if it plays, make this an ordinary test");
});
