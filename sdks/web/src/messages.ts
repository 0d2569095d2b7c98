/** The messages between tabs and the worker that owns their store. */

import type { Json, JsonObject } from './definitions.js';
import type { ErrorFields } from './errors.js';
import type { QueryState, Rejection, StoreStatus } from './state.js';

/** Tabs share a store only if this number and their catalogs are equal. */
export const MESSAGE_VERSION = 2;

export type Conversion = 'bigint' | 'float' | 'bytes' | 'json' | 'none';
export type EncodedColumn = readonly [name: string, conversion: Conversion];
/** `predictedIndexes` is present exactly if the row has pending writes. */
export type EncodedRow = readonly [
  key: string,
  values: Json[],
  unknownIndexes?: number[],
  predictedIndexes?: number[],
];

/** Delete the `removed` indexes of the previous rows, then insert at the ascending new indexes. */
export interface ResultChange {
  readonly queryId: number;
  readonly state: QueryState;
  readonly columns: readonly EncodedColumn[];
  readonly removed: readonly number[];
  readonly inserted: readonly (readonly [index: number, row: EncodedRow])[];
}

export interface QueryTarget {
  readonly query: string;
  readonly args: JsonObject;
}

/** The requests of the device's JSON adapter. */
export type Operation =
  | ({ readonly op: 'subscribe' | 'unsubscribe' } & QueryTarget)
  | { readonly op: 'mutate'; readonly mutation: string; readonly args: JsonObject }
  | ({ readonly op: 'get_page'; readonly offset: number; readonly limit: number } & QueryTarget)
  | ({ readonly op: 'get_row'; readonly key: Json } & QueryTarget)
  | { readonly op: 'get_status' | 'get_pending_writes' | 'sign_out' }
  /** Only the hub knows it. It closes the store if nothing in it is unsent. */
  | { readonly op: 'prepare_deletion' }
  | { readonly op: 'set_online'; readonly online: boolean }
  | { readonly op: 'set_token'; readonly token: string }
  | { readonly op: 'acknowledge_rejection' | 'discard_write'; readonly mutation_id: number };

export interface Request {
  readonly id: number;
  readonly operation: Operation;
  /** An earlier owner may have run the operation. */
  readonly isRetry: boolean;
}

export interface Response {
  readonly error?: ErrorFields;
  readonly mutation_id?: number;
  readonly result?: ResultChange;
  readonly writes?: readonly {
    readonly mutation_id: number;
    readonly mutation: string;
    readonly args: JsonObject;
    readonly is_replay: boolean;
    readonly is_discard_requested: boolean;
  }[];
}

export type Output =
  | { readonly clientId: string; readonly requestId: number; readonly response: Response }
  | { readonly changes: readonly ResultChange[] };

/** What the next owner opens the store with. */
export interface Settings {
  readonly token: string | undefined;
  readonly isOnline: boolean;
}

export interface SharedState {
  readonly settings: Settings;
  readonly status: StoreStatus;
  readonly rejections: readonly Rejection[];
}

export type TabMessage =
  | { readonly type: 'discover' }
  | {
      readonly type: 'requests';
      readonly ownerId: string;
      readonly clientId: string;
      readonly requests: readonly Request[];
    };

export type OwnerMessage =
  | {
      readonly type: 'owner';
      readonly ownerId: string;
      readonly version: string;
      readonly state: SharedState;
    }
  | {
      readonly type: 'outputs';
      readonly ownerId: string;
      readonly outputs: readonly Output[];
      /** The parts that changed. */
      readonly state: Partial<SharedState>;
    };

/** Ends every client of the store. The owner or a tab sends it. */
export interface ClosedMessage {
  readonly type: 'closed';
  readonly code: 'signed_out' | 'store_deleted';
}

/** A tab sends this to its own worker, and then the compiled module. The only reply is an `ErrorFields`. */
export interface WorkerOptions {
  readonly name: string;
  readonly version: string;
  readonly urls: readonly string[];
  readonly catalog: string | undefined;
  readonly settings: Settings;
}

/** Names the store's broadcast channel, and the lock of its owner. */
export function getChannelName(storeName: string): string {
  return `muster:${storeName}`;
}

/** Names the lock that a client holds for as long as it lives. */
export function getClientLockName(clientId: string): string {
  return `muster-client:${clientId}`;
}
