import type { WriteKey } from '../messages.js';
import type { AccessHandle } from './files.js';

/** A record is the key of a request and the id of its mutation, padded with spaces. */
const RECORD_SIZE = 96;
const RECORD_COUNT = 16_384;

/**
 * Maps the last writes to their requests, so that a request that is sent again after its owner's
 * death is not saved twice. The file needs no flush: it only has to outlive a tab, not the machine.
 *
 * Invariant: a record is written before its mutation is saved, at an offset that depends only on
 * the mutation's id. So a record whose id is saved names the request that was saved.
 */
export class Receipts {
  /** The records of earlier owners, which are read at the first retry. */
  private mutationIds: Map<string, number> | undefined;

  /** Allocates all records if they fit, so that a write needs no space for its own. */
  constructor(
    private readonly file: AccessHandle,
    private readonly storeId: string,
  ) {
    const size = file.getSize();
    const missingSize = RECORD_COUNT * RECORD_SIZE - size;
    if (missingSize > 0) this.writeText(' '.repeat(missingSize), size);
  }

  /** Returns false if the disk is full. */
  writeRecord(requestKey: string, mutationId: number): boolean {
    const record = `${requestKey} ${mutationId}`.padEnd(RECORD_SIZE);
    return this.writeText(record, (mutationId % RECORD_COUNT) * RECORD_SIZE);
  }

  /**
   * The id under which an earlier owner saved the request, or 0 if none did. It is `undefined` if
   * the request's record may have been evicted with its store, or overwritten.
   */
  findMutationId(key: WriteKey, lastMutationId: number): number | undefined {
    this.mutationIds ??= this.readRecords(lastMutationId);
    const isCovered = key.storeId === this.storeId && lastMutationId - key.baseId < RECORD_COUNT;
    return this.mutationIds.get(key.requestKey) ?? (isCovered ? 0 : undefined);
  }

  /** Firefox reports a full quota, and Chromium a full disk, by a short write. */
  private writeText(text: string, offset: number): boolean {
    try {
      return this.file.write(new TextEncoder().encode(text), { at: offset }) === text.length;
    } catch (error) {
      if ((error as Error).name === 'QuotaExceededError') return false;
      throw error;
    }
  }

  private readRecords(lastMutationId: number): Map<string, number> {
    const bytes = new Uint8Array(this.file.getSize());
    this.file.read(bytes, { at: 0 });
    const records = new TextDecoder().decode(bytes).matchAll(/([\w:-]+) (\d+)/g);
    const entries = Array.from(records, ([, key = '', id]) => [key, Number(id)] as const);
    return new Map(entries.filter(([, id]) => id <= lastMutationId));
  }
}
