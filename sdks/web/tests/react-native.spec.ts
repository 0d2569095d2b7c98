/** What the React Native SDK has beyond the shared scenarios: its store's lock, key and deletion, and its URLs. */

import { readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';

import { expect } from '@playwright/test';

import { defineMutation, defineQuery, type MusterError } from '@muster/web';
import type { Cluster } from './support/cluster.ts';
import { test } from './support/page.ts';

function createOptions(cluster: Cluster, ownerId: number) {
  const token = cluster.createToken(String(ownerId), { owner_id: ownerId });
  return { name: '../technician 7', urls: cluster.urls, token };
}

/** `rejects` does not accept the promise of another context. */
function getErrorCode(call: Promise<unknown>): Promise<string | undefined> {
  return call.then(
    () => undefined,
    ({ code }: MusterError) => code,
  );
}

test('a store is locked, encrypted, and deleted only without unsent writes', async ({
  cluster,
  nativeRuntime,
}) => {
  const { Client } = nativeRuntime.getSdk();
  const [key, otherKey] = [1, 2].map((byte) => new Uint8Array(32).fill(byte));
  const options = { ...createOptions(cluster, 9401), encryptionKey: key };
  const client = await Client.open(options);
  // The query is current only once the catalog has arrived.
  client.subscribe(defineQuery('items'), {}, () => {});
  await client.waitForSync();
  await client.setOnline(false);
  await client.mutate(defineMutation('create_item'), { id: 940101, title: 'confidential' });
  expect(await getErrorCode(Client.open(options))).toBe('store_in_use');
  await client.close();

  const directory = join(nativeRuntime.directory, 'muster');
  expect(readdirSync(directory)).toContain('..%2Ftechnician%207@store');
  for (const name of readdirSync(directory)) {
    expect(readFileSync(join(directory, name)).includes('confidential')).toBe(false);
  }
  const wrongOpening = Client.open({ ...options, encryptionKey: otherKey });
  expect(await getErrorCode(wrongOpening)).toBe('wrong_encryption_key');
  // Without a token it cannot push the write.
  expect(await getErrorCode(Client.deleteStore(options))).toBe('store_has_writes');

  const next = await Client.open({
    ...options,
    encryptionKey: otherKey,
    previousEncryptionKey: key,
  });
  await next.waitForSync();
  await next.close();
  expect(await cluster.runSql('SELECT title FROM items WHERE id = 940101')).toEqual([
    { title: 'confidential' },
  ]);
  await Client.deleteStore({ ...options, encryptionKey: otherKey });
  expect(readdirSync(directory)).toEqual([]);
});

test('signing out hides the rows and releases the store', async ({ cluster, nativeRuntime }) => {
  const { Client } = nativeRuntime.getSdk();
  const [options, items] = [createOptions(cluster, 9402), defineQuery('items')];
  const client = await Client.open(options);
  client.subscribe(items, {}, () => {});
  await client.mutate(defineMutation('create_item'), { id: 2n ** 60n, title: 'line\nfeed' });
  await client.waitForSync();
  expect(client.getResult(items, {}).rows).toMatchObject([{ id: 2n ** 60n, title: 'line\nfeed' }]);
  await client.signOut();
  expect(client.getResult(items, {})).toMatchObject({ status: 'hidden', rows: [] });
  await client.close();
  await (await Client.open(options)).close();
});

test('an attachment has a data URL', async ({ cluster, nativeRuntime }) => {
  const client = await nativeRuntime.getSdk().Client.open(createOptions(cluster, 9403));
  const content = Buffer.from(Array.from({ length: 300_001 }, (_, index) => index % 251));
  const url = await client.createAttachmentUrl(await client.addAttachment(content));
  expect(url === `data:application/octet-stream;base64,${content.toString('base64')}`).toBe(true);
  await client.close();
});
