import { Client } from './client.js';
import { BROWSER } from './platform.js';

Client.defaultPlatform = BROWSER;

export { Client, type ClientOptions } from './client.js';
export * from './common.js';
