/** The web SDK's API in Node.js. A store is a directory, which one client has open at a time. */

import { randomUUID } from 'node:crypto';

import { Client as SharedClient, type ClientOptions as BrowserOptions } from '../client.js';
import { NodePlatform } from './platform.js';

export * from '../index.js';

export interface ClientOptions extends Omit<BrowserOptions, 'name'> {
  /** The store's directory, which is created if it is missing. It belongs to one token subject. */
  readonly directory: string;
}

export type Client = SharedClient;

export const Client = {
  /** Opens or creates the store. It fails with `store_in_use` if any process has it open. */
  open: async (options: ClientOptions): Promise<Client> =>
    SharedClient.open({ ...options, name: randomUUID() }, new NodePlatform(options.directory)),

  /**
   * Deletes a store that is not open. Unless `discardWrites` is true, it fails with
   * `store_has_writes` if the store has anything that the server lacks.
   */
  deleteStore: async (
    options: Pick<ClientOptions, 'directory' | 'urls' | 'catalog' | 'encryptionKey'> & {
      discardWrites?: boolean;
    },
  ): Promise<void> =>
    SharedClient.deleteStore(
      { ...options, name: randomUUID() },
      new NodePlatform(options.directory),
    ),
};
