import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import { Connection } from '../assets/common/connection.js';
import { Doors } from '../assets/common/doors.js';

class SilentPeer {
  signalingState = 'stable';
  getStats = () => new Promise(() => {});
  getReceivers = () => [];
  createOffer = this.getStats;
  setLocalDescription = this.getStats;
  close = () => (this.signalingState = 'closed');
}

test('closing ends a reading of the counters that the browser never answers', async () => {
  Object.assign(globalThis, { RTCPeerConnection: SilentPeer });
  const connection = new Connection(new Doors('http://door.invalid'), 600);
  const reading = connection.sample(0).then(() => 'ended');
  connection.close();
  assert.equal(await Promise.race([reading, setImmediate('pending')]), 'ended');
});

test('closing ends an offer or an answer that the browser never finishes, and is no reason to stop', async () => {
  Object.assign(globalThis, { RTCPeerConnection: SilentPeer });
  const connection = new Connection(new Doors('http://door.invalid'), 600);
  const steps = [connection.request('/whep/cup'), connection.start()];
  connection.close();
  const outcomes = [...steps, connection.start()].map((step) => Promise.race([step.catch((refusal) => refusal.passing), setImmediate('pending')]));
  assert.deepEqual(await Promise.all(outcomes), [true, true, true]);
});

test('a far edge that leaves a check unanswered in the handshake is doubted sooner, by the time that an offer takes', async () => {
  /** @param {number} currentRoundTripTime s @param {number} requestsSent */
  const lostAt = async (currentRoundTripTime, requestsSent) => {
    const pair = { type: 'candidate-pair', requestsSent, responsesReceived: 1, currentRoundTripTime };
    Object.assign(globalThis, { RTCPeerConnection: class extends SilentPeer {
      getStats = async () => new Map([['pair', pair]]);
      getReceivers = () => [];
    } });
    const connection = new Connection(new Doors('http://door.invalid'));
    let now = 0;
    for (await connection.sample(now); !connection.lost; await connection.sample(now)) now += 100;
    return now;
  };
  assert.deepEqual([await lostAt(0.01, 2), await lostAt(0.18, 2), await lostAt(0.18, 1)], [1500, 1000, 2000]);
  assert.deepEqual([await lostAt(0.4, 2), await lostAt(0.64, 2)], [1200, 1500], 'a sound handshake on a very long path is given time to end');
});
