import { expect, type Page } from '@playwright/test';

import type { ClientOptions } from '@muster/web';
import { openClient, test as base } from './page.ts';

/** Each test has an owner with three items, `a`, `b` and `c`. */
interface Owner {
  readonly options: ClientOptions;
  readonly itemIds: readonly [number, number, number];
  /** Opens a tab that shows the owner's list. */
  openList(): Promise<Page>;
  /** Adds rows with consecutive ids, ten for each asset, and returns the first id. */
  insertReadings(count: number): Promise<number>;
  readonly id: number;
}

let lastOwnerId = 0;

export const test = base.extend<{ owner: Owner }>({
  owner: async ({ cluster, tablet, pageUrl }, provide) => {
    const id = ++lastOwnerId;
    const itemIds = [id * 1000, id * 1000 + 1, id * 1000 + 2] as const;
    await cluster.runSql(
      `INSERT INTO items (id, owner_id, title)
       SELECT id, $1, title FROM unnest($2::bigint[], '{a,b,c}'::text[]) AS item (id, title)`,
      id,
      itemIds,
    );
    const token = cluster.createToken(`owner-${id}`, { owner_id: id });
    const options = { name: 'test', urls: cluster.urls, token };
    const openList = async () => {
      const page = await openClient(tablet, pageUrl, options);
      await page.evaluate(() => window.renderList());
      await expect(page.locator('li')).not.toHaveCount(0);
      return page;
    };
    const insertReadings = async (count: number) => {
      const firstId = id * 10_000_000;
      await cluster.runSql(
        `INSERT INTO readings
         SELECT $1::bigint + n, $2, n / 10, date '2030-01-01' + n % 1000, n * 7919::bigint % 100000 / 10.0,
                'Checked ' || md5(n::text)
         FROM generate_series(0, $3 - 1) AS n`,
        firstId,
        id,
        count,
      );
      return firstId;
    };
    await provide({ id, options, itemIds, openList, insertReadings });
  },
});

export function mutate(page: Page, name: string, values: Record<string, unknown>) {
  return page.evaluate(([name, values]) => window.mutate(name, values), [name, values] as const);
}

export function setOnline(page: Page, isOnline: boolean) {
  return page.evaluate((isOnline) => window.client.setOnline(isOnline), isOnline);
}

export function waitUntilSettled(page: Page) {
  return expect(page.locator('output')).toHaveText('connected current 0');
}
