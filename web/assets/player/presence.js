/**
 * Returns a hidden element that says when it leaves the document. A video's own `pause` comes too late to tell that from its site's.
 * @param {() => void} listener
 */
export function onLeaving(listener) {
  const name = 'spillway-presence';
  if (!customElements.get(name)) {
    customElements.define(name, class extends HTMLElement {
      disconnectedCallback() {
        this.dispatchEvent(new Event('leave'));
      }
    });
  }
  const element = Object.assign(document.createElement(name), { hidden: true });
  element.addEventListener('leave', listener);
  return element;
}
