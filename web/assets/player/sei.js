// The worker is made from the source of the first three functions, since a page cannot load one from another origin. So they use nothing else.

/** @typedef {{type: number, payload: Uint8Array}} SEI */
/** One frame's messages, with its RTP timestamp, and whether it is a keyframe. @typedef {{timestamp: number, messages: SEI[], key: boolean}} FrameSEI */

/**
 * Returns the SEI messages of an H.264 or H.265 access unit, and none of any other frame.
 * @param {Uint8Array} frame
 * @param {boolean} [isH265]
 * @returns {SEI[]}
 */
export function readSEI(frame, isH265 = false) {
  const isSEI = (/** @type {number} */ header) => (isH265 ? [39, 40].includes(header >> 1) : header % 32 === 6);
  const messages = [];
  const follows = (/** @type {number} */ at, /** @type {number} */ byte) => frame[at] === byte && frame[at - 1] === 0 && frame[at - 2] === 0;
  const isAnnexB = follows(frame.findIndex((byte) => byte !== 0), 1);
  // SEI belongs before the first slice, but ffmpeg's h264_metadata filter puts it after the last.
  for (let start = frame.indexOf(1); isAnnexB && start >= 0; start = frame.indexOf(1, start + 1)) {
    if (!follows(start, 1) || !isSEI(frame[start + 1])) continue;
    const unit = [];
    for (let at = start + 1; at < frame.length && !follows(at, 1); at++) if (!follows(at, 3)) unit.push(frame[at]);
    while (unit.at(-1) === 0) unit.pop();
    for (let next = isH265 ? 2 : 1; next < unit.length - 1;) {
      let [type, size] = [0, 0];
      do type += unit[next]; while (unit[next++] === 255);
      do size += unit[next]; while (unit[next++] === 255);
      if (next + size <= unit.length) messages.push({ type, payload: Uint8Array.from(unit.slice(next, next + size)) });
      next += size;
    }
  }
  return messages;
}

/**
 * Returns the user data of an AV1 temporal unit, with the types that SEI has for it.
 * @param {Uint8Array} frame
 * @returns {SEI[]}
 */
export function readMetadata(frame) {
  const METADATA = 5;
  const SEI_TYPES = new Map([[4, 4], [31, 5]]);
  const messages = [];
  for (let at = 0; at < frame.length;) {
    const header = frame[at];
    at += header & 4 ? 2 : 1;
    let size = header & 2 ? 0 : frame.length - at;
    for (let weight = 1, more = header & 2; more && at < frame.length; weight *= 128) [size, more] = [size + (frame[at] % 128) * weight, frame[at++] & 128];
    const body = frame.subarray(at, (at += size));
    const type = header >> 3 === METADATA && SEI_TYPES.get(body[0]);
    if (type && at <= frame.length) messages.push({ type, payload: body.slice(1, body.lastIndexOf(128)) });
  }
  return messages;
}

/**
 * Runs in the worker: passes each receiver's frames on unchanged, and reports their SEI.
 * @param {typeof readSEI} readAnnexB
 * @param {typeof readMetadata} readAV1
 */
function work(readAnnexB, readAV1) {
  addEventListener('rtctransform', (/** @type {any} */ { transformer: { readable, writable, options } }) => {
    readable.pipeThrough(new TransformStream({
      transform(frame, output) {
        const [{ mimeType }, data] = [frame.getMetadata(), new Uint8Array(frame.data)];
        const messages = mimeType === 'video/AV1' ? readAV1(data) : readAnnexB(data, mimeType === 'video/H265');
        const key = frame.type === 'key';
        if (key || messages.length > 0) options.port.postMessage({ timestamp: frame.getMetadata().rtpTimestamp ?? frame.timestamp, messages, key });
        output.enqueue(frame);
      },
    })).pipeTo(writable).catch(() => {}); // as when the peer is closed
  });
  postMessage('ready');
}

// A receiver whose transform has no running worker shows nothing, so a worker that has not spoken by then is not used.
const START_MS = 1000;

/** @type {Worker | undefined} */
let worker;
/** @type {Promise<void> | undefined} */
let starting;

/** Starts the worker that `tapSEI` needs, unless the browser or the page's policy does not allow that. */
export function prepareSEI() {
  starting ??= new Promise((resolve) => {
    setTimeout(resolve, START_MS);
    const started = new Worker(URL.createObjectURL(new Blob([`(${work})(${readSEI}, ${readMetadata})`], { type: 'text/javascript' })));
    started.onerror = () => resolve(undefined);
    started.onmessage = () => resolve(void (worker = started));
  }).catch(() => {});
  return starting;
}

/**
 * Reports the SEI of a receiver's frames as they arrive, which is before they are shown. Close the port that it returns to stop that.
 * @param {RTCRtpReceiver} receiver
 * @param {(frame: FrameSEI) => void} listener
 */
export function tapSEI(receiver, listener) {
  if (!worker || typeof RTCRtpScriptTransform !== 'function') return undefined;
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = ({ data }) => listener(data);
  receiver.transform = new RTCRtpScriptTransform(worker, { port: port2 }, [port2]);
  return port1;
}
