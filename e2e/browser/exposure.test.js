// How much of a video the player takes to be seen. These need a browser's layout, and no fleet.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { openPage } from './support/browsers.js';
import { ROOT } from './support/programs.js';
import { until } from './support/wait.js';

// Its video has pictures of 320 by 180. Each reading is made a second after the last, so none waits to settle.
const PAGE = `<video autoplay muted></video><script type="module">
  import { Exposure } from '/exposure.js';
  const [video, canvas] = [document.querySelector('video'), Object.assign(document.createElement('canvas'), { width: 320, height: 180 })];
  setInterval(() => canvas.getContext('2d').fillRect(0, 0, 1, 1), 100);
  video.srcObject = canvas.captureStream();
  await new Promise((resolve) => (video.onloadedmetadata = resolve));
  const exposure = new Exposure(video);
  let now = 0;
  window.read = (css = '') => ((video.style.cssText = css), exposure.read((now += 1000)));
</script>`;

test('a video has the size of its style even if its pictures have that too, and is unseen in a hidden frame', async (t) => {
  const page = await openPage(t, 'about:blank');
  await page.route('**', (route) => route.abort());
  await page.route('**/video', (route) => route.fulfill({ contentType: 'text/html', body: PAGE }));
  await page.route('**/exposure.js', (route) => route.fulfill({ path: `${ROOT}/web/assets/player/exposure.js` }));
  await page.route('**/site', (route) => route.fulfill({ contentType: 'text/html', body: '<iframe src="/video"></iframe><iframe src="http://127.0.0.2/video"></iframe>' }));

  await page.goto('http://127.0.0.1/video');
  await page.waitForFunction('window.read');
  const styles = ['width: 320px; height: 180px', 'width: 160px', 'width: 320px', 'width: 160px', 'height: 180px', 'width: 160px', 'max-width: 100%'];
  assert.deepEqual(await page.evaluate(`${JSON.stringify(styles)}.map((css) => read(css).height)`), [180, 90, 180, 90, 180, 90, 0]);

  await page.goto('http://127.0.0.1/site');
  for (const frame of page.frames().slice(1)) {
    const element = await frame.frameElement();
    for (const visibility of ['visible', 'hidden', 'visible']) {
      await element.evaluate((/** @type {HTMLElement} */ { style }, value) => (style.visibility = value), visibility);
      await until(`${frame.url()} to count as ${visibility}`, async () => (await frame.evaluate('window.read?.().seen')) === (visibility === 'visible'));
    }
  }
});
