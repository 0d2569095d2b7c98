import { type ChildProcess, execFileSync, spawn } from 'node:child_process';
import { randomInt } from 'node:crypto';
import { once } from 'node:events';
import { chmodSync, mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { createServer } from 'node:net';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { createInterface } from 'node:readline';

import pg from 'pg';

export const REPOSITORY_ROOT = resolve(import.meta.dirname, '../../../..');
export const MUSTER_PROGRAM =
  process.env.MUSTER_PROGRAM ?? join(REPOSITORY_ROOT, 'target/debug/muster');

/** PostgreSQL runs as another user under root, so that user must be able to enter it. */
export function createTemporaryDirectory(): string {
  const directory = mkdtempSync(join(tmpdir(), 'muster-web-'));
  chmodSync(directory, 0o755);
  return directory;
}

export function removeDirectory(directory: string): void {
  rmSync(directory, { recursive: true, force: true, maxRetries: 10 });
}

/**
 * The tutorial's servers are down at times. Meanwhile, Linux can give another socket a port from
 * 32768 up, and a concurrent test's `PortReservation` can take one below 16384.
 */
export async function findFreePort(firstPort = randomInt(20_000, 30_000)): Promise<number> {
  for (let port = firstPort; ; port++) {
    const server = createServer().listen(port, '127.0.0.1');
    try {
      await once(server, 'listening');
      await once(server.close(), 'close');
      return port;
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== 'EADDRINUSE') throw error;
    }
  }
}

/** Returns the first line of standard output that matches `pattern`. */
export async function waitForLine(child: ChildProcess, pattern: RegExp): Promise<string> {
  let errors = '';
  child.stderr?.on('data', (data) => (errors += String(data)));
  for await (const line of createInterface(child.stdout!)) {
    if (pattern.test(line)) return line;
  }
  throw new Error(`${child.spawnargs.join(' ')} ended before it printed ${pattern}: ${errors}`);
}

export async function stopProcess(child: ChildProcess): Promise<void> {
  if (child.kill('SIGTERM')) await once(child, 'exit');
}

/** Signals the process group that `child` leads, as Ctrl-C does. */
export async function stopProcessGroup(child: ChildProcess): Promise<void> {
  if (child.exitCode !== null || child.signalCode !== null) return;
  process.kill(-child.pid!, 'SIGINT');
  await once(child, 'exit');
}

/** A `muster dev` process with its own PostgreSQL. */
export class Cluster {
  private constructor(
    private readonly process: ChildProcess,
    private readonly database: pg.Client,
    readonly dataDirectory: string,
    readonly databaseUrl: string,
    readonly urls: string[],
  ) {}

  static async start(application: string, variables: Record<string, number> = {}) {
    const directory = createTemporaryDirectory();
    const settings = Object.entries(variables).map(([name, value]) => `--set=${name}=${value}`);
    const options = ['--port=0', `--data-directory=${directory}`, ...settings];
    const child = spawn(MUSTER_PROGRAM, ['dev', application, ...options]);
    process.once('exit', () => child.kill());
    await waitForLine(child, /^ready$/);
    const description = JSON.parse(readFileSync(join(directory, 'cluster.json'), 'utf8')) as {
      database_urls: [string];
      nodes: { url: string }[];
    };
    const [databaseUrl] = description.database_urls;
    const database = new pg.Client(databaseUrl);
    await database.connect();
    const urls = description.nodes.map((node) => node.url);
    return new Cluster(child, database, directory, databaseUrl, urls);
  }

  async runSql<Row extends object = Record<string, string>>(sql: string, ...values: unknown[]) {
    return (await this.database.query(sql, values)).rows as Row[];
  }

  createToken(subject: string, claims: Record<string, unknown>): string {
    const options = Object.entries(claims).map(
      ([name, value]) => `--claim=${name}=${JSON.stringify(value)}`,
    );
    options.push(`--data-directory=${this.dataDirectory}`, `--subject=${subject}`);
    return execFileSync(MUSTER_PROGRAM, ['token', ...options], { encoding: 'utf8' }).trim();
  }

  async stop(): Promise<void> {
    await this.database.end();
    await stopProcess(this.process);
    removeDirectory(this.dataDirectory);
  }
}
