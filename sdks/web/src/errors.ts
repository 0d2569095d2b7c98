export interface ErrorFields {
  readonly code: string;
  readonly message: string;
}

/** A failed operation. `code` is stable; `docs/web-sdk.md` lists the values. */
export class MusterError extends Error {
  override readonly name = 'MusterError';
  readonly code: string;

  constructor({ code, message }: ErrorFields) {
    super(message);
    this.code = code;
  }
}
