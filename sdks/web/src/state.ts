/** What a client reports to its application. */

import type { AttachmentHash, JsonObject, Row } from './definitions.js';

export type QueryState = {
  /**
   * False if rows may be missing: while loading, when pending writes have used up a limited query's
   * spare rows, when the row of a rejected write is omitted, and when a large set has more rows
   * than a result holds.
   */
  readonly isComplete: boolean;
  /** More rows match than the query's LIMIT allows. */
  readonly hasMoreRows: boolean;
  /** The device cannot decide what one of its writes does to this result until it is confirmed. */
  readonly isAwaitingConfirmation: boolean;
  /** The count of all rows. `Client.getPage` reads those that a large set's result omits. */
  readonly rowCount: number;
  /** Only for a large set. Pages with equal revisions fit together. */
  readonly revision?: number;
} & (
  | { readonly status: 'loading' }
  | { readonly status: 'hidden' }
  | { readonly status: 'stale'; readonly confirmedAtMs: number }
  | { readonly status: 'current' }
  | { readonly status: 'error'; readonly error: string }
);

/**
 * `loading` means never confirmed, and `hidden` that the token does not cover the stored rows.
 * Neither is empty. An `error` keeps the last rows.
 */
export type QueryResult<Columns extends object> = QueryState & {
  readonly rows: readonly Row<Columns>[];
};

export type SyncStatus = StoreStatus & Durability;

export interface Durability {
  /** False while the browser may evict the store, with its unsent writes, to free disk space. */
  readonly isDurable: boolean;
  /** The unsent writes that vanished with an earlier store, until `acknowledgeLostWrites`. */
  readonly lostWriteCount: number;
}

/** A write that is on disk and shown. */
export interface SavedWrite extends Pick<Durability, 'isDurable'> {
  readonly mutationId: number;
}

/** What has become of a write. A rejection has its `code` and `reason` until it is acknowledged. */
export type Verdict =
  | { readonly status: 'applied' | 'undone' }
  | {
      readonly status: 'rejected';
      readonly code: string | undefined;
      readonly reason: string | undefined;
    };

export interface StoreStatus {
  /** `offline` is set by the application. Without a network the state is `connecting`. */
  readonly connection:
    | 'offline'
    | 'connecting'
    | 'connected'
    | 'token_required'
    | 'wrong_database'
    | 'signed_out'
    | 'closed';
  /** The last failure of a connection or a push, or the failure that closed the client. */
  readonly lastError: string | null;
  /** The id of the last saved write. */
  readonly lastMutationId: number;
  /** The writes that have no verdict yet. */
  readonly pendingWriteCount: number;
  /** Why the first of them waits, if a node has said so. Otherwise it needs only the connection. */
  readonly blockedWrite: BlockedWrite | null;
  /** The rejections that are not acknowledged. After signing out, they are counted but not listed. */
  readonly rejectionCount: number;
  /** The attachments that a write names and that only this device has, and their bytes. */
  readonly pendingUploadCount: number;
  readonly pendingUploadSize: number;
  /** The client is connected, no write or transfer is left, and no subscribed query waits for a node. */
  readonly isSynced: boolean;
  /** Confirmed writes that a database restore lost, and that the device has pushed again. */
  readonly replayedWriteCount: number;
  /** The large sets that are being downloaded. */
  readonly downloads: readonly Download[];
}

export interface Download {
  readonly query: string;
  readonly storedRowCount: number;
  readonly rowCount: number;
}

/** A write that the server neither applies nor rejects for now, and that the later ones wait for. */
export interface BlockedWrite {
  readonly mutationId: number;
  /** A SQLSTATE, `unknown_definition`, `attachment_unchecked` or `restore_not_declared`. */
  readonly code: string;
  readonly reason: string;
}

/** A write that has no verdict yet. */
export interface PendingWrite extends Pick<Rejection, 'mutationId' | 'mutation' | 'arguments'> {
  /** It was confirmed before, by a database that has since been restored or replaced by a copy. */
  readonly isReplay: boolean;
  readonly isDiscardRequested: boolean;
}

/** A write that the server refused and the device rolled back. */
export interface Rejection {
  readonly mutationId: number;
  readonly mutation: string;
  /** The arguments in their JSON forms, in which a `bigint` or a `Date` is a string. */
  readonly arguments: JsonObject;
  /** A SQLSTATE, or one of Muster's own codes such as `no_row`. */
  readonly code: string;
  readonly reason: string;
}

export interface AttachmentStatus {
  readonly hash: AttachmentHash;
  /** The device has the file while it is `local`, `uploading` or `stored`. See `docs/attachments.md`. */
  readonly state:
    | 'absent'
    | 'local'
    | 'uploading'
    | 'stored'
    | 'downloading'
    | 'not_uploaded'
    | 'denied'
    | 'damaged';
  /** `null` until the device has a part of the file. */
  readonly size: number | null;
  /** The bytes that have been uploaded or downloaded. */
  readonly transferredSize: number;
}
