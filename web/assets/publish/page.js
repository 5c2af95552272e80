import { readAddress } from '../common/address.js';
import { lackOfWebRTC } from '../common/connection.js';
import { byId, html, setAttributes, setText, table } from '../common/dom.js';
import { Doors } from '../common/doors.js';
import { Meter } from '../common/meter.js';
import { pickCodecs } from '../common/sdp.js';
import { bitrate, count, size } from '../common/units.js';
import { Loudness, capture, listDevices } from './capture.js';
import { FrameWatch } from './frames.js';
import { Publisher } from './publisher.js';
import { Settings } from './settings.js';
import { describe, describePriority } from './words.js';

const REFRESH_MS = 500;
const LEVEL_MS = 100;
const CODECS = { H264: 'H.264', VP8: 'VP8', AV1: 'AV1' };
const SOUND_ENDED = 'No sound is being sent: its source has gone. Plug it in, stop, and go live again.';
const HEADINGS = ['Layer', 'Picture', 'fps', 'Rate', 'Keyframe requests', 'Limited by'];

const { server, names: [broadcast, stream] } = readAddress(location.href);
const form = byId('form', HTMLFormElement);
const settings = byId('settings', HTMLFieldSetElement);
const source = byId('source', HTMLSelectElement);
const camera = byId('camera', HTMLSelectElement);
const microphone = byId('microphone', HTMLSelectElement);
const height = byId('height', HTMLSelectElement);
const codec = byId('codec', HTMLSelectElement);
const simulcast = byId('simulcast', HTMLInputElement);
const sound = byId('sound', HTMLInputElement);
const token = byId('token', HTMLInputElement);
const priority = byId('priority', HTMLInputElement);
const previewButton = byId('show', HTMLButtonElement);
const level = byId('level', HTMLMeterElement);
const warnings = byId('warnings', HTMLElement);
const button = byId('go', HTMLButtonElement);
const preview = byId('preview', HTMLVideoElement);
const status = byId('status', HTMLElement);
const layers = byId('layers', HTMLElement);
const meter = new Meter();
const noWebRTC = lackOfWebRTC();
const frameWatch = new FrameWatch();
const doors = new Doors(server, undefined, { sender: true });
const saved = new Settings(location.pathname, [source, camera, microphone, height, codec, simulcast, sound, priority]);

/** What is being previewed or sent. @type {{media: MediaStream, loudness?: Loudness} | undefined} */
let opened;
/** @type {Publisher | undefined} */
let publisher;
let opening = false;
/** The link's priority when the field last took it. @type {string | undefined} */
let linkPriority;

/** Opens the chosen devices in place of any others, and returns their stream. */
async function open() {
  release();
  opening = true;
  showControls();
  try {
    const media = await capture({ source: source.value, camera: camera.value, microphone: microphone.value, lines: Number(height.value), sound: sound.checked });
    (media.getVideoTracks()[0] ?? media.getAudioTracks()[0]).onended = () => stop('The source has ended.');
    opened = { media, loudness: media.getAudioTracks().length > 0 ? new Loudness(media) : undefined };
    showStatus('Not live');
    showDevices();
  } catch (error) {
    showStatus(`Cannot open the ${source.value}: ${error instanceof Error ? error.message || error.name : error}`, 'bad');
  }
  opening = false;
  showControls();
  return opened?.media;
}

function release() {
  for (const track of opened?.media.getTracks() ?? []) track.stop();
  opened?.loudness?.close();
  opened = undefined;
}

async function start() {
  if (noWebRTC) return showStatus(noWebRTC.message, 'bad');
  const address = readAddress(location.href);
  if (address.mistypedPriority && !priority.value) { // without one it would replace the sender on air
    return showStatus(`Refused: "${address.mistypedPriority}" in the link seems to be a mistyped priority. Mend the link, or give one here.`, 'bad');
  }
  const media = opened?.media ?? (await open());
  if (!media) return;
  const [origin, trail, apart] = [address.setting('origin'), address.setting('trail'), address.flag('apart')];
  doors.token = token.value;
  publisher = new Publisher({
    doors, broadcast, stream, media, origin, trail, apart, priority: priority.value, codec: codec.value, simulcast: simulcast.checked,
  });
  showControls();
  refresh();
}

/** @param {string} [problem] */
function stop(problem) {
  publisher?.close();
  publisher = undefined;
  release();
  layers.replaceChildren();
  setText(warnings, '');
  takeLinkPriority();
  showControls();
  showStatus(problem ?? 'Not live', problem && 'bad');
}

function showControls() {
  if (preview.srcObject !== (opened?.media ?? null)) preview.srcObject = opened?.media ?? null;
  settings.disabled = opening || publisher !== undefined;
  camera.disabled = source.value !== 'camera';
  sound.disabled = height.disabled = codec.disabled = simulcast.disabled = source.value === 'microphone';
  microphone.disabled = source.value === 'screen' || (source.value === 'camera' && !sound.checked);
  previewButton.disabled = opened !== undefined;
  level.hidden = !opened?.loudness;
  setText(button, publisher ? 'Stop' : 'Go live');
  setAttributes(button, { class: publisher ? 'danger' : 'primary', disabled: opening });
}

function showDevices() {
  listDevices(camera, 'videoinput');
  listDevices(microphone, 'audioinput');
}

/** Takes the link's settings. A corrected link differs only in its fragment, and so loads no new page. */
function readLink() {
  const { setting } = readAddress(location.href);
  token.value = setting('token') ?? token.value;
  takeLinkPriority();
  if (publisher) publisher.token = token.value;
  else showStatus('Not live');
}

/** Puts the link's priority in the field if it is new. While the page sends, the field shows the one that is in force. */
function takeLinkPriority() {
  if (publisher) return;
  const linked = readAddress(location.href).setting('priority');
  if (linked !== linkPriority) priority.value = linked ?? priority.value;
  linkPriority = linked;
  noteSettings();
}

function noteSettings() {
  saved.save(linkPriority);
  setText(byId('priority-effect', HTMLElement), describePriority(priority.value));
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
  const connection = publisher?.connection;
  // A screen gives no frames while nothing on it changes.
  const frozen = frameWatch.frozen(performance.now(), connection?.alive && source.value === 'camera' ? connection.stats : []);
  if (!publisher) return;
  const [text, tone] = describe(publisher, frozen);
  if (publisher.state === 'failed') return stop(text);
  showStatus(text, tone);
  const soundEnded = opened?.media.getAudioTracks().some((track) => track.readyState === 'ended');
  const linked = readAddress(location.href).setting('priority');
  const pending = linked && linked !== linkPriority && linked !== priority.value && `The link's priority, ${linked}, counts once you stop and go live again.`;
  const refused = publisher.tokenRefusal && `The new token was refused, so the earlier one is still in use: ${publisher.tokenRefusal.message}`;
  setText(warnings, [soundEnded && SOUND_ENDED, pending, refused, ...(publisher.status.warnings ?? [])].filter(Boolean).join('\n'));
  const sent = connection?.stats.filter((entry) => entry.type === 'outbound-rtp' && entry.kind === 'video') ?? [];
  if (sent.length > 0) layers.replaceChildren(table(HEADINGS, sent.map(layerRow).sort(([a], [b]) => b.localeCompare(a))));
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
for (const [value, label] of Object.entries(CODECS)) {
  if (!noWebRTC && pickCodecs(RTCRtpSender.getCapabilities('video'), [value]).length > 0) codec.append(html('option', { value }, label));
}
linkPriority = saved.restore();
readLink();
showControls();
showDevices();
form.onsubmit = (event) => {
  event.preventDefault();
  if (publisher) stop();
  else if (!opening) start();
};
// The second click of a double click would find that the button has become its opposite.
button.onclick = (event) => {
  if (event.detail > 1) event.preventDefault();
};
previewButton.onclick = open;
form.oninput = noteSettings;
for (const control of [source, camera, microphone, height, sound]) control.onchange = () => (opened ? open() : showControls());
navigator.mediaDevices?.addEventListener('devicechange', showDevices);
addEventListener('hashchange', readLink);
addEventListener('pagehide', () => stop());
setInterval(refresh, REFRESH_MS);
setInterval(() => (level.value = opened?.loudness?.peak ?? 0), LEVEL_MS);
