import { spawn } from 'node:child_process';
import { EventEmitter, once } from 'node:events';
import type { Readable, Writable } from 'node:stream';

import { findChromium } from '../support/tablet.ts';

const FLAGS = [
  '--headless',
  '--no-sandbox',
  '--no-first-run',
  '--disable-background-networking',
  '--disable-component-update',
  '--remote-debugging-pipe',
  '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1',
];

interface Message {
  id?: number;
  method?: string;
  result?: unknown;
  error?: { message: string };
}

/**
 * Chromium with one tab, and no debugger on its worker. Playwright attaches one, which copies every
 * WebSocket message to the test's process (journal/web-sdk.md).
 */
export class Browser {
  private readonly process;
  private readonly messages = new EventEmitter();
  private lastId = 0;
  private sessionId: string | undefined;

  static async start(profileDirectory: string): Promise<Browser> {
    const browser = new Browser(profileDirectory);
    const target = await browser.call<object>('Target.createTarget', { url: 'about:blank' });
    const options = { ...target, flatten: true };
    const session = await browser.call<{ sessionId: string }>('Target.attachToTarget', options);
    browser.sessionId = session.sessionId;
    await browser.call('Page.enable');
    return browser;
  }

  private constructor(profileDirectory: string) {
    const flags = [...FLAGS, `--user-data-dir=${profileDirectory}`, 'about:blank'];
    const stdio = ['ignore', 'ignore', 'ignore', 'pipe', 'pipe'] as const;
    this.process = spawn(findChromium(), flags, { stdio: [...stdio] });
    let unfinished = '';
    (this.process.stdio[4] as Readable).setEncoding('utf8').on('data', (text: string) => {
      const texts = (unfinished + text).split('\0');
      unfinished = texts.pop()!;
      for (const message of texts.map((text) => JSON.parse(text) as Message)) {
        this.messages.emit(message.method ?? String(message.id), message);
      }
    });
  }

  async loadPage(url: string): Promise<void> {
    const loading = once(this.messages, 'Page.loadEventFired');
    await Promise.all([loading, this.call('Page.navigate', { url })]);
  }

  /** Runs `action` in the page. Its argument and its result must be JSON. */
  async evaluate<Argument, Result>(
    action: (argument: Argument) => Promise<Result>,
    argument: Argument,
  ): Promise<Result> {
    const expression = `(${String(action)})(${JSON.stringify(argument)})`;
    const { result, exceptionDetails } = await this.call<{
      result: { value: Result };
      exceptionDetails?: object;
    }>('Runtime.evaluate', { expression, awaitPromise: true, returnByValue: true });
    if (exceptionDetails) throw new Error(JSON.stringify(exceptionDetails));
    return result.value;
  }

  async close(): Promise<void> {
    this.sessionId = undefined;
    await Promise.all([once(this.process, 'exit'), this.call('Browser.close')]);
  }

  private async call<Result>(method: string, params = {}): Promise<Result> {
    const request = { id: ++this.lastId, method, params, sessionId: this.sessionId };
    (this.process.stdio[3] as Writable).write(`${JSON.stringify(request)}\0`);
    const [{ result, error }] = (await once(this.messages, String(request.id))) as [Message];
    if (error) throw new Error(`${method} failed: ${error.message}`);
    return result as Result;
  }
}
