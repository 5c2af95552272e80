// A change of delay bends the pitch while it lasts, so small ones are left out and the others are spread.
const LEAST_CHANGE_MS = 30;
const SPREAD_S = 0.5;
const LONGEST_S = 4;

/** Leads a track through Web Audio, for what Safari lacks: a volume on iPhones, and before version 27 a receiver's own delay. */
export class Detour {
  #source;
  #delay;
  #gain;
  #delayMs;
  /** A browser may decode a track only while an element plays it. */
  #puller = Object.assign(new Audio(), { muted: true });

  /**
   * @param {AudioContext} context
   * @param {MediaStreamTrack} track
   * @param {number} delayMs
   */
  constructor(context, track, delayMs) {
    const [input, output] = [new MediaStream([track]), context.createMediaStreamDestination()];
    this.#delayMs = delayMs;
    this.#source = context.createMediaStreamSource(input);
    this.#delay = new DelayNode(context, { maxDelayTime: LONGEST_S, delayTime: delayMs / 1000 });
    this.#gain = new GainNode(context);
    this.#source.connect(this.#delay).connect(this.#gain).connect(output);
    /** For an audio element, since an iPhone's ring switch silences what Web Audio plays itself. */
    this.stream = output.stream;
    this.#puller.srcObject = input;
    this.#puller.play().catch(() => {}); // a muted element is refused only when its source changes first
  }

  /**
   * @param {number} volume
   * @param {number} delayMs
   */
  set(volume, delayMs) {
    this.#gain.gain.value = volume;
    if (Math.abs(delayMs - this.#delayMs) < LEAST_CHANGE_MS) return;
    this.#delayMs = delayMs;
    this.#delay.delayTime.setTargetAtTime(delayMs / 1000, this.#delay.context.currentTime, SPREAD_S);
  }

  close() {
    this.#source.disconnect();
    this.#gain.disconnect();
    this.#puller.srcObject = null;
  }
}
