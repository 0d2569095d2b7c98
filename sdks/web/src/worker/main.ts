/** The entry point of the worker that owns a store. Its tab holds the store's lock. */

import type { WorkerOptions, WorkerReport } from '../messages.js';
import { acquireFiles } from './files.js';
import { Hub } from './hub.js';
import { Receipts, RECEIPTS_FILE_NAME } from './receipts.js';
import initialize, { FileSystem, WasmDevice } from '../../wasm/dist/muster_wasm.js';

/** SQLite needs a rollback journal to put a new database into WAL mode. */
const DATABASE_FILE_NAMES = ['store', 'store-confirmed']
  .flatMap((name) => ['', '-wal', '-journal'].map((suffix) => name + suffix))
  .concat('store-reserve');

onmessage = (event: MessageEvent<string>) => void openStore(event.data).catch(reportFailure);

// The module's state is undefined after an exception, so no further input may reach it.
addEventListener('error', (event) => {
  event.preventDefault();
  reportFailure(new Error(event.message));
});
addEventListener('unhandledrejection', (event) => reportFailure(new Error(String(event.reason))));

function reportFailure(error: unknown): void {
  postMessage(error instanceof Error ? { code: 'worker_failed', message: error.message } : error);
  close();
}

async function openStore(name: string) {
  const fileNames = [RECEIPTS_FILE_NAME, ...DATABASE_FILE_NAMES];
  const [receiptsFile, ...databaseFiles] = await acquireFiles(name, fileNames);
  const [options, module] = await new Promise<[WorkerOptions, WebAssembly.Module]>((resolve) => {
    onmessage = (event: MessageEvent<[WorkerOptions, WebAssembly.Module]>) => resolve(event.data);
    postMessage('files_acquired' satisfies WorkerReport);
  });
  await initialize({ module_or_path: module });
  const fileSystem = new FileSystem(DATABASE_FILE_NAMES, databaseFiles);
  const { urls, settings, isTakeover } = options;
  const token = isTakeover ? undefined : settings.token;
  const deviceOptions = JSON.stringify({ urls, token, isOnline: settings.isOnline ?? true });
  const seed = crypto.getRandomValues(new Uint8Array(32));
  const device = new WasmDevice(fileSystem, deviceOptions, options.catalog, seed);
  new Hub(device, new Receipts(receiptsFile!, device.getStoreId()), options);
}
