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

/** @type {RTCRtpSender[]} */
const senders = [];

/** From now on, the page keeps its senders for `makeKeyframes`. */
export function keepSenders() {
  const { addTransceiver } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.addTransceiver = function (...args) {
    const transceiver = Reflect.apply(addTransceiver, this, args);
    senders.push(transceiver.sender);
    return transceiver;
  };
}

/** Has each of those encode a keyframe, and waits until it has. Only Chromium can. */
export function makeKeyframes() {
  return Promise.all(senders.filter(({ track }) => track?.kind === 'video').map(async (sender) => {
    const read = async () => [...(await sender.getStats()).values()].find(({ type }) => type === 'outbound-rtp');
    const { keyFramesEncoded } = await read();
    await Reflect.apply(sender.setParameters, sender, [sender.getParameters(), { encodingOptions: [{ keyFrame: true }] }]);
    while ((await read()).keyFramesEncoded === keyFramesEncoded) await new Promise((resolve) => setTimeout(resolve, 20));
  }));
}
