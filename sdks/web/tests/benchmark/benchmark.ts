/** Times the web, Node.js and React Native SDKs, and the same work through `muster device` as the native reference. */

import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { setTimeout } from 'node:timers/promises';

import { expect } from '@playwright/test';

import type { ClientOptions } from '@muster/web';
import * as node from '@muster/web/node';
import { createTemporaryDirectory, MUSTER_PROGRAM, removeDirectory } from '../support/cluster.ts';
import { test } from '../support/owner.ts';
import { Browser } from './browser.ts';

const LIST_ROW_COUNT = 200;
const WRITE_COUNT = 500;
const SET_ROW_COUNT = 1_000_000;
const ROUND_COUNT = 3;
const BROWSER_START_DELAY_MS = 1000;
/** An array, because the browser gets its arguments as JSON. */
const KEY = process.env.MUSTER_BENCHMARK_ENCRYPTED ? new Array<number>(32).fill(1) : null;

/** Milliseconds, by the name of the measurement. */
type Samples = Record<string, number[]>;

/** One device, whose store survives `reopen`. */
interface Subject {
  /** Starts offline or online, and returns the time until the list is shown. */
  reopen(isOnline: boolean): Promise<number>;
  /** Ends the process, with the code that it has compiled. */
  restart(): Promise<unknown>;
  /** The time of each write until the list shows it. */
  write(ids: number[]): Promise<number[]>;
  /** The time until no write is pending. */
  reconnect(): Promise<number>;
  /** The time until the set is current with `SET_ROW_COUNT` rows. */
  download(): Promise<number>;
  close(): Promise<unknown>;
}

async function createWebSubject(pageUrl: string, options: ClientOptions): Promise<Subject> {
  const directory = createTemporaryDirectory();
  const startBrowser = async () => {
    const browser = await Browser.start(directory);
    // Chromium's own start would compete with the page for the cores.
    await setTimeout(BROWSER_START_DELAY_MS);
    return browser;
  };
  let browser = await startBrowser();
  return {
    async restart() {
      await browser.close();
      browser = await startBrowser();
    },
    async reopen(isOnline) {
      await browser.loadPage(pageUrl);
      return browser.evaluate(
        async ({ key, ...options }) => {
          const [start, encryptionKey] = [
            performance.now(),
            key ? Uint8Array.from(key) : undefined,
          ];
          window.client = await window.muster.Client.open({ ...options, encryptionKey });
          window.renderList();
          await window.waitForScreen(() => document.querySelector('li'));
          return performance.now() - start;
        },
        { ...options, isOnline, key: KEY },
      );
    },
    write: (ids) =>
      browser.evaluate(async (ids) => {
        const times = [];
        for (const id of ids) {
          const [start, renderCount] = [performance.now(), window.renderedTitles.length];
          const write = window.mutate('increment_counter', { id });
          await window.waitForScreen(() => window.renderedTitles.length > renderCount);
          times.push(performance.now() - start);
          await write;
        }
        return times;
      }, ids),
    reconnect: () =>
      browser.evaluate(async () => {
        const [start, output] = [performance.now(), document.querySelector('output')];
        await window.client.setOnline(true);
        await window.waitForScreen(() => output?.textContent === 'connected current 0');
        return performance.now() - start;
      }, null),
    async download() {
      const [time, rowCount] = await browser.evaluate(async () => {
        const start = performance.now();
        const { rowCount } = await window.waitForResult('all_readings', {}, 'current');
        return [performance.now() - start, rowCount] as const;
      }, null);
      expect(rowCount).toBe(SET_ROW_COUNT);
      return time;
    },
    close: () => browser.close().then(() => removeDirectory(directory)),
  };
}

function createNodeSubject(options: ClientOptions): Subject {
  const directory = createTemporaryDirectory();
  const openClient = (isOnline: boolean) => node.Client.open({ ...options, directory, isOnline });
  return createClientSubject(openClient, () => removeDirectory(directory));
}

function createClientSubject(
  openClient: (isOnline: boolean) => Promise<node.Client>,
  removeStore = () => {},
): Subject {
  let client: node.Client | undefined;
  const measure = async (action: () => Promise<unknown>) => {
    const start = performance.now();
    return action().then(() => performance.now() - start);
  };
  const waitForResult = (name: string, isLast: (result: node.QueryResult<object>) => unknown) =>
    new Promise((resolve) => {
      const stop = client!.subscribe(
        { kind: 'query', name },
        {},
        (result) => isLast(result) && (stop(), resolve(result)),
      );
    });
  const closeClient = async () => client?.close();
  return {
    restart: closeClient,
    async reopen(isOnline) {
      await closeClient();
      return measure(async () => {
        client = await openClient(isOnline);
        for (const name of ['items', 'item_count'])
          client.subscribe({ kind: 'query', name }, {}, () => {});
        await waitForResult('items', (result) => result.rows.length);
      });
    },
    async write(ids) {
      const [times, mutation] = [[] as number[], node.defineMutation('increment_counter')];
      for (const id of ids) {
        const { rows } = client!.getResult(node.defineQuery('items'), {});
        const [time] = await Promise.all([
          measure(() => waitForResult('items', (result) => result.rows !== rows)),
          client!.mutate(mutation, { id }),
        ]);
        times.push(time);
      }
      return times;
    },
    reconnect: () => measure(() => client!.setOnline(true).then(() => client!.waitForSync())),
    download: () =>
      measure(() =>
        waitForResult(
          'all_readings',
          (own) => own.status === 'current' && own.rowCount === SET_ROW_COUNT,
        ),
      ),
    close: () => closeClient().then(removeStore),
  };
}

interface Line {
  query?: string;
  status?: string;
  row_count?: number;
  pending_rows?: unknown[];
  mutation_id?: number;
}

function createNativeSubject({ urls, token }: ClientOptions): Subject {
  const directory = createTemporaryDirectory();
  const options = ['device', `--store=${join(directory, 'store')}`, `--url=${urls[0]}`];
  let device: ReturnType<typeof startDevice> | undefined;
  const startDevice = (isOnline: boolean) => {
    const env = {
      MUSTER_TOKEN: token,
      MUSTER_ENCRYPTION_KEY: KEY ? Buffer.from(KEY).toString('hex') : undefined,
    };
    const child = spawn(MUSTER_PROGRAM, isOnline ? options : [...options, '--offline'], { env });
    return { child, lines: createInterface(child.stdout)[Symbol.asyncIterator]() };
  };
  const stopDevice = async () => {
    if (device?.child.kill()) await once(device.child, 'exit');
  };
  const measure = async (requests: object[], isLast: (line: Line) => unknown) => {
    const start = performance.now();
    for (const request of requests) device!.child.stdin.write(`${JSON.stringify(request)}\n`);
    while (!isLast(JSON.parse((await device!.lines.next()).value as string) as Line));
    return performance.now() - start;
  };
  const createSubscribe = (query: string) => ({ op: 'subscribe', query });
  return {
    restart: stopDevice,
    async reopen(isOnline) {
      await stopDevice();
      device = startDevice(isOnline);
      const requests = ['items', 'item_count'].map(createSubscribe);
      return measure(requests, (line) => line.query === 'items' && line.row_count);
    },
    async write(ids) {
      const times = [];
      for (const id of ids) {
        const request = { op: 'mutate', mutation: 'increment_counter', args: { id } };
        times.push(await measure([request], (line) => line.query === 'items'));
        await measure([], (line) => line.mutation_id);
      }
      return times;
    },
    reconnect: () =>
      measure(
        [{ op: 'set_online', online: true }],
        (line) => line.query === 'items' && line.pending_rows?.length === 0,
      ),
    download: () =>
      measure(
        [createSubscribe('all_readings')],
        (line) => line.status === 'current' && line.row_count === SET_ROW_COUNT,
      ),
    close: () => stopDevice().then(() => removeDirectory(directory)),
  };
}

async function runRound(subject: Subject, itemIds: number[], samples: Samples): Promise<void> {
  const addSamples = (name: string, ...times: number[]) => (samples[name] ??= []).push(...times);
  addSamples('first open, to the confirmed list', await subject.reopen(true));
  await subject.reopen(false);
  const ids = Array.from({ length: WRITE_COUNT }, (_, index) => itemIds[index % itemIds.length]!);
  addSamples('write to screen', ...(await subject.write(ids)));
  for (let index = 0; index < 5; index++) {
    await subject.restart();
    addSamples(`open with ${WRITE_COUNT} pending writes`, await subject.reopen(false));
    addSamples('the same after a reload', await subject.reopen(false));
  }
  addSamples(`reconnect with ${WRITE_COUNT} writes`, await subject.reconnect());
  addSamples(`download of ${SET_ROW_COUNT} rows`, await subject.download());
  await subject.close();
}

function summarizeSamples(times: number[]) {
  const sorted = times.toSorted((left, right) => left - right);
  const getQuantile = (fraction: number) =>
    Number(sorted[Math.ceil(fraction * sorted.length) - 1]?.toFixed(1));
  return { 'p50 ms': getQuantile(0.5), 'p99 ms': getQuantile(0.99), samples: sorted.length };
}

test('benchmark', async ({ owner, cluster, pageUrl, nativeRuntime }) => {
  await owner.insertReadings(SET_ROW_COUNT);
  await cluster.runSql(
    `INSERT INTO items (id, owner_id, title) SELECT -n, $1, md5(n::text) FROM generate_series(4, $2) AS n`,
    owner.id,
    LIST_ROW_COUNT,
  );
  const itemIds = (await cluster.runSql('SELECT id FROM items')).map(({ id }) => Number(id));
  // The node builds the set during this round, which is not counted.
  await runRound(createNativeSubject(owner.options), itemIds, {});
  const samples: Record<'web' | 'node' | 'reactNative' | 'native', Samples> = {
    web: {},
    node: {},
    reactNative: {},
    native: {},
  };
  for (let round = 0; round < ROUND_COUNT; round++) {
    const options = { ...owner.options, name: `round-${round}` };
    await runRound(await createWebSubject(pageUrl, options), itemIds, samples.web);
    const keyed = { ...options, encryptionKey: KEY ? Uint8Array.from(KEY) : undefined };
    await runRound(createNodeSubject(keyed), itemIds, samples.node);
    const openClient = (isOnline: boolean) =>
      nativeRuntime.getSdk().Client.open({ ...keyed, isOnline });
    await runRound(createClientSubject(openClient), itemIds, samples.reactNative);
    await runRound(createNativeSubject(options), itemIds, samples.native);
  }
  const expectedSum = String((4 * ROUND_COUNT + 1) * WRITE_COUNT);
  expect(await cluster.runSql('SELECT sum(counter) FROM items')).toEqual([{ sum: expectedSum }]);
  for (const [name, measurements] of Object.entries(samples)) {
    const rows = Object.entries(measurements).map(([key, times]) => [key, summarizeSamples(times)]);
    console.log(name);
    console.table(Object.fromEntries(rows));
  }
});
