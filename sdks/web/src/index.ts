import { Client } from './client.js';
import { BROWSER } from './platform.js';

Client.defaultPlatform = BROWSER;

export { Client, type ClientOptions } from './client.js';
export * from './definitions.js';
export { MusterError } from './errors.js';
export type * from './state.js';
export { listCalls, TRANSACTION_NAME } from './transactions.js';
export type { Transaction, TransactionCall } from './transactions.js';
