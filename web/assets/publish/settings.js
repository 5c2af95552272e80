/** @typedef {HTMLInputElement | HTMLSelectElement} Control */

/** Keeps a form's settings through a reload. They belong to one tab, since the next may hold this sender's standby. */
export class Settings {
  #key;
  #controls;

  /**
   * @param {string} key names the stream
   * @param {Control[]} controls
   */
  constructor(key, controls) {
    this.#key = `spillway:${key}`;
    this.#controls = controls;
  }

  /** @param {string | undefined} linkPriority the link's at this time */
  save(linkPriority) {
    const values = Object.fromEntries(this.#controls.map((control) => [control.id, isCheckbox(control) ? control.checked : control.value]));
    try {
      sessionStorage.setItem(this.#key, JSON.stringify({ values, linkPriority }));
    } catch {
      // A browser that blocks storage still publishes.
    }
  }

  /**
   * Puts the saved values in the form, and returns the priority that the link had then.
   * @returns {string | undefined}
   */
  restore() {
    let saved;
    try {
      saved = JSON.parse(sessionStorage.getItem(this.#key) ?? '{}');
    } catch {
      return undefined;
    }
    for (const control of this.#controls) {
      const value = saved.values?.[control.id];
      if (value === undefined) continue;
      // A menu of devices is filled later.
      if (control instanceof HTMLSelectElement && control.length === 0) control.add(new Option('', value));
      if (isCheckbox(control)) control.checked = value;
      else control.value = value;
    }
    return saved.linkPriority;
  }
}

/**
 * @param {Control} control
 * @returns {control is HTMLInputElement & {type: 'checkbox'}}
 */
function isCheckbox(control) {
  return control.type === 'checkbox';
}
