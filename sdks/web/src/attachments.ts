/** Moves attachments between a tab and its store, a chunk at a time. */

import type { AttachmentHash } from './definitions.js';
import { MusterError } from './errors.js';
import type { Link } from './link.js';
import type { Operation, Response as DeviceResponse } from './messages.js';
import type { AttachmentStatus } from './state.js';
import { copyStrings } from './values.js';

/** As in the device. */
const CHUNK_SIZE = 256 << 10;
const SIZE_MAX = 200 << 20;
const DOWNLOAD_COUNT_MAX = 10_000;
/** A new owner of the store has none of an unfinished file, which is then added again. */
const ADD_ATTEMPT_COUNT_MAX = 3;
/** While a listener waits for a file that the node has not given, the device asks this often. */
const RETRY_INTERVAL_MS = 10_000;

type Listener = (status: AttachmentStatus) => void;

interface Watcher {
  readonly hash: string;
  readonly listener: Listener;
  readonly onError: (error: MusterError) => void;
  status?: AttachmentStatus;
  retryTimer?: ReturnType<typeof setTimeout>;
}

/** Whether the device has the whole file. */
export function isAvailable({ state }: AttachmentStatus): boolean {
  return state === 'local' || state === 'uploading' || state === 'stored';
}

interface Source {
  readonly size: number;
  readBytes(start: number, end: number): Uint8Array | Promise<Uint8Array>;
}

/** It copies a buffer, which the application may overwrite afterwards. */
function createSource(content: Blob | BufferSource): Source {
  if (content instanceof Blob) {
    // React Native's `Blob` has no `arrayBuffer`.
    const readBytes = async (start: number, end: number) =>
      new Uint8Array(await new Response(content.slice(start, end)).arrayBuffer());
    return { size: content.size, readBytes };
  }
  const view = ArrayBuffer.isView(content) ? content : new Uint8Array(content);
  const bytes = new Uint8Array(view.buffer, view.byteOffset, view.byteLength).slice();
  return { size: bytes.length, readBytes: (start, end) => bytes.slice(start, end) };
}

export class Attachments {
  private readonly watchers = new Set<Watcher>();
  /** The prefetches that are not known to have ended, oldest first. */
  private readonly prefetchedHashes = new Set<string>();

  constructor(
    private readonly link: Link,
    private readonly call: (operation: Operation) => Promise<DeviceResponse>,
    private readonly reportError: (error: unknown) => void,
  ) {}

  async addContent(content: Blob | BufferSource): Promise<AttachmentHash> {
    if (!(
      content instanceof Blob ||
      content instanceof ArrayBuffer ||
      ArrayBuffer.isView(content)
    )) {
      const message = 'content must be a Blob, an ArrayBuffer or a view of one';
      throw new MusterError({ code: 'invalid_request', message });
    }
    if ((content instanceof Blob ? content.size : content.byteLength) > SIZE_MAX) {
      const message = `the attachment has more than ${SIZE_MAX} bytes (200 MB); nothing was saved`;
      throw new MusterError({ code: 'limit_exceeded', message });
    }
    const source = createSource(content);
    for (let attemptCount = 1; ; attemptCount++) {
      try {
        return await this.addDraft(source);
      } catch (error) {
        const mayBeLost = (error as MusterError).code === 'invalid_request';
        if (!mayBeLost || attemptCount === ADD_ATTEMPT_COUNT_MAX) throw error;
      }
    }
  }

  async prefetchFiles(hashes: readonly string[]): Promise<void> {
    const copy = copyStrings(hashes);
    await this.call({ op: 'prefetch_attachments', hashes: copy });
    for (const hash of copy) this.prefetchedHashes.add(hash);
    for (const hash of this.prefetchedHashes) {
      if (this.prefetchedHashes.size <= DOWNLOAD_COUNT_MAX) break;
      this.prefetchedHashes.delete(hash);
    }
  }

  async removeFile(hash: string): Promise<void> {
    await this.call({ op: 'remove_attachment', hash });
    this.prefetchedHashes.delete(hash);
  }

  /** Starts the download. `onError` ends the watch. */
  watchStatus(hash: string, listener: Listener, onError: Watcher['onError']): () => void {
    const watcher: Watcher = { hash, listener, onError };
    this.watchers.add(watcher);
    this.requestDownload(watcher);
    return () => this.removeWatcher(watcher);
  }

  /** The first read downloads the file. */
  createStream(hash: string, signal: AbortSignal | undefined): ReadableStream<Uint8Array> {
    let offset = 0;
    const cancellation = new AbortController();
    const abort = () => cancellation.abort(signal?.reason);
    const pull = async (controller: ReadableStreamDefaultController<Uint8Array>) => {
      signal?.throwIfAborted();
      signal?.addEventListener('abort', abort);
      const bytes = await this.readBytes(hash, offset, cancellation.signal).finally(() =>
        signal?.removeEventListener('abort', abort),
      );
      offset += bytes.length;
      if (bytes.length > 0) controller.enqueue(bytes);
      else controller.close();
    };
    return new ReadableStream({ pull, cancel: () => cancellation.abort() });
  }

  async readChunks(hash: string, signal = new AbortController().signal): Promise<Uint8Array[]> {
    const chunks: Uint8Array[] = [];
    for (let offset = 0; ;) {
      signal.throwIfAborted();
      const bytes = await this.readBytes(hash, offset, signal);
      if (bytes.length === 0) return chunks;
      chunks.push(bytes);
      offset += bytes.length;
    }
  }

  receiveStatus(status: AttachmentStatus): void {
    if (isAvailable(status) || status.state === 'absent') this.prefetchedHashes.delete(status.hash);
    for (const watcher of this.watchers) {
      if (watcher.hash === status.hash && watcher.status) this.updateWatcher(watcher, status);
    }
  }

  /** A new owner of the store has no download. */
  restoreDownloads(): void {
    this.watchers.forEach((watcher) => this.requestDownload(watcher));
    const hashes = [...this.prefetchedHashes];
    if (hashes.length > 0) this.link.sendRequest({ op: 'prefetch_attachments', hashes }, () => {});
  }

  failWatchers(error: MusterError): void {
    this.watchers.forEach((watcher) => this.failWatcher(watcher, error));
  }

  private async addDraft(source: Source): Promise<AttachmentHash> {
    const draft = { op: 'add_attachment', draft_id: Math.floor(Math.random() * 2 ** 53) } as const;
    for (let offset = 0; ; offset += CHUNK_SIZE) {
      const end = offset + CHUNK_SIZE;
      const bytes = await source.readBytes(offset, end);
      const { attachment } = await this.call({
        ...draft,
        offset,
        bytes,
        has_more: end < source.size,
      });
      if (attachment) return attachment.hash;
    }
  }

  private async readBytes(hash: string, offset: number, signal: AbortSignal): Promise<Uint8Array> {
    const read = async () => (await this.call({ op: 'read_attachment', hash, offset })).bytes!;
    try {
      return await read();
    } catch (error) {
      if (!(error as MusterError).code.startsWith('attachment_')) throw error;
    }
    await this.waitForDownload(hash, signal);
    // If the download has failed, this reports the reason.
    return read();
  }

  private waitForDownload(hash: string, signal: AbortSignal): Promise<void> {
    signal.throwIfAborted();
    let stop = () => {};
    let abort = () => {};
    return new Promise<void>((resolve, reject) => {
      stop = this.watchStatus(hash, ({ state }) => state !== 'downloading' && resolve(), reject);
      abort = () => reject(signal.reason as Error);
      signal.addEventListener('abort', abort);
    }).finally(() => (stop(), signal.removeEventListener('abort', abort)));
  }

  private requestDownload(watcher: Watcher): void {
    // A promise's continuation would run after the events that follow the response.
    this.link.sendRequest(
      { op: 'download_attachment', hash: watcher.hash },
      ({ attachment, error }) =>
        error
          ? this.failWatcher(watcher, new MusterError(error))
          : this.updateWatcher(watcher, attachment!),
    );
  }

  private updateWatcher(watcher: Watcher, status: AttachmentStatus): void {
    if (!this.watchers.has(watcher)) return;
    clearTimeout(watcher.retryTimer);
    if (status.state === 'not_uploaded' || status.state === 'denied') {
      watcher.retryTimer = setTimeout(() => this.requestDownload(watcher), RETRY_INTERVAL_MS);
    }
    if (JSON.stringify(status) === JSON.stringify(watcher.status)) return;
    watcher.status = status;
    try {
      watcher.listener(status);
    } catch (error) {
      this.reportError(error);
    }
  }

  private failWatcher(watcher: Watcher, error: MusterError): void {
    if (this.removeWatcher(watcher)) watcher.onError(error);
  }

  private removeWatcher(watcher: Watcher): boolean {
    clearTimeout(watcher.retryTimer);
    return this.watchers.delete(watcher);
  }
}
