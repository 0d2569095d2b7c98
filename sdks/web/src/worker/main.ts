/** The entry point of the worker that owns a store. Its tab holds the store's lock. */

import type { WorkerOptions } from '../messages.js';
import { Hub } from './hub.js';
import { Receipts } from './receipts.js';
import initialize, { installFileSystem, WasmDevice } from '../../wasm/dist/muster_wasm.js';

/** A browser closes a dead worker's files some time after it has released that tab's lock. */
const FILE_RELEASE_TIMEOUT_MS = 15_000;
const FILE_RETRY_DELAY_MS = 10;

onmessage = (event: MessageEvent<WorkerOptions>) => {
  openStore(event.data).catch((error: unknown) => {
    const fields =
      error instanceof Error ? { code: 'worker_failed', message: error.message } : error;
    postMessage(fields);
  });
};

async function openStore(options: WorkerOptions): Promise<void> {
  const directoryName = `muster-${encodeURIComponent(options.name)}`;
  const [receipts] = await Promise.all([
    openFiles(() => Receipts.open(directoryName)),
    initialize(),
  ]);
  const fileSystem = await openFiles(() => installFileSystem(`${directoryName}/sqlite`));
  const deviceOptions = JSON.stringify({ urls: options.urls, ...options.settings });
  const seed = crypto.getRandomValues(new Uint8Array(32));
  new Hub(new WasmDevice(fileSystem, deviceOptions, options.catalog, seed), receipts, options);
}

async function openFiles<Files>(open: () => Promise<Files>): Promise<Files> {
  const deadline = performance.now() + FILE_RELEASE_TIMEOUT_MS;
  for (;;) {
    try {
      return await open();
    } catch (error) {
      const isLocked = String(error).includes('NoModificationAllowedError');
      if (!isLocked || performance.now() > deadline) {
        const code = isLocked ? 'store_in_use' : 'storage_unavailable';
        // eslint-disable-next-line @typescript-eslint/only-throw-error -- the device's errors have this form
        throw { code, message: `the store cannot be opened in OPFS: ${String(error)}` };
      }
      await new Promise((resolve) => setTimeout(resolve, FILE_RETRY_DELAY_MS));
    }
  }
}
