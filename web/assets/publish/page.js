import { readAddress } from '../common/address.js';
import { byId, html, setAttributes, setText, table } from '../common/dom.js';
import { Meter } from '../common/meter.js';
import { pickCodecs } from '../common/sdp.js';
import { bitrate, count, size } from '../common/units.js';
import { Publisher } from './publisher.js';

const REFRESH_MS = 500;
const CODECS = { H264: 'H.264', VP8: 'VP8' };
const HEADINGS = ['Layer', 'Picture', 'fps', 'Rate', 'Keyframe requests', 'Limited by'];

const { server, names: [broadcast, stream], setting } = readAddress(location.href);
const form = byId('form', HTMLFormElement);
const settings = byId('settings', HTMLFieldSetElement);
const source = byId('source', HTMLSelectElement);
const height = byId('height', HTMLSelectElement);
const codec = byId('codec', HTMLSelectElement);
const simulcast = byId('simulcast', HTMLInputElement);
const sound = byId('sound', HTMLInputElement);
const token = byId('token', HTMLInputElement);
const button = byId('go', HTMLButtonElement);
const preview = byId('preview', HTMLVideoElement);
const status = byId('status', HTMLElement);
const layers = byId('layers', HTMLElement);
const meter = new Meter();

/** @type {{publisher: Publisher, media: MediaStream} | undefined} */
let live;

function capture() {
  if (!navigator.mediaDevices) throw new Error('browsers allow it only over HTTPS or on localhost');
  const lines = Number(height.value);
  const wanted = { video: { width: (lines * 16) / 9, height: lines, frameRate: 30 }, audio: sound.checked };
  return source.value === 'screen' ? navigator.mediaDevices.getDisplayMedia(wanted) : navigator.mediaDevices.getUserMedia(wanted);
}

async function start() {
  button.disabled = true;
  try {
    const media = await capture();
    media.getVideoTracks()[0].onended = () => stop('The source has ended.');
    const options = { server, broadcast, stream, media, token: token.value.trim(), codec: codec.value, simulcast: simulcast.checked };
    live = { publisher: new Publisher(options), media };
    showControls();
    refresh();
  } catch (error) {
    stop(`Cannot open the ${source.value}: ${error instanceof Error ? error.message : error}`);
  }
}

/** @param {string} [problem] */
function stop(problem) {
  live?.publisher.close();
  for (const track of live?.media.getTracks() ?? []) track.stop();
  live = undefined;
  layers.replaceChildren();
  showControls();
  showStatus(problem ?? 'Not live', problem && 'bad');
}

function showControls() {
  preview.srcObject = live?.media ?? null;
  settings.disabled = live !== undefined;
  setText(button, live ? 'Stop' : 'Go live');
  setAttributes(button, { class: live ? 'danger' : 'primary', disabled: false });
}

/**
 * @param {string} text
 * @param {string} [tone]
 */
function showStatus(text, tone) {
  setText(status, text);
  setAttributes(status, { 'data-tone': tone });
}

function refresh() {
  if (!live) return;
  const { state, origin, refusal, connection } = live.publisher;
  if (state === 'failed') return stop(`Refused: ${refusal?.message}`);
  if (state === 'live') showStatus(`Live on ${origin}`, 'good');
  else showStatus(state === 'connecting' ? 'Connecting' : 'Reconnecting', 'warn');
  const sent = connection?.stats.filter((entry) => entry.type === 'outbound-rtp' && entry.kind === 'video') ?? [];
  layers.replaceChildren(table(HEADINGS, sent.map(layerRow).sort(([a], [b]) => b.localeCompare(a))));
}

/** @param {any} entry an outbound-rtp entry of the stats */
function layerRow(entry) {
  const layer = entry.rid ?? '0';
  return [
    layer,
    size(entry.frameWidth, entry.frameHeight),
    count(entry.framesPerSecond),
    bitrate(meter.rate(layer, entry.timestamp, entry.bytesSent)),
    count(entry.pliCount + entry.firCount),
    entry.qualityLimitationReason ?? '',
  ];
}

document.title = `Publish ${broadcast}/${stream} · Spillway`;
setText(byId('name', HTMLElement), `${broadcast} / ${stream}`);
token.value = setting('token') ?? '';
for (const [value, label] of Object.entries(CODECS)) {
  if (pickCodecs(RTCRtpSender.getCapabilities('video'), [value]).length > 0) codec.append(html('option', { value }, label));
}
form.onsubmit = (event) => {
  event.preventDefault();
  if (live) stop();
  else start();
};
addEventListener('pagehide', () => stop());
setInterval(refresh, REFRESH_MS);
