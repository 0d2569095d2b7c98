/** Several mutations as one write. */

import type { JsonObject, Mutation } from './definitions.js';
import { MusterError } from './errors.js';
import { encodeArguments } from './values.js';

/** The `mutation` of a pending or rejected write that `runTransaction` has made. */
export const TRANSACTION_NAME = '$transaction';

/** One call of a transaction. The write's `arguments` are `{ calls: TransactionCall[] }`. */
export type TransactionCall = { readonly mutation: string; readonly args: JsonObject };

export interface Transaction {
  /** Adds a call. Nothing is saved or shown until the function of `runTransaction` has returned. */
  mutate<Arguments extends object>(mutation: Mutation<Arguments>, values: NoInfer<Arguments>): void;
}

/** The calls of a pending or rejected write. One that is no transaction has one. */
export function listCalls(write: {
  readonly mutation: string;
  readonly arguments: JsonObject;
}): readonly TransactionCall[] {
  if (write.mutation !== TRANSACTION_NAME) {
    return [{ mutation: write.mutation, args: write.arguments }];
  }
  return (write.arguments.calls ?? []) as readonly TransactionCall[];
}

/**
 * The encoded arguments of the transaction that `addCalls` describes. They are a promise only if
 * `addCalls` returns one, so that a write otherwise keeps its order among those of `mutate`.
 * `onCall` runs at each call.
 */
export function collectCalls(
  addCalls: (transaction: Transaction) => unknown,
  onCall: () => void,
): JsonObject | Promise<JsonObject> {
  const calls: TransactionCall[] = [];
  let isOpen = true;
  const mutate = ({ name }: Mutation, values: object) => {
    if (!isOpen) {
      const message = `${name} was called after the function of runTransaction had returned`;
      throw new MusterError({ code: 'invalid_request', message });
    }
    calls.push({ mutation: name, args: encodeArguments(values) });
    onCall();
  };
  let result: unknown;
  try {
    result = addCalls({ mutate });
  } finally {
    isOpen = typeof (result as PromiseLike<unknown> | undefined)?.then === 'function';
  }
  if (!isOpen) return { calls };
  const finished = Promise.resolve(result).finally(() => (isOpen = false));
  return finished.then(() => ({ calls }));
}
