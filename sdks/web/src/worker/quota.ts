/**
 * Chromium charges an open file for its greatest size, so the space that a device frees is of no
 * use to it until its worker has ended. Freeing space therefore takes three workers:
 *
 * 1. The one that has found the store full empties the reserve.
 * 2. The next has that space for deleting downloaded data.
 * 3. The last has the space of that data, and the tabs send it their unanswered requests.
 */

import type { RecoveryStep, WorkerOptions } from '../messages.js';
import type { AccessHandle } from './files.js';

/** After an attempt that did not help, the next one waits this long, or for a saved write. */
const RETRY_DELAY_MS = 60_000;

export class QuotaRecovery {
  private allowedAtMs: number;

  constructor(
    /** The reserve is last. */
    private readonly files: readonly AccessHandle[],
    options: WorkerOptions,
  ) {
    this.allowedAtMs = options.recoveryStep ? performance.now() + RETRY_DELAY_MS : 0;
  }

  recordSavedWrite(): void {
    this.allowedAtMs = 0;
  }

  canRecover(error: unknown): boolean {
    const isFull = (error as { code?: unknown } | undefined)?.code === 'store_full';
    return isFull && this.allowedAtMs <= performance.now();
  }

  /** Step 1. The device must not run afterwards. */
  start(): void {
    this.files.at(-1)?.truncate(0);
    this.replaceWorker('evict');
  }

  /** A terminated worker's files keep their quota for a while after their locks are released. */
  replaceWorker(step: RecoveryStep): void {
    for (const file of this.files) file.close();
    postMessage(step);
    close();
  }
}
