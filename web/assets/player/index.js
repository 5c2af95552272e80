// The module that other sites import. See docs/watch/embedding.md.
export { Refusal } from '../common/refusal.js';
export { Player } from './player.js';
export { Viewer } from './viewer.js';

/** @typedef {import('./viewer.js').ViewerOptions} ViewerOptions */
/** @typedef {import('./viewer.js').Quality} Quality */
/** @typedef {import('./viewer.js').State} State */
