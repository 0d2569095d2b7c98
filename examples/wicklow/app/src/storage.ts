/**
 * The application's own state, in IndexedDB. `localStorage` is unsuitable: a browser writes it to
 * disk seconds later, so a crash would undo a sign-in or a sign-out.
 */

import { openDB } from 'idb';

const STORE_NAME = 'values';
const WRITE_OPTIONS = { durability: 'strict' } as const;

const database = openDB('wicklow', 1, {
  upgrade: (created) => void created.createObjectStore(STORE_NAME),
});

export async function loadValue<Value>(key: string): Promise<Value | undefined> {
  return (await (await database).get(STORE_NAME, key)) as Value | undefined;
}

/** The values whose keys start with `prefix`, by the rest of the key. */
export async function loadValues(prefix: string): Promise<Map<string, unknown>> {
  const range = IDBKeyRange.bound(prefix, `${prefix}\uffff`);
  const { store } = (await database).transaction(STORE_NAME);
  const [keys, values] = await Promise.all([store.getAllKeys(range), store.getAll(range)]);
  return new Map(keys.map((key, index) => [(key as string).slice(prefix.length), values[index]]));
}

/** Resolves once `value` is flushed to disk. `undefined` deletes the key. */
export function saveValue(key: string, value: unknown): Promise<void> {
  return updateValue(key, () => value);
}

/** Deletes `keys` with one flush. */
export async function deleteValues(keys: string[]): Promise<void> {
  const { store, done } = (await database).transaction(STORE_NAME, 'readwrite', WRITE_OPTIONS);
  await Promise.all([...keys.map((key) => store.delete(key)), done]);
}

/** Like `saveValue`, with no other tab's write between the read and the write. */
export async function updateValue<Value>(
  key: string,
  update: (stored: Value | undefined) => Value | undefined,
): Promise<void> {
  const { store, done } = (await database).transaction(STORE_NAME, 'readwrite', WRITE_OPTIONS);
  const stored = (await store.get(key)) as Value | undefined;
  const value = update(stored);
  await Promise.all([value === undefined ? store.delete(key) : store.put(value, key), done]);
}
