import type { AccessHandle } from './files.js';

/** A record is the key of a request and the id of its mutation, padded with spaces. */
const RECORD_SIZE = 96;
const RECORD_COUNT = 16_384;
export const RECEIPTS_FILE_NAME = 'receipts-v1';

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

  constructor(private readonly file: AccessHandle) {}

  writeRecord(requestKey: string, mutationId: number): void {
    const record = new TextEncoder().encode(`${requestKey} ${mutationId}`.padEnd(RECORD_SIZE));
    const size = this.file.write(record, { at: (mutationId % RECORD_COUNT) * RECORD_SIZE });
    if (size !== RECORD_SIZE) throw new Error(`wrote ${size} of ${RECORD_SIZE} bytes`);
  }

  /** The id under which an earlier owner saved the request, if it did. */
  findMutationId(requestKey: string, lastMutationId: number): number | undefined {
    this.mutationIds ??= this.readRecords(lastMutationId);
    return this.mutationIds.get(requestKey);
  }

  private readRecords(lastMutationId: number): Map<string, number> {
    const bytes = new Uint8Array(this.file.getSize());
    this.file.read(bytes, { at: 0 });
    const records = new TextDecoder().decode(bytes).matchAll(/([\w:-]+) (\d+)/g);
    const entries = Array.from(records, ([, key = '', id]) => [key, Number(id)] as const);
    return new Map(entries.filter(([, id]) => id <= lastMutationId));
  }
}
