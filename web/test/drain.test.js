import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Session } from '../assets/player/session.js';

const CURSOR = 6000;

/** A receiver that lists, as a browser's does for 10 s, the last frame that carried each source. */
class Receiver {
  track = {};
  #played = [];
  #sources = new Map();

  /** @param {number} rtpTimestamp @param {number} [source] */
  play(rtpTimestamp, source) {
    this.#played = [{ rtpTimestamp }];
    if (source !== undefined) this.#sources.set(source, { source, rtpTimestamp });
  }

  getSynchronizationSources = () => this.#played;
  getContributingSources = () => [...this.#sources.values()];
}

test('a session wants to move only until its edge goes on past the cursor without it', async (t) => {
  let now = 0;
  t.mock.method(performance, 'now', () => now);
  const peer = class extends EventTarget {
    addTransceiver = () => ({ receiver: new Receiver() });
  };
  Object.assign(globalThis, { RTCPeerConnection: peer });
  const session = new Session({}, [{ name: 'game' }, { name: 'slides' }], 0);
  t.mock.method(session.connection, 'sample', async () => {});
  const [game, slides] = session.lines;
  const drainsAfter = async (/** @type {() => void} */ step) => {
    step();
    for (const ms of [50, 300]) await session.poll((now += ms));
    return session.draining(now);
  };

  assert.equal(await drainsAfter(() => game.video.play(3000)), false);
  assert.equal(await drainsAfter(() => (game.video.play(6000, CURSOR), slides.audio.play(960, 100))), true);
  assert.equal(await drainsAfter(() => game.video.play(9000, CURSOR)), true);
  assert.equal(await drainsAfter(() => game.reach(12_000)), true, "Firefox's screen is ahead of its receiver");
  assert.equal(await drainsAfter(() => game.video.play(15_000)), false);
  assert.equal(await drainsAfter(() => game.video.play(18_000)), false);
  assert.equal(await drainsAfter(() => game.audio.play(4800, 20_000)), true, 'a later drain counts');
});
