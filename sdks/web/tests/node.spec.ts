/** What the Node.js SDK has beyond the shared scenarios: its directory, its lock and its process. */

import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { join } from 'node:path';

import { expect } from '@playwright/test';

import { Client, type ClientOptions, defineMutation } from '@muster/web/node';
import { type Cluster, findFreePort, REPOSITORY_ROOT, waitForLine } from './support/cluster.ts';
import { test } from './support/page.ts';

function createOptions(cluster: Cluster, ownerId: number): ClientOptions {
  // It is longer than the path of a socket may be.
  const directory = join(cluster.dataDirectory, `node-${ownerId}`.padEnd(120, '-'));
  const token = cluster.createToken(String(ownerId), { owner_id: ownerId });
  return { directory, urls: cluster.urls, token };
}

/** Runs `body` in another process, with an open `client`. */
function startProgram(options: ClientOptions, body: string) {
  const source = `import { Client, defineMutation } from '@muster/web/node';
    const client = await Client.open(JSON.parse(process.argv[1]));
    await client.waitForSync();
    ${body}`;
  const words = ['--input-type=module', '--eval', source, JSON.stringify(options)];
  return spawn(process.execPath, words, { cwd: REPOSITORY_ROOT });
}

test('a store is locked until its process is killed, and keeps its write and its file', async ({
  cluster,
}) => {
  const options = createOptions(cluster, 9101);
  const child = startProgram(
    options,
    `const hash = await client.addAttachment(new Uint8Array(300000).fill(7));
     await client.setOnline(false);
     await client.mutate(defineMutation('add_photo'), { id: 910101, hash });
     console.log('saved');`,
  );
  try {
    await waitForLine(child, /^saved$/);
    await expect(Client.open(options)).rejects.toMatchObject({ code: 'store_in_use' });
    const deletion = Client.deleteStore({ ...options, discardWrites: true });
    await expect(deletion).rejects.toMatchObject({ code: 'store_in_use' });
  } finally {
    if (child.kill('SIGKILL')) await once(child, 'exit');
  }
  await expect(Client.deleteStore(options)).rejects.toMatchObject({ code: 'store_has_writes' });

  const client = await Client.open(options);
  await expect(Client.open(options)).rejects.toMatchObject({ code: 'store_in_use' });
  await client.waitForSync().finally(() => client.close());
  const sql = 'SELECT length(muster.read_attachment(hash)) FROM photos WHERE id = 910101';
  expect(await cluster.runSql(sql)).toEqual([{ length: 300_000 }]);
  await Client.deleteStore(options);
  expect(existsSync(options.directory)).toBe(false);
});

test('a process ends by itself once its client is closed', async ({ cluster }) => {
  const child = startProgram(
    createOptions(cluster, 9102),
    `await client.mutate(defineMutation('create_item'), { id: 910201, title: 'From Node.js' });
     await client.waitForSync();
     await client.close();`,
  );
  expect(await once(child, 'exit')).toEqual([0, null]);
  expect(await cluster.runSql('SELECT title FROM items WHERE id = 910201')).toEqual([
    { title: 'From Node.js' },
  ]);
});

test('a wait without a node can be aborted, and failures of the opening have codes', async ({
  cluster,
}) => {
  const options = {
    ...createOptions(cluster, 9103),
    urls: [`ws://127.0.0.1:${await findFreePort()}`],
  };
  const client = await Client.open(options);
  const waiting = client.waitForSync({ signal: AbortSignal.timeout(100) });
  await expect(waiting).rejects.toMatchObject({ name: 'TimeoutError' });
  await client.signOut();
  await expect(client.mutate(defineMutation('create_item'), {})).rejects.toMatchObject({
    code: 'signed_out',
  });
  await client.close();

  const token = createOptions(cluster, 9104).token;
  await expect(Client.open({ ...options, token })).rejects.toMatchObject({
    code: 'subject_mismatch',
  });
  await expect(Client.open({ ...options, directory: '' })).rejects.toMatchObject({
    code: 'invalid_option',
  });
  const directory = join(options.directory, 'store', 'below-a-file');
  await expect(Client.open({ ...options, directory })).rejects.toMatchObject({
    code: 'storage_unavailable',
  });
});
