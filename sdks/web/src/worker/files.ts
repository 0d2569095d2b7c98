/** Acquires the files of a store in the origin private file system. */

/** A browser closes a dead worker's files some time after it has released that tab's lock. */
const RELEASE_TIMEOUT_MS = 15_000;
const RETRY_DELAY_MS = 10;

/** `FileSystemSyncAccessHandle`, which TypeScript declares only for workers. */
export interface AccessHandle {
  read(buffer: Uint8Array, options: { at: number }): number;
  write(buffer: Uint8Array, options: { at: number }): number;
  getSize(): number;
}

interface WorkerFileHandle extends FileSystemFileHandle {
  createSyncAccessHandle(): Promise<AccessHandle>;
}

/** Creates the missing files, and returns exclusive handles in the order of `fileNames`. */
export async function acquireFiles(storeName: string, fileNames: string[]) {
  try {
    const root = await navigator.storage.getDirectory();
    const directoryName = `muster-${encodeURIComponent(storeName)}`;
    const directory = await root.getDirectoryHandle(directoryName, { create: true });
    return await Promise.all(fileNames.map((name) => acquireFile(directory, name)));
  } catch (error) {
    const code = isLocked(error) ? 'store_in_use' : 'storage_unavailable';
    // eslint-disable-next-line @typescript-eslint/only-throw-error -- the device's errors have this form
    throw { code, message: `the store cannot be opened in OPFS: ${String(error)}` };
  }
}

async function acquireFile(directory: FileSystemDirectoryHandle, name: string) {
  const deadline = performance.now() + RELEASE_TIMEOUT_MS;
  const file = (await directory.getFileHandle(name, { create: true })) as WorkerFileHandle;
  for (;;) {
    try {
      return await file.createSyncAccessHandle();
    } catch (error) {
      if (!isLocked(error) || performance.now() > deadline) throw error;
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

function isLocked(error: unknown): boolean {
  return (error as Error).name === 'NoModificationAllowedError';
}
