import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { Cluster } from './support/cluster.js';
import { Program, built, installed } from './support/programs.js';
import { sleep, until } from './support/wait.js';
import { inbound, plays, sounds, trackConnections } from './support/watch-page.js';

/** @import { Page } from 'playwright-core' */

const LISTEN_MS = 5000;
const MAX_CONCEALED = 0.005;

const FFMPEG = '-re -f lavfi -i testsrc2=s=320x180:r=30 -re -f lavfi -i sine=r=48000 -map 0 -map 1 -map 1 -c:v libx264 -threads 1 -preset veryfast -tune zerolatency -pix_fmt yuv420p -g 30 -c:a aac -f flv';
const GSTREAMER = [
  'videotestsrc is-live=true pattern=ball ! video/x-raw,width=320,height=180,framerate=30/1 ! openh264enc gop-size=30 ! h264parse ! queue ! mux.',
  ...Array(2).fill('audiotestsrc is-live=true ! audio/x-raw,rate=48000,channels=2 ! avenc_aac ! aacparse ! queue ! mux.'),
  'mpegtsmux name=mux alignment=7 ! srtsink sync=false',
].join(' ');

/**
 * Listens for a while, and returns the larger share of its two audio tracks that the browser had to make up.
 * @param {Page} page
 */
async function concealed(page) {
  const before = await inbound(page, 'audio');
  await sleep(LISTEN_MS);
  const after = await inbound(page, 'audio');
  assert.equal(before.length, 2);
  return Math.max(...before.map((first) => {
    const last = after.find(({ id }) => id === first.id);
    return (Number(last?.concealedSamples) - Number(first.concealedSamples)) / (Number(last?.totalSamplesReceived) - Number(first.totalSamplesReceived));
  }));
}

test('RTMP from ffmpeg and SRT from GStreamer play with two languages of clean audio and timed data, while each origin is killed in turn', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const gateway = new Program(t, built('spillway'), ['ingest', cluster.door, '--rtmp=127.0.0.1:0', '--srt=127.0.0.1:0']);
  const key = `?token=${cluster.publishToken}&languages=en,es`;
  new Program(t, installed('ffmpeg'), [...FFMPEG.split(' '), `${await gateway.prints(/rtmp:[/\d.:]+/)}/cup/rtmp${key}`]);
  new Program(t, installed('gst-launch-1.0'), [...GSTREAMER.split(' '), `uri=${await gateway.prints(/srt:[/\d.:]+/)}`, `streamid=cup/srt${key}`]);
  const streams = ['rtmp', 'srt'];
  await cluster.live(...streams, 'rtmp.es', 'srt.es');
  const pages = await Promise.all(streams.map(async (stream) => {
    const page = await openPage(t, 'about:blank');
    await trackConnections(page);
    await page.goto(`${cluster.door}/watch/cup?streams=${stream},${stream}.es&messages#token=${cluster.token}`);
    await page.evaluate('window.messages = []; player.viewer.addEventListener("message", ({ detail }) => messages.push(detail.text))');
    return page;
  }));
  const allPlay = (/** @type {string} */ when) => Promise.all(pages.map(async (page, index) => {
    await plays(page, streams[index], 180);
    await sounds(page);
    await cluster.post(streams[index], when);
    const share = await concealed(page);
    t.diagnostic(`${streams[index]}, ${when}: ${(100 * share).toFixed(2)}% of the audio was made up`);
    assert.ok(share < MAX_CONCEALED);
  }));

  const videoTracks = () => Promise.all(pages.map(async (page) => (await inbound(page, 'video')).map((track) => track.trackIdentifier)));

  await allPlay('at first');
  const firstTracks = await videoTracks();
  for (const origin of ['origin-1', 'origin-2']) {
    await until('a standby for each stream and commentary', async () => {
      const { senders } = await (await fetch(`${cluster.node('edge-1').admin}/fleet.json`)).json();
      return senders.filter((/** @type {{state: string}} */ sender) => sender.state === 'standby').length === 2 * streams.length;
    });
    await cluster.inflict(origin, 'killed');
    await sleep(2000); // until what the page had buffered has been played, and the takeover is over
    await cluster.revive(origin, 'killed');
    await allPlay(`after ${origin} was killed`);
  }
  for (const page of pages) assert.deepEqual(await page.evaluate('messages'), ['at first', 'after origin-1 was killed', 'after origin-2 was killed']);
  assert.deepEqual(await videoTracks(), firstTracks, 'the viewers have kept their sessions');
});
