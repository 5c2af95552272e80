/** @import { Quality } from './viewer.js' */

/**
 * @typedef {object} ViewerOptions
 * @property {string} server base URL of any node
 * @property {string} broadcast
 * @property {string} [token] a view token, unless the fleet is public
 * @property {string[]} [streams] the main picture first; by default, whichever are live
 * @property {Quality} [quality] of the main picture; "auto" by default
 * @property {boolean} [adaptive] true by default, which asks for no more video than can be seen. Turn it off if the pixels are used elsewhere, as in a canvas
 * @property {boolean} [muted] false by default, which plays sound if the browser allows it
 * @property {string} [language] of the commentary, such as "es", or "original" for none; by default the browser's
 * @property {boolean} [timedData] fire "message", "caption" and "sei". It is off by default, since every frame must then pass a worker (journal/timed-data.md)
 * @property {number | string} [playoutDelay] how long to buffer, from 10 to 2000 ms or as a text such as "1.5s", so that all viewers are in step; by default the edge chooses for each
 * @property {boolean} [fallback] true by default, which plays by HLS while WebRTC cannot be had, if the fleet has a packager
 * @property {boolean} [reports] true by default, which tells the fleet of freezes and of failures to start
 * @property {string} [edge] the edge to try first
 */

export {};
