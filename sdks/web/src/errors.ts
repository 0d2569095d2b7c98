export interface ErrorFields {
  readonly code: string;
  readonly message: string;
  readonly writeKey?: string;
}

/** A failed operation. `code` is stable; `docs/web-sdk.md` lists the values. */
export class MusterError extends Error {
  override readonly name = 'MusterError';
  readonly code: string;
  /** With the code `write_outcome_unknown`: the argument of `Client.findWrite`. */
  readonly writeKey?: string;

  constructor({ code, message, writeKey }: ErrorFields) {
    super(message);
    this.code = code;
    if (writeKey !== undefined) this.writeKey = writeKey;
  }
}

/** The only failure of `mutate` after which its write may be saved. */
export function createUnknownOutcome(key: object, cause: string): ErrorFields {
  const message = `the write may have been saved: ${cause}`;
  return { code: 'write_outcome_unknown', message, writeKey: JSON.stringify(key) };
}
