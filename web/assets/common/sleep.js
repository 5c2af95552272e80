// A hidden tab's timers fire once a second, which is too slow to notice a dead server in time.
// A worker's timers keep their pace. It is made from a blob because a page cannot load a worker
// from another origin.
const ALARM_CLOCK = 'onmessage = ({data: [id, ms]}) => setTimeout(() => postMessage(id), ms)';

/** @type {Map<number, () => void>} */
const sleepers = new Map();
let lastId = 0;
const worker = startWorker();

/**
 * Resolves after a delay, on time even in a hidden tab.
 * @param {number} ms
 * @returns {Promise<void>}
 */
export function sleep(ms) {
  return new Promise((resolve) => {
    const id = ++lastId;
    sleepers.set(id, resolve);
    worker?.postMessage([id, ms]);
    setTimeout(() => wake(id), ms); // stands in if the embedding page forbids workers
  });
}

/** @param {number} id */
function wake(id) {
  sleepers.get(id)?.();
  sleepers.delete(id);
}

function startWorker() {
  try {
    const started = new Worker(URL.createObjectURL(new Blob([ALARM_CLOCK], { type: 'text/javascript' })));
    started.onmessage = (event) => wake(event.data);
    return started;
  } catch {
    return undefined;
  }
}
