/** `encryptionKey` in Chromium and in Node.js. */

import { readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';

import { expect, type Page } from '@playwright/test';

import type { ClientOptions, MusterError } from '@muster/web';
import { Client, defineMutation } from '@muster/web/node';
import { openClient, reopenClient, test } from './support/page.ts';

const TITLE = 'A confidential title';
const [FIRST_KEY, SECOND_KEY] = [1, 2].map((byte) => new Uint8Array(32).fill(byte));

function findPlaintext(page: Page): Promise<boolean> {
  return page.evaluate(async (text) => {
    const directory = await (
      await navigator.storage.getDirectory()
    ).getDirectoryHandle('muster-test');
    for await (const handle of directory.values()) {
      const file = await (handle as FileSystemFileHandle).getFile();
      if ((await file.text()).includes(text)) return true;
    }
    return false;
  }, TITLE);
}

function getOpeningError(page: Page, options: ClientOptions): Promise<string | undefined> {
  return page.evaluate(
    (own) =>
      window.muster.Client.open(own).then(
        () => undefined,
        (error: MusterError) => error.code,
      ),
    options,
  );
}

test('a store is encrypted, refuses other keys and changes its key', async ({
  cluster,
  tablet,
  pageUrl,
}) => {
  const token = cluster.createToken('9201', { owner_id: 9201 });
  const options = { name: 'test', urls: cluster.urls, token };
  const saveWork = (page: Page, id: number) =>
    page.evaluate(
      async ([id, title]) => {
        const { client } = window;
        const hash = await client.addAttachment(new Blob([`${title} ${id}`.repeat(20_000)]));
        await client.mutate({ kind: 'mutation', name: 'add_photo' }, { id, hash });
        await client.mutate({ kind: 'mutation', name: 'create_item' }, { id, title });
      },
      [id, TITLE] as const,
    );
  let page = await openClient(tablet, pageUrl, options);
  await page.evaluate(() => window.client.waitForSync().then(() => window.client.setOnline(false)));
  await saveWork(page, 920101);
  await page.reload();
  expect(await findPlaintext(page)).toBe(true);

  await reopenClient(page, { ...options, isOnline: false, encryptionKey: FIRST_KEY });
  await saveWork(page, 920102);
  expect(await getOpeningError(await tablet.openTab(pageUrl), options)).toBe('version_mismatch');
  await tablet.killBrowser();
  page = await tablet.openTab(pageUrl);
  expect(await findPlaintext(page)).toBe(false);
  for (const encryptionKey of [undefined, SECOND_KEY]) {
    expect(await getOpeningError(page, { ...options, encryptionKey })).toBe('wrong_encryption_key');
  }

  await reopenClient(page, {
    ...options,
    encryptionKey: SECOND_KEY,
    previousEncryptionKey: FIRST_KEY,
  });
  await page.evaluate(() => window.client.waitForSync());
  const sql = `SELECT title FROM items JOIN photos USING (id)
               WHERE items.owner_id = 9201 AND muster.read_attachment(hash) IS NOT NULL`;
  expect(await cluster.runSql(sql)).toEqual([{ title: TITLE }, { title: TITLE }]);
});

test('in Node.js, a new store is encrypted, and its deletion needs the key', async ({
  cluster,
}) => {
  const directory = join(cluster.dataDirectory, 'node-9202');
  const token = cluster.createToken('9202', { owner_id: 9202 });
  const options = { directory, urls: cluster.urls, token, encryptionKey: FIRST_KEY };
  for (const encryptionKey of [
    new Uint8Array(16).fill(1),
    new Uint8Array(32),
    'password' as never,
  ]) {
    await expect(Client.open({ ...options, encryptionKey })).rejects.toMatchObject({
      code: 'invalid_option',
    });
  }
  const client = await Client.open(options);
  await client.waitForSync();
  await client.setOnline(false);
  await client.mutate(defineMutation('create_item'), { id: 920201, title: TITLE });
  await client.close();
  expect(
    readdirSync(directory).filter((name) => readFileSync(join(directory, name)).includes(TITLE)),
  ).toEqual([]);

  const deletion = Client.deleteStore({ ...options, encryptionKey: undefined });
  await expect(deletion).rejects.toMatchObject({ code: 'wrong_encryption_key' });
  await expect(Client.deleteStore(options)).rejects.toMatchObject({ code: 'store_has_writes' });
  await Client.deleteStore({ directory, urls: [], discardWrites: true });
});

test('a refused opening or deletion leaves the store of another user plain', async ({
  cluster,
}) => {
  const directory = join(cluster.dataDirectory, 'node-9203');
  const token = cluster.createToken('9203', { owner_id: 9203 });
  const options = { directory, urls: cluster.urls, token };
  const client = await Client.open(options);
  await client.waitForSync();
  await client.setOnline(false);
  await client.mutate(defineMutation('create_item'), { id: 920301, title: TITLE });
  await client.close();

  const otherToken = cluster.createToken('9204', { owner_id: 9204 });
  const other = { ...options, token: otherToken, encryptionKey: SECOND_KEY };
  await expect(Client.open(other)).rejects.toMatchObject({ code: 'subject_mismatch' });
  await expect(Client.deleteStore(other)).rejects.toMatchObject({ code: 'store_has_writes' });

  const reopened = await Client.open({ ...options, encryptionKey: FIRST_KEY });
  await reopened.waitForSync();
  await reopened.close();
  const sql = 'SELECT title FROM items WHERE id = 920301';
  expect(await cluster.runSql(sql)).toEqual([{ title: TITLE }]);
});
