/** The entry point of the worker that owns a store. Its tab holds the store's lock. */

import type { WorkerOptions, WorkerReport } from '../messages.js';
import { acquireFiles } from './files.js';
import { Hub } from './hub.js';
import { claimQuota, QuotaRecovery } from './quota.js';
import { Receipts, RECEIPTS_FILE_NAME } from './receipts.js';
import initialize, { FileSystem, WasmDevice } from '../../wasm/dist/muster_wasm.js';

/** SQLite needs a rollback journal to put a new database into WAL mode. The reserve is last. */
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
  const { urls, settings, isTakeover, catalog } = options;
  const openDevice = (token: string | undefined, isOnline: boolean) => {
    const seed = crypto.getRandomValues(new Uint8Array(32));
    return new WasmDevice(fileSystem, JSON.stringify({ urls, token, isOnline }), catalog, seed);
  };
  const recovery = new QuotaRecovery([receiptsFile!, ...databaseFiles], options);
  const getFile = (own: string) => databaseFiles[DATABASE_FILE_NAMES.indexOf(own)]!;
  try {
    if (options.recovery) claimQuota(getFile, options.recovery);
    if (options.recovery?.step === 'evict') {
      const device = openDevice(undefined, false);
      for (const query of recovery.queries)
        device.handleRequest(JSON.stringify({ op: 'subscribe', ...query }));
      const confirmedSize = getFile('store-confirmed').getSize();
      device.freeDiskSpace();
      // It writes the buffers.
      device.takeOutputs();
      const hasFreedSpace = getFile('store-confirmed').getSize() < confirmedSize;
      return recovery.replaceWorker(hasFreedSpace ? 'retry' : 'last_retry');
    }
    const device = openDevice(isTakeover ? undefined : settings.token, settings.isOnline ?? true);
    new Hub(device, new Receipts(receiptsFile!, device.getStoreId()), recovery, options);
  } catch (error) {
    if (options.recovery?.step === 'evict') return recovery.replaceWorker('last_retry');
    if (!recovery.canRecover(error)) throw error;
    recovery.start();
  }
}
