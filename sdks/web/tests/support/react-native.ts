/**
 * Runs `@muster/react-native` in a context that has only globals of React Native. The native
 * module's Rust code runs in another process, in place of its Kotlin and Swift.
 */

import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { dirname, join } from 'node:path';
import { createInterface } from 'node:readline';
import { createContext, runInContext } from 'node:vm';

import { build, type Rolldown } from 'vite';

import type * as sdk from '../../../react-native/index.js';
import {
  createTemporaryDirectory,
  MUSTER_PROGRAM,
  removeDirectory,
  REPOSITORY_ROOT,
} from './cluster.ts';

let bundle: Promise<string> | undefined;

/** It resolves packages as Metro does. */
async function buildBundle(): Promise<string> {
  const entry = join(REPOSITORY_ROOT, 'sdks/react-native/index.js');
  const globals = { expo: 'expo', react: 'react', 'react-native': 'reactNative' };
  const [{ output }] = (await build({
    configFile: false,
    logLevel: 'warn',
    resolve: { conditions: ['react-native'] },
    build: {
      write: false,
      minify: false,
      lib: { entry, name: 'sdk', formats: ['iife'] },
      rolldownOptions: { external: Object.keys(globals), output: { globals } },
    },
  })) as [Rolldown.RolldownOutput];
  return output[0].code;
}

export class NativeRuntime {
  readonly directory = createTemporaryDirectory();
  private readonly host = spawn(join(dirname(MUSTER_PROGRAM), 'bridge-host'), {
    stdio: ['pipe', 'pipe', 'inherit'],
  });
  private readonly calls = new Map<number, (result: string) => void>();
  private callCount = 0;
  private readonly context = createContext({
    ...{ setTimeout, clearTimeout, queueMicrotask, performance, atob, btoa },
    ...{ AbortController, AbortSignal },
    // It cannot be made from bytes.
    Blob: class {},
    WebAssembly: undefined,
    expo: {
      requireNativeModule: () => ({
        directory: join(this.directory, 'muster'),
        call: (call: string) => this.callHost(call),
      }),
    },
    reactNative: { AppState: { addEventListener: () => ({ remove() {} }) } },
  });

  static async start(): Promise<NativeRuntime> {
    const [code, react] = await Promise.all([(bundle ??= buildBundle()), import('react')]);
    const runtime = new NativeRuntime();
    createInterface(runtime.host.stdout).on('line', (line) => {
      const [number, result] = JSON.parse(line) as [number, string];
      runtime.calls.get(number)!(result);
      runtime.calls.delete(number);
    });
    runInContext(code, Object.assign(runtime.context, { react }));
    return runtime;
  }

  getSdk(): typeof sdk {
    return this.context.sdk as typeof sdk;
  }

  /** Returns a copy of `action` that has the context's globals, such as its `Uint8Array`. */
  importFunction<Action extends (...values: never[]) => unknown>(action: Action): Action {
    return runInContext(`(${action.toString()})`, this.context) as Action;
  }

  async stop(): Promise<void> {
    if (this.host.kill()) await once(this.host, 'exit');
    removeDirectory(this.directory);
  }

  private callHost(call: string): Promise<string> {
    const number = this.callCount++;
    this.host.stdin.write(`${JSON.stringify([number, call])}\n`);
    return new Promise((resolve) => this.calls.set(number, resolve));
  }
}
