/** What React Native gets in place of `../index.ts`. It has no WebAssembly, worker or `import.meta`. */

import { Client, type ClientOptions } from '../client.js';
import type { NativeModule } from './device.js';
import { type AppState, NativePlatform } from './platform.js';

export type { Client, ClientOptions };
export * from '../common.js';

// Some versions of React Native lack it.
// eslint-disable-next-line @typescript-eslint/unbound-method -- it is not called here
AbortSignal.prototype.throwIfAborted ??= function (this: AbortSignal) {
  if (this.aborted) throw this.reason ?? new Error('the signal has aborted');
};

/** Returns `Client` of `@muster/react-native`. */
export function createClientFactory(module: NativeModule, appState: AppState) {
  return {
    /** Opens or creates the store. It fails with `store_in_use` if a client has it open. */
    open: (options: ClientOptions): Promise<Client> =>
      Client.open(options, new NativePlatform(module, appState)),

    /**
     * Deletes a store that is not open. Unless `discardWrites` is true, it fails with
     * `store_has_writes` if the store has anything that the server lacks.
     */
    deleteStore: (options: Parameters<typeof Client.deleteStore>[0]): Promise<void> =>
      Client.deleteStore(options, new NativePlatform(module, appState)),
  };
}
