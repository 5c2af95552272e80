// About 2.8 Mbit/s at 1280×720 and 6.2 Mbit/s at 1920×1080.
const BITS_PER_PIXEL = 3;
// Small pictures need more bits a pixel than that.
const LEAST_BITRATE = 200_000;
// Browsers make no layer narrower or smaller than this. Given too many, they leave out the last, which is the largest.
const LEAST_WIDTH = 240;
const LEAST_PIXELS = 240 * 135;

// Three temporal levels let an edge halve or quarter a viewer's frame rate at once, with no keyframe. Firefox ignores this.
const SCALABILITY_MODE = 'L1T3';

/**
 * Returns the layers to send, lowest first, each half as wide as the next.
 * @param {{width?: number, height?: number}} picture
 * @param {boolean} simulcast
 * @returns {RTCRtpEncodingParameters[]}
 */
export function encodings({ width = 1280, height = 720 }, simulcast) {
  const fits = (/** @type {number} */ scale) => width / scale >= LEAST_WIDTH && (width * height) / scale ** 2 >= LEAST_PIXELS;
  const scales = simulcast ? [4, 2, 1].filter((scale) => scale === 1 || fits(scale)) : [1];
  return scales.map((scale, layer) => ({
    ...(scales.length > 1 && { rid: String(layer) }),
    scalabilityMode: SCALABILITY_MODE,
    scaleResolutionDownBy: scale,
    maxBitrate: Math.max(Math.round((width * height * BITS_PER_PIXEL) / scale ** 2), LEAST_BITRATE),
  }));
}

/**
 * Keeps the full size among a sender's layers when its picture has room for more or fewer of them, as a shared window may.
 * A browser that goes on sending the largest is left alone, since a change stops viewers' pictures for a moment.
 * @param {RTCRtpSender} sender
 * @param {any[]} stats the entries of an RTCStatsReport
 */
export async function refit(sender, stats) {
  if (sender.track?.kind !== 'video') return;
  const parameters = sender.getParameters();
  const lines = parameters.encodings;
  const wanted = encodings(sender.track.getSettings(), true).slice(-lines.length);
  const active = lines.filter((line) => line.active);
  const largestFlows = stats.some((entry) => entry.type === 'outbound-rtp' && entry.rid === active.at(-1)?.rid && entry.framesPerSecond > 0);
  if (wanted.length === active.length || (wanted.length < active.length && largestFlows)) return;
  const fullBitrate = lines.at(-1)?.maxBitrate ?? 0; // the last line is either the full size or off
  for (const [layer, line] of lines.entries()) {
    const scale = wanted[layer]?.scaleResolutionDownBy;
    line.active = scale !== undefined;
    if (scale) Object.assign(line, { scaleResolutionDownBy: scale, maxBitrate: Math.max(Math.round(fullBitrate / scale ** 2), LEAST_BITRATE) });
  }
  await sender.setParameters(parameters);
}
