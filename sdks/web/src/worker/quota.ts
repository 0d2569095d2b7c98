/**
 * Chromium charges an open file for its greatest size, so the space that a device frees is of no
 * use to it until its worker has ended. Freeing space therefore takes three workers:
 *
 * 1. The one that has found the store full empties the reserve.
 * 2. The next has that space for deleting downloaded data.
 * 3. The last has the space of that data, and the tabs send it their unanswered requests.
 *
 * The steps repeat as long as the second one finds data to delete. That one is skipped while the
 * reserve alone may be enough.
 */

import type { QueryTarget, Recovery, RecoveryStep, WorkerOptions } from '../messages.js';
import type { AccessHandle } from './files.js';

/** After an attempt that did not help, the next one waits this long, or for a saved write. */
const RETRY_DELAY_MS = 60_000;

/** The least quota that Chromium grants a file. */
const CLAIMED_SIZE = 1 << 20;
/** A new list is in the WAL and in its database at the same time. */
const CLAIMED_LIST_SIZE = 1536 << 10;

/**
 * Gives the reserve's quota to the files that steps 2 and 3 must write. Otherwise the first file
 * to grow could take it, because Chromium rounds a file's quota up to a power of two.
 */
export function claimQuota(getFile: (name: string) => AccessHandle, recovery: Recovery): void {
  getFile('store-reserve').truncate(0);
  for (const name of ['store-reserve', 'store-confirmed-wal', 'store-wal']) {
    claimFileQuota(getFile(name), CLAIMED_SIZE);
  }
  if (recovery.step === 'evict') return;
  const file = getFile(recovery.fileName);
  claimFileQuota(file, Math.max(file.getSize() + 1, CLAIMED_SIZE));
  if (recovery.fileName === 'store-confirmed') {
    claimFileQuota(getFile('store-confirmed-wal'), CLAIMED_LIST_SIZE);
    claimFileQuota(file, file.getSize() + CLAIMED_LIST_SIZE);
  }
}

function claimFileQuota(file: AccessHandle, claimedSize: number): void {
  const size = file.getSize();
  try {
    file.truncate(Math.max(size, claimedSize));
  } catch {
    // The device reports a full disk itself.
  }
  file.truncate(size);
}

export class QuotaRecovery {
  private allowedAtMs: number;
  queries: readonly QueryTarget[];
  fileName: Recovery['fileName'];
  private releasedSize: number;

  constructor(
    /** The reserve is last. */
    private readonly files: readonly AccessHandle[],
    options: WorkerOptions,
  ) {
    this.fileName = options.recovery?.fileName ?? 'store';
    this.releasedSize = options.recovery?.releasedSize ?? Infinity;
    this.queries = options.recovery?.queries ?? [];
    this.allowedAtMs =
      options.recovery?.step === 'last_retry' ? performance.now() + RETRY_DELAY_MS : 0;
  }

  recordSavedWrite(): void {
    this.allowedAtMs = 0;
  }

  canRecover(error: unknown): boolean {
    const isFull = (error as { code?: unknown } | undefined)?.code === 'store_full';
    return isFull && this.isAllowed();
  }

  isAllowed(): boolean {
    return this.allowedAtMs <= performance.now();
  }

  /** Step 1. The device must not run afterwards. */
  start(): void {
    const reserve = this.files.at(-1)!;
    const size = reserve.getSize();
    // Each worker refills the reserve with what it has not used, so the same size would not help.
    const mayBeEnough =
      this.releasedSize === Infinity || (size > CLAIMED_SIZE && size < this.releasedSize);
    this.releasedSize = size;
    reserve.truncate(0);
    this.replaceWorker(mayBeEnough ? 'retry' : 'evict');
  }

  /** A terminated worker's files keep their quota for a while after their locks are released. */
  replaceWorker(step: RecoveryStep): void {
    for (const file of this.files) file.close();
    const { queries, fileName, releasedSize } = this;
    postMessage({ step, queries, fileName, releasedSize } satisfies Recovery);
    close();
  }
}
