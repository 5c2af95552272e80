import { Refusal } from '../common/refusal.js';
import { pickCodecs } from '../common/sdp.js';
import { later, outlivesDrain } from './cursor.js';
import { Mistiming } from './mistiming.js';
import { SEIQueue } from './sei-queue.js';
import { tapSEI } from './sei.js';

// An encoder that hears nothing still sends a packet every 400 ms.
const PAUSE_MS = 1000;

/** One stream's picture and sound in one session. */
export class Line {
  /** The last frame that the decoder delivered. @type {number | undefined} */
  cursor;
  /** The first value of `cursor`. @type {number | undefined} */
  first;
  /** The name of the publication that the last frame belongs to. @type {number | undefined} */
  publication;
  /** The same for the audio. @type {number | undefined} */
  soundPublication;
  /** Whether it began in a publication that cannot be ordered after what was played meanwhile, so that it must not be used. */
  outdated = false;
  /** When `cursor` last moved, in ms. */
  movedAt = -Infinity;
  /** When sound last came out of it, in ms. */
  heardAt = -Infinity;
  /** The last audio frame's timestamp. @type {number | undefined} */
  soundStamp;
  /** Where a draining edge wants the next session to start. @type {number | undefined} */
  handover;
  /** When it last played a new frame that carried such a cursor, and a new picture past the cursor that did not, in ms. */
  markedAt = -Infinity;
  resumedAt = -Infinity;
  /** The timestamps of the last picture that the receiver has told of, and of the last frames that carried a cursor. @type {Record<string, number | undefined>} */
  #told = {};
  /** While it plays, the sound has an element of its own, because it changes over before the picture in a drain. @type {HTMLAudioElement | undefined} */
  speaker;
  /** How far its audio would run ahead of the main video, in a browser whose receivers cannot be told to wait. */
  leadMs = 0;
  /** Whether the edge said that the stream had no sender. */
  notLive = false;
  /** Whether it said that the stream is live, but can start only at its next keyframe. */
  keyless = false;
  /** Whether it said that the browser lacks the stream's codec. */
  undecodable = false;
  mistiming = new Mistiming();
  closed = false;
  video;
  audio;
  #sei = new SEIQueue();
  /** @type {MessagePort | undefined} */
  #seiPort;

  /**
   * @param {RTCPeerConnection} peer
   * @param {string} name
   * @param {number | undefined} after the cursor that the session was asked to start after
   * @param {number} askedAt the edge was told of all that was played up to this time, in ms
   */
  constructor(peer, name, after, askedAt = performance.now()) {
    this.askedAt = askedAt;
    this.name = name;
    this.after = after;
    this.video = addReceiver(peer, 'video', ['H264', 'VP8', 'AV1', 'H265', 'rtx']);
    this.audio = addReceiver(peer, 'audio', ['opus', 'red']);
    this.audio.track.enabled = false; // until it is known to follow what has been heard
  }

  /** Reads the receiver. Unlike frame callbacks, this goes on working in a hidden tab. */
  poll() {
    const played = this.video.getSynchronizationSources()[0]?.rtpTimestamp;
    this.reach(played);
    const stamp = this.audio.getSynchronizationSources()[0]?.rtpTimestamp;
    const [video, audio] = [readMarks(this.video), readMarks(this.audio)];
    this.publication = video.publication ?? this.publication;
    this.soundPublication = audio.publication ?? this.soundPublication;
    // The sound repeats the picture's cursor, for when that stands still. A picture that has not begun has none.
    const mark = video.cursors[0] ?? audio.cursors[0];
    const isNew = (/** @type {string} */ key, /** @type {number | undefined} */ timestamp) => timestamp !== undefined && this.#told[key] !== (this.#told[key] = timestamp);
    if ([isNew('video', video.markedAt), isNew('audio', audio.markedAt)].includes(true)) this.markedAt = performance.now();
    // This goes by the receiver alone, whose marks may trail the screen.
    else if (isNew('played', played) && outlivesDrain({ cursor: played, handover: mark }, video.markedAt)) this.resumedAt = performance.now();
    if (this.cursor !== undefined) this.handover ??= mark;
    if (outlivesDrain(this, video.markedAt)) this.handover = undefined;
    if (stamp !== undefined && stamp !== this.soundStamp) this.heardAt = performance.now();
    this.soundStamp = stamp ?? this.soundStamp;
  }

  /**
   * Notes a frame that has been delivered.
   * @param {number | undefined} timestamp
   */
  reach(timestamp) {
    const cursor = later(this.cursor, timestamp);
    if (cursor !== this.cursor) this.movedAt = performance.now();
    this.cursor = cursor;
    this.first ??= cursor;
  }

  /** Begins to collect the SEI of its frames. Call it before the offer is made. */
  collectSEI() {
    this.#seiPort = tapSEI(this.video, (frame) => this.#sei.add(frame));
  }

  /**
   * Returns, once, the SEI of the frames up to a cursor.
   * @param {number} [cursor]
   */
  takeSEI(cursor = this.cursor) {
    return cursor === undefined ? [] : this.#sei.take(cursor);
  }

  /** Why it brings no picture, if its edge has said that it cannot. */
  get refusal() {
    return this.undecodable && this.cursor === undefined ? new Refusal('unsupported-codec', `the browser lacks the codec of ${this.name}`) : undefined;
  }

  /** Whether any sound has come out of this line. */
  get sounding() {
    return this.audio.getSynchronizationSources().length > 0;
  }

  /**
   * Whether it is what the viewer hears of its stream.
   * @param {number} now ms
   */
  audible(now) {
    return this.speaker !== undefined && now - this.heardAt < PAUSE_MS;
  }

  silence() {
    if (!this.speaker) return;
    this.speaker.srcObject = null;
    this.speaker.remove();
    this.speaker = undefined;
  }

  /** Drops what it brings while its stream is not watched. */
  idle() {
    this.#sei.clear();
    this.silence();
  }

  close() {
    this.closed = true;
    this.#seiPort?.close();
    this.silence();
  }
}

/**
 * Reads the latest CSRCs that a receiver has played. An odd one names the publication, and an even one is a cursor.
 * @param {RTCRtpReceiver} receiver
 */
function readMarks(receiver) {
  const marks = receiver.getContributingSources().sort((a, b) => (b.rtpTimestamp - a.rtpTimestamp) | 0);
  const cursors = marks.filter(({ source }) => source % 2 === 0);
  return { publication: marks.find(({ source }) => source % 2 === 1)?.source, cursors: cursors.map(({ source }) => source), markedAt: cursors[0]?.rtpTimestamp };
}

/**
 * Offering only the codecs that Spillway carries makes the offer much smaller.
 * @param {RTCPeerConnection} peer
 * @param {'audio' | 'video'} kind
 * @param {string[]} codecs
 */
function addReceiver(peer, kind, codecs) {
  const transceiver = peer.addTransceiver(kind, { direction: 'recvonly' });
  transceiver.setCodecPreferences?.(pickCodecs(RTCRtpReceiver.getCapabilities(kind), codecs));
  return transceiver.receiver;
}
