/**
 * Chromium charges an open file for its greatest size, so the space that a device frees is of no
 * use to it until its worker has ended. Freeing space therefore takes three workers:
 *
 * 1. The one that has found the store full empties the reserve.
 * 2. The next has that space for deleting downloaded data.
 * 3. The last has the space of that data, and the tabs send it their unanswered requests.
 *
 * The steps repeat as long as the second one finds data to delete.
 */

import type { QueryTarget, Recovery, RecoveryStep, WorkerOptions } from '../messages.js';
import type { AccessHandle } from './files.js';

/** After an attempt that did not help, the next one waits this long, or for a saved write. */
const RETRY_DELAY_MS = 60_000;

/** The least quota that Chromium grants a file. */
const CLAIMED_SIZE = 1 << 20;

/**
 * Gives the reserve's quota to the files that steps 2 and 3 must write. Otherwise the first file
 * to grow could take it, because Chromium rounds a file's quota up to a power of two.
 */
export function claimQuota(getFile: (name: string) => AccessHandle, recovery: Recovery): void {
  getFile('store-reserve').truncate(0);
  const growingNames = recovery.step === 'evict' ? [] : [recovery.fileName];
  for (const name of ['store-reserve', 'store-confirmed-wal', 'store-wal', ...growingNames]) {
    const file = getFile(name);
    const size = file.getSize();
    try {
      file.truncate(Math.max(size + Number(name === recovery.fileName), CLAIMED_SIZE));
    } catch {
      // The device reports a full disk itself.
    }
    file.truncate(size);
  }
}

export class QuotaRecovery {
  private allowedAtMs: number;
  queries: readonly QueryTarget[];
  fileName: Recovery['fileName'];

  constructor(
    /** The reserve is last. */
    private readonly files: readonly AccessHandle[],
    options: WorkerOptions,
  ) {
    this.fileName = options.recovery?.fileName ?? 'store';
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
    this.files.at(-1)?.truncate(0);
    this.replaceWorker('evict');
  }

  /** A terminated worker's files keep their quota for a while after their locks are released. */
  replaceWorker(step: RecoveryStep): void {
    for (const file of this.files) file.close();
    postMessage({ step, queries: this.queries, fileName: this.fileName } satisfies Recovery);
    close();
  }
}
