/**
 * The application's own state, in IndexedDB. `localStorage` is unsuitable: a browser writes it to
 * disk seconds later, so a crash would undo a sign-in or a sign-out.
 */

import { openDB } from 'idb';

const STORE_NAME = 'values';

const database = openDB('wicklow', 1, {
  upgrade: (created) => void created.createObjectStore(STORE_NAME),
});

export async function loadValue<Value>(key: string): Promise<Value | undefined> {
  return (await (await database).get(STORE_NAME, key)) as Value | undefined;
}

/** Resolves once `value` is flushed to disk. */
export async function saveValue(key: string, value: unknown): Promise<void> {
  const options = { durability: 'strict' } as const;
  const transaction = (await database).transaction(STORE_NAME, 'readwrite', options);
  await Promise.all([transaction.store.put(value, key), transaction.done]);
}
