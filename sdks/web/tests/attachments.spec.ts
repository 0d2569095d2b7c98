/** What attachments do in a browser beyond the shared scenarios. */

import { expect } from '@playwright/test';

import type { MusterError } from '@muster/web';
import { setOnline, test } from './support/owner.ts';
import { openClient, reopenClient } from './support/page.ts';
import { crashTab } from './support/tablet.ts';

test('a photo survives a kill of the browser, and appears elsewhere once it is uploaded', async ({
  cluster,
  desktop,
  owner,
  pageUrl,
  tablet,
}) => {
  const author = await owner.openList();
  await setOnline(author, false);
  const hash = await author.evaluate(async (id) => {
    const canvas = new OffscreenCanvas(640, 480);
    const pixels = Uint8ClampedArray.from({ length: 640 * 480 * 4 }, () => Math.random() * 256);
    canvas.getContext('2d')!.putImageData(new ImageData(pixels, 640), 0, 0);
    const hash = await window.client.addAttachment(await canvas.convertToBlob());
    await window.mutate('add_photo', { id, hash });
    return hash;
  }, owner.itemIds[0]);
  await tablet.killBrowser();

  await cluster.runSql('INSERT INTO photos VALUES ($1, $2, $3)', owner.itemIds[1], owner.id, hash);
  const viewer = await openClient(desktop, pageUrl, owner.options);
  await viewer.evaluate(async (hash) => {
    await window.waitForResult('my_photos', {}, 'current');
    window.renderPhoto(hash);
  }, hash);
  await expect(viewer.locator('figcaption')).toHaveText('not_uploaded');
  await owner.openList();
  await expect(viewer.locator('figcaption')).toHaveText('stored');
  await expect(viewer.locator('img')).toHaveJSProperty('naturalWidth', 640);

  const url = await viewer.locator('img').getAttribute('src');
  await viewer.evaluate(() => window.client.signOut());
  await expect(viewer.locator('figcaption')).toHaveText('absent');
  await expect(viewer.locator('img')).toHaveCount(0);
  const isReadable = () => viewer.evaluate((url) => fetch(url!).then(Boolean, () => false), url);
  await expect.poll(isReadable).toBe(false);
});

test('an unsent file survives damage to the table of chunks', async ({ cluster, owner }) => {
  const page = await owner.openList();
  await setOnline(page, false);
  const hash = await page.evaluate(async (id) => {
    // The table then has several leaves, so its root has none of the file's bytes.
    const content = Uint8Array.from({ length: 5_000_000 }, () => Math.random() * 256);
    const hash = await window.client.addAttachment(content);
    await window.mutate('add_photo', { id, hash });
    await window.client.close();
    return hash;
  }, owner.itemIds[0]);
  const zeroRootPage = async () => {
    const root = await navigator.storage.getDirectory();
    const directory = await root.getDirectoryHandle('muster-test');
    const file = await directory.getFileHandle('store-attachments');
    const stream = await file.createWritable({ keepExistingData: true });
    await stream.write({ type: 'write', position: 5 * 16384, data: new Uint8Array(4096) });
    await stream.close();
  };
  // The browser releases the worker's files some time after the client has closed.
  await expect(() => page.evaluate(zeroRootPage)).toPass();

  await reopenClient(page, { ...owner.options, isOnline: true });
  const sql = 'SELECT length(muster.read_attachment($1)) AS size';
  await expect.poll(() => cluster.runSql(sql, hash)).toEqual([{ size: 5_000_000 }]);
});

test('a file is added whole although the owning tab ends meanwhile, and a larger one is refused', async ({
  owner,
}) => {
  const [first, second] = [await owner.openList(), await owner.openList()];
  const adding = await second.evaluateHandle(() => {
    const content = Uint8Array.from({ length: 1_000_000 }, (_, index) => index % 251);
    const [reached, resumed] = [new EventTarget(), new EventTarget()];
    let isPaused = false;
    // It stops once, before the third chunk.
    class PausedBlob extends Blob {
      override slice(start: number, end: number): Blob {
        const part = super.slice(start, end);
        if (start < 500_000 || isPaused) return part;
        isPaused = true;
        reached.dispatchEvent(new Event('done'));
        const arrayBuffer = () => waitForEvent(resumed).then(() => part.arrayBuffer());
        return { arrayBuffer } as Blob;
      }
    }
    const waitForEvent = (target: EventTarget) =>
      new Promise((resolve) => target.addEventListener('done', resolve));
    const pause = waitForEvent(reached);
    const result = window.client.addAttachment(new PausedBlob([content]));
    return { content, pause, result, resume: () => resumed.dispatchEvent(new Event('done')) };
  });
  await adding.evaluate(async ({ pause }) => void (await pause));
  await crashTab(first);
  const isEqual = await adding.evaluate(async ({ content, result, resume }) => {
    resume();
    const blob = await window.client.getAttachment(await result);
    return new Uint8Array(await blob.arrayBuffer()).join() === content.join();
  });
  expect(isEqual).toBe(true);

  const code = await second.evaluate(() => {
    const megabyte = new Blob([new Uint8Array(1 << 20)]);
    const content = new Blob([...Array<Blob>(200).fill(megabyte), 'x']);
    return window.client.addAttachment(content).catch((error: MusterError) => error.code);
  });
  expect(code).toBe('limit_exceeded');
});
