import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { chromium } from 'playwright-core';
import { beforeProgramsStop, Program, installed, scratch } from './programs.js';

/** @import { TestContext } from 'node:test' */

// The browsers look up no name and are told of no STUN server, so they talk only to loopback.
const CHROMIUM_FLAGS = [
  '--disable-gpu', '--disable-quic', '--no-first-run', '--disable-background-networking',
  '--disable-component-update', '--disable-sync', '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*',
  '--autoplay-policy=no-user-gesture-required', '--mute-audio', '--allow-loopback-in-peer-connection',
  // A page that may use the camera gathers plain candidates, loopback among them, with no multicast DNS.
  '--use-fake-ui-for-media-stream', '--use-fake-device-for-media-stream=fps=15',
];

const FIREFOX_PREFERENCES = {
  'network.dns.disabled': true,
  'network.captive-portal-service.enabled': false,
  'network.connectivity-service.enabled': false,
  'browser.aboutwelcome.enabled': false,
  'datareporting.policy.dataSubmissionEnabled': false,
  'media.autoplay.default': 0,
  'permissions.default.camera': 1, // or it gathers only on the default route
  'media.peerconnection.ice.loopback': true,
  'media.peerconnection.ice.obfuscate_host_addresses': false,
};

const findChromium = () => installed('chromium', 'chromium-browser', 'google-chrome');

/**
 * Opens a page in a Chromium of its own, under Playwright. A script error, or a breach of the page's
 * content security policy, fails the test.
 * @param {TestContext} t
 * @param {string} url
 * @param {string[]} [flags] more of Chromium's
 */
export async function openPage(t, url, flags = []) {
  const browser = await chromium.launch({ executablePath: findChromium(), args: [...CHROMIUM_FLAGS, ...flags] });
  t.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1100, height: 540 } });
  // A page reconnects as its fleet stops, and a route that passed that request on would fail a test that is over.
  beforeProgramsStop(t, async () => page.isClosed() || page.unrouteAll({ behavior: 'ignoreErrors' }));
  page.setDefaultTimeout(15_000);
  page.on('pageerror', (error) => Promise.reject(error));
  page.on('console', (message) => /Content Security Policy/.test(message.text()) && Promise.reject(new Error(message.text())));
  await page.goto(url);
  return page;
}

/**
 * Browsers with no automation attached. Playwright cannot drive a stock Firefox, and it keeps
 * Chromium's tabs visible and their timers unthrottled.
 * @satisfies {Record<string, (t: TestContext, url: string) => Program>}
 */
export const STOCK = {
  chromium(t, url) {
    // The sandbox cannot start as root or in most containers, and the page is our own.
    const flags = ['--headless', '--no-sandbox', '--disable-popup-blocking', '--remote-debugging-port=0', `--user-data-dir=${scratch()}`];
    return new Program(t, findChromium(), [...CHROMIUM_FLAGS, ...flags, url]);
  },

  /** @param {import('node:crypto').X509Certificate} [trusted] a certificate that it is to take for that URL's */
  firefox(t, url, trusted) {
    const profile = scratch();
    if (trusted) writeFileSync(join(profile, 'cert_override.txt'), `${new URL(url).host}:\tOID.2.16.840.1.101.3.4.2.1\t${trusted.fingerprint256}\t\n`);
    const lines = Object.entries(FIREFOX_PREFERENCES).map(([name, value]) => `user_pref("${name}", ${JSON.stringify(value)});\n`);
    writeFileSync(join(profile, 'user.js'), lines.join(''));
    return new Program(t, installed('firefox-esr', 'firefox'), ['--headless', '--no-remote', '--profile', profile, url], { HOME: profile });
  },
};
