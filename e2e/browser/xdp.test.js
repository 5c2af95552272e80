import assert from 'node:assert/strict';
import { execFileSync, spawnSync } from 'node:child_process';
import { readFileSync, readlinkSync } from 'node:fs';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { LAYERS } from './support/cluster.js';
import { Program, built, installed } from './support/programs.js';
import { until } from './support/wait.js';
import { inbound, plays, trackConnections } from './support/watch-page.js';

// The node has a network namespace of its own, and the browser is at the other end of its card. Those addresses exist only there.
const [NODE, NODE6] = ['203.0.113.1', '2001:db8::1'];
const DOOR = `http://${NODE}:8080`;

/**
 * Starts a node on a card with two queues, and watches through it.
 * @param {import('node:test').TestContext} t
 * @param {string} announce
 */
async function watch(t, announce) {
  const env = { SPILLWAY_SECRET: 'a-secret-of-the-whole-cluster', SPILLWAY_URL: DOOR };
  const sign = (/** @type {string} */ action) => execFileSync(built('spillway'), ['token', '--broadcast=cup', `--action=${action}`], { env, encoding: 'utf8' }).trim();
  const pid = await new Program(t, installed('unshare'), ['--net', 'sh', '-c', 'echo "pid $$ holds it"; exec sleep 600']).prints(/(?<=pid )\d+(?= holds)/);
  assert.notEqual(readlinkSync(`/proc/${pid}/ns/net`), readlinkSync('/proc/self/ns/net'));
  const inside = (/** @type {string} */ script) => execFileSync('nsenter', ['--net', '--target', pid, 'sh', '-ec', script], { encoding: 'utf8' });
  execFileSync('sh', ['-ec', `ip link delete wan 2>/dev/null || true
    ip link add wan up numtxqueues 2 numrxqueues 2 type veth peer name card numtxqueues 2 numrxqueues 2 netns ${pid}
    ip address add 203.0.113.2/24 dev wan; ip address add 2001:db8::2/64 dev wan nodad
    ip route add default via ${NODE}; ip route add default via ${NODE6}`]);
  inside(`ip link set lo up; ip link set card up; ip address add ${NODE}/24 dev card; ip address add ${NODE6}/64 dev card nodad`);
  new Program(t, installed('nsenter'), ['--net', '--target', pid, built('spillway'), 'node', '--xdp=card', '--shards=3', '--seats=10', `--announce=${announce}`, '--advertise=127.0.0.1'], env);
  await until('the door', () => fetch(`${DOOR}/readyz`).then(({ ok }) => ok, () => false));
  new Program(t, built('spillway-lab'), ['send', DOOR, '--broadcast=cup', `--sender=${JSON.stringify({ stream: 'game', layers: LAYERS, audio: '32kbit' })}`], { SPILLWAY_TOKEN: sign('publish') });
  const page = await openPage(t, 'about:blank', ['--host-resolver-rules=']);
  await trackConnections(page);
  await page.goto(`${DOOR}/watch/cup?streams=game#token=${sign('watch')}`);
  await plays(page, 'game');

  const byRing = () => Number(/^spillway_xdp_sent_datagrams_total\S* (\d+)/m.exec(inside('curl -s --noproxy "*" http://127.0.0.1:8081/metrics'))?.[1]);
  const received = async () => [...await inbound(page, 'video'), ...await inbound(page, 'audio')].reduce((sum, { packetsReceived }) => sum + Number(packetsReceived), 0);
  const playsByRing = async () => {
    const before = byRing();
    await until('packets by ring', async () => byRing() > before + 200);
    await plays(page, 'game');
  };
  await playsByRing();
  const got = await received();
  assert.ok(byRing() > 0.8 * got, `${got} packets came, and ${byRing()} left by ring`);

  // The next hop changes its hardware address, and the kernel hears of that.
  execFileSync('ip', 'link set wan address 02:00:00:00:00:07'.split(' '));
  inside('ip neighbour flush dev card');
  await playsByRing();
  // The packets no longer fit, so the kernel must send them in fragments. IPv6 allows no smaller MTU than they need.
  if (announce === NODE) {
    inside('ip route add 203.0.113.2 dev card mtu lock 600');
    const before = await received();
    await until('packets in fragments', async () => await received() > before + 200);
    await plays(page, 'game');
  }
  assert.equal(await page.evaluate('connections.length'), 1);
}

if (process.env.BEHIND_A_RING) {
  execFileSync('ip', ['link', 'set', 'lo', 'up']);
  test('over IPv4', (t) => watch(t, NODE));
  test('over IPv6', (t) => watch(t, NODE6));
} else {
  const trial = 'ip link add name card type veth; exec python3 -c "import socket; socket.socket(44, socket.SOCK_RAW)"';
  const capabilities = process.platform === 'linux' && /CapEff:\s*(\w+)/.exec(readFileSync('/proc/self/status', 'utf8'))?.[1] || '0';
  const needed = [12n, 13n, 14n, 39n]; // NET_ADMIN, NET_RAW, IPC_LOCK and BPF
  const allowed = needed.every((bit) => BigInt(`0x${capabilities}`) >> bit & 1n) && spawnSync('unshare', ['--net', 'sh', '-ec', trial]).status === 0;
  test('a browser watches an edge that sends by AF_XDP rings', { skip: !allowed && 'the rings need root, and a kernel with AF_XDP' }, () => {
    built('spillway');
    const env = { ...process.env, BEHIND_A_RING: '1', NODE_TEST_CONTEXT: undefined };
    const { status, stdout, stderr } = spawnSync('unshare', ['--net', process.execPath, import.meta.filename], { env, encoding: 'utf8', timeout: 180_000 });
    assert.equal(status, 0, stdout + stderr);
    assert.match(stdout, /pass 2\n/);
  });
}
