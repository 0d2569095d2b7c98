/** Fixtures for tests that call the SDK from `page/`, which puts it in `window`. */

import { join } from 'node:path';

import type { Page } from '@playwright/test';
import { build, preview } from 'vite';

import type { ClientOptions } from '@muster/web';
import { Cluster, createTemporaryDirectory, removeDirectory } from './cluster.ts';
import { NativeRuntime } from './react-native.ts';
import { type Tablet, test as base } from './tablet.ts';

const TESTS_DIRECTORY = join(import.meta.dirname, '..');

export const test = base.extend<
  { nativeRuntime: NativeRuntime },
  { pageUrl: string; cluster: Cluster }
>({
  nativeRuntime: async ({}, provide) => {
    const runtime = await NativeRuntime.start();
    await provide(runtime);
    await runtime.stop();
  },
  pageUrl: [
    async ({}, provide) => {
      const outDir = createTemporaryDirectory();
      const root = join(TESTS_DIRECTORY, 'page');
      const config = { root, logLevel: 'error', build: { outDir } } as const;
      await build(config);
      const server = await preview({ ...config, preview: { host: '127.0.0.1', port: 0 } });
      await provide(server.resolvedUrls!.local[0]!);
      await server.close();
      removeDirectory(outDir);
    },
    { scope: 'worker' },
  ],
  cluster: [
    async ({}, provide) => {
      const cluster = await Cluster.start(join(TESTS_DIRECTORY, 'application'));
      await provide(cluster);
      await cluster.stop();
    },
    { scope: 'worker' },
  ],
});

/** Opens a tab whose `window.client` is open. */
export async function openClient(tablet: Tablet, pageUrl: string, options: ClientOptions) {
  const page = await tablet.openTab(pageUrl);
  await reopenClient(page, options);
  return page;
}

export async function reopenClient(page: Page, options: ClientOptions): Promise<void> {
  await page.evaluate(async (options) => {
    window.client = await window.muster.Client.open(options);
  }, options);
}
