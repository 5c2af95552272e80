/** What an edge asks a new viewer to buffer. */
const FIRST_DELAY_MS = 200;
/** The video's delay is averaged over this many frames. */
const FRAMES = 30;
/** A browser takes no longer target. */
const LONGEST_MS = 4000;

/** Buffers commentaries for as long as the main video. A browser does not keep one stream's audio in step with another's video. */
export class CommentaryDelay {
  /** @type {{jitterBufferTarget: number | null}[]} */
  #receivers = [];
  #delayMs = FIRST_DELAY_MS;
  #counted = { jitterBufferDelay: 0, jitterBufferEmittedCount: 0 };

  /** @param {{jitterBufferTarget: number | null}[]} receivers of the commentaries' audio */
  constructor(receivers) {
    for (const receiver of receivers) this.add(receiver);
  }

  /** @param {{jitterBufferTarget: number | null}} receiver of another */
  add(receiver) {
    this.#receivers.push(receiver);
    this.#set(this.#delayMs);
  }

  /**
   * @param {any[]} stats the latest entries of getStats()
   * @param {string} trackId of the main video
   */
  follow(stats, trackId) {
    const video = stats.find((entry) => entry.type === 'inbound-rtp' && entry.trackIdentifier === trackId);
    const frames = video?.jitterBufferEmittedCount - this.#counted.jitterBufferEmittedCount;
    if (!(frames >= FRAMES)) return;
    this.#set((1000 * (video.jitterBufferDelay - this.#counted.jitterBufferDelay)) / frames);
    this.#counted = video;
  }

  /** @param {number} ms */
  #set(ms) {
    this.#delayMs = ms;
    for (const receiver of this.#receivers) receiver.jitterBufferTarget = Math.min(Math.max(Math.round(ms), 0), LONGEST_MS);
  }
}
