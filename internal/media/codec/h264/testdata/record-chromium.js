// Makes the recordings of Chromium's encoder with temporal layers. Run it with node, from the root of a checkout.
// Its arguments are the folder to write to, the number of frames and their width.
// A fourth, VP8, makes IVF files of that codec.
import { writeFileSync } from 'node:fs';
import { chromium } from 'playwright-core';

const [folder = import.meta.dirname, frames = '40', width = '160', codec = 'H264'] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath: '/usr/bin/chromium', args: ['--allow-loopback-in-peer-connection', '--disable-features=WebRtcHideLocalIpsWithMdns'] });
for (const mode of ['L1T2', 'L1T3']) {
  const page = await browser.newPage();
  const coded = await page.evaluate(record, { mode, codec, frames: Number(frames), width: Number(width) });
  if (codec === 'H264') writeFileSync(`${folder}/chromium-${mode}.h264`, Buffer.from(coded.flat()));
  else writeFileSync(`${folder}/chromium-${mode}.ivf`, ivf(coded));
}
await browser.close();

/** @param {number[][]} coded */
function ivf(coded) {
  const words = (/** @type {number[]} */ ...values) => Buffer.from(new Uint32Array(values).buffer);
  const frames = coded.flatMap((frame, number) => [words(frame.length, number, 0), Buffer.from(frame)]);
  return Buffer.concat([Buffer.from('DKIF\0\0\x20\0VP80'), words(0, 30, 1, coded.length, 0), ...frames]);
}

/** @param {{mode: string, codec: string, frames: number, width: number}} settings */
async function record({ mode, codec, frames, width }) {
  const canvas = Object.assign(document.createElement('canvas'), { width, height: (width * 9) / 16 });
  const context = canvas.getContext('2d');
  let count = 0;
  setInterval(() => {
    context.fillStyle = `hsl(${count++ * 7} 80% 50%)`;
    context.fillRect((count * 13) % width, (count * 29) % canvas.height, width / 5, width / 7);
  }, 33);
  const [sender, receiver] = [new RTCPeerConnection({ encodedInsertableStreams: true }), new RTCPeerConnection()];
  const line = sender.addTransceiver(canvas.captureStream().getTracks()[0], { direction: 'sendonly', sendEncodings: [{ scalabilityMode: mode }] });
  line.setCodecPreferences(RTCRtpReceiver.getCapabilities('video').codecs.filter(({ mimeType }) => mimeType === `video/${codec}`));
  const reader = line.sender.createEncodedStreams().readable.getReader();
  sender.onicecandidate = ({ candidate }) => receiver.addIceCandidate(candidate);
  receiver.onicecandidate = ({ candidate }) => sender.addIceCandidate(candidate);
  await sender.setLocalDescription();
  await receiver.setRemoteDescription(sender.localDescription);
  await receiver.setLocalDescription();
  await sender.setRemoteDescription(receiver.localDescription);
  const coded = [];
  while (coded.length < frames) coded.push([...new Uint8Array((await reader.read()).value.data)]);
  sender.close();
  return coded;
}
