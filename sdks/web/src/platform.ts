/** What a client needs from its runtime, and a browser's form of it. */

import type { Catalog } from './definitions.js';
import { removeStore } from './deletion.js';
import { DurabilityMonitor } from './durability.js';
import { computeVersion } from './encryption.js';
import { type ErrorFields, MusterError } from './errors.js';
import {
  type Channel,
  type EncryptionKeys,
  getClientLockName,
  type WorkerOptions,
} from './messages.js';
import { competeForStore, loadModule, waitForAbort } from './ownership.js';
import { checkStoreName } from './stores.js';

export type DurabilitySource = Pick<DurabilityMonitor, keyof DurabilityMonitor>;

/** Each `signal` aborts when the client stops. */
export interface Platform {
  /** Fails unless the runtime can keep the store `name` on disk. */
  checkEnvironment(name: string): void;
  /** Returns an id that no other client or owner of the store has. */
  createId: () => string;
  createChannel: (name: string) => Channel;
  /** Clients share a worker only if their versions are equal. */
  computeVersion: (catalog: Catalog | undefined, keys: EncryptionKeys) => Promise<string>;
  /** Returns a URL from which an image can load the concatenation of `chunks`. */
  createUrl: (chunks: readonly Uint8Array[]) => string;
  /** Lets the store's owner find out when the client has ended. */
  registerClient(clientId: string, signal: AbortSignal): Promise<void>;
  loadModule(): Promise<unknown>;
  /** Runs the store's worker whenever no other client does. */
  runWorker(
    name: string,
    prepareWorker: (signal: AbortSignal) => Promise<WorkerOptions>,
    onError: (error: ErrorFields) => void,
    signal: AbortSignal,
  ): void;
  /** Resolves once a client that has stopped no longer keeps another from opening the store. */
  waitForRelease(): Promise<void>;
  removeStore(name: string): Promise<void>;
  createDurability(name: string, onChange: () => void, signal: AbortSignal): DurabilitySource;
  /** Calls `listener` when timers may have been late. */
  watchSuspension(listener: () => void, signal: AbortSignal): void;
  /** Calls `listener` when a network may have become available. */
  watchNetwork(listener: () => void, signal: AbortSignal): void;
  /** Reports the exception of an application's listener. */
  reportError(error: unknown): void;
}

export const BROWSER: Platform = {
  checkEnvironment(name) {
    checkStoreName(name);
    const runtime = globalThis.navigator as Partial<Navigator> | undefined;
    if (!runtime?.locks || !runtime.storage?.getDirectory) {
      throw new MusterError({
        code: 'storage_unavailable',
        message:
          'Muster needs OPFS and Web Locks, which browsers offer only on HTTPS and localhost; ' +
          'in Node.js, import @muster/web/node',
      });
    }
  },
  createId: () => crypto.randomUUID(),
  createChannel: (name) => new BroadcastChannel(name),
  computeVersion,
  createUrl: (chunks) => URL.createObjectURL(new Blob(chunks as Uint8Array<ArrayBuffer>[])),
  registerClient: (clientId, signal) =>
    new Promise((resolve, reject) => {
      const holdLock = () => (resolve(), waitForAbort(signal));
      navigator.locks.request(getClientLockName(clientId), holdLock).catch((error: unknown) => {
        reject(new MusterError({ code: 'storage_unavailable', message: String(error) }));
      });
    }),
  loadModule,
  runWorker: competeForStore,
  // The next owner waits for the lock.
  waitForRelease: () => Promise.resolve(),
  removeStore,
  createDurability: (name, onChange, signal) => new DurabilityMonitor(name, onChange, signal),
  watchSuspension(listener, signal) {
    document.addEventListener('resume', listener, { signal });
    document.addEventListener('visibilitychange', listener, { signal });
  },
  watchNetwork: (listener, signal) => addEventListener('online', listener, { signal }),
  reportError: (error) => reportError(error),
};
