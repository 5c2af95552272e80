import { svg } from '../common/dom.js';

// Three minutes of views.
const POINTS = 90;
const HEIGHT = 30;

/** A small plot of a figure's recent past, from zero to its highest value. */
export class Trend {
  /** @type {number[]} */
  #values = [];

  /**
   * Adds a value and returns the plot.
   * @param {number} value
   */
  plot(value) {
    this.#values = [...this.#values, value].slice(-POINTS);
    const highest = Math.max(...this.#values, 1);
    const last = this.#values.length - 1;
    const line = this.#values.map((point, x) => `${x} ${HEIGHT - (point / highest) * (HEIGHT - 1)}`).join('L');
    return svg('svg', { class: 'trend', viewBox: `0 0 ${Math.max(last, 1)} ${HEIGHT}`, preserveAspectRatio: 'none', 'aria-hidden': 'true' },
      svg('path', { class: 'area', d: `M${line}L${last} ${HEIGHT}H0z` }),
      svg('path', { class: 'line', d: `M${line}` }));
  }
}
