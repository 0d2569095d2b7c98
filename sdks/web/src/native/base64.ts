/** Hermes has `btoa` and `atob`, and no `Uint8Array.prototype.toBase64`. */

/** A function has a limited number of arguments. */
const SLICE_SIZE = 8192;

export function encodeBase64(chunks: readonly Uint8Array[]): string {
  const parts: string[] = [];
  for (const bytes of chunks) {
    for (let offset = 0; offset < bytes.length; offset += SLICE_SIZE) {
      const slice = bytes.subarray(offset, offset + SLICE_SIZE);
      parts.push(Reflect.apply(String.fromCharCode, undefined, slice) as string);
    }
  }
  return btoa(parts.join(''));
}

export function decodeBase64(text: string): Uint8Array {
  const characters = atob(text);
  const bytes = new Uint8Array(characters.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = characters.charCodeAt(index);
  return bytes;
}
