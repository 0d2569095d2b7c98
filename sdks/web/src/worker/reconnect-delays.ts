/** Firefox's first delay is random, and at most this. Each further failure multiplies it. */
const FIRST_DELAY_MS = 400;
const DELAY_FACTOR = 1.5;
const DELAY_MS_MAX = 60_000;
/** A URL keeps its own path while its delay is below this. */
const TOLERATED_DELAY_MS = 2500;

/**
 * Firefox delays a WebSocket to a host, port and path whose last attempts have failed, also after
 * the network has returned. While it would, an attempt uses a new path below the URL's own.
 */
export class ReconnectDelays {
  /** By URL: an upper bound of Firefox's delay, and the time at which that ends. */
  private readonly delays = new Map<string, { delayMs: number; endTime: number }>();
  /** The URLs whose last attempt timed out, as it does in a delay that an earlier worker has caused. */
  private readonly timedOutUrls = new Set<string>();
  /** By connection: the unfinished attempts on a URL's own path. */
  private readonly attempts = new Map<bigint, { url: string; startTime: number }>();

  /** Returns the URL to dial in place of `url`. */
  startAttempt(connection: bigint, url: string): string {
    if (!('navigator' in globalThis) || !navigator.userAgent.includes('Firefox/')) return url;
    const startTime = performance.now();
    const remainingMs = (this.delays.get(url)?.endTime ?? 0) - startTime;
    if (!this.timedOutUrls.delete(url) && remainingMs < TOLERATED_DELAY_MS) {
      this.attempts.set(connection, { url, startTime });
      return url;
    }
    const alias = new URL(url);
    alias.pathname = alias.pathname.replace(/\/?$/, `/retry-${Date.now()}`);
    return alias.href;
  }

  endAttempt(connection: bigint, outcome: 'opened' | 'failed' | 'cancelled'): void {
    const attempt = this.attempts.get(connection);
    if (!attempt) return;
    this.attempts.delete(connection);
    const [{ url, startTime }, now] = [attempt, performance.now()];
    if (outcome === 'opened') {
      this.delays.delete(url);
    } else if (outcome === 'failed') {
      const previousMs = this.delays.get(url)?.delayMs;
      const delayMs = previousMs
        ? Math.min(previousMs * DELAY_FACTOR, DELAY_MS_MAX)
        : FIRST_DELAY_MS;
      this.delays.set(url, { delayMs, endTime: now + delayMs });
    } else if (now - startTime >= TOLERATED_DELAY_MS) {
      this.timedOutUrls.add(url);
    }
  }
}
