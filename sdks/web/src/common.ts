/** The exports that are the same on every platform. */

export * from './definitions.js';
export { MusterError } from './errors.js';
export type * from './state.js';
export { listCalls, TRANSACTION_NAME } from './transactions.js';
export type { Transaction, TransactionCall } from './transactions.js';
