// A ticket holds only for the DTLS certificate that it was issued to, so all of a page's sessions share one.

// The longest life that browsers allow.
const LIFE_MS = 365 * 24 * 3600_000;
// A certificate is replaced this long before it expires, since no peer can be made with an expired one.
const MARGIN_MS = 3600_000;

/** @type {RTCCertificate | undefined} */
let certificate;

/** Returns the page's certificates for an RTCConfiguration. With none, the browser makes one for each peer. */
export function certificates() {
  return certificate && certificate.expires > Date.now() + MARGIN_MS ? [certificate] : [];
}

/** Makes the page's certificate, unless it has one. */
export async function prepareCertificate() {
  if (certificates().length > 0) return;
  const algorithm = { name: 'ECDSA', namedCurve: 'P-256', expires: LIFE_MS };
  const made = await RTCPeerConnection.generateCertificate(algorithm);
  if (certificates().length === 0) certificate = made; // another player on the page may have been quicker
}
