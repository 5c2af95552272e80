// WebKit permits playback for each element separately, and only while it handles one of these events.
const GESTURES = ['click', 'touchend', 'keydown'];

/**
 * Calls a function in every gesture on the page, before the page's own handlers.
 * @param {() => void} handle
 * @param {AbortSignal} signal
 */
export function onGesture(handle, signal) {
  for (const type of GESTURES) addEventListener(type, handle, { capture: true, passive: true, signal });
}

/**
 * Within a gesture, this lets an element that has no source play whatever it is given later.
 * @param {HTMLMediaElement} element
 */
export function unlock(element) {
  if (element.networkState === element.NETWORK_EMPTY && !element.srcObject) element.load();
}
