import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Cluster } from './support/cluster.js';
import { ROOT } from './support/programs.js';
import { goLive, openStudio } from './support/studio.js';
import { sleep } from './support/wait.js';

test('a publish page displaces no sender that began while its door was down, nor returns after one that has gone', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const studio = await openStudio(t, `${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}`);
  let down = true;
  await studio.route(/\/(whip|session)\//, (route) => (down || route.request().method() === 'GET' ? route.abort() : route.continue()));
  await goLive(studio).click();
  await studio.getByText('Connecting: no server answers').waitFor();
  const second = await cluster.send([{ stream: 'cam1' }]);
  down = false;
  await studio.getByText('Not on air: another sender has taken over').waitFor();
  await second.stop();

  await goLive(studio).click();
  await studio.getByText('perhaps on air').waitFor();
  down = true;
  const third = await cluster.send([{ stream: 'cam1' }]);
  await studio.getByText('Reconnecting').waitFor();
  await sleep(500);
  await third.stop();
  await sleep(1000);
  down = false;
  await studio.getByText('Replaced').waitFor();
});

test('a publish page keeps its priority and its doors, and says what the priority does', async (t) => {
  const cluster = await Cluster.start(t);
  await cluster.send([{ stream: 'cam1' }]);
  const link = `${cluster.node('edge-2').http}/publish/cup/cam1#token=${cluster.publishToken}`;
  const studio = await openStudio(t, link);
  const priority = studio.getByLabel('Priority');
  await studio.setViewportSize({ width: 390, height: 664 });
  await priority.fill('-1');
  await studio.getByRole('button', { name: 'Preview' }).click();
  const [camera] = await studio.locator('#camera').selectOption({ index: 1 });
  await studio.reload();
  await goLive(studio).click();
  const box = await studio.getByText('Standing by').boundingBox();
  assert.ok(box && box.y >= 0, 'the status is out of view');
  assert.deepEqual([await studio.getByLabel('Size').inputValue(), await studio.locator('#camera').inputValue()], ['360', camera]);
  await studio.screenshot({ path: `${ROOT}/reports/browser/publish-phone.png` });

  await studio.goto(`${link}&priority=1`);
  await studio.getByText("The link's priority, 1, counts once").waitFor();
  assert.equal(await priority.inputValue(), '-1');
  await cluster.inflict('edge-2', 'killed');
  await studio.getByRole('button', { name: 'Stop' }).click();
  await studio.getByText('This takes over').waitFor();
  await goLive(studio).click();
  await studio.getByText('Taking over on').waitFor();
});

test('a publish page says that its media is blocked, and that its camera has stopped', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const studio = await openStudio(t, `${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}`);
  const drawing = await studio.evaluate(() => {
    const canvas = document.createElement('canvas');
    navigator.mediaDevices.getUserMedia = async () => canvas.captureStream();
    return window.setInterval(() => canvas.getContext('2d')?.fillRect(0, 0, 9, 9), 50);
  });
  await studio.route('**/whip/**', async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: (await response.text()).replaceAll(/a=candidate:.*\r\n/g, '') });
  }, { times: 3 });
  await goLive(studio).click();
  await studio.getByText('A firewall may be blocking it').waitFor();
  await studio.getByText('Live on').waitFor();
  await studio.evaluate((timer) => clearInterval(timer), drawing);
  await studio.getByText('the camera has stopped').waitFor();
});

test('a publish page whose every offer is slow displaces no sender that began after it', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  for (const delayMs of [1500, 800]) {
    const link = `${cluster.door}/publish/cup/cam${delayMs}#token=${cluster.publishToken}`;
    const [older, newer] = await Promise.all([openStudio(t, link), openStudio(t, link)]);
    await newer.getByRole('button', { name: 'Preview' }).click();
    await older.route('**/whip/**', (route) => sleep(delayMs).then(() => route.continue()));
    await Promise.all([older.waitForRequest('**/whip/**'), goLive(older).click()]);
    await sleep(delayMs / 2);
    await goLive(newer).click();
    await older.getByText(/^(Replaced|Not on air): another sender has taken over/).waitFor();
    await newer.getByText('Live on').waitFor();
    await newer.getByRole('button', { name: 'Stop' }).click();
  }
});

test('a publish page that was replaced while its origin was paused stays off the air after its successor has gone', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const studio = await openStudio(t, `${cluster.node('edge-1').http}/publish/cup/cam1#token=${cluster.publishToken}&origin=origin-2`);
  await goLive(studio).click();
  await studio.getByText('Live on origin-2').waitFor();
  await studio.route(/\/(whip|session)\//, (route) => route.abort());
  await cluster.inflict('origin-2', 'paused');
  await sleep(2000);
  const successor = await cluster.send([{ stream: 'cam1', origin: 'origin-1' }]);
  await sleep(1500);
  await successor.stop();
  await cluster.revive('origin-2', 'paused');
  await sleep(1500); // its first session is heard again before it can make a new offer
  await studio.unrouteAll();
  await studio.getByText('Replaced').waitFor();
});

test('a publish page whose first offer is slow still replaces a sender that began shortly before it', async (t) => {
  const cluster = await Cluster.start(t, { edges: 1 });
  const link = `${cluster.door}/publish/cup/cam1#token=${cluster.publishToken}`;
  const [older, newer] = await Promise.all([openStudio(t, link), openStudio(t, link)]);
  await newer.getByRole('button', { name: 'Preview' }).click();
  /** @type {Promise<unknown> | undefined} */
  let stall;
  await newer.route('**/whip/**', (route) => (stall ??= sleep(3000)).then(() => route.continue()));
  await Promise.all([older.waitForResponse('**/whip/**'), goLive(older).click()]);
  await sleep(1200);
  await goLive(newer).click();
  await newer.getByText('Live on').waitFor();
  await older.getByText('Replaced').waitFor();
});
