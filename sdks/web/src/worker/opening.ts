import type { WorkerOptions } from '../messages.js';
import { type AccessHandle, STORE_FILE_NAMES } from './files.js';
import initialize, { FileSystem, WasmDevice } from '../../wasm/dist/muster_wasm.js';

/** Returns the function that opens the store. `files` are those of `STORE_FILE_NAMES`. */
export async function createOpener(
  module: WebAssembly.Module,
  files: readonly AccessHandle[],
  { urls, catalog, attachmentCacheSize, keys }: WorkerOptions,
): Promise<(token: string | undefined, isOnline: boolean) => WasmDevice> {
  await initialize({ module_or_path: module });
  const fileSystem = new FileSystem(STORE_FILE_NAMES.slice(1), files.slice(1));
  return (token, isOnline) => {
    const seed = crypto.getRandomValues(new Uint8Array(32));
    const options = JSON.stringify({ urls, token, isOnline, attachmentCacheSize, ...keys });
    return new WasmDevice(fileSystem, options, catalog, seed);
  };
}
