/** Acquires and removes the files of a store in the origin private file system. */

/** A browser closes a dead worker's files some time after it has released that tab's lock. */
const RELEASE_TIMEOUT_MS = 15_000;
const RETRY_DELAY_MS = 10;

/**
 * The receipts are first, and the reserve is last. SQLite needs a rollback journal to put a new
 * database into WAL mode.
 */
export const STORE_FILE_NAMES = [
  'receipts-v1',
  'store-key',
  ...['store', 'store-confirmed', 'store-attachments', 'store-salvage'].flatMap((name) =>
    ['', '-wal', '-journal'].map((suffix) => name + suffix),
  ),
  'store-reserve',
];

/** `FileSystemSyncAccessHandle`, which TypeScript declares only for workers. */
export interface AccessHandle {
  read(buffer: Uint8Array, options: { at: number }): number;
  write(buffer: Uint8Array, options: { at: number }): number;
  getSize(): number;
  truncate(size: number): void;
  close(): void;
}

interface WorkerFileHandle extends FileSystemFileHandle {
  createSyncAccessHandle(): Promise<AccessHandle>;
}

/** Creates the missing files, and returns exclusive handles in the order of `fileNames`. */
export function acquireFiles(storeName: string, fileNames: string[]) {
  return runInFileSystem(async (root) => {
    const directory = await root.getDirectoryHandle(getDirectoryName(storeName), { create: true });
    const acquireFile = async (name: string) => {
      const file = (await directory.getFileHandle(name, { create: true })) as WorkerFileHandle;
      return retryWhileLocked(() => file.createSyncAccessHandle());
    };
    return Promise.all(fileNames.map(acquireFile));
  });
}

/** A missing store is no error. */
export function removeFiles(storeName: string): Promise<void> {
  return runInFileSystem(async (root) => {
    const name = getDirectoryName(storeName);
    await root.getDirectoryHandle(name, { create: true });
    await retryWhileLocked(() => root.removeEntry(name, { recursive: true }));
  });
}

function getDirectoryName(storeName: string): string {
  return `muster-${encodeURIComponent(storeName)}`;
}

async function runInFileSystem<T>(
  run: (root: FileSystemDirectoryHandle) => Promise<T>,
): Promise<T> {
  try {
    return await run(await navigator.storage.getDirectory());
  } catch (error) {
    const code = isLocked(error) ? 'store_in_use' : 'storage_unavailable';
    // eslint-disable-next-line @typescript-eslint/only-throw-error -- the device's errors have this form
    throw { code, message: `the store cannot be accessed in OPFS: ${String(error)}` };
  }
}

async function retryWhileLocked<T>(run: () => Promise<T>): Promise<T> {
  const deadline = performance.now() + RELEASE_TIMEOUT_MS;
  for (;;) {
    try {
      return await run();
    } catch (error) {
      if (!isLocked(error) || performance.now() > deadline) throw error;
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

/** WebKit reports a locked file as `InvalidStateError`. */
function isLocked(error: unknown): boolean {
  return ['NoModificationAllowedError', 'InvalidStateError'].includes((error as Error).name);
}
