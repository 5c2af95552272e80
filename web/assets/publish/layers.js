// About 2.8 Mbit/s at 1280×720 and 6.2 Mbit/s at 1920×1080.
const BITS_PER_PIXEL = 3;
// Small pictures need more bits a pixel than that.
const LEAST_BITRATE = 200_000;
// Browsers make no layer narrower than this.
const LEAST_WIDTH = 240;

/**
 * Returns the layers to send, lowest first, each half as wide as the next.
 * @param {{width?: number, height?: number}} picture
 * @param {boolean} simulcast
 * @returns {RTCRtpEncodingParameters[]}
 */
export function encodings({ width = 1280, height = 720 }, simulcast) {
  const scales = simulcast ? [4, 2, 1].filter((scale) => scale === 1 || width / scale >= LEAST_WIDTH) : [1];
  return scales.map((scale, layer) => ({
    ...(scales.length > 1 && { rid: String(layer) }),
    scaleResolutionDownBy: scale,
    maxBitrate: Math.max(Math.round((width * height * BITS_PER_PIXEL) / scale ** 2), LEAST_BITRATE),
  }));
}
