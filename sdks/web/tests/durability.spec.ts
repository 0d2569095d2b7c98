import { once } from 'node:events';
import { createServer, get } from 'node:http';
import type { AddressInfo } from 'node:net';

import { expect, type Page } from '@playwright/test';

import { mutate, setOnline, test, waitUntilSettled } from './support/owner.ts';
import { openClient, reopenClient } from './support/page.ts';

const getStatus = (page: Page) => page.evaluate(() => window.client.getStatus());

async function evictStorage(page: Page) {
  await page.reload();
  await clearStorage(page);
}

/** Does what Chromium does to an origin when the disk is full. */
async function clearStorage(page: Page) {
  const { origin } = new URL(page.url());
  const session = await page.context().newCDPSession(page);
  const storageTypes = 'file_systems,indexeddb,cache_storage,service_workers';
  await session.send('Storage.clearDataForOrigin', { origin, storageTypes });
}

test('the status and each write say whether the browser may evict the store', async ({ owner }) => {
  const page = await owner.openList();
  const writeCounter = () =>
    page.evaluate(
      (id) => window.client.mutate(window.muster.defineMutation('increment_counter'), { id }),
      owner.itemIds[0],
    );
  expect(await getStatus(page)).toMatchObject({ isDurable: false });
  expect(await writeCounter()).toEqual({ mutationId: 1, isDurable: false });

  const session = await page.context().newCDPSession(page);
  const { origin } = new URL(page.url());
  await session.send('Browser.grantPermissions', { origin, permissions: ['durableStorage'] });
  expect(await writeCounter()).toEqual({ mutationId: 2, isDurable: true });
  expect(await getStatus(page)).toMatchObject({ isDurable: true });
});

test('a new store reports the unsent writes that were evicted', async ({ owner }) => {
  const page = await owner.openList();
  const writeCounter = () => mutate(page, 'increment_counter', { id: owner.itemIds[0] });
  const reopenAndCountLosses = async () => {
    await page.reload();
    await reopenClient(page, owner.options);
    await page.evaluate(() => window.renderList());
    await waitUntilSettled(page);
    return (await getStatus(page)).lostWriteCount;
  };
  await setOnline(page, false);
  await writeCounter();
  expect(await reopenAndCountLosses()).toBe(0);
  await evictStorage(page);
  expect(await reopenAndCountLosses()).toBe(0);

  await writeCounter();
  await waitUntilSettled(page);
  await setOnline(page, false);
  await writeCounter();
  await writeCounter();
  await evictStorage(page);
  expect(await reopenAndCountLosses()).toBe(2);
  expect(await reopenAndCountLosses()).toBe(2);
  await page.evaluate(() => window.client.acknowledgeLostWrites());
  expect(await getStatus(page)).toMatchObject({ lostWriteCount: 0 });
  expect(await reopenAndCountLosses()).toBe(0);
});

test('every tab reports an eviction under an open client, once', async ({ owner }) => {
  const pages = [await owner.openList(), await owner.openList()] as const;
  const dispatchEvents = (name: string) =>
    Promise.all(
      pages.map((page) => page.evaluate((name) => document.dispatchEvent(new Event(name)), name)),
    );
  const getLostCounts = () =>
    Promise.all(pages.map(async (page) => (await getStatus(page)).lostWriteCount));
  await setOnline(pages[0], false);
  for (const page of pages) await mutate(page, 'increment_counter', { id: owner.itemIds[0] });
  await dispatchEvents('freeze');
  await expect.poll(() => pages.flatMap((page) => page.workers())).toEqual([]);
  await clearStorage(pages[0]);
  await dispatchEvents('resume');
  await expect.poll(getLostCounts).toEqual([2, 2]);

  await dispatchEvents('freeze');
  await dispatchEvents('resume');
  await setOnline(pages[1], true);
  await waitUntilSettled(pages[1]);
  expect(await getLostCounts()).toEqual([2, 2]);
  await pages[1].evaluate(() => window.client.acknowledgeLostWrites());
  await expect.poll(getLostCounts).toEqual([0, 0]);
});

test('a store of the same name on another port has lost nothing', async ({ owner, tablet }) => {
  const page = await owner.openList();
  await setOnline(page, false);
  await mutate(page, 'increment_counter', { id: owner.itemIds[0] });
  const { origin } = new URL(page.url());
  const server = createServer((request, response) => {
    get(origin + request.url, (reply) => reply.pipe(response.writeHead(200, reply.headers)));
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const otherUrl = `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
  const other = await openClient(tablet, otherUrl, owner.options);
  server.close();
  expect(await getStatus(other)).toMatchObject({ lostWriteCount: 0 });

  await evictStorage(page);
  await reopenClient(page, owner.options);
  expect(await getStatus(page)).toMatchObject({ lostWriteCount: 1 });
});

test('the cookie of an earlier release reports its loss once', async ({
  owner,
  tablet,
  pageUrl,
}) => {
  const page = await tablet.openTab(pageUrl);
  await page.evaluate(() => void (document.cookie = 'muster-test=5.2.1; path=/'));
  for (let index = 0; index < 2; index++) {
    await page.reload();
    await reopenClient(page, owner.options);
    expect(await getStatus(page)).toMatchObject({ lostWriteCount: 3 });
  }
});
