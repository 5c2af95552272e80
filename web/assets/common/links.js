/** @typedef {{url: string, params: Record<string, string>}} Link */

const LINK = /<([^>]*)>((?:\s*;\s*[\w*-]+\s*=\s*(?:"(?:[^"\\]|\\.)*"|[^;,\s]*))*)/g;
const PARAM = /([\w*-]+)\s*=\s*(?:"((?:[^"\\]|\\.)*)"|([^;,\s]*))/g;

/**
 * Returns the links of one relation in a Link header (RFC 8288).
 * @param {string | null} header
 * @param {string} relation
 * @returns {Link[]}
 */
export function parseLinks(header, relation) {
  return [...(header ?? '').matchAll(LINK)]
    .map(([, url, params]) => ({ url, params: parseParams(params) }))
    .filter((link) => link.params.rel === relation);
}

/** @param {string} text */
function parseParams(text) {
  const pairs = [...text.matchAll(PARAM)].map(([, name, quoted, bare]) => [
    name.toLowerCase(),
    quoted?.replace(/\\(.)/g, '$1') ?? bare,
  ]);
  return Object.fromEntries(pairs);
}

/**
 * Returns the STUN and TURN servers that a Link header advertises (RFC 9725, section 4.6).
 * @param {string | null} header
 * @returns {RTCIceServer[]}
 */
export function iceServers(header) {
  return parseLinks(header, 'ice-server').map(({ url, params: { username, credential } }) => ({
    urls: url,
    username,
    credential,
  }));
}
