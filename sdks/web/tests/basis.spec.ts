/** A write rests on what its caller had been shown, in Chromium, in Node.js and in React Native's package. */

import { join } from 'node:path';

import { expect } from '@playwright/test';

import type { Client } from '@muster/web';
import * as node from '@muster/web/node';
import type { Cluster } from './support/cluster.ts';
import { openClient, test } from './support/page.ts';

/** Returns the verdicts. It is also sent to a page, so it uses nothing outside its parameters. */
async function renameItem({ client }: { client: Client }, id: number): Promise<string> {
  const mutation = { kind: 'mutation', name: 'rename_item' } as const;
  const first = await client.mutate(mutation, { id, title: 'first', counter: 0 });
  // The device reads the rejection of the first edit between the call and its request.
  const second = await client.runTransaction(async (transaction) => {
    transaction.mutate(mutation, { id, title: 'second', counter: 1 });
    await client.setOnline(true);
    await client.waitForVerdict(first.mutationId);
  });
  await client.waitForVerdict(second.mutationId);
  const third = await client.mutate(mutation, { id, title: 'third', counter: 1 });
  const verdicts = [first, second, third].map((write) => client.waitForVerdict(write.mutationId));
  return (await Promise.all(verdicts))
    .map((verdict) => (verdict.status === 'rejected' ? verdict.code : verdict.status))
    .join();
}

const EXPECTED_VERDICTS = 'no_row,dependency_rejected,applied';

/** The office has edited the item with the id `ownerId` once. */
async function prepareOptions(cluster: Cluster, ownerId: number) {
  await cluster.runSql(
    `INSERT INTO items (id, owner_id, title, counter) VALUES (${ownerId}, ${ownerId}, 'office', 1)`,
  );
  return { urls: cluster.urls, token: cluster.createToken(String(ownerId), { owner_id: ownerId }) };
}

async function runOffline(client: Client, run: () => Promise<string>): Promise<string> {
  await client.waitForSync();
  await client.setOnline(false);
  return run().finally(() => client.close());
}

test('an edit rests on an unshown rejection', async ({ cluster, tablet, pageUrl }) => {
  const options = { name: 'test', ...(await prepareOptions(cluster, 94_000_001)) };
  const page = await openClient(tablet, pageUrl, options);
  await page.evaluate(() => window.client.waitForSync().then(() => window.client.setOnline(false)));
  const handle = await page.evaluateHandle(() => window);
  expect(await handle.evaluate(renameItem, 94_000_001)).toBe(EXPECTED_VERDICTS);
});

test('in Node.js, an edit rests on an unshown rejection', async ({ cluster }) => {
  const directory = join(cluster.dataDirectory, 'node-basis');
  const options = { directory, ...(await prepareOptions(cluster, 94_000_002)) };
  const client = await node.Client.open(options);
  const verdicts = await runOffline(client, () => renameItem({ client }, 94_000_002));
  expect(verdicts).toBe(EXPECTED_VERDICTS);
});

test('in React Native, an edit rests on an unshown rejection', async ({
  cluster,
  nativeRuntime,
}) => {
  const options = { name: 'test', ...(await prepareOptions(cluster, 94_000_003)) };
  const client = await nativeRuntime.getSdk().Client.open(options);
  const renameNatively = nativeRuntime.importFunction(renameItem);
  const verdicts = await runOffline(client, () => renameNatively({ client }, 94_000_003));
  expect(verdicts).toBe(EXPECTED_VERDICTS);
});
