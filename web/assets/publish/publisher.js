import { Backoff } from '../common/backoff.js';
import { Connection } from '../common/connection.js';
import { Doors } from '../common/doors.js';
import { Refusal } from '../common/refusal.js';
import { pickCodecs } from '../common/sdp.js';
import { sleep } from '../common/sleep.js';
import { encodings } from './layers.js';

const TICK_MS = 100;
// An origin sends a receiver report every 100 ms: this is six of them missed.
const SILENCE_MS = 600;

/**
 * @typedef {object} PublisherOptions
 * @property {string} server base URL of any node
 * @property {string} broadcast
 * @property {string} stream
 * @property {string} [token]
 * @property {MediaStream} media one video track and at most one audio track
 * @property {string} codec "H264" or "VP8"
 * @property {boolean} simulcast
 */

/** Publishes over WHIP, and publishes again whenever its origin goes silent or hangs up. */
export class Publisher {
  /** @type {Connection | undefined} */
  connection;
  /** The last refusal, until a session is granted. @type {Refusal | undefined} */
  refusal;
  #options;
  #doors;
  #backoff = new Backoff();
  #closed = false;

  /** @param {PublisherOptions} options */
  constructor(options) {
    this.#options = options;
    this.#doors = new Doors(options.server, options.token);
    this.#run();
  }

  /** @returns {'connecting' | 'live' | 'reconnecting' | 'failed'} */
  get state() {
    if (this.refusal && !this.refusal.passing) return 'failed';
    if (this.connection?.alive) return 'live';
    return this.refusal || this.connection?.lost ? 'reconnecting' : 'connecting';
  }

  /** The name of the origin that holds the publication. */
  get origin() {
    return this.connection?.reply?.headers.get('Spillway-Origin') ?? '';
  }

  /** Ends the publication. The media's tracks stay with their owner. */
  close() {
    this.#closed = true;
    this.connection?.close();
  }

  async #run() {
    while (!this.#closed && this.state !== 'failed') {
      const now = performance.now();
      await this.connection?.sample(now);
      if (this.state === 'live') this.#backoff.reset();
      else if ((this.connection?.lost ?? true) && this.#backoff.ready(now)) await this.#publish();
      await sleep(TICK_MS);
    }
    this.connection?.close();
  }

  async #publish() {
    const { broadcast, stream } = this.#options;
    const previous = this.connection;
    if (previous) this.#doors.preferOthers();
    previous?.close();
    const connection = new Connection(this.#doors, SILENCE_MS);
    try {
      this.#addTracks(connection.peer);
      await connection.request(`/whip/${encodeURIComponent(broadcast)}/${encodeURIComponent(stream)}`);
      await connection.start(previous);
      this.connection = connection;
      this.refusal = undefined;
    } catch (error) {
      connection.close();
      this.refusal = Refusal.from(error, 'browser');
    }
    this.#backoff.failed(performance.now(), this.refusal?.retryAfterMs);
  }

  /** @param {RTCPeerConnection} peer */
  #addTracks(peer) {
    const { media, codec, simulcast } = this.#options;
    const [video] = media.getVideoTracks();
    const sendEncodings = encodings(video.getSettings(), simulcast);
    const transceiver = peer.addTransceiver(video, { direction: 'sendonly', streams: [media], sendEncodings });
    transceiver.setCodecPreferences(pickCodecs(RTCRtpSender.getCapabilities('video'), [codec, 'rtx']));
    for (const audio of media.getAudioTracks()) peer.addTransceiver(audio, { direction: 'sendonly', streams: [media] });
  }
}
