/**
 * Writes the fixture of a release's browser store. In a checkout of that release, copy this file to
 * `sdks/web/tests/releases/write-store.spec.ts`, and run `npx playwright test write-store`.
 */

import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { gzipSync } from 'node:zlib';

import { expect } from '@playwright/test';

import { mutate, setOnline, test, waitUntilSettled } from '../support/owner.ts';

test('write a store with a list, a large set, a rejection and three pending writes', async ({
  owner,
}) => {
  const firstReadingId = await owner.insertReadings(10_100);
  const page = await owner.openList();
  await page.evaluate(() => window.waitForResult('first_readings', {}, 'current'));
  await mutate(page, 'increment_counter', { id: owner.itemIds[0] });
  await mutate(page, 'create_item', { id: 1003, title: '' });
  await expect(page.locator('p')).toHaveText('create_item:23514');
  await waitUntilSettled(page);
  await page.evaluate(() => window.waitForResult('first_readings', {}, 'current'));
  await setOnline(page, false);
  await mutate(page, 'increment_counter', { id: owner.itemIds[0] });
  await mutate(page, 'create_item', { id: 1004, title: 'd' });
  await mutate(page, 'delete_reading', { id: firstReadingId });

  // The worker ends without closing its files, as it does with its tab.
  await page.reload();
  const files = await page.evaluate(async () => {
    const root = await navigator.storage.getDirectory();
    const directory = await root.getDirectoryHandle('muster-test');
    const entries = directory as unknown as AsyncIterable<[string, FileSystemFileHandle]>;
    const contents: Record<string, string> = {};
    for await (const [name, handle] of entries) {
      const bytes = new Uint8Array(await (await handle.getFile()).arrayBuffer());
      contents[name] = btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(''));
    }
    return contents;
  });
  // It holds no data.
  delete files['store-reserve'];
  writeFileSync(join(import.meta.dirname, 'store.json.gz'), gzipSync(JSON.stringify(files)));
});
