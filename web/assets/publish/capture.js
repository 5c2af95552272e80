/**
 * @typedef {object} Choice
 * @property {string} source "camera", "screen" or "microphone"
 * @property {string} camera a device's id, or empty for the default
 * @property {string} microphone likewise
 * @property {number} lines the picture's height
 * @property {boolean} sound
 */

/**
 * Opens what the caster has chosen. A screen brings its own sound.
 * @param {Choice} choice
 */
export function capture({ source, camera, microphone, lines, sound }) {
  if (!navigator.mediaDevices) throw new Error('browsers allow it only over HTTPS or on localhost');
  const video = { width: (lines * 16) / 9, height: lines, frameRate: 30 };
  if (source === 'screen') return navigator.mediaDevices.getDisplayMedia({ video, audio: sound });
  if (source === 'microphone') return navigator.mediaDevices.getUserMedia({ audio: device(microphone) });
  return navigator.mediaDevices.getUserMedia({ video: { ...video, ...device(camera) }, audio: sound && device(microphone) });
}

/** @param {string} id */
function device(id) {
  return id ? { deviceId: { exact: id } } : {};
}

/**
 * Fills a menu with the devices of a kind, keeping its choice. Browsers name them only once one has been opened.
 * @param {HTMLSelectElement} menu
 * @param {MediaDeviceKind} kind
 */
export async function listDevices(menu, kind) {
  const devices = (await navigator.mediaDevices?.enumerateDevices()) ?? [];
  const named = devices.filter((entry) => entry.kind === kind && entry.label && entry.deviceId !== 'default');
  const chosen = menu.value;
  menu.replaceChildren(new Option('Default', ''), ...named.map(({ label, deviceId }) => new Option(label, deviceId, false, deviceId === chosen)));
  if (chosen && named.length === 0) menu.add(new Option('As before', chosen, false, true));
}

/** Measures how loud a stream is. */
export class Loudness {
  #context = new AudioContext();
  #analyser = new AnalyserNode(this.#context, { fftSize: 8192 });

  /** @param {MediaStream} media with an audio track */
  constructor(media) {
    this.#context.createMediaStreamSource(media).connect(this.#analyser);
  }

  /** The latest peak, from 0 to 1. */
  get peak() {
    const samples = new Float32Array(this.#analyser.fftSize);
    this.#analyser.getFloatTimeDomainData(samples);
    return samples.reduce((peak, sample) => Math.max(peak, Math.abs(sample)), 0);
  }

  close() {
    this.#context.close();
  }
}
