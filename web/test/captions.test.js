import assert from 'node:assert/strict';
import { test } from 'node:test';
import { CHANNELS, Captions } from '../assets/player/captions.js';
import { SEIQueue } from '../assets/player/sei-queue.js';
import { ERASE, ERASE_HIDDEN, LOAD, NEW_LINE, ROLL_UP, SHOW, START_OF_ROW, captionPayloads } from './cea608.js';

/** Returns captions whose first, "Hello" on CC1, came before the decoder had loaded. */
async function started(/** @type {import('node:test').TestContext} */ t) {
  t.mock.timers.enable({ apis: ['setTimeout'] });
  let changed = () => {};
  const captions = new Captions(() => changed());
  const add = (/** @type {Uint8Array[]} */ payloads, type = 4) => payloads.forEach((payload) => captions.add({ type, payload }));
  add(captionPayloads('CC1', LOAD, 'Hello', SHOW));
  await new Promise((resolve) => (changed = () => resolve(0)));
  assert.deepEqual([...captions.texts], [['CC1', 'Hello']]);
  return { texts: captions.texts, add, captions };
}

test('each channel has its own captions, which pop on or roll up', async (t) => {
  const { texts, add } = await started(t);
  add(captionPayloads('CC1', LOAD, 'Goal'));
  assert.equal(texts.get('CC1'), 'Hello');
  add(captionPayloads('CC1', SHOW));
  for (const channel of CHANNELS.slice(1)) add(captionPayloads(channel, ROLL_UP, 'one', NEW_LINE, 'two', NEW_LINE, channel));
  add(captionPayloads('CC2', ERASE));
  assert.deepEqual(Object.fromEntries(texts), { CC1: 'Goal', CC2: '', CC3: 'two\nCC3', CC4: 'two\nCC4' });
});

test('a caption whose erasure was skipped goes after 16 s', async (t) => {
  const { texts, add } = await started(t);
  t.mock.timers.tick(15_000);
  add(captionPayloads('CC1', LOAD, 'Goal', SHOW));
  t.mock.timers.tick(15_999);
  assert.equal(texts.get('CC1'), 'Goal');
  t.mock.timers.tick(1);
  assert.equal(texts.get('CC1'), '');
});

test('other SEI is left alone, and captions recover from random bytes', async (t) => {
  const { texts, add } = await started(t);
  const [erase] = captionPayloads('CC1', ERASE);
  add([erase], 5);
  add([erase.with(7, 6), ...Array.from(erase.subarray(1), (_, length) => erase.slice(0, length))]);
  assert.equal(texts.get('CC1'), 'Hello');
  let seed = 1;
  const random = () => (seed = (seed * 48271) % 0x7fffffff) >> 8;
  add(Array.from({ length: 3000 }, () => erase.with(10, 0xfc | (random() & 1)).with(11, random() % 48).with(12, random())));
  add(captionPayloads('CC1', LOAD, ERASE_HIDDEN, START_OF_ROW, 'Goal', SHOW));
  assert.equal(texts.get('CC1'), 'Goal');
});

test('XDS and the text service are not shown as captions', async (t) => {
  const { texts, add } = await started(t);
  const [programmeName, endOfPacket, textRestart] = [[0x01, 0x03], [0x0f, 0x41], 0x2a];
  add(captionPayloads('CC3', ROLL_UP, 'HOLA', programmeName, 'The Cup', endOfPacket, ROLL_UP, ' MUNDO'));
  add(captionPayloads('CC1', ERASE, ROLL_UP, 'GOOD', textRestart, 'Page', NEW_LINE, 'one', NEW_LINE));
  add(captionPayloads('CC2', ROLL_UP, 'Other'));
  add(captionPayloads('CC1', NEW_LINE, 'more', ROLL_UP, ' EVENING'));
  assert.deepEqual(Object.fromEntries(texts), { CC1: 'GOOD EVENING', CC2: 'Other', CC3: 'HOLA MUNDO' });
});

test('a reset erases what is shown and what is being composed', async (t) => {
  const { texts, add, captions } = await started(t);
  add(captionPayloads('CC1', LOAD, 'Old'));
  captions.reset();
  assert.equal(texts.get('CC1'), '');
  add(captionPayloads('CC1', LOAD, 'New', SHOW));
  assert.equal(texts.get('CC1'), 'New');
});

test('frames that a repair brings twice or late are decoded once, in order', async (t) => {
  const { texts, add } = await started(t);
  const frames = captionPayloads('CC2', ROLL_UP, 'score 24 to 13').map((payload, i) => ({ timestamp: (2 ** 32 - 9000 + 3000 * i) % 2 ** 32, payload }));
  const [late] = frames.splice(-3, 1);
  const queue = new SEIQueue();
  const show = ({ timestamp }) => add(queue.take(timestamp).map(({ payload }) => payload));
  for (const frame of frames) [frame, frame].forEach((copy) => queue.add(copy));
  show(frames.at(-3));
  for (const frame of [frames.at(-3), late]) queue.add(frame);
  show(frames.at(-1));
  assert.equal(texts.get('CC2'), 'score 24 to 13');
});
