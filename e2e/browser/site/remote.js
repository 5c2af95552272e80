// Runs the test's calls: see support/site.js.
import * as probe from './probe.js';

/** @type {string[]} */
const errors = [];
addEventListener('error', (event) => errors.push(event.message));
addEventListener('unhandledrejection', (event) => errors.push(String(event.reason)));

/** @param {unknown} value */
const post = (value) => fetch('/', { method: 'POST', body: JSON.stringify({ value, errors }) });

/** @type {unknown} */
let value;
for (;;) {
  const response = await post(value);
  const { name, args } = await response.json();
  try {
    value = await Reflect.get(probe, name)(...args);
  } catch (error) {
    errors.push(String(error));
  }
}
