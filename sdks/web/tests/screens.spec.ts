/** Preloads, pages, previous rows and the device's time zone. */

import { expect, type Page } from '@playwright/test';

import { mutate, setOnline, test } from './support/owner.ts';
import { openClient } from './support/page.ts';

function readRows(page: Page, name: string, status: string) {
  return page.evaluate(
    async ([name, status]) =>
      (await window.waitForResult(name, {}, status)).rows as readonly Record<string, unknown>[],
    [name, status] as const,
  );
}

test('a list grows and searches without going blank', async ({
  owner,
  cluster,
  tablet,
  pageUrl,
}) => {
  await cluster.runSql(
    `INSERT INTO items (id, owner_id, title)
     SELECT $1::bigint + n, $2, 'x' || n FROM generate_series(3, 34) AS n`,
    owner.itemIds[0],
    owner.id,
  );
  const page = await openClient(tablet, pageUrl, owner.options);
  await page.evaluate(() => window.renderPages());
  const [output, button] = [page.locator('output'), page.getByRole('button')];
  await expect(output).toHaveText('current 10');
  const firstItem = await page.locator('li').first().elementHandle();
  await page.evaluate(() => window.renderedLists.splice(0));

  await setOnline(page, false);
  await button.click();
  await expect(output).toHaveText('stale 20');
  // The device has no part for more than 25 rows, so the previous rows stay, and show a write.
  await button.click();
  await expect(output).toHaveText('loading 20 previous');
  await button.click();
  await mutate(page, 'increment_counter', { id: owner.itemIds[0] });
  await expect(page.locator('li').first()).toHaveText('a=1*');
  await setOnline(page, true);
  await expect(output).toHaveText('current 30');
  await button.click();
  await expect(output).toHaveText('current 35');
  await expect(button).toHaveCount(0);
  expect(await firstItem?.evaluate((item) => item.isConnected)).toBe(true);

  await setOnline(page, false);
  await page.getByRole('textbox').fill('x%');
  await expect(output).toHaveText('loading 35 previous');
  await setOnline(page, true);
  await expect(output).toHaveText('current 10');
  await expect(page.locator('li').first()).toHaveText('x3=0');
  expect(await page.evaluate(() => window.renderedLists.filter((list) => !list[1]))).toEqual([]);

  await setOnline(page, false);
  await page.getByRole('textbox').fill('y%');
  await expect(output).toHaveText('loading 10 previous');
  await page.evaluate(() => window.client.signOut());
  await expect(output).toHaveText('hidden 0');
});

test('a preload outlasts the tab that runs the worker', async ({ owner, tablet, pageUrl }) => {
  const first = await openClient(tablet, pageUrl, owner.options);
  const second = await openClient(tablet, pageUrl, owner.options);
  await setOnline(second, false);
  await second.evaluate(() => {
    window.client.preloadQuery(window.muster.defineQuery('items_by_id'), {});
  });
  await first.close();
  await setOnline(second, true);
  await second.evaluate(() => window.client.waitForSync());
  await setOnline(second, false);
  expect(await readRows(second, 'items_by_id', 'stale')).toHaveLength(3);

  const message = await second.evaluate(
    () =>
      new Promise((resolve) =>
        window.client.preloadQuery(window.muster.defineQuery('item_page'), {}, resolve),
      ),
  );
  expect(message).toContain('pattern');
});

test('a derived query has the time zone of the browser', async ({ owner, tablet, pageUrl }) => {
  tablet.timezoneId = 'Asia/Kathmandu';
  const page = await openClient(tablet, pageUrl, owner.options);
  const [row] = await readRows(page, 'device_time', 'current');
  const offsetMs = Date.parse(row!.local_time as string) - Date.parse(row!.instant as string);
  expect(offsetMs / 60_000).toBe(345);
});
