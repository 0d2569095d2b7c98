/** Runs a client's store in a worker thread, so that SQLite never blocks the event loop. */

import { once } from 'node:events';
import { mkdir, readFile, rm, rmdir } from 'node:fs/promises';
import { networkInterfaces } from 'node:os';
import { join, resolve } from 'node:path';
import { Worker } from 'node:worker_threads';

import { type ErrorFields, MusterError } from '../errors.js';
import type { WorkerOptions } from '../messages.js';
import { waitForAbort } from '../ownership.js';
import { BROWSER, type DurabilitySource, type Platform } from '../platform.js';
import { DIRECTORY_DURABILITY } from '../stores.js';
import { STORE_FILE_NAMES } from '../worker/files.js';
import { lockDirectory } from './lock.js';

/** Node.js has no event for a change of the network. */
const NETWORK_POLL_INTERVAL_MS = 2000;

export interface WorkerData {
  readonly directory: string;
  readonly options: WorkerOptions;
  readonly module: WebAssembly.Module;
}

let compilation: Promise<WebAssembly.Module> | undefined;

export class NodePlatform implements Platform {
  private readonly directory: string;
  private workerEnd: Promise<void> = Promise.resolve();

  constructor(directory: string) {
    if (typeof directory !== 'string' || directory === '') {
      throw new MusterError({ code: 'invalid_option', message: 'directory must be a path' });
    }
    this.directory = resolve(directory);
  }

  createId = BROWSER.createId;
  createChannel = BROWSER.createChannel;
  computeVersion = BROWSER.computeVersion;
  createUrl = BROWSER.createUrl;

  checkEnvironment(): void {}

  /** The worker ends with its only client. */
  registerClient(): Promise<void> {
    return Promise.resolve();
  }

  loadModule(): Promise<WebAssembly.Module> {
    const url = new URL('../../wasm/dist/muster_wasm_bg.wasm', import.meta.url);
    return (compilation ??= readFile(url).then((bytes) => WebAssembly.compile(bytes)));
  }

  runWorker: Platform['runWorker'] = (_, prepareWorker, onError, signal) => {
    const { directory } = this;
    const run = async () => {
      const [options, module] = await Promise.all([prepareWorker(signal), this.loadModule()]);
      const workerData: WorkerData = { directory, options, module };
      // The application's flags, such as `--input-type`, do not apply to this module.
      const worker = new Worker(new URL('worker.js', import.meta.url), {
        workerData,
        execArgv: [],
      });
      worker.on('message', onError);
      await Promise.race([waitForAbort(signal), once(worker, 'exit')]).finally(() =>
        worker.terminate(),
      );
    };
    this.workerEnd = this.runWithLock(run).catch((error: unknown) => onError(describeError(error)));
  };

  waitForRelease(): Promise<void> {
    return this.workerEnd;
  }

  /** The directory stays if it has other files. */
  async removeStore(): Promise<void> {
    // The queue goes last, so that an interrupted deletion leaves no rows without an owner.
    await this.runWithLock(async () => {
      for (const name of STORE_FILE_NAMES.toReversed()) {
        await rm(join(this.directory, name), { force: true });
      }
    });
    await rmdir(this.directory).catch(() => {});
  }

  createDurability(): DurabilitySource {
    return DIRECTORY_DURABILITY;
  }

  /** The device notices a suspension by its clocks, and `getResult` a late timer. */
  watchSuspension(): void {}

  watchNetwork(listener: () => void, signal: AbortSignal): void {
    let previous = describeNetwork();
    const timer = setInterval(() => {
      const current = describeNetwork();
      if (current !== previous) listener();
      previous = current;
    }, NETWORK_POLL_INTERVAL_MS);
    signal.addEventListener('abort', () => clearInterval(timer));
  }

  /** As for a listener of an `EventTarget`, it becomes an `uncaughtException`. */
  reportError(error: unknown): void {
    process.nextTick(() => {
      throw error;
    });
  }

  private async runWithLock(run: () => Promise<void>): Promise<void> {
    const unlock = await mkdir(this.directory, { recursive: true, mode: 0o700 })
      .then(() => lockDirectory(this.directory))
      .catch((error: unknown) => {
        throw new MusterError({ code: 'storage_unavailable', message: String(error) });
      });
    if (!unlock) {
      const message = `the store ${this.directory} is already open, in this process or in another one`;
      throw new MusterError({ code: 'store_in_use', message });
    }
    await run().finally(unlock);
  }
}

function describeError(error: unknown): ErrorFields {
  return error instanceof MusterError ? error : { code: 'worker_failed', message: String(error) };
}

/** A sandbox may refuse to list the interfaces. */
function describeNetwork(): string {
  try {
    return JSON.stringify(networkInterfaces());
  } catch {
    return '';
  }
}
