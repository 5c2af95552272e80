// Makes the recordings of Chromium's encoder with temporal layers. Run it with node, from the root of a checkout.
// Its arguments are the folder to write to, the number of frames and their width.
import { writeFileSync } from 'node:fs';
import { chromium } from 'playwright-core';

const [folder = import.meta.dirname, frames = '40', width = '160'] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath: '/usr/bin/chromium', args: ['--allow-loopback-in-peer-connection', '--disable-features=WebRtcHideLocalIpsWithMdns'] });
for (const mode of ['L1T2', 'L1T3']) {
  const page = await browser.newPage();
  const bytes = await page.evaluate(record, { mode, frames: Number(frames), width: Number(width) });
  writeFileSync(`${folder}/chromium-${mode}.h264`, Buffer.from(bytes));
}
await browser.close();

/** @param {{mode: string, frames: number, width: number}} settings */
async function record({ mode, frames, width }) {
  const canvas = Object.assign(document.createElement('canvas'), { width, height: (width * 9) / 16 });
  const context = canvas.getContext('2d');
  let count = 0;
  setInterval(() => {
    context.fillStyle = `hsl(${count++ * 7} 80% 50%)`;
    context.fillRect((count * 13) % width, (count * 29) % canvas.height, width / 5, width / 7);
  }, 33);
  const [sender, receiver] = [new RTCPeerConnection({ encodedInsertableStreams: true }), new RTCPeerConnection()];
  const line = sender.addTransceiver(canvas.captureStream().getTracks()[0], { direction: 'sendonly', sendEncodings: [{ scalabilityMode: mode }] });
  line.setCodecPreferences(RTCRtpReceiver.getCapabilities('video').codecs.filter((codec) => codec.mimeType === 'video/H264'));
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
  return coded.flat();
}
