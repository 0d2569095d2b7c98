/** The messages between tabs and the worker that owns their store. */

import type { Json, JsonObject } from './definitions.js';
import type { ErrorFields } from './errors.js';
import type { AttachmentStatus, QueryState, Rejection, StoreStatus, Verdict } from './state.js';

/** Tabs share a store only if this number and their catalogs are equal. */
export const MESSAGE_VERSION = 5;

export type Conversion = 'bigint' | 'float' | 'bytes' | 'json' | 'none';
export type EncodedColumn = readonly [name: string, conversion: Conversion];
/** `predictedIndexes` is present exactly if the row has pending writes. */
export type EncodedRow = readonly [
  key: string,
  values: Json[],
  unknownIndexes?: number[],
  predictedIndexes?: number[],
  hasUnknownRank?: true,
];

/** Delete the `removed` indexes of the previous rows, then insert at the ascending new indexes. */
export interface ResultChange {
  readonly queryId: number;
  readonly state: QueryState;
  readonly columns: readonly EncodedColumn[];
  /** All previous rows are deleted. */
  readonly isReplacement?: true;
  readonly removed: readonly number[];
  readonly inserted: readonly (readonly [index: number, row: EncodedRow])[];
}

export interface QueryTarget {
  readonly query: string;
  readonly args: JsonObject;
  /** The subscription has no results. */
  readonly is_preload?: boolean | undefined;
}

/** The requests of the device's JSON adapter. */
export type Operation =
  | ({ readonly op: 'subscribe' | 'unsubscribe' } & QueryTarget)
  | {
      readonly op: 'mutate';
      readonly mutation: string;
      readonly args: JsonObject;
      readonly basis: SharedState['basis'];
    }
  | ({ readonly op: 'get_page'; readonly offset: number; readonly limit: number } & QueryTarget)
  | ({ readonly op: 'get_row'; readonly key: Json } & QueryTarget)
  | { readonly op: 'get_status' | 'get_pending_writes' | 'sign_out' }
  /** Only the hub knows it. It closes the store if nothing in it is unsent. */
  | { readonly op: 'prepare_deletion' }
  /** Only the hub knows it. The response has `mutation_id` if the write was saved. */
  | { readonly op: 'find_write'; readonly key: WriteKey }
  | {
      readonly op: 'add_attachment';
      readonly draft_id: number;
      readonly offset: number;
      readonly bytes: Uint8Array;
      readonly has_more: boolean;
    }
  | { readonly op: 'read_attachment'; readonly hash: string; readonly offset: number }
  | { readonly op: 'prefetch_attachments'; readonly hashes: readonly string[] }
  | {
      readonly op: 'download_attachment' | 'get_attachment_status' | 'remove_attachment';
      readonly hash: string;
    }
  | { readonly op: 'set_online'; readonly online: boolean }
  | { readonly op: 'set_token'; readonly token: string }
  | {
      readonly op: 'acknowledge_rejection' | 'discard_write' | 'undo_write' | 'get_verdict';
      readonly mutation_id: number;
    };

/** Identifies a `mutate` request whose owner ended before it answered. */
export interface WriteKey {
  readonly requestKey: string;
  readonly storeId: string;
  /** The last write that this owner reported. If it saved the request, the id is greater. */
  readonly baseId: number;
}

export interface Request {
  readonly id: number;
  readonly operation: Operation;
  /** Present if an earlier owner may have run the operation. */
  readonly retryKey?: WriteKey | undefined;
  /** It repeats a shown subscription of an earlier owner, or a setting that gives way to any other. */
  readonly isRestoration?: boolean | undefined;
}

export interface Response {
  readonly error?: ErrorFields;
  readonly mutation_id?: number;
  readonly verdict?: 'pending' | Verdict['status'];
  readonly code?: string;
  readonly reason?: string;
  readonly result?: ResultChange;
  readonly attachment?: AttachmentStatus;
  readonly bytes?: Uint8Array | undefined;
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
  | { readonly changes: readonly ResultChange[] }
  | { readonly attachment: AttachmentStatus };

/** What the next owner opens the store with. A field is `undefined` until a tab has set it. */
export interface Settings {
  readonly token: string | undefined;
  readonly isOnline: boolean | undefined;
}

/** When a node last confirmed each query that is `current`, by the wall clock. */
export type Confirmations = readonly (readonly [queryId: number, confirmedAtMs: number])[];

export interface SharedState {
  /** A store that replaces an evicted one has another id. */
  readonly storeId: string;
  /** Names the state of the device that a tab has been shown. Each of its writes hands it back. */
  readonly basis?: string | undefined;
  readonly confirmations: Confirmations;
  /** Changes with the owner, and whenever a write that `get_verdict` has called pending gets its verdict. */
  readonly verdictVersion: string;
  readonly settings: Settings;
  readonly status: StoreStatus;
  readonly rejections: readonly Rejection[];
}

/** A `BroadcastChannel`, or its equivalent within one runtime. */
export interface Channel {
  onmessage: ((event: MessageEvent) => void) | null;
  postMessage(message: unknown): void;
  close(): void;
}

export type TabMessage =
  | { readonly type: 'discover' }
  /** A tab sends it to itself. */
  | { readonly type: 'barrier'; readonly id: string }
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
      readonly sentAtMs: number;
      readonly state: SharedState;
    }
  | {
      readonly type: 'outputs';
      readonly ownerId: string;
      readonly sentAtMs: number;
      readonly outputs: readonly Output[];
      /** The parts that changed. */
      readonly state: Partial<SharedState>;
    };

/** Ends every client of the store. The owner or a tab sends it. */
export interface ClosedMessage {
  readonly type: 'closed';
  readonly code: 'signed_out' | 'store_deleted';
}

/** What a worker sends to its own tab, which has started it with the name of the store. */
export type WorkerReport = 'files_acquired' | Recovery | ErrorFields;

/** What the next worker does about a full store; `worker/quota.ts` has the steps. */
export type RecoveryStep = 'evict' | 'retry' | 'last_retry';

export interface Recovery {
  readonly step: RecoveryStep;
  /** What the tabs show. The next worker subscribes to these before it frees any space. */
  readonly queries: readonly QueryTarget[];
  /** The database that must grow. */
  readonly fileName: 'store' | 'store-confirmed';
  /** The size of the reserve when it was last emptied. */
  readonly releasedSize: number;
}

export interface EncryptionKeys {
  readonly encryptionKey: readonly number[] | undefined;
  readonly previousEncryptionKey: readonly number[] | undefined;
}

/** A tab answers `files_acquired` with these and the compiled module. */
export interface WorkerOptions {
  readonly name: string;
  readonly version: string;
  readonly urls: readonly string[];
  readonly catalog: string | undefined;
  readonly attachmentCacheSize: number | undefined;
  readonly keys: EncryptionKeys;
  readonly ownerId: string;
  readonly settings: Settings;
  /** The token is from before this opening, so it must not undo a sign-out. */
  readonly isTakeover: boolean;
  readonly recovery?: Recovery | undefined;
}

export function getRequestKey(clientId: string, requestId: number): string {
  return `${clientId}:${requestId}`;
}

/** Names the store's broadcast channel, and the lock of its owner. */
export function getChannelName(storeName: string): string {
  return `muster:${storeName}`;
}

/** Names the lock that a client holds for as long as it lives. */
export function getClientLockName(clientId: string): string {
  return `muster-client:${clientId}`;
}
