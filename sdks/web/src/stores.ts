/** What the platforms' stores have in common. */

import { MusterError } from './errors.js';
import type { DurabilitySource } from './platform.js';
import type { Host } from './worker/hub.js';

export function checkStoreName(name: string): void {
  if (typeof name !== 'string' || name.length === 0 || encodeURIComponent(name).length > 200) {
    const message = 'name must be a string of 1 to 200 URL-encoded characters';
    throw new MusterError({ code: 'invalid_option', message });
  }
}

/** Nothing evicts a directory. */
export const DIRECTORY_DURABILITY: DurabilitySource = {
  getDurability: () => ({ isDurable: true, lostWriteCount: 0 }),
  checkPersistence: () => Promise.resolve(true),
  loadMarker: () => undefined,
  requestPersistence() {},
  compareStore() {},
  recordWrites() {},
  acknowledgeLoss() {},
  forgetDeletedStore() {},
};

/** A file system reuses freed space at once. */
export const NO_RECOVERY: Host['recovery'] = {
  queries: [],
  fileName: 'store',
  isAllowed: () => false,
  canRecover: () => false,
  recordSavedWrite() {},
  start() {},
};
