import { Doors } from '../common/doors.js';
import { TIMEOUT_MS } from '../common/retry.js';

// How long the node that served the player gets to serve a library, before another front door is asked too.
const HEDGE_MS = 2000;

/** The browser runs another door's copy of a library only if it has this hash. The watch page's policy allows no other. */
export const HASHES = {
  'hls.js': 'sha256-qdt7Xvn0IoddbCZDOT2lLDXXxd4WmTA87qcLAEkFnP8=',
  'cea608.js': 'sha256-Q8HUQA2mIzWKL0CKPaPt2vSDXBZ5vdGHLbXia5sSbho=',
};

/**
 * Imports a library from where the player came, or else from another front door. That node may have gone since.
 * @template T
 * @param {keyof typeof HASHES} name
 * @param {Promise<T>} own the import from beside the player
 * @returns {Promise<T>}
 */
export async function loadLibrary(name, own) {
  const soon = await Promise.race([own.catch(() => {}), new Promise((resolve) => setTimeout(resolve, HEDGE_MS))]);
  return soon ? own : Promise.any([own, fromAnyDoor(name)]);
}

/** @param {keyof typeof HASHES} name */
async function fromAnyDoor(name) {
  const src = await Promise.any(Doors.lastListed.map(async (door) => {
    const url = `${door}/assets/vendor/${name}`;
    const { ok } = await fetch(url, { method: 'HEAD', cache: 'no-store', signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (!ok) throw new Error(`${door} does not serve ${name}`);
    return url;
  }));
  // import() can check no hash, but it takes a module that an element has loaded.
  const script = Object.assign(document.createElement('script'), { type: 'module', src, integrity: HASHES[name] });
  await new Promise((onload, onerror) => document.head.append(Object.assign(script, { onload, onerror }))).finally(() => script.remove());
  return import(src);
}
