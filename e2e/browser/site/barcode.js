// The frame number along the foot of the lab's pictures: 32 bits, highest first, and a check byte.
const BARS = 40;
const CHECK = 0xa5;

/** @param {number} number */
function bitsOf(number) {
  const check = (number ^ (number >>> 8) ^ (number >>> 16) ^ (number >>> 24) ^ CHECK) & 0xff;
  return number.toString(2).padStart(32, '0') + check.toString(2).padStart(8, '0');
}

/**
 * Returns the number in a picture, or null if it has none: a black picture has none.
 * @param {number} width
 * @param {number} height
 * @param {(x: number, y: number) => number} brightness from 0 to 255
 */
export function readNumber(width, height, brightness) {
  const y = Math.floor(height * 0.96);
  const bits = Array.from({ length: BARS }, (_, bar) => Number(brightness(Math.floor(((bar + 0.5) * width) / BARS), y) > 127)).join('');
  const number = parseInt(bits.slice(0, 32), 2);
  return bitsOf(number) === bits ? number : null;
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {number} number
 */
export function drawNumber(context, number) {
  const { width, height } = context.canvas;
  [...bitsOf(number)].forEach((bit, bar) => {
    context.fillStyle = bit === '1' ? 'white' : 'black';
    context.fillRect((bar * width) / BARS, height * 0.8, width / BARS, height * 0.2);
  });
}

/**
 * Identifies a decoded picture by its number and by an FNV-1a hash of every luma sample.
 * @param {Uint8Array} luma rows without padding; anything after them is ignored
 * @param {number} width
 * @param {number} height
 */
export function fingerprint(luma, width, height) {
  let hash = 0x811c9dc5;
  for (let i = 0; i < width * height; i++) hash = Math.imul(hash ^ luma[i], 0x01000193);
  return { height, hash, number: readNumber(width, height, (x, y) => luma[y * width + x]) };
}
