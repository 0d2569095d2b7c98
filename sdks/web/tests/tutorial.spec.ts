/** Runs the code blocks of the tutorial in a directory outside the checkout. */

import { type ChildProcess, execFile, spawn } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { dirname, join } from 'node:path';
import { promisify } from 'node:util';

import { expect } from '@playwright/test';

import {
  createTemporaryDirectory,
  findFreePort,
  MUSTER_PROGRAM,
  removeDirectory,
  REPOSITORY_ROOT,
  stopProcessGroup,
  waitForLine,
} from './support/cluster.ts';
import { test as base } from './support/page.ts';

/** Runs scripts as a terminal does: each starts in the directory in which the last one ended. */
class Terminal {
  private readonly rootDirectory = createTemporaryDirectory();
  private readonly servers = new Map<string, ChildProcess>();
  directory = this.rootDirectory;
  /** `npm test` sets `npm_*`, and an earlier Vite build in this process sets `NODE_ENV`. */
  readonly env = Object.fromEntries(
    Object.entries(process.env).filter(([name]) => !/^npm_|^NODE_ENV$/.test(name)),
  );

  async runScript(script: string): Promise<void> {
    const options = { cwd: this.directory, env: this.env };
    const { stdout, stderr } = await promisify(execFile)(
      'sh',
      ['-ec', `${script}\necho; pwd`],
      options,
    ).catch((error: Error & { stdout: string }) =>
      Promise.reject(new Error(error.message + error.stdout)),
    );
    expect(stdout + stderr).not.toMatch(/\.sql:\d+: warning:/);
    this.directory = stdout.trim().split('\n').at(-1)!;
  }

  async startServer(script: string): Promise<void> {
    const options = { cwd: this.directory, env: this.env, detached: true };
    const server = spawn('sh', ['-c', `exec ${script}`], options);
    this.servers.set(script, server);
    await waitForLine(server, /^ready$|Local.*http/);
  }

  async stopServer(script: string): Promise<void> {
    const server = this.servers.get(script)!;
    this.servers.delete(script);
    await stopProcessGroup(server);
  }

  async close(): Promise<void> {
    for (const script of this.servers.keys()) await this.stopServer(script);
    removeDirectory(this.rootDirectory);
  }
}

const test = base.extend<{ terminal: Terminal }>({
  /** Does the work of the tutorial's `setup` block. */
  terminal: async ({ cluster }, provide) => {
    const terminal = new Terminal();
    await cluster.runSql('CREATE DATABASE tutorial');
    const databaseUrl = new URL(cluster.databaseUrl);
    databaseUrl.pathname = 'tutorial';
    const nodePort = await findFreePort();
    Object.assign(terminal.env, {
      PATH: `${dirname(MUSTER_PROGRAM)}:${process.env.PATH}`,
      SDK_DIRECTORY: join(REPOSITORY_ROOT, 'sdks/web'),
      MUSTER_WEB: join(terminal.directory, 'muster-web-0.5.0.tgz'),
      XDG_DATA_HOME: join(terminal.directory, 'user-data'),
      DATABASE_URL: databaseUrl.href,
      NODE_PORT: String(nodePort),
      PAGE_PORT: String(await findFreePort(nodePort + 1)),
    });
    await terminal.runScript('npm pack "$SDK_DIRECTORY"');
    await provide(terminal);
    await terminal.close();
  },
});

test('the tutorial leads to a synced offline list', async ({ terminal, tablet }) => {
  test.slow();
  const text = readFileSync(join(REPOSITORY_ROOT, 'docs/tutorial.md'), 'utf8');
  const serverScripts: string[] = [];
  let conflictScript = '';
  for (const [, label, code = ''] of text.matchAll(/^```\w+ ?(\S*)\n([^]*?)^```/gm)) {
    if (label === 'server') {
      serverScripts.push(code);
      await terminal.startServer(code);
    } else if (label === 'conflict') {
      conflictScript = code;
    } else if (!label) {
      await terminal.runScript(code);
    } else if (label !== 'setup') {
      writeFileSync(join(terminal.directory, label), code);
    }
  }
  const [nodeScript = '', pageScript = ''] = serverScripts;
  const page = await tablet.openTab(`http://127.0.0.1:${terminal.env.PAGE_PORT}`);
  const tasks = page.getByRole('listitem');
  await expect(tasks).toHaveText(['Check the boiler', 'Order filters']);

  // Vite serves the project's files and Git stages them, so none may hold a secret.
  const secrets = '-e "$DATABASE_URL" -e "PRIVATE KEY"';
  await terminal.runScript(`grep -rqF ${secrets} "$XDG_DATA_HOME"`);
  await terminal.runScript(`if grep -rlF --exclude-dir=node_modules ${secrets} .; then exit 1; fi`);

  await terminal.stopServer(nodeScript);
  await expect(page.getByRole('heading')).toHaveText('Tasks (stale)');
  await page.getByRole('checkbox').first().click();
  for (const title of ['Added offline', 'x'.repeat(41)]) {
    await page.getByRole('textbox').fill(title);
    await page.getByRole('button', { name: 'Add', exact: true }).click();
    await expect(page.getByText(title)).toBeVisible();
    await expect(page.getByRole('textbox')).toBeEmpty();
  }

  // From here on the page is the production build, on the same origin and so the same store.
  await page.goto('about:blank');
  await terminal.stopServer(pageScript);
  await terminal.runScript('npm run build');
  await terminal.startServer(pageScript.replace('npm run dev', 'npm run preview'));
  await page.goto(`http://127.0.0.1:${terminal.env.PAGE_PORT}`);
  await expect(tasks).toHaveText(['Added offline (pending)', 'Order filters', /x \(pending\)/]);

  await terminal.startServer(nodeScript);
  await expect(tasks).toHaveText(['Added offline', 'Order filters']);
  await expect(page.getByText('Not saved:')).toContainText('A title can have at most 40');
  await page.getByRole('button', { name: 'Dismiss' }).click();

  await terminal.stopServer(nodeScript);
  await page.getByRole('button', { name: 'Order filters' }).click();
  await page.locator('textarea').fill('Two boxes');
  await page.getByRole('button', { name: 'Save' }).click();
  await expect(tasks.last()).toHaveText('Order filters (pending)');
  await terminal.runScript(conflictScript);
  await terminal.startServer(nodeScript);
  await expect(page.getByText('Not saved:')).toContainText(
    'Someone else has changed this task. You wrote: Two boxes',
  );
  await expect(page.locator('textarea')).toHaveValue('Ordered');

  await page.getByRole('button', { name: 'Sign out' }).click();
  await expect(page.getByRole('heading', { level: 1 })).toHaveText('Signed out');
  await terminal.stopServer(nodeScript);
  await page.reload();
  await expect(page.getByRole('heading')).toHaveText('Tasks (loading)');
  await expect(tasks).toHaveCount(0);
});
