import type { Catalog } from './definitions.js';
import { MusterError } from './errors.js';
import { type EncryptionKeys, MESSAGE_VERSION } from './messages.js';

const KEY_SIZE = 32;
const FINGERPRINT_SEPARATOR = '/';

/** The application may overwrite its arrays afterwards. The device checks the content. */
export function copyKeys(options: {
  [Name in keyof EncryptionKeys]?: Uint8Array | undefined;
}): EncryptionKeys {
  const copyKey = (name: keyof EncryptionKeys) => {
    const key = options[name];
    if (key === undefined) return undefined;
    if (ArrayBuffer.isView(key) && key.length === KEY_SIZE && key.byteLength === KEY_SIZE)
      return [...key];
    const message = `${name} must be a Uint8Array of ${KEY_SIZE} random bytes`;
    throw new MusterError({ code: 'invalid_option', message });
  };
  return {
    encryptionKey: copyKey('encryptionKey'),
    previousEncryptionKey: copyKey('previousEncryptionKey'),
  };
}

/** Tabs share a worker only if their versions are equal, so a tab without the key gets no rows. */
export async function computeVersion(
  catalog: Catalog | undefined,
  keys: EncryptionKeys,
): Promise<string> {
  const hash = await crypto.subtle.digest('SHA-256', new TextEncoder().encode(catalog?.json));
  const version = [MESSAGE_VERSION, ...new Uint32Array(hash)].join('.');
  if (!keys.encryptionKey) return version;
  const digest = await crypto.subtle.digest('SHA-256', Uint8Array.from(keys.encryptionKey));
  return version + FINGERPRINT_SEPARATOR + new Uint32Array(digest).join('.');
}

export function hasSameKey(version: string, otherVersion: string): boolean {
  return version.split(FINGERPRINT_SEPARATOR)[1] === otherVersion.split(FINGERPRINT_SEPARATOR)[1];
}
