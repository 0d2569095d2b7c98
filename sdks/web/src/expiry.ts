/** Ends the status `current` in the tab, because the worker may be gone or busy. */

import type { Confirmations } from './messages.js';

/** As in the device, which leaves 100 ms of the promised 5 s for a late timer. */
const CURRENT_AGE_MAX_MS = 4900;

interface Confirmation {
  readonly confirmedAtMs: number;
  /** By `performance.now()`, which is not set back with the wall clock. */
  readonly deadlineMs: number;
}

/** Knows until when each query of the current owner may be shown as `current`. */
export class ExpiryTimer {
  private confirmations = new Map<number, Confirmation>();
  private timer: ReturnType<typeof setTimeout> | undefined;

  /** `onDeadline` runs whenever a result may have expired, and must call `schedule`. */
  constructor(
    private readonly onDeadline: () => void,
    private readonly signal: AbortSignal,
  ) {
    signal.addEventListener('abort', () => clearTimeout(this.timer));
  }

  setConfirmations(confirmations: Confirmations): void {
    const entries = confirmations.map(([queryId, confirmedAtMs]): [number, Confirmation] => {
      const known = this.confirmations.get(queryId);
      if (known?.confirmedAtMs === confirmedAtMs) return [queryId, known];
      const ageMs = Math.max(0, Date.now() - confirmedAtMs);
      const deadlineMs = performance.now() + CURRENT_AGE_MAX_MS - ageMs;
      return [queryId, { confirmedAtMs, deadlineMs }];
    });
    this.confirmations = new Map(entries);
  }

  /** The time of the query's last confirmation, if that is too old for `current` or `isForced`. */
  getExpiredTime(queryId: number | undefined, isForced = false): number | undefined {
    const confirmation = queryId === undefined ? undefined : this.confirmations.get(queryId);
    if (!confirmation || (!isForced && getRemainingMs(confirmation) > 0)) return undefined;
    return confirmation.confirmedAtMs;
  }

  /** Sets the timer for the first of `queryIds` to expire. */
  schedule(queryIds: readonly number[]): void {
    clearTimeout(this.timer);
    const confirmations = queryIds.flatMap((queryId) => this.confirmations.get(queryId) ?? []);
    if (confirmations.length === 0 || this.signal.aborted) return;
    const delayMs = Math.min(...confirmations.map(getRemainingMs));
    this.timer = setTimeout(this.onDeadline, Math.ceil(delayMs));
  }
}

/** Only the wall clock runs while the device sleeps. */
function getRemainingMs({ confirmedAtMs, deadlineMs }: Confirmation): number {
  return Math.min(deadlineMs - performance.now(), confirmedAtMs + CURRENT_AGE_MAX_MS - Date.now());
}
