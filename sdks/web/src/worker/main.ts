/** The entry point of the worker that owns a store. Its tab holds the store's lock. */

import { getClientLockName, type WorkerOptions, type WorkerReport } from '../messages.js';
import { Driver } from './driver.js';
import { acquireFiles, STORE_FILE_NAMES } from './files.js';
import { type Host, Hub } from './hub.js';
import { createOpener } from './opening.js';
import { claimQuota, QuotaRecovery } from './quota.js';
import { Receipts } from './receipts.js';

onmessage = (event: MessageEvent<string>) => void openStore(event.data).catch(reportFailure);

// The module's state is undefined after an exception, so no further input may reach it.
addEventListener('error', (event) => {
  event.preventDefault();
  reportFailure(new Error(event.message));
});
addEventListener('unhandledrejection', (event) => reportFailure(new Error(String(event.reason))));

const tasks = new MessageChannel();

/** The driver queues one task at a time. A timer would wait 4 ms. */
function queueTask(task: () => void): void {
  tasks.port2.onmessage = task;
  tasks.port1.postMessage(undefined);
}

function reportFailure(error: unknown): void {
  postMessage(error instanceof Error ? { code: 'worker_failed', message: error.message } : error);
  close();
}

async function openStore(name: string) {
  const files = await acquireFiles(name, STORE_FILE_NAMES);
  const [options, module] = await new Promise<[WorkerOptions, WebAssembly.Module]>((resolve) => {
    onmessage = (event: MessageEvent<[WorkerOptions, WebAssembly.Module]>) => resolve(event.data);
    postMessage('files_acquired' satisfies WorkerReport);
  });
  const openDevice = await createOpener(module, files, options);
  const { settings, isTakeover } = options;
  const recovery = new QuotaRecovery(files, options);
  const getFile = (own: string) => files[STORE_FILE_NAMES.indexOf(own)]!;
  try {
    if (options.recovery) claimQuota(getFile, options.recovery);
    if (options.recovery?.step === 'evict') {
      const device = openDevice(undefined, false);
      for (const query of recovery.queries)
        device.handleRequest(JSON.stringify({ op: 'subscribe', ...query }));
      const measureCache = () =>
        getFile('store-confirmed').getSize() + getFile('store-attachments').getSize();
      const cacheSize = measureCache();
      device.freeDiskSpace();
      // It writes the buffers.
      device.takeOutputs();
      const hasFreedSpace = measureCache() < cacheSize;
      return recovery.replaceWorker(hasFreedSpace ? 'retry' : 'last_retry');
    }
    const device = openDevice(isTakeover ? undefined : settings.token, settings.isOnline ?? true);
    const host: Host = {
      recovery,
      createChannel: (channelName) => new BroadcastChannel(channelName),
      createDriver: (onInput) =>
        new Driver(device, (url) => new WebSocket(url), onInput, queueTask),
      watchClient: (clientId, onEnd) =>
        void navigator.locks.request(getClientLockName(clientId), onEnd),
      close: () => close(),
    };
    new Hub(device, new Receipts(files[0]!, device.getStoreId()), host, options);
  } catch (error) {
    if (options.recovery?.step === 'evict') return recovery.replaceWorker('last_retry');
    if (!recovery.canRecover(error)) throw error;
    recovery.start();
  }
}
