// Times a broadcast from camera to screen. The camera films this machine's clock as a barcode, and beeps once a second.
import { drawNumber, readNumber } from './barcode.js';

const FRAME_MS = 1000 / 30;
const BEEP_MS = 100;
const LISTEN_MS = 4;

/** The clock as the barcode holds it. */
const clock = () => Date.now() % 2 ** 31;

/** When each beep began, at the microphone or the loudspeaker. @type {number[]} */
const beeps = [];
/** When each picture was shown, and how old it was. @type {{at: number, age: number}[]} */
const pictures = [];
/** @type {() => Promise<any[]>} */
let readStats = async () => [];

/**
 * Publishes the clock as the stream "game".
 * @param {string} server
 * @param {string} token
 */
export async function filmClock(server, token) {
  const { Publisher } = await import(`${server}/assets/publish/publisher.js`);
  const { Doors } = await import(`${server}/assets/common/doors.js`);
  const canvas = Object.assign(document.createElement('canvas'), { width: 640, height: 360 });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
  setInterval(() => {
    for (let i = 0; i < 40; i++) { // gives the encoder about 1 Mbit/s of work
      context.fillStyle = `hsl(${Math.random() * 360} 60% 50%)`;
      context.fillRect(Math.random() * 640, Math.random() * 260, 20, 20);
    }
    drawNumber(context, clock());
  }, FRAME_MS);

  const audio = new AudioContext();
  const [tone, volume, microphone] = [audio.createOscillator(), new GainNode(audio, { gain: 0.02 }), audio.createMediaStreamDestination()];
  tone.connect(volume).connect(microphone);
  tone.start();
  setInterval(() => volume.gain.setValueAtTime(0.8, audio.currentTime).setValueAtTime(0.02, audio.currentTime + BEEP_MS / 1000), 1000);
  listen(microphone.stream);

  const media = new MediaStream([...canvas.captureStream().getTracks(), ...microphone.stream.getTracks()]);
  new Publisher({ doors: new Doors(server, token), broadcast: 'cup', stream: 'game', media, codec: 'VP8', simulcast: false });
}

/**
 * Watches the clock as a plain WHEP page does, with an offer that is the browser's own.
 * @param {string} url
 * @param {string} token
 * @param {string[]} kinds of track
 */
export async function watchClockPlainly(url, token, kinds) {
  const peer = new RTCPeerConnection({ bundlePolicy: 'max-bundle' });
  const media = new MediaStream(kinds.map((kind) => peer.addTransceiver(kind, { direction: 'recvonly' }).receiver.track));
  await peer.setLocalDescription();
  const reply = await fetch(url, { method: 'POST', body: peer.localDescription?.sdp, headers: { 'Content-Type': 'application/sdp', Authorization: `Bearer ${token}` } });
  await peer.setRemoteDescription({ type: 'answer', sdp: await reply.text() });
  look(document.body.appendChild(Object.assign(document.createElement('video'), { autoplay: true, srcObject: media })));
  listen(media);
  readStats = async () => [...(await peer.getStats()).values()];
}

/**
 * Watches the clock in Spillway's player.
 * @param {{server: string, token: string, playoutDelay?: number}} options
 */
export async function watchClockInPlayer(options) {
  const { Player } = await import(`${options.server}/assets/player/index.js`);
  const { viewer } = new Player(document.body, { broadcast: 'cup', streams: ['game'], ...options });
  while (viewer.state !== 'playing') await new Promise((changed) => viewer.addEventListener('change', changed, { once: true }));
  /** @type {RTCPeerConnection} */
  const peer = viewer.session.connection.peer;
  viewer.sound.muted = false;
  look(viewer.pictures[0].video);
  listen(new MediaStream(peer.getReceivers().map(({ track }) => track)));
  readStats = async () => [...(await peer.getStats()).values()];
}

/** Returns what has been seen and heard since the last call, and the browser's counters. */
export async function lap() {
  const inbound = (await readStats()).filter(({ type }) => type === 'inbound-rtp');
  const [audio, video] = ['audio', 'video'].map((wanted) => inbound.find(({ kind }) => kind === wanted) ?? {});
  return { pictures: pictures.splice(0), beeps: beeps.splice(0), audio, video };
}

/** @param {HTMLVideoElement} video */
function look(video) {
  const [width, height] = [160, 90];
  const eye = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(width, height).getContext('2d', { willReadFrequently: true }));
  video.requestVideoFrameCallback(function read(_, { expectedDisplayTime }) {
    video.requestVideoFrameCallback(read);
    const at = clock() + Math.max(expectedDisplayTime - performance.now(), 0);
    eye.drawImage(video, 0, 0, width, height);
    const { data } = eye.getImageData(0, 0, width, height);
    const filmed = readNumber(width, height, (x, y) => data[(y * width + x) * 4 + 1]);
    if (filmed !== null) pictures.push({ at, age: at - filmed });
  });
}

/** @param {MediaStream} media */
function listen(media) {
  const audio = new AudioContext();
  const [ear, samples] = [new AnalyserNode(audio, { fftSize: 512 }), new Float32Array(512)];
  audio.createMediaStreamSource(media).connect(ear);
  let loudAt = 0;
  setInterval(() => {
    ear.getFloatTimeDomainData(samples);
    if (Math.max(...samples) < 0.3) return;
    if (clock() - loudAt > 3 * BEEP_MS) beeps.push(clock());
    loudAt = clock();
  }, LISTEN_MS);
}
