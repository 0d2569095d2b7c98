/** The entry point of the thread that owns a store. Its parent holds the directory's lock. */

import * as fs from 'node:fs';
import { dirname, join } from 'node:path';
import { parentPort, workerData } from 'node:worker_threads';

import { NO_RECOVERY } from '../stores.js';
import { Driver } from '../worker/driver.js';
import { type AccessHandle, STORE_FILE_NAMES } from '../worker/files.js';
import { type Host, Hub } from '../worker/hub.js';
import { createOpener } from '../worker/opening.js';
import { Receipts } from '../worker/receipts.js';
import type { WorkerData } from './platform.js';

const { directory, options, module } = workerData as WorkerData;

/** Gives a full disk the name that a browser does, which the module recognizes. */
function reportFullDisk<T>(write: () => T): T {
  try {
    return write();
  } catch (error) {
    const { code, message } = error as NodeJS.ErrnoException;
    const isFull = code === 'ENOSPC' || code === 'EDQUOT';
    throw new DOMException(message, isFull ? 'QuotaExceededError' : 'OperationError');
  }
}

function openFile(name: string): AccessHandle & { flush(): void } {
  const flags = fs.constants.O_RDWR | fs.constants.O_CREAT;
  const descriptor = fs.openSync(join(directory, name), flags, 0o600);
  return {
    read: (bytes, { at }) => fs.readSync(descriptor, bytes, 0, bytes.length, at),
    write: (bytes, { at }) =>
      reportFullDisk(() => fs.writeSync(descriptor, bytes, 0, bytes.length, at)),
    getSize: () => fs.fstatSync(descriptor).size,
    truncate: (size) => reportFullDisk(() => fs.ftruncateSync(descriptor, size)),
    flush: () => fs.fdatasyncSync(descriptor),
    close: () => fs.closeSync(descriptor),
  };
}

/** Makes the names of its files durable. Windows cannot sync a directory, and need not. */
function syncDirectory(path: string): void {
  if (process.platform === 'win32') return;
  const descriptor = fs.openSync(path, 'r');
  try {
    fs.fsyncSync(descriptor);
  } finally {
    fs.closeSync(descriptor);
  }
}

/** This opening, or one that was killed, may have created any ancestor of `path`. */
function syncAncestors(path: string): void {
  const parent = dirname(path);
  if (parent === path) return;
  try {
    syncDirectory(parent);
  } catch (error) {
    // The opening has created nothing in a directory that is private or cannot be synced.
    const { code = '' } = error as NodeJS.ErrnoException;
    if (!['EACCES', 'EPERM', 'EINVAL', 'EROFS', 'ENOTSUP'].includes(code)) throw error;
  }
  syncAncestors(parent);
}

async function loadWebSocket(): Promise<typeof WebSocket> {
  if ('WebSocket' in globalThis) return WebSocket;
  const { default: Socket } = await import('ws').catch(() => {
    throw new Error('Node.js before 22 has no WebSocket; install the package ws');
  });
  // It reports a failure with `close` too, and would throw it without a listener for `error`.
  return class extends Socket {
    constructor(url: string) {
      super(url, { maxPayload: 0 });
      this.on('error', () => {});
    }
  } as unknown as typeof WebSocket;
}

const Socket = await loadWebSocket();
const files = STORE_FILE_NAMES.map(openFile);
syncDirectory(directory);
syncAncestors(directory);
try {
  const openDevice = await createOpener(module, files, options);
  const { token, isOnline = true } = options.settings;
  const device = openDevice(token, isOnline);
  const host: Host = {
    recovery: NO_RECOVERY,
    createChannel: (name) => new BroadcastChannel(name),
    // Node.js runs up to 1,000 messages of a `MessageChannel` before it reads a socket.
    createDriver: (onInput) => new Driver(device, (url) => new Socket(url), onInput, setImmediate),
    watchClient() {},
    close: () => process.exit(),
  };
  new Hub(device, new Receipts(files[0]!, device.getStoreId()), host, options);
} catch (error) {
  if (error instanceof Error) throw error;
  parentPort!.postMessage(error);
}
