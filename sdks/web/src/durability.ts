/** Finds out whether the browser may evict a store, and whether it has. */

import type { Durability } from './state.js';

/** The longest lifetime that browsers allow. */
const COOKIE_AGE_S = 400 * 24 * 3600;
/** An older record of the writes, as a resumed tab gets it, does not create a cookie. */
const RECORD_AGE_MAX_MS = 5000;

export interface WriteRecord {
  readonly storeId: string;
  readonly lastMutationId: number;
  readonly pendingWriteCount: number;
}

/** What a cookie remembers of a store. `storeId` is empty in a cookie of an earlier release. */
export interface Marker extends WriteRecord {
  readonly lostWriteCount: number;
}

/**
 * A browser that evicts an origin's storage keeps its cookies. So while writes are unsent, a cookie
 * counts them and names their store, and they are lost if the next worker opens another store.
 *
 * Only the tab with the store's lock compares the two, because the others may have outdated records.
 */
export class DurabilityMonitor {
  private readonly cookieName: string;
  /** Carries `lostWriteCount` to the other tabs. */
  private readonly channel: BroadcastChannel;
  private durability: Durability = { isDurable: false, lostWriteCount: 0 };
  private lastRecord: WriteRecord | undefined;

  constructor(
    private readonly storeName: string,
    private readonly onChange: () => void,
    signal: AbortSignal,
  ) {
    this.cookieName = getCookieName(storeName);
    this.channel = new BroadcastChannel(`muster-losses:${storeName}`);
    this.channel.onmessage = ({ data }: MessageEvent<number>) =>
      this.update({ lostWriteCount: data });
    signal.addEventListener('abort', () => this.channel.close());
    const lostWriteCount = readCookie(this.cookieName)?.lostWriteCount ?? 0;
    this.durability = { isDurable: false, lostWriteCount };
  }

  getDurability(): Durability {
    return this.durability;
  }

  /** Does not wait for the answer, because a browser may ask its user. */
  requestPersistence(): void {
    navigator.storage.persist().then(
      (isDurable) => this.update({ isDurable }),
      () => {},
    );
  }

  /** A browser can grant persistence later, for example when the application is installed. */
  async checkPersistence(): Promise<boolean> {
    if (!this.durability.isDurable) {
      this.update({ isDurable: await navigator.storage.persisted().catch(() => false) });
    }
    return this.durability.isDurable;
  }

  /** Must precede the start of a worker, whose writes advance the cookie. */
  loadMarker(): Marker | undefined {
    const marker = readCookie(this.cookieName);
    if (marker) return marker;
    // Earlier releases had one cookie for all ports.
    const portlessName = getCookieName(this.storeName, '');
    const portless = readCookie(portlessName);
    if (portless?.storeId !== '') return undefined;
    writeCookie(this.cookieName, portless);
    deleteCookie(portlessName);
    return portless;
  }

  /** `record` is the first one of this tab's worker, and `marker` was loaded before its start. */
  compareStore(marker: Marker | undefined, record: WriteRecord): void {
    let lostWriteCount = readCookie(this.cookieName)?.lostWriteCount ?? 0;
    if (marker) {
      const isReplaced = marker.storeId !== '' && marker.storeId !== record.storeId;
      const missingCount = isReplaced ? Infinity : marker.lastMutationId - record.lastMutationId;
      lostWriteCount += Math.min(Math.max(0, missingCount), marker.pendingWriteCount);
    }
    this.lastRecord = record;
    writeCookie(this.cookieName, { ...record, lostWriteCount });
    this.publishLostCount(lostWriteCount);
  }

  /**
   * Every tab records the writes, because the owning tab may end before it has seen the last one.
   * Without `isOwner`, a record replaces only an earlier one of the same store.
   */
  recordWrites(record: WriteRecord, isOwner: boolean, sentAtMs: number): void {
    if (JSON.stringify(record) === JSON.stringify(this.lastRecord)) return;
    this.lastRecord = record;
    const stored = readCookie(this.cookieName);
    const isLater = stored
      ? stored.storeId === record.storeId && stored.lastMutationId <= record.lastMutationId
      : Date.now() - sentAtMs < RECORD_AGE_MAX_MS;
    if (!isOwner && !isLater) return;
    writeCookie(this.cookieName, { ...record, lostWriteCount: stored?.lostWriteCount ?? 0 });
  }

  acknowledgeLoss(): void {
    const stored = readCookie(this.cookieName);
    if (stored) writeCookie(this.cookieName, { ...stored, lostWriteCount: 0 });
    this.publishLostCount(0);
  }

  /** This tab may have recorded a write after another tab's `deleteMarker`. */
  forgetDeletedStore(): void {
    const stored = readCookie(this.cookieName);
    if (stored && stored.storeId === this.lastRecord?.storeId) deleteCookie(this.cookieName);
  }

  private publishLostCount(lostWriteCount: number): void {
    this.update({ lostWriteCount });
    const channel = new BroadcastChannel(this.channel.name);
    channel.postMessage(lostWriteCount);
    channel.close();
  }

  private update(change: Partial<Durability>): void {
    const durability = { ...this.durability, ...change };
    if (JSON.stringify(durability) === JSON.stringify(this.durability)) return;
    this.durability = durability;
    this.onChange();
  }
}

/** A store that the application deletes is not lost. */
export function deleteMarker(storeName: string): void {
  deleteCookie(getCookieName(storeName));
  const portlessName = getCookieName(storeName, '');
  if (readCookie(portlessName)?.storeId === '') deleteCookie(portlessName);
}

/** The ports of a host share their cookies, but not their stores. */
function getCookieName(storeName: string, port = location.port): string {
  return `muster-${encodeURIComponent(storeName)}${port && `+${port}`}`;
}

function readCookie(name: string): Marker | undefined {
  const cookie = document.cookie.split('; ').find((item) => item.startsWith(`${name}=`));
  if (!cookie) return undefined;
  const [lastId, pendingCount, lostCount, storeId = ''] = cookie.slice(name.length + 1).split('.');
  return {
    storeId,
    lastMutationId: Number(lastId) || 0,
    pendingWriteCount: Number(pendingCount) || 0,
    lostWriteCount: Number(lostCount) || 0,
  };
}

function writeCookie(name: string, marker: Marker): void {
  const { storeId, lastMutationId, pendingWriteCount, lostWriteCount } = marker;
  const value = [lastMutationId, pendingWriteCount, lostWriteCount, storeId].join('.');
  setCookie(name, value, pendingWriteCount + lostWriteCount > 0 ? COOKIE_AGE_S : 0);
}

function deleteCookie(name: string): void {
  setCookie(name, '', 0);
}

function setCookie(name: string, value: string, ageS: number): void {
  document.cookie = `${name}=${value}; max-age=${ageS}; path=/; samesite=strict`;
}
