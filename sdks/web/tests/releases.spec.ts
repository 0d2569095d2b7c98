/** Stores that the SDK of a release wrote in Chromium, with `releases/write-store.ts`. */

import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { gunzipSync } from 'node:zlib';

import { expect, type Page } from '@playwright/test';

import { mutate } from './support/owner.ts';
import { reopenClient, test } from './support/page.ts';

async function installStore(page: Page, version: string): Promise<void> {
  const path = join(import.meta.dirname, 'releases', `${version}.json.gz`);
  await writeFiles(page, gunzipSync(readFileSync(path)).toString());
}

/** `filesJson` has the content of each file in base64, by its name. */
async function writeFiles(page: Page, filesJson: string): Promise<void> {
  await page.evaluate(async (json) => {
    const root = await navigator.storage.getDirectory();
    const directory = await root.getDirectoryHandle('muster-test', { create: true });
    for (const [name, content] of Object.entries(JSON.parse(json) as Record<string, string>)) {
      const file = await (await directory.getFileHandle(name, { create: true })).createWritable();
      await file.write(Uint8Array.from(atob(content), (character) => character.charCodeAt(0)));
      await file.close();
    }
  }, filesJson);
}

for (const version of ['0.2.0', '0.3.0']) {
  test(`a store of ${version} opens with its lists, set, writes and rejection`, async ({
    cluster,
    tablet,
    pageUrl,
  }) => {
    const page = await tablet.openTab(pageUrl);
    await installStore(page, version);
    const token = cluster.createToken('owner-1', { owner_id: 1 });
    // The second opening reads the upgraded files.
    for (const writeCount of [3, 4]) {
      await page.reload();
      await reopenClient(page, { name: 'test', urls: cluster.urls, token, isOnline: false });
      await page.evaluate(() => window.renderList());
      const expectedRows = ['b=0', 'c=0', 'd=0*', `a=${writeCount - 1}*`];
      await expect(page.locator('li')).toHaveText(expectedRows);
      await expect(page.locator('output')).toHaveText(`offline stale ${writeCount}`);
      await expect(page.locator('p')).toHaveText('create_item:23514');
      const readingIds = await page.evaluate(async () => {
        const { rows } = await window.waitForResult('first_readings', {}, 'stale');
        return rows.map((row) => Number((row as unknown as { id: bigint }).id));
      });
      expect(readingIds).toEqual([10_000_001, 10_000_002]);
      await mutate(page, 'increment_counter', { id: 1000 });
    }
  });
}

test('an upgraded store opens with its writes after a sector of any page is zeroed', async ({
  cluster,
  tablet,
  pageUrl,
}) => {
  const page = await tablet.openTab(pageUrl);
  await installStore(page, '0.3.0');
  const token = cluster.createToken('owner-1', { owner_id: 1 });
  const countWrites = async () => {
    await page.reload();
    await reopenClient(page, { name: 'test', urls: cluster.urls, token, isOnline: false });
    await page.evaluate(() => window.renderList());
    await expect(page.locator('output')).toHaveText(/^offline \w+ 3$/);
    await page.reload();
  };
  // The first opening saves the copy of the schema.
  await countWrites();
  const bytes = await page.evaluate(async () => {
    const root = await navigator.storage.getDirectory();
    const file = await (await root.getDirectoryHandle('muster-test')).getFileHandle('store');
    return [...new Uint8Array(await (await file.getFile()).arrayBuffer())];
  });
  for (let offset = 0; offset < bytes.length; offset += 4096) {
    const damaged = Buffer.from(bytes).fill(0, offset, offset + 512);
    const files = { store: damaged.toString('base64'), 'store-wal': '' };
    // The previous worker may still hold the files.
    await expect(() => writeFiles(page, JSON.stringify(files))).toPass();
    await countWrites();
  }
});
