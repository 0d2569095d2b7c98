/** Converts between JavaScript values and their JSON forms. */

import { RawJson, type Json, type JsonObject, type Row } from './definitions.js';
import { MusterError } from './errors.js';
import type { Conversion, EncodedColumn, EncodedRow } from './messages.js';

/** For the objects and arrays of documents, the text of each number with trailing zeros. */
const numberTexts = new WeakMap<object, Map<string, string>>();

/** The members are sorted, so that equal arguments have equal JSON. */
export function encodeArguments(values: object): JsonObject {
  const entries = Object.entries(values).sort(([left], [right]) => (left < right ? -1 : 1));
  const root = Object.fromEntries(entries) as object;
  // Only a document can contain an object, so only these can hold a value of another SQL type.
  const holders = new Set<unknown>([
    root,
    ...entries.map(([, value]): unknown => value).filter(Array.isArray),
  ]);
  function encode(this: Record<string, unknown>, name: string, value: unknown): unknown {
    // `toJSON` has already turned an invalid date into null, which would be SQL NULL.
    if (value === null && this[name] instanceof Date) refuseArgument(`${name} is an invalid Date`);
    const text = numberTexts.get(this)?.get(name);
    if (text !== undefined && Number(text) === value) return new RawJson(text);
    // A `Buffer` has `toJSON` too.
    const original = this[name] instanceof Uint8Array ? this[name] : value;
    return encodeValue(name, original, !holders.has(this));
  }
  return JSON.parse(JSON.stringify(root, encode)) as JsonObject;
}

/** A reactive array of Vue, Svelte or MobX is a `Proxy`, which cannot be cloned. The device checks the content. */
export function copyStrings(strings: readonly string[]): readonly string[] {
  return Array.isArray(strings) ? [...(strings as readonly string[])] : strings;
}

function refuseArgument(message: string): never {
  throw new MusterError({ code: 'invalid_arguments', message });
}

function encodeValue(name: string, value: unknown, isInDocument: boolean): unknown {
  if (typeof value === 'bigint') return isInDocument ? new RawJson(String(value)) : String(value);
  if (value instanceof Uint8Array) {
    return '\\x' + Array.from(value, (byte) => byte.toString(16).padStart(2, '0')).join('');
  }
  if (typeof value !== 'number') return value;
  if (Object.is(value, -0)) return new RawJson('-0');
  if (!Number.isFinite(value)) {
    // A string would be valid in a document that is an array. Only a number type accepts this form.
    return isInDocument
      ? refuseArgument(`${name} is ${String(value)}, which JSON lacks`)
      : new RawJson(String(value));
  }
  // The exponent marks a number that may have been rounded, which a `bigint` parameter refuses.
  const isUnsafe = !isInDocument && Math.abs(value) > Number.MAX_SAFE_INTEGER;
  return isUnsafe ? new RawJson(value.toExponential()) : value;
}

/** The arguments of a pending or rejected write, with their raw values decoded. */
export function decodeArguments(values: JsonObject): JsonObject {
  return decodeDocument(values) as JsonObject;
}

/** Gives the raw values of a document their class, or a `number` if that has the same value. */
function decodeDocument(value: Json): Json {
  if (typeof value !== 'object' || value === null) return value;
  const text = getRawText(value);
  if (text !== undefined) {
    const shortest = text.includes('.') ? text.replace(/\.?0*$/, '') : text;
    return !/e/i.test(text) && String(Number(text)) === shortest ? Number(text) : new RawJson(text);
  }
  const texts = new Map<string, string>();
  const entries = Object.entries(value as JsonObject).map(([name, member]): [string, Json] => {
    const [decoded, memberText] = [decodeDocument(member), getRawText(member)];
    if (typeof decoded === 'number' && memberText !== undefined) texts.set(name, memberText);
    return [name, decoded];
  });
  const holder = Array.isArray(value) ? entries.map(([, own]) => own) : Object.fromEntries(entries);
  if (texts.size > 0) numberTexts.set(holder, texts);
  return holder;
}

function getRawText(value: Json): string | undefined {
  if (typeof value !== 'object' || value === null || !('$json' in value)) return undefined;
  const isRaw = typeof value.$json === 'string' && Object.keys(value).length === 1;
  return isRaw ? value.$json : undefined;
}

export function decodeRow(columns: readonly EncodedColumn[], encoded: EncodedRow): Row<object> {
  const [key, values, unknownIndexes, predictedIndexes, hasUnknownRank] = encoded;
  const row: Record<string, unknown> = { $key: key, $isPending: predictedIndexes !== undefined };
  columns.forEach(([name, conversion], index) => {
    const isUnknown = unknownIndexes?.includes(index);
    row[name] = isUnknown ? undefined : decodeValue(values[index] ?? null, conversion);
  });
  if (predictedIndexes?.length) {
    row.$predictedColumns = predictedIndexes.map((index) => columns[index]?.[0]);
  }
  if (hasUnknownRank) row.$hasUnknownRank = true;
  return row as Row<object>;
}

function decodeValue(value: Json, conversion: Conversion): unknown {
  if (conversion === 'none') return value;
  if (conversion === 'json') return decodeDocument(value);
  if (Array.isArray(value)) return value.map((element: Json) => decodeValue(element, conversion));
  if (typeof value !== 'string') return value;
  switch (conversion) {
    case 'bigint':
      return BigInt(value);
    case 'float':
      return Number(value);
    case 'bytes':
      return Uint8Array.from(value.slice(2).match(/../g) ?? [], (digits) => parseInt(digits, 16));
  }
}
