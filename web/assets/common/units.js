/** Stands in for a figure that is not known. */
export const UNKNOWN = '–';

/** @param {number | undefined} value */
export function count(value) {
  return value === undefined ? UNKNOWN : Math.round(value).toLocaleString('en');
}

/** @param {number | undefined} bitsPerSecond */
export function bitrate(bitsPerSecond) {
  if (bitsPerSecond === undefined) return UNKNOWN;
  if (bitsPerSecond >= 1e9) return `${(bitsPerSecond / 1e9).toFixed(1)} Gbit/s`;
  if (bitsPerSecond >= 1e6) return `${(bitsPerSecond / 1e6).toFixed(1)} Mbit/s`;
  return `${Math.round(bitsPerSecond / 1e3)} kbit/s`;
}

/** @param {number | undefined} ms */
export function duration(ms) {
  if (ms === undefined) return UNKNOWN;
  return ms < 1000 ? `${Math.round(ms)} ms` : `${(ms / 1000).toFixed(1)} s`;
}

/**
 * @param {number | undefined} width
 * @param {number | undefined} height
 */
export function size(width, height) {
  return width && height ? `${width}×${height}` : UNKNOWN;
}
