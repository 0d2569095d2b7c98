/** The types that the output of `muster generate` is written in. */

/** A `numeric` with all its digits and its scale, such as `"12.50"`. */
export type Decimal = string;
/** A `timestamptz` or `timestamp` in UTC with microseconds, such as `"2030-01-31T13:45:00.25Z"`. */
export type Timestamp = string;
/** Names an attachment: `blake3:` and the 64 hexadecimal digits of its content's hash. */
export type AttachmentHash = `blake3:${string}`;
/** A `json` or `jsonb` value. `null` as a whole argument or column is SQL NULL. */
export type Json = null | boolean | number | string | RawJson | readonly Json[] | JsonObject;
export interface JsonObject {
  readonly [name: string]: Json;
}

/**
 * JSON that JavaScript cannot represent, as its text: a number with too many digits, an object with
 * a repeated key, or a whole document that is `null`. It can be any part of an argument.
 */
export class RawJson {
  /** The text. Any object with this property alone is raw, so a clone of this one still is. */
  readonly $json: string;

  constructor(text: string) {
    this.$json = text;
  }

  toString(): string {
    return this.$json;
  }

  /** The nearest `number`, for arithmetic. */
  valueOf(): number {
    return Number(this.$json);
  }
}

/** A `bigint` argument. A `number` must be a safe integer. */
export type BigIntInput = bigint | number;
export type DecimalInput = Decimal | number | bigint;
export type TimestampInput = Timestamp | Date;

/** The arguments of a definition whose parameters are all claims. */
export type NoArguments = Record<string, never>;

/** Carries type parameters. No value has this property. */
declare const phantom: unique symbol;

export interface Query<Arguments extends object = object, Columns extends object = object> {
  readonly kind: 'query';
  readonly name: string;
  readonly [phantom]?: { arguments: Arguments; columns: Columns };
}

export interface Mutation<Arguments extends object = object> {
  readonly kind: 'mutation';
  readonly name: string;
  readonly [phantom]?: { arguments: Arguments };
}

/** The compiled plans of one application version. */
export interface Catalog {
  readonly json: string;
}

export function defineQuery<
  Arguments extends object = Record<string, unknown>,
  Columns extends object = Record<string, unknown>,
>(name: string): Query<Arguments, Columns> {
  return { kind: 'query', name };
}

export function defineMutation<Arguments extends object = Record<string, unknown>>(
  name: string,
): Mutation<Arguments> {
  return { kind: 'mutation', name };
}

/** `json` stays text, because `JSON.parse` would round the 64-bit literals of a plan. */
export function defineCatalog(json: string): Catalog {
  return { json };
}

/**
 * One row of a result. The same object is reused until the row changes.
 *
 * `$key` identifies the row in its result. A column of a row with pending writes is `undefined`
 * while the device cannot know its value, as with a number that the server assigns.
 * `$predictedColumns` is present if the device has predicted a value, as it does for `now()`.
 * `$hasUnknownRank` is present if a pending row may belong at another index, or beyond the LIMIT.
 */
export type Row<Columns extends object> = {
  readonly $key: string;
  readonly $predictedColumns?: readonly string[];
  readonly $hasUnknownRank?: true;
} & (
  | ({ readonly $isPending: false } & Readonly<Columns>)
  | ({ readonly $isPending: true } & Readonly<Partial<Columns>>)
);

/** The row type of a query: `RowOf<typeof queries.myOpenJobs>`. */
export type RowOf<Definition> =
  Definition extends Query<object, infer Columns> ? Row<Columns> : never;

/** The arguments of a mutation: `ArgumentsOf<typeof mutations.startJob>`. */
export type ArgumentsOf<Definition> =
  Definition extends Mutation<infer Arguments> ? Arguments : never;
