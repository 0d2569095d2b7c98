/** Runs a client's hub in its own JavaScript runtime, and the device in the native module. */

import { type ErrorFields, MusterError } from '../errors.js';
import type { Channel, WorkerOptions } from '../messages.js';
import type { Platform } from '../platform.js';
import { checkStoreName, DIRECTORY_DURABILITY, NO_RECOVERY } from '../stores.js';
import { type Host, Hub, type HubReceipts } from '../worker/hub.js';
import { encodeBase64 } from './base64.js';
import { callModule, NativeDevice, type NativeModule } from './device.js';

/** React Native's `AppState`. */
export interface AppState {
  addEventListener(type: 'change', listener: () => void): { remove(): void };
}

/** No other hub repeats a request. After a failed sync, the outcome of that write stays unknown. */
const NO_RECEIPTS: HubReceipts = { writeRecord: () => true, findMutationId: () => undefined };

/** Each client has its own, so only its hub and its link share the channels. */
export class NativePlatform implements Platform {
  private readonly channels = new Set<Channel>();
  private idCount = 0;
  private hubEnd: Promise<void> = Promise.resolve();

  constructor(
    private readonly module: NativeModule,
    private readonly appState: AppState,
  ) {}

  checkEnvironment = checkStoreName;
  createId = () => `${Date.now()}-${this.idCount++}`;
  computeVersion = () => Promise.resolve('');
  registerClient = () => Promise.resolve();
  loadModule = () => Promise.resolve();
  waitForRelease = () => this.hubEnd;
  createDurability = () => DIRECTORY_DURABILITY;

  /** As with a `BroadcastChannel`, the other channels get a message later, and in order. */
  createChannel = (): Channel => {
    const channel: Channel = {
      onmessage: null,
      close: () => void this.channels.delete(channel),
      postMessage: (data: unknown) => {
        for (const other of this.channels) {
          const deliver = () => this.channels.has(other) && other.onmessage?.({ data } as never);
          if (other !== channel) queueMicrotask(() => void deliver());
        }
      },
    };
    this.channels.add(channel);
    return channel;
  };

  runWorker: Platform['runWorker'] = (_, prepareWorker, onError, signal) => {
    const run = prepareWorker(signal).then((options) => this.runHub(options, signal));
    this.hubEnd = run.catch((error: unknown) => onError(describeError(error)));
  };

  async removeStore(name: string): Promise<void> {
    await callModule(this.module, { method: 'delete', path: this.getPath(name) });
  }

  /** React Native cannot make a `Blob` from bytes. */
  createUrl = (chunks: readonly Uint8Array[]) =>
    `data:application/octet-stream;base64,${encodeBase64(chunks)}`;

  watchSuspension(listener: () => void, signal: AbortSignal): void {
    const subscription = this.appState.addEventListener('change', listener);
    signal.addEventListener('abort', () => subscription.remove());
  }

  /** The native module gives these events to the device. */
  watchNetwork(): void {}

  reportError(error: unknown): void {
    setTimeout(() => {
      throw error;
    });
  }

  /** An encoded name has no `@`, so it cannot be that of another store's file. */
  private getPath(name: string): string {
    return `${this.module.directory}/${encodeURIComponent(name)}@store`;
  }

  private async runHub(options: WorkerOptions, signal: AbortSignal): Promise<void> {
    const { name, urls, catalog, attachmentCacheSize, keys, settings } = options;
    const [{ id }] = await callModule(this.module, {
      method: 'open',
      storePath: this.getPath(name),
      urls,
      token: settings.token,
      isOnline: settings.isOnline ?? true,
      catalogJson: catalog,
      attachmentCacheSize,
      ...keys,
    });
    const device = new NativeDevice(this.module, id!);
    const close = () => void device.close();
    let finishInput = () => {};
    const host: Host = {
      recovery: NO_RECOVERY,
      createChannel: this.createChannel,
      createDriver: (onInput) => ((finishInput = onInput), { performActions() {} }),
      watchClient() {},
      close,
    };
    signal.addEventListener('abort', close);
    try {
      if (signal.aborted || !(await device.receiveOutputs())) return;
      new Hub(device, NO_RECEIPTS, host, options);
      while (await device.receiveOutputs()) finishInput();
    } finally {
      await device.close();
    }
  }
}

function describeError(error: unknown): ErrorFields {
  return error instanceof MusterError ? error : { code: 'worker_failed', message: String(error) };
}
