import assert from 'node:assert/strict';
import { test } from 'node:test';
import { CommentaryDelay } from '../assets/player/commentary-delay.js';

test('a commentary is buffered for as long as the main video has lately been', () => {
  const receiver = { jitterBufferTarget: null };
  const delay = new CommentaryDelay([receiver]);
  const targets = [[0, 0], [1, 10], [9, 30], [12, 90]].map(([jitterBufferDelay, jitterBufferEmittedCount]) => {
    const other = { type: 'inbound-rtp', trackIdentifier: 'other', jitterBufferDelay: 99, jitterBufferEmittedCount: 99 };
    delay.follow([other, { type: 'inbound-rtp', trackIdentifier: 'main', jitterBufferDelay, jitterBufferEmittedCount }], 'main');
    return receiver.jitterBufferTarget;
  });
  assert.deepEqual(targets, [200, 200, 300, 50]);
});
