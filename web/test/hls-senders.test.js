import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Senders } from '../assets/player/hls-senders.js';

const NOON_MS = Date.parse('2030-06-01T12:00:00Z');

/**
 * Returns a playlist with a segment of 2 s for each letter, which names its sender. A space leaves one out.
 * @param {string} senders
 * @param {string} [rendition]
 */
function playlist(senders, rendition = 'video0') {
  return [...senders].map((sender, slot) => {
    const [at, source] = [NOON_MS + slot * 2000, `${rendition}-${sender.repeat(8)}`];
    return sender === ' ' ? '' : `#EXT-X-PROGRAM-DATE-TIME:${new Date(at).toISOString()}
#EXT-X-PART:DURATION=0.4,URI="signature/part-${source}-${(at + 1600) * 90}.m4s"
#EXTINF:2,
signature/${source}-${slot}.m4s
`;
  }).join('');
}

test('senders that follow each other agree, at any packager and in any rendition', () => {
  const senders = new Senders();
  for (const text of [playlist('aaa'), playlist(' aab'), playlist('aaab', 'opus'), playlist('   bb'), playlist('      c'), '#EXTM3U\nvideo0.m3u8\n']) assert.ok(senders.admit(text));
});

test('the other side of a split is noticed once, in either direction and on another layer', () => {
  for (const [played, other] of [['aaaa', 'aabb'], ['aabb', 'aaaaa'], ['aabb', '     a'], ['aaa', 'aab']]) {
    const senders = new Senders();
    assert.deepEqual([playlist(played), playlist(other, 'video1'), playlist(other)].map((text) => senders.admit(text)), [true, false, true]);
  }
});
