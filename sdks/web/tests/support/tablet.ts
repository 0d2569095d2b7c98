import { execFileSync } from 'node:child_process';

import { type BrowserContext, chromium, type Page, test as base } from '@playwright/test';

import { createTemporaryDirectory, removeDirectory } from './cluster.ts';
import { Network } from './network.ts';

export function findChromium(): string {
  const command = ['-c', 'command -v chromium'];
  return process.env.MUSTER_CHROMIUM ?? execFileSync('sh', command, { encoding: 'utf8' }).trim();
}

/** Chromium with a profile on disk that outlives the browser's process, and its own network. */
export class Tablet {
  private readonly profileDirectory = createTemporaryDirectory();
  private context: BrowserContext | undefined;
  /** Runs on each start of the browser. */
  prepareContext: (context: BrowserContext) => Promise<unknown> = () => Promise.resolve();
  readonly pageErrors: string[] = [];
  /** It applies from the next start of the browser. */
  timezoneId = process.env.TZ;

  constructor(readonly network: Network) {}

  /** Starts the browser if it is not running. */
  async openTab(url: string): Promise<Page> {
    if (!this.context) {
      this.context = await chromium.launchPersistentContext(this.profileDirectory, {
        executablePath: findChromium(),
        env: { ...process.env, TZ: this.timezoneId },
        viewport: { width: 1280, height: 800 },
        proxy: { server: this.network.getUrl(), bypass: '<-loopback>' },
      });
      this.context.on('weberror', (error) => this.pageErrors.push(String(error.error())));
      await this.prepareContext(this.context);
    }
    const page = await this.context.newPage();
    await page.goto(url);
    return page;
  }

  /** Sends SIGKILL to every process of the browser, which leads its own process group. */
  async killBrowser(): Promise<void> {
    const context = this.context!;
    const session = await context.browser()!.newBrowserCDPSession();
    const { processInfo } = await session.send('SystemInfo.getProcessInfo');
    const closed = new Promise((resolve) => context.on('close', resolve));
    process.kill(-processInfo.find(({ type }) => type === 'browser')!.id, 'SIGKILL');
    await closed;
    this.context = undefined;
  }

  async closeBrowser(): Promise<void> {
    await this.context?.close();
    this.context = undefined;
  }

  async stop(): Promise<void> {
    await this.closeBrowser();
    this.network.stop();
    removeDirectory(this.profileDirectory);
  }
}

/** Ends the tab's process without running any of its code. */
export async function crashTab(page: Page): Promise<void> {
  const session = await page.context().newCDPSession(page);
  const crashed = page.waitForEvent('crash');
  session.send('Page.crash').catch(() => {});
  await crashed;
}

async function provideTablet({}: object, provide: (tablet: Tablet) => Promise<void>) {
  const tablet = new Tablet(await Network.start());
  await provide(tablet);
  await tablet.stop();
  base.expect(tablet.pageErrors).toEqual([]);
}

/** Two browsers, each with its own profile and network. */
export const test = base.extend<{ tablet: Tablet; desktop: Tablet }>({
  tablet: provideTablet,
  desktop: provideTablet,
});
