import assert from 'node:assert/strict';
import { test } from 'node:test';
import { readAddress } from '../assets/common/address.js';
import { iceServers, parseLinks } from '../assets/common/links.js';
import { Refusal } from '../assets/common/refusal.js';
import { mergeStreams } from '../assets/player/lineup.js';
import { tuneOffer, watchPath } from '../assets/player/request.js';
import { encodings, refit } from '../assets/publish/layers.js';

test('Link headers give other doors and TURN servers', () => {
  const header = '<https://a.example>; rel="alternate", <turn:t.example?transport=tcp>; rel="ice-server"; ' +
    'username="u,<x>"; credential="p;\\"q", <https://b.example>;rel=alternate';
  assert.deepEqual(parseLinks(header, 'alternate').map((link) => link.url), ['https://a.example', 'https://b.example']);
  assert.deepEqual(iceServers(header), [{ urls: 'turn:t.example?transport=tcp', username: 'u,<x>', credential: 'p;"q' }]);
  for (let end = 0; end < header.length; end++) assert.ok(parseLinks(header.slice(0, end), 'alternate').length <= 2);
  assert.deepEqual(parseLinks(null, 'alternate'), []);
});

test('a move names its cursors and its ticket', () => {
  const choices = [{ name: 'game', layer: 2, after: 0 }, { name: 'cam1', layer: 0 }];
  const path = watchPath('cup', choices, { ticket: 'T', edge: 'edge-1' });
  assert.equal(decodeURIComponent(path), '/whep/cup?streams=game,cam1&layer=2,0&after=0,&ticket=T');
});

test('the offer is tuned per section, and only once', () => {
  /** @param {string} h264 @param {string} opus */
  const offer = (h264, opus) => ['v=0', 'm=video 9', 'a=rtpmap:96 VP8/90000', 'a=fmtp:96 max-fr=60', 'a=rtpmap:111 H264/90000',
    `a=fmtp:111 packetization-mode=1${h264}`, 'm=audio 9', 'a=rtpmap:111 opus/48000/2', `a=fmtp:111 minptime=10${opus}`, ''].join('\r\n');
  const tuned = offer(';sps-pps-idr-in-keyframe=1', ';stereo=1').replace('v=0', 'v=0\r\na=spillway-overlap\r\na=spillway-asks-again\r\na=spillway-names\r\na=spillway-lines\r\na=spillway-undecodable\r\na=spillway-smooth:AV1 0\r\na=spillway-smooth:H265 0');
  assert.equal(tuneOffer(offer('', '')), tuned);
  assert.equal(tuneOffer(tuned), tuned);
});

test('refusals say whether to wait, to ask elsewhere or to stop', async () => {
  const full = await Refusal.read(new Response('{"reason":"full"}', { status: 503, headers: { 'Retry-After': '2' } }));
  assert.deepEqual([full.passing, full.local, full.retryAfterMs], [true, false, 2000]);
  const proxy = await Refusal.read(new Response('<h1>Bad gateway</h1>', { status: 502 }));
  assert.deepEqual([proxy.passing, proxy.local], [true, true]);
  assert.equal((await Refusal.read(new Response('{"reason":"unauthorized"}', { status: 401 }))).passing, false);
});

test('a stopped stream keeps its place until a live one needs it', () => {
  assert.deepEqual(mergeStreams(['game', 'cam1'], ['cam2', 'cam1']), ['game', 'cam1', 'cam2']);
  assert.deepEqual(mergeStreams([...'abcdefgh'], [...'acdefghij']), [...'acdefghi']);
});

test('a token may be in the fragment or the query', () => {
  const { server, names, setting } = readAddress('https://a.example:8443/publish/cup/cam1?streams=a,b#token=T');
  assert.deepEqual([server, names, setting('token'), setting('streams')], ['https://a.example:8443', ['cup', 'cam1'], 'T', 'a,b']);
});

test('a small picture is sent in fewer layers', () => {
  const scales = (/** @type {number} */ width) => encodings({ width, height: (width * 9) / 16 }, true).map((layer) => layer.scaleResolutionDownBy);
  assert.deepEqual([scales(1280), scales(640), scales(320)], [[4, 2, 1], [2, 1], [1]]);
});

test('the layers follow a shared window that shrinks and grows, and one is always of its full size', async () => {
  const parameters = { encodings: encodings({}, true).map((layer) => ({ ...layer, active: true })) };
  const sent = async (/** @type {number} */ width, /** @type {number} */ height, /** @type {any[]} */ stats = []) => {
    await refit(/** @type {any} */ ({ track: { kind: 'video', getSettings: () => ({ width, height }) }, getParameters: () => parameters, setParameters() {} }), stats);
    return parameters.encodings.filter((layer) => layer.active).map((layer) => `${layer.rid}/${layer.scaleResolutionDownBy}`).join(' ');
  };
  assert.deepEqual([await sent(700, 656), await sent(1000, 300), await sent(300, 300), await sent(1280, 720)], ['0/2 1/1', '0/2 1/1', '0/1', '0/4 1/2 2/1']);
  assert.deepEqual(parameters.encodings.map((layer) => layer.maxBitrate), encodings({}, true).map((layer) => layer.maxBitrate));
  assert.equal(await sent(700, 656, [{ type: 'outbound-rtp', rid: '2', framesPerSecond: 5 }]), '0/4 1/2 2/1', 'a browser that sends them all');
});

test('a page may be below a prefix', () => {
  const read = (/** @type {string} */ path) => Object.values(readAddress(`https://a.example${path}`)).slice(0, 2).flat();
  assert.deepEqual(read('/events/live/watch/cup'), ['https://a.example/events/live', 'cup']);
  assert.deepEqual(read('/watch/publish/cup/cam1'), ['https://a.example/watch', 'cup', 'cam1']);
  assert.deepEqual(read('/publish/watch/cam1'), ['https://a.example', 'watch', 'cam1']);
});
