import { html } from '../common/dom.js';
import { changeover, isBefore, later } from './cursor.js';
import { Exposure } from './exposure.js';
import { Starter } from './starter.js';
import { TimedData } from './timed-data.js';
import { Voice } from './voice.js';

/** @import { Line } from './line.js' */

/** @typedef {'starting' | 'not-live' | 'playing' | 'sound' | 'stalled' | 'idle'} PictureState */

// The longest gap that the service promises while a sender sends.
const STALL_MS = 3000;
// When a sender stops, its sound may outlast its picture by this much.
const SOUND_TAIL_MS = 1000;

/**
 * One stream on the screen. Its video element lasts through every change of session. Closing or
 * changing a source blanks that element, so a still copy of the last frame covers it meanwhile.
 */
export class Picture {
  video = html('video', { playsinline: true, autoplay: true });
  #still = html('canvas', { hidden: true });
  #stillIsBlack = false;
  /** Holds the video and its cover. */
  element = html('div', { class: 'spillway-picture' }, this.video, this.#still);
  exposure = new Exposure(this.video);
  starter = new Starter(this.video, this.element);
  /** The line that feeds the video, unless it is held. @type {Line | undefined} */
  line;
  /** The last frame shown. @type {number | undefined} */
  cursor;
  /** The name of that frame's publication. @type {number | undefined} */
  #publication;
  /** The last frame of a newer line that has yet to be shown, or never will be. No later offer asks for it again. @type {number | undefined} */
  #unshown;
  voice = new Voice();
  /** The last frame whose timed data has been shown. @type {number | undefined} */
  #dataCursor;
  /** The later of that and `cursor` when the line began to feed the video. @type {number | undefined} */
  #cursorAtAttach;
  /** The drain's cursor on the line that brought that frame. @type {number | undefined} */
  #handover;
  #movedAt = -Infinity;
  /** When its stream was last live while its video was paused. */
  #restedAt = -Infinity;
  #heardAt = -Infinity;
  #attachedAt = performance.now();
  #notLive = false;
  /** Whether a line has had its time and brought no picture. The next one is then not expected to. */
  #blank = false;
  /** Whether the stream has been seen to end. Its last picture may be the very one for which its sender was revoked. */
  #ended = false;
  /** Hides it meanwhile. @type {Animation | undefined} */
  #hiding;
  /** @type {number | undefined} */
  #frameCallback;
  /** Its state while HLS has the video element. @type {PictureState | undefined} */
  #lent;

  /**
   * @param {string} name
   * @param {TimedData} [timedData] which outlasts it, if its stream may be watched again
   */
  constructor(name, timedData = new TimedData(name)) {
    this.name = name;
    this.timedData = timedData;
    this.video.muted = true; // which lets it start without a click
    this.video.dataset.stream = name;
    // A hidden tab gets no frame callbacks, and cannot flash.
    this.video.addEventListener('loadeddata', () => {
      if (this.line && (document.hidden || !this.video.requestVideoFrameCallback)) this.#still.hidden = true;
    });
  }

  /** Whether the browser will play its video only after a click. Any click on the page will do. */
  get needsClick() {
    return this.starter.needsClick;
  }

  /** The cursor that a new session should start after. */
  get resumePoint() {
    return this.cursor === undefined ? undefined : later(later(this.#handover, this.cursor), this.#unshown);
  }

  /**
   * The last frame shown, as the next edge needs to know it.
   * @returns {import('./request.js').Sighting | undefined}
   */
  get seen() {
    if (this.#publication === undefined || this.cursor === undefined) return undefined;
    return { publication: this.#publication, timestamp: this.cursor, at: this.#movedAt };
  }

  /**
   * Whether it can ever change over to a line. One that was asked for before the first frame starts nobody knows where.
   * @param {Line | undefined} line
   */
  accepts(line) {
    return line !== undefined && !line.outdated && (line === this.line || line.after !== undefined || this.cursor === undefined);
  }

  /**
   * Keeps the cursor up to date, and changes over to the newest session's line when that is safe.
   * @param {number} now ms
   * @param {Line | undefined} newest
   * @param {boolean} connected whether an edge is being heard, so that a picture which stands has no sender
   */
  follow(now, newest, connected) {
    if (this.#lent) return;
    if (this.line?.closed) this.hold();
    this.#advance();
    this.#ended = !this.#moving(now) && (this.#ended || (connected && this.#movedAt > -Infinity && this.state(now) !== 'starting'));
    this.#blank = !this.#moving(now) && (this.#blank || (connected && this.line !== undefined && this.state(now) !== 'starting'));
    this.#hide(this.#ended);
    this.#still.hidden ||= this.#ended;
    this.starter.follow(now);
    this.voice.follow(now, newest);
    if (!newest || newest.closed || newest === this.line) return;
    this.#unshown = newest.cursor ?? this.#unshown;
    const running = this.line !== undefined && now - this.#movedAt < STALL_MS && this.#movedAt > this.#restedAt;
    const shown = { cursor: this.cursor, publication: this.#publication, movedAt: this.#movedAt, handover: this.#handover, running };
    const step = newest.outdated ? 'hold' : changeover(shown, newest);
    newest.outdated ||= step === 'ask';
    if (step !== 'keep') this.hold();
    if (step === 'show') this.#show(newest);
  }

  /** Whether its video may be paused. It first gets a frame to show, and one with which to take over from HLS. */
  get pausable() {
    return this.cursor !== undefined && !this.#lent;
  }

  /**
   * Notes that its video stands only because it is paused. It goes on counting as playing.
   * @param {number} now ms
   */
  rest(now) {
    this.#restedAt = now;
  }

  /** Freezes the picture and lets go of its line. Call it before that line closes. */
  hold() {
    if (!this.line) return;
    this.#advance();
    if (this.line.cursor !== undefined) this.#showTimedData(this.line, this.resumePoint); // no line will show the frames still in its buffer
    this.cover();
    if (this.#frameCallback !== undefined) this.video.cancelVideoFrameCallback(this.#frameCallback); // it would keep the line's peer alive
    this.video.srcObject = null;
    this.line = undefined;
  }

  /** Lays a copy of the video's frame over it. HLS starts in the past, so a lent video that has no frame is covered in black. */
  cover() {
    if (this.#still.hidden && this.video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA) {
      this.#still.width = this.video.videoWidth;
      this.#still.height = this.video.videoHeight;
      this.#still.getContext('2d')?.drawImage(this.video, 0, 0);
      this.#still.hidden = this.#stillIsBlack = false;
    } else if (this.#still.hidden && this.#lent) this.coverInBlack();
  }

  /** Covers the video with no frame, since its last will be old by the time that it is seen. */
  coverInBlack() {
    if (!this.#stillIsBlack) this.#still.getContext('2d')?.fillRect(0, 0, this.#still.width, this.#still.height);
    [this.#still.hidden, this.#stillIsBlack] = [false, true];
    this.timedData.captions.reset();
  }

  /**
   * Leaves the video element to HLS, until `giveBack`.
   * @param {PictureState} state
   */
  lend(state) {
    this.hold();
    this.timedData.captions.reset();
    this.#hide(state === 'stalled' || state === 'idle');
    if (state === 'idle' && !this.#still.hidden) this.coverInBlack();
    this.#lent = state;
  }

  /**
   * Shows the frames that HLS is playing. Their publication is not known, so the next edge will start at a keyframe that is later than all.
   * @param {number | undefined} timestamp of the latest
   */
  reveal(timestamp) {
    this.#still.hidden = true;
    this.#publication = this.#handover = this.#unshown = this.voice.heard = undefined;
    this.cursor = timestamp ?? this.cursor;
  }

  giveBack() {
    if (this.#lent) [this.#attachedAt, this.#ended, this.#blank] = [performance.now(), false, false];
    this.#lent = undefined;
  }

  /**
   * Whether a line has brought something that it can play at once, in place of HLS.
   * @param {Line | undefined} line
   */
  canShow(line) {
    if (!line || !this.accepts(line)) return false;
    return line.cursor === undefined ? line.sounding && this.#lent !== 'playing' : changeover({ cursor: this.cursor, running: true }, line) === 'show';
  }

  /**
   * @param {number} now ms
   * @returns {PictureState}
   */
  state(now) {
    if (this.#lent) return this.#lent;
    if (this.#moving(now)) return 'playing';
    if (now - this.#attachedAt < STALL_MS && !this.#notLive) return 'starting';
    if (now - this.#heardAt < STALL_MS && this.#heardAt - this.#movedAt > SOUND_TAIL_MS) return 'sound';
    return this.cursor === undefined ? 'not-live' : 'stalled';
  }

  /**
   * Whether its sender is sending, as far as can be told.
   * @param {number} now ms
   */
  onAir(now) {
    return ['starting', 'playing', 'sound'].includes(this.state(now));
  }

  /** @param {number} now ms */
  #moving(now) {
    return now - Math.max(this.#movedAt, this.#restedAt) < STALL_MS;
  }

  /**
   * An animation leaves the element's style to its site.
   * @param {boolean} hidden
   */
  #hide(hidden) {
    if (!hidden) this.#hiding?.cancel();
    this.#hiding = hidden ? (this.#hiding ?? this.element.animate({ opacity: 0 }, { fill: 'forwards' })) : undefined;
  }

  #advance() {
    this.line?.poll();
    this.#heardAt = Math.max(this.#heardAt, this.line?.heardAt ?? -Infinity);
    if (this.line?.cursor === undefined) return;
    this.cursor = later(this.cursor, this.line.cursor);
    const publication = this.line.publication ?? this.#publication;
    if (this.#publication !== undefined && publication !== this.#publication) this.timedData.captions.reset();
    this.#publication = publication;
    this.#handover = this.line.handover;
    this.#movedAt = Math.max(this.#movedAt, this.line.movedAt);
    this.#showTimedData(this.line);
  }

  /**
   * A line may have run beside the last one, whose frames' data has been shown already.
   * @param {Line} line
   * @param {number} [upTo] by default, its last frame
   */
  #showTimedData(line, upTo) {
    for (const frame of line.takeSEI(upTo)) {
      if (this.#cursorAtAttach !== undefined && isBefore(frame.timestamp - 1, this.#cursorAtAttach)) continue;
      this.#cursorAtAttach = undefined;
      this.#dataCursor = frame.timestamp;
      this.timedData.show(frame);
    }
  }

  /** @param {Line} line */
  #show(line) {
    this.line = line;
    this.#cursorAtAttach = later(this.#dataCursor, this.cursor);
    this.#unshown = undefined;
    if (!this.#blank) this.#attachedAt = performance.now();
    this.#notLive = line.notLive;
    this.video.srcObject = new MediaStream([line.video.track]);
    this.#watchFrames(line);
    this.starter.play();
  }

  /**
   * Uncovers the video at a line's first frame, and tells the line of each. Firefox's receiver trails
   * the screen by about 200 ms, so a session that started after its timestamp could repeat frames.
   * @param {Line} line
   */
  #watchFrames(line) {
    this.#frameCallback = this.video.requestVideoFrameCallback?.((_, { rtpTimestamp }) => {
      if (this.line !== line) return;
      this.#still.hidden = true;
      line.reach(rtpTimestamp);
      this.#advance();
      this.#watchFrames(line);
    });
  }
}
