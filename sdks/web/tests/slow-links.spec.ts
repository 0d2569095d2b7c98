/** A browser reports only whole WebSocket messages, so a slow link must not need large ones. */

import { randomBytes } from 'node:crypto';

import { expect } from '@playwright/test';

import { mutate, setOnline, test, waitUntilSettled } from './support/owner.ts';

const TRANSFER_TIMEOUT_MS = 120_000;
test.setTimeout(2 * TRANSFER_TIMEOUT_MS);

test('a list of 3.3 MB arrives at 1 Mbit/s and delays no other', async ({
  owner,
  cluster,
  tablet,
}) => {
  const firstId = await owner.insertReadings(3300);
  await cluster.runSql(
    `UPDATE readings SET summary = (
       SELECT string_agg(encode(sha256(int8send(id * 100 + n)), 'base64'), '')
       FROM generate_series(1, 23) AS n)
     WHERE owner_id = $1`,
    owner.id,
  );
  tablet.network.bitsPerSecond = 1_000_000;
  const page = await owner.openList();
  const dialCount = tablet.network.dialCount;
  let isLoaded = false;
  const loading = page
    .evaluate(async () => {
      const { rows } = await window.waitForResult('reading_summaries', {}, 'current');
      return [rows.length, String((rows[0] as unknown as { id: bigint }).id)];
    })
    .finally(() => (isLoaded = true));

  for (const counter of [-1, -2, -3]) {
    await cluster.runSql('UPDATE items SET counter = $2 WHERE id = $1', owner.itemIds[2], counter);
    await expect(page.locator('li').first()).toHaveText(`c=${counter}`);
  }
  expect(isLoaded).toBe(false);
  expect(await loading).toEqual([3300, String(firstId)]);
  expect(tablet.network.dialCount).toBe(dialCount);
});

test('a write of 1 MB arrives although no connection lasts long enough', async ({
  owner,
  cluster,
  tablet,
}) => {
  const page = await owner.openList();
  await waitUntilSettled(page);
  await setOnline(page, false);
  const [id, photo] = [owner.itemIds[0], randomBytes(1_000_000)];
  await page.evaluate(
    async ([id, base64]) => {
      const photo = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
      const others = { amount: null, seen_at: null, ratio: null, related_ids: null };
      await window.mutate('set_values', { id, photo, ...others });
    },
    [id, photo.toString('base64')] as const,
  );
  await mutate(page, 'increment_counter', { id });
  tablet.network.bitsPerSecond = 800_000;
  const resets = setInterval(() => {
    tablet.network.setConnected(false);
    tablet.network.setConnected(true);
  }, 4000);
  try {
    await setOnline(page, true);
    await expect(page.locator('li').last()).toHaveText('a=1', { timeout: TRANSFER_TIMEOUT_MS });
  } finally {
    clearInterval(resets);
  }
  const [row] = await cluster.runSql<{ photo: Buffer }>(
    'SELECT photo FROM items WHERE id = $1',
    id,
  );
  expect(row!.photo.equals(photo)).toBe(true);
});

test('a list that takes over 20 s arrives after a fast link has become slow', async ({
  owner,
  cluster,
  tablet,
}) => {
  await owner.insertReadings(1000);
  const replaceSummaries = (seed: number, count: number) =>
    cluster.runSql(
      `UPDATE readings SET summary = $2 || ' ' || (
         SELECT string_agg(encode(sha256(int8send(id * 1000 + $2::int * 100 + n)), 'base64'), '')
         FROM generate_series(1, $3::int) AS n)
       WHERE owner_id = $1`,
      owner.id,
      String(seed),
      count,
    );
  const page = await owner.openList();
  const getSeeds = () =>
    page.evaluate(() => {
      const query = window.muster.defineQuery<object, { summary: string }>('reading_summaries');
      const { status, rows } = window.client.getResult(query, {});
      return [status, ...new Set(rows.map(({ summary }) => summary?.split(' ')[0]))];
    });
  // The first 3 MB widen the window, and with it the messages.
  await replaceSummaries(1, 90);
  await page.evaluate(() => void window.waitForResult('reading_summaries', {}, 'current'));
  await expect.poll(getSeeds).toEqual(['current', '1']);

  tablet.network.bitsPerSecond = 100_000;
  tablet.network.setConnected(false);
  await replaceSummaries(2, 10);
  tablet.network.setConnected(true);
  await expect.poll(getSeeds, { timeout: TRANSFER_TIMEOUT_MS }).toEqual(['current', '2']);
});
