import assert from 'node:assert/strict';
import { execFileSync, spawnSync } from 'node:child_process';
import { createHmac } from 'node:crypto';
import { readFileSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { openPage } from './support/browsers.js';
import { LAYERS } from './support/cluster.js';
import { Program, ROOT, built, installed, scratch } from './support/programs.js';
import { until } from './support/wait.js';
import { inbound, plays, trackConnections } from './support/watch-page.js';

// The browser runs in group 0, whose packets reach nothing but TCP port 443. The servers run in group 1.
const FIREWALL = `table inet office {
  chain sent { type filter hook output priority 0; meta skgid 0 meta mark set 1; }
  chain received { type filter hook input priority 0; tcp dport 443 accept; meta mark 1 drop; }
}`;
// Chromium refuses a candidate with port 443 at a private address. These exist only in the test's network namespace.
const [DOOR, MEDIA, TURN] = ['203.0.113.1', '203.0.113.2', '198.51.100.1'];
const TURN_SECRET = 'a-secret-of-the-turn-server';

/**
 * Starts a program that the firewall leaves alone.
 * @param {import('node:test').TestContext} t
 * @param {string[]} command
 * @param {Record<string, string>} [env]
 */
const serve = (t, command, env) => new Program(t, installed('setpriv'), ['--regid=1', '--clear-groups', ...command], env);

/**
 * Starts an authority for certificates, to which every name is the door's, and returns the settings with which a node trusts it.
 * @param {import('node:test').TestContext} t
 */
async function startAuthority(t) {
  const directory = scratch();
  execFileSync(installed('openssl'), 'req -x509 -newkey rsa:2048 -nodes -subj /CN=pebble -addext subjectAltName=IP:127.0.0.1 -out cert.pem -keyout key.pem'.split(' '), { cwd: directory, stdio: 'ignore' });
  const pebble = { listenAddress: '127.0.0.1:14000', certificate: `${directory}/cert.pem`, privateKey: `${directory}/key.pem`, tlsPort: 443 };
  writeFileSync(`${directory}/pebble.json`, JSON.stringify({ pebble }));
  serve(t, [installed('pebble-challtestsrv'), '-http01=', '-https01=', '-tlsalpn01=', '-management=127.0.0.1:8055', '-dns01=127.0.0.1:8053', `-defaultIPv4=${DOOR}`, '-defaultIPv6=']);
  serve(t, [installed('pebble'), `-config=${directory}/pebble.json`, '-dnsserver=127.0.0.1:8053'], { PEBBLE_VA_NOSLEEP: '1', PEBBLE_WFE_NONCEREJECT: '0' });
  const answers = (/** @type {string} */ url) => spawnSync('setpriv', ['--regid=1', '--clear-groups', 'curl', '-sk', url]).status === 0;
  await until('the authority', () => answers('https://127.0.0.1:14000/dir') && answers('http://127.0.0.1:8055/'));
  return { SPILLWAY_ACME_DIRECTORY: 'https://127.0.0.1:14000/dir', SSL_CERT_FILE: `${directory}/cert.pem`, SPILLWAY_STATE_DIR: `${directory}/state` };
}

/**
 * Starts a node and a sender, and watches from behind the firewall.
 * @param {import('node:test').TestContext} t
 * @param {Record<string, string>} settings
 */
async function watch(t, settings) {
  const env = { SPILLWAY_SECRET: 'a-secret-of-the-whole-cluster', SPILLWAY_URL: `http://${DOOR}:443`, ...settings };
  const sign = (/** @type {string} */ action) => execFileSync(built('spillway'), ['token', '--broadcast=cup', `--action=${action}`], { env, encoding: 'utf8' }).trim();
  serve(t, [built('spillway'), 'node', '--shards=1', '--seats=10', `--http=${DOOR}:443`, `--announce=${MEDIA}`, '--advertise=127.0.0.1'], env);
  await until('the door', () => fetch(`${env.SPILLWAY_URL}/readyz`).then(({ ok }) => ok, () => false));
  serve(t, [built('spillway-lab'), 'send', env.SPILLWAY_URL, '--broadcast=cup', `--sender=${JSON.stringify({ stream: 'game', layers: LAYERS, audio: '32kbit' })}`], { SPILLWAY_TOKEN: sign('publish') });
  const page = await openPage(t, 'about:blank', ['--ignore-certificate-errors', '--host-resolver-rules=']);
  await trackConnections(page);
  await page.goto(`${env.SPILLWAY_URL}/watch/cup?streams=game#token=${sign('watch')}`);
  await plays(page, 'game');
  await until('audio', async () => Number((await inbound(page, 'audio'))[0]?.packetsReceived) > 10);
  return page;
}

if (process.env.BEHIND_FIREWALL) {
  // Chromium gathers candidates only if it has a default route.
  execFileSync('sh', ['-c', 'ip link add wan type veth && ip address add 192.0.2.2/24 dev wan && ip link set veth0 up && ip link set wan up && ip route add default dev wan']);
  execFileSync('sh', ['-c', `ip link set lo up && for a in ${DOOR} ${MEDIA} ${TURN}; do ip route add local $a dev lo src 192.0.2.2; done && nft "$0"`, FIREWALL]);

  test('media comes from port 443', (t) => watch(t, { SPILLWAY_MEDIA: `${MEDIA}:443` }).then(() => {}));

  test('media comes through the manual\'s TURN server, with a password that expires', async (t) => {
    const directory = scratch();
    execFileSync(installed('openssl'), 'req -x509 -newkey rsa:2048 -nodes -subj /CN=turn -out fullchain.pem -keyout privkey.pem'.split(' '), { cwd: directory, stdio: 'ignore' });
    const [recipe] = /^turnserver (.*\\\n)*.*/m.exec(readFileSync(`${ROOT}/docs/watch/firewalls.md`, 'utf8')) ?? [];
    const local = `--listening-ip ${TURN} --relay-ip ${TURN} --relay-threads 1 --log-file stdout --pidfile pid --db db`;
    serve(t, ['sh', '-c', `cd ${directory} && exec ${recipe} ${local}`], { SPILLWAY_TURN_SECRET: TURN_SECRET });
    const page = await watch(t, { SPILLWAY_MEDIA: `${MEDIA}:5004`, SPILLWAY_TURN: `turns:${TURN}:443?transport=tcp`, SPILLWAY_TURN_SECRET: TURN_SECRET });
    /** @type {{username: string, credential: string}} */
    const { username, credential } = await page.evaluate('connections.at(-1).getConfiguration().iceServers[0]');
    assert.equal(Math.round((parseInt(username) - Date.now() / 1000) / 3600), 24);
    assert.equal(credential, createHmac('sha1', TURN_SECRET).update(username).digest('base64'));
  });

  test('a door that gets its own certificate relays the media, also after its edge has died', async (t) => {
    const env = { SPILLWAY_SECRET: 'a-secret-of-the-whole-cluster' };
    const sign = (/** @type {string} */ action) => execFileSync(built('spillway'), ['token', '--broadcast=cup', `--action=${action}`], { env, encoding: 'utf8' }).trim();
    /** @type {(name: string, host: string, more: string[], settings?: Record<string, string>) => Program} */
    const node = (name, host, more, settings) => serve(t, [built('spillway'), 'node', `--name=${name}`, '--shards=1', '--seats=10', '--join=127.0.0.1:7946', `--advertise=${host}`,
      `--gossip=${host}:7946`, `--link=${host}:7947`, `--admin=${host}:8081`, `--state-dir=${scratch()}`, ...more], { ...env, ...settings });
    node('origin', '127.0.0.1', ['--role=origin', '--http=127.0.0.1:8080', '--media=127.0.0.1:5004']);
    node('door', '127.0.0.2', ['--role=door', `--http=${DOOR}:443`, '--acme=door.example'], await startAuthority(t));
    const edges = [1, 2].map((i) => node(`edge-${i}`, `127.0.0.${i + 2}`, ['--role=edge', '--no-door', `--media=${MEDIA}:${5004 + i}`]));
    await until('the door', () => spawnSync('curl', ['-fsk', `https://${DOOR}/readyz`]).status === 0);
    serve(t, [built('spillway-lab'), 'send', 'http://127.0.0.1:8080', '--broadcast=cup', `--sender=${JSON.stringify({ stream: 'game', layers: LAYERS, audio: '32kbit' })}`], { SPILLWAY_TOKEN: sign('publish') });
    const page = await openPage(t, 'about:blank', ['--ignore-certificate-errors', `--host-resolver-rules=MAP * ${DOOR}`]); // WebRTC spells the name with a final dot
    await trackConnections(page);
    const began = Date.now();
    await page.goto(`https://door.example/watch/cup?streams=game#token=${sign('watch')}`);
    await plays(page, 'game');
    t.diagnostic(`the first picture took ${Date.now() - began} ms`);
    const servers = () => page.evaluate('connections.map((peer) => peer.getConfiguration().iceServers.flatMap(({ urls }) => urls).join())');
    const tried = /** @type {string[]} */ (await servers());
    assert.deepEqual([tried[0], tried.at(-1)], ['', 'turns:door.example:443?transport=tcp']);
    const first = Number(/5\d{3}(?= typ host)/.exec(await page.evaluate('connections.at(-1).remoteDescription.sdp'))) - 5005;
    process.kill(Number(edges[first].pid), 'SIGKILL');
    await sleep(2000);
    await plays(page, 'game');
  });
} else {
  test('a browser watches through a firewall that allows only TCP port 443', { skip: process.getuid?.() !== 0 && 'the firewall needs root' }, () => {
    built('spillway');
    const env = { ...process.env, BEHIND_FIREWALL: '1', NODE_TEST_CONTEXT: undefined };
    const { status, stdout, stderr } = spawnSync('unshare', ['--net', process.execPath, import.meta.filename], { env, encoding: 'utf8', timeout: 180_000 });
    assert.equal(status, 0, stdout + stderr);
    assert.match(stdout, /pass 3\n/);
  });
}
