/** What an edge asks a new viewer to buffer. */
const FIRST_DELAY_MS = 200;
/** The video's delay is averaged over this many frames. */
const FRAMES = 30;
/** A browser takes no longer target. */
const LONGEST_MS = 4000;

/** @typedef {{jitterBufferTarget?: number | null, track?: {id: string}}} Receiver */

/** Buffers commentaries for as long as the main video. A browser does not keep one stream's audio in step with another's video. */
export class CommentaryDelay {
  /** @type {Receiver[]} */
  #receivers = [];
  /** How long each receiver buffers by itself. @type {Map<Receiver, number>} */
  #ownMs = new Map();
  #delayMs = FIRST_DELAY_MS;
  #counted = { jitterBufferDelay: 0, jitterBufferEmittedCount: 0 };

  /** @param {Receiver[]} receivers of the commentaries' audio */
  constructor(receivers) {
    for (const receiver of receivers) this.add(receiver);
  }

  /** @param {Receiver} receiver of another */
  add(receiver) {
    this.#receivers.push(receiver);
    this.#set(this.#delayMs);
  }

  /**
   * @param {any[]} stats the latest entries of getStats()
   * @param {string} trackId of the main video
   */
  follow(stats, trackId) {
    const entryOf = (/** @type {string | undefined} */ id) => stats.find((entry) => entry.type === 'inbound-rtp' && entry.trackIdentifier === id);
    const video = entryOf(trackId);
    const frames = video?.jitterBufferEmittedCount - this.#counted.jitterBufferEmittedCount;
    if (!(frames >= FRAMES)) return;
    this.#set((1000 * (video.jitterBufferDelay - this.#counted.jitterBufferDelay)) / frames);
    this.#counted = video;
    for (const receiver of this.#receivers) {
      const audio = entryOf(receiver.track?.id);
      if (audio?.jitterBufferEmittedCount > 0) this.#ownMs.set(receiver, (1000 * audio.jitterBufferDelay) / audio.jitterBufferEmittedCount);
    }
  }

  /**
   * Returns how much delay a commentary still lacks, in ms. Safari's receivers take no target before version 27.
   * @param {Receiver} receiver
   */
  lead(receiver) {
    if ('jitterBufferTarget' in receiver || !this.#receivers.includes(receiver)) return 0;
    return Math.max(this.#delayMs - (this.#ownMs.get(receiver) ?? 0), 0);
  }

  /** @param {number} ms */
  #set(ms) {
    this.#delayMs = Math.min(Math.max(Math.round(ms), 0), LONGEST_MS);
    for (const receiver of this.#receivers) if ('jitterBufferTarget' in receiver) receiver.jitterBufferTarget = this.#delayMs;
  }
}
