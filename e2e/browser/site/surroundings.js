// What a test can do to the page around the player.

/**
 * Styles the player's container, and returns the time.
 * @param {string} css
 */
export function restyle(css) {
  document.body.style.cssText = css;
  return Date.now();
}

/** Puts another tab in front of this one. */
export function hide() {
  open('about:blank');
}

/** Acts as a browser without WebRTC. */
export function removeWebRTC() {
  Reflect.deleteProperty(window, 'RTCPeerConnection');
}

/**
 * Returns the addresses that the page has fetched, and that hold a text.
 * @param {string} text
 */
export function fetched(text) {
  return performance.getEntriesByType('resource').map(({ name }) => name).filter((name) => name.includes(text));
}
