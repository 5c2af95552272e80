// Writes CEA-608 captions for tests: one pair of bytes in each frame.

const withParity = (/** @type {number} */ byte) => byte | (byte.toString(2).split('1').length % 2 ? 0x80 : 0);

/** The second bytes of commands. */
export const [LOAD, ROLL_UP, ERASE, NEW_LINE, ERASE_HIDDEN, SHOW, START_OF_ROW] = [0x20, 0x25, 0x2c, 0x2d, 0x2e, 0x2f, 0x70];

/**
 * Returns the payloads of SEI messages that carry commands and ASCII text.
 * @param {'CC1' | 'CC2' | 'CC3' | 'CC4'} channel
 * @param {(number | string | number[])[]} parts an array is one pair of bytes
 */
export function captionPayloads(channel, ...parts) {
  const [field, command] = { CC1: [0, 0x14], CC2: [0, 0x1c], CC3: [1, 0x15], CC4: [1, 0x1d] }[channel];
  return parts
    .map((part) => (typeof part === 'number' ? [command, part] : part))
    .flatMap((part) => (Array.isArray(part) ? [part] : (part.match(/..?/g) ?? []).map((two) => [two.charCodeAt(0), two.charCodeAt(1) || 0])))
    .map((pair) => Uint8Array.of(0xb5, 0, 0x31, ...Buffer.from('GA94'), 3, 0xc1, 0xff, 0xfc | field, ...pair.map(withParity), 0xff));
}
