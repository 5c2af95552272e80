import { sleep } from '../common/sleep.js';

// The codecs that take fewer bits than H.264, and may take more of a device than it has.
const CODECS = ['AV1', 'H265'];
const HEIGHTS = [360, 540, 720, 1080, 1440, 2160];
// The player does not know a stream's frame rate before it asks, so it assumes the highest usual one.
const FRAME_RATE = 60;
const BITS_PER_PIXEL = 3;
// A browser that takes longer to answer holds up no join, and counts as having said no.
const PATIENCE_MS = 150;

/** @type {Map<string, number>} */
const smoothPixels = new Map();
/** @type {Promise<unknown> | undefined} */
let asked;

/**
 * Returns the most pixels that the browser says it decodes smoothly in a codec, as it does all smaller sizes.
 * @param {string} codec
 * @param {Pick<MediaCapabilities, 'decodingInfo'>} capabilities
 */
export async function largestSmooth(codec, capabilities) {
  const answers = await Promise.allSettled(
    HEIGHTS.map(async (height) => {
      const width = (height * 16) / 9;
      const video = { contentType: `video/${codec}`, width, height, framerate: FRAME_RATE, bitrate: width * height * BITS_PER_PIXEL };
      const { supported, smooth } = await capabilities.decodingInfo({ type: 'webrtc', video });
      return supported && smooth ? width * height : 0;
    }),
  );
  let largest = 0;
  for (const answer of answers) {
    if (answer.status === 'rejected' || !answer.value) break;
    largest = answer.value;
  }
  return largest;
}

/** Asks the browser once, and waits a moment for its answers. */
export function prepareSmooth() {
  asked ??= Promise.race([
    Promise.all(CODECS.map(async (codec) => smoothPixels.set(codec, await largestSmooth(codec, navigator.mediaCapabilities)))),
    sleep(PATIENCE_MS),
  ]);
  return asked;
}

/**
 * Puts those sizes in an offer. The edge sends a larger picture in another codec, if the stream has one.
 * @param {string} sdp
 */
export function stateSmooth(sdp) {
  const lines = CODECS.map((codec) => `a=spillway-smooth:${codec} ${smoothPixels.get(codec) ?? 0}\r\n`);
  return sdp.replaceAll(/^a=spillway-smooth:.*\r\n/gm, '').replace(/^m=/m, `${lines.join('')}m=`);
}
