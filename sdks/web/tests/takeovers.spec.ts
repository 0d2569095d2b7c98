/** What must hold when a worker ends, whether or not another one follows it. */

import { expect, type Page } from '@playwright/test';

import type { MusterError } from '@muster/web';
import { mutate, setOnline, test, waitUntilSettled } from './support/owner.ts';
import { openClient, reopenClient } from './support/page.ts';

/** Chromium does not freeze a tab that Playwright controls. */
function dispatchEvent(page: Page, name: 'freeze' | 'resume') {
  return page.evaluate((name) => document.dispatchEvent(new Event(name)), name);
}

/** The worker still saves writes, but no tab learns of them. */
function muteWorker(page: Page) {
  return page
    .workers()[0]!
    .evaluate(() => void (BroadcastChannel.prototype.postMessage = () => {}));
}

/** From now on the tab's workers fail at their start. */
function breakWorkers(page: Page) {
  return page.evaluate(() => {
    const url = URL.createObjectURL(new Blob(['throw new Error("injected")']));
    window.Worker = new Proxy(Worker, { construct: (target) => new target(url) });
  });
}

function crashWorker(page: Page) {
  return page.workers()[0]!.evaluate(() => void setTimeout(() => reportError(new Error('crash'))));
}

const UNSYNCED_TITLE = 'an unsynced title';

/** Runs in a worker. The flush after a write of `text` fails, and so does every later change of a file. */
function failSyncOfText(text: string) {
  type Methods = Record<'write' | 'flush' | 'truncate', (...values: unknown[]) => unknown>;
  const { prototype } = Reflect.get(self, 'FileSystemSyncAccessHandle') as { prototype: Methods };
  let [hasText, isReadOnly] = [false, false];
  for (const name of ['write', 'flush', 'truncate'] as const) {
    const original = prototype[name];
    prototype[name] = function (...values) {
      isReadOnly ||= hasText && name === 'flush';
      if (isReadOnly) throw new DOMException('injected', 'InvalidStateError');
      hasText ||=
        name === 'write' && new TextDecoder().decode(values[0] as Uint8Array).includes(text);
      return original.apply(this, values);
    };
  }
}

function incrementOrFail(page: Page, id: number) {
  return page.evaluate(
    (id) =>
      window.mutate('increment_counter', { id }).then(
        () => undefined,
        ({ code, writeKey }: MusterError) => ({ code, writeKey }),
      ),
    id,
  );
}

test('a tab starts any number of workers without a network', async ({ owner, tablet }) => {
  const [first, second] = [await owner.openList(), await owner.openList()];
  const session = await second.context().newCDPSession(second);
  await session.send('Network.clearBrowserCache');
  tablet.network.setConnected(false);
  await first.close();
  for (const mutationId of [1, 2, 3, 4, 5]) {
    expect(await mutate(second, 'increment_counter', { id: owner.itemIds[0] })).toBe(mutationId);
    await dispatchEvent(second, 'freeze');
    await dispatchEvent(second, 'resume');
  }
});

test('a write is saved once when its worker crashes', async ({ owner, cluster }) => {
  const page = await owner.openList();
  const [id] = owner.itemIds;
  const readCounter = () => cluster.runSql('SELECT counter FROM items WHERE id = $1', id);
  await muteWorker(page);
  const writing = mutate(page, 'increment_counter', { id });
  await expect.poll(readCounter).toEqual([{ counter: 1 }]);
  await crashWorker(page);

  expect(await writing).toBe(1);
  await waitUntilSettled(page);
  expect(await readCounter()).toEqual([{ counter: 1 }]);
});

test('a new client finds out which unanswered writes were saved', async ({ owner, cluster }) => {
  const page = await owner.openList();
  const [id] = owner.itemIds;
  await muteWorker(page);
  const writes = [incrementOrFail(page, id), incrementOrFail(page, NaN)];
  const readCounter = () => cluster.runSql('SELECT counter FROM items WHERE id = $1', id);
  await expect.poll(readCounter).toEqual([{ counter: 1 }]);
  await breakWorkers(page);
  await crashWorker(page);
  const errors = await Promise.all(writes);
  expect(errors.map((error) => error?.code)).toEqual(Array(2).fill('write_outcome_unknown'));
  expect(await incrementOrFail(page, id)).toEqual({ code: 'worker_failed' });

  await page.reload();
  await reopenClient(page, owner.options);
  const findWrites = () =>
    page.evaluate(
      (errors) =>
        Promise.all(
          errors.map((error) =>
            window.client.findWrite(error!.writeKey!).catch(({ code }: MusterError) => code),
          ),
        ),
      errors,
    );
  expect(await findWrites()).toEqual([1, undefined]);

  const options = { ...owner.options, discardWrites: true };
  await page.evaluate((options) => window.muster.Client.deleteStore(options), options);
  await reopenClient(page, owner.options);
  expect(await findWrites()).toEqual(Array(2).fill('write_outcome_unknown'));
});

test('a write that the disk neither syncs nor erases is unknown until the next worker', async ({
  owner,
  cluster,
}) => {
  const page = await owner.openList();
  const id = owner.itemIds[2] + 1;
  await waitUntilSettled(page);
  await setOnline(page, false);
  await page.workers()[0]!.evaluate(failSyncOfText, UNSYNCED_TITLE);
  const error = await page.evaluate(
    (values) =>
      window.mutate('create_item', values).then(
        () => undefined,
        ({ code, writeKey }: MusterError) => ({ code, writeKey }),
      ),
    { id, title: UNSYNCED_TITLE },
  );
  expect(error?.code).toBe('write_outcome_unknown');
  const findWrite = () =>
    page.evaluate(
      (key) => window.client.findWrite(key).catch(({ code }: MusterError) => code),
      error!.writeKey!,
    );
  expect(await findWrite()).toBe('write_outcome_unknown');

  await page.reload();
  await reopenClient(page, owner.options);
  expect(await findWrite()).toBe(1);
  const readTitle = () => cluster.runSql('SELECT title FROM items WHERE id = $1', id);
  await expect.poll(readTitle).toEqual([{ title: UNSYNCED_TITLE }]);
});

test('a result expires without its worker, and is current again with one', async ({ owner }) => {
  const page = await owner.openList();
  await waitUntilSettled(page);
  await dispatchEvent(page, 'freeze');
  const frozenAtMs = Date.now();
  const result = await page.evaluate(() => window.waitForResult('items', {}, 'stale'));
  expect(result.rows).toHaveLength(3);
  expect(result.status === 'stale' && result.confirmedAtMs <= frozenAtMs).toBe(true);
  await dispatchEvent(page, 'resume');
  await waitUntilSettled(page);
});

test('a result expires during a long task of the page', async ({ owner }) => {
  const page = await owner.openList();
  await waitUntilSettled(page);
  const status = await page.evaluate(() => {
    for (const endMs = performance.now() + 5000; performance.now() < endMs;);
    return window.client.getResult(window.muster.defineQuery('items'), {}).status;
  });
  expect(status).toBe('stale');
  await waitUntilSettled(page);
});

test('a tab that opens without settings gets those of a frozen owner', async ({
  owner,
  tablet,
  pageUrl,
}) => {
  const first = await owner.openList();
  await setOnline(first, false);
  await dispatchEvent(first, 'freeze');
  const second = await openClient(tablet, pageUrl, { ...owner.options, token: undefined });
  await second.evaluate(() => window.renderList());
  await dispatchEvent(first, 'resume');
  await expect(second.locator('output')).toHaveText('offline stale 0');
  await setOnline(second, true);
  await waitUntilSettled(second);
});

test('the next owner does not undo a sign-out that was never announced', async ({ owner }) => {
  const [first, second] = [await owner.openList(), await owner.openList()];
  await muteWorker(first);
  const workerEnded = first.workers()[0]!.waitForEvent('close');
  await first.evaluate(() => void window.client.signOut().catch(() => {}));
  await workerEnded;
  await first.close();
  await expect(second.locator('output')).toHaveText('signed_out hidden 0');

  await second.reload();
  await reopenClient(second, { ...owner.options, token: undefined });
  expect(await second.evaluate(() => window.client.getStatus().connection)).toBe('signed_out');
});

test('a sign-out whose erasure fails still closes every tab', async ({ owner }) => {
  const [first, second] = [await owner.openList(), await owner.openList()];
  await setOnline(first, false);
  // Only the first file that is written, in which the store is marked as signed out, works.
  await first.workers()[0]!.evaluate(`{
    const { prototype } = FileSystemSyncAccessHandle;
    const { write } = prototype;
    let firstFile;
    prototype.write = function (...values) {
      if (this === (firstFile ??= this)) return write.apply(this, values);
      throw new DOMException('injected', 'InvalidStateError');
    };
  }`);
  const signOut = () => window.client.signOut().catch(({ code }: MusterError) => code);
  expect(await first.evaluate(signOut)).toBe('store_failed');
  for (const page of [first, second]) {
    await expect(page.locator('output')).toHaveText('signed_out hidden 0');
  }
});

test('a failed client hides its rows at a sign-out', async ({ owner }) => {
  const [first, second] = [await owner.openList(), await owner.openList()];
  await breakWorkers(first);
  await dispatchEvent(second, 'freeze');
  await crashWorker(first);
  await expect(first.locator('output')).toHaveText('closed error 0');
  await dispatchEvent(second, 'resume');
  await second.evaluate(() => window.client.signOut());
  await expect(first.locator('output')).toHaveText('signed_out hidden 0');
});
