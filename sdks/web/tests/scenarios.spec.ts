/** The scenarios that every SDK must pass, in Chromium, in Node.js and in React Native's package. */

import { readFileSync } from 'node:fs';
import { join } from 'node:path';

import { expect } from '@playwright/test';

import type { Client, MusterError } from '@muster/web';
import * as node from '@muster/web/node';
import { type Cluster, REPOSITORY_ROOT } from './support/cluster.ts';
import { openClient, reopenClient, test } from './support/page.ts';

type Step = { error?: string } & (
  | { op: 'run_sql'; sql: string }
  | { op: 'subscribe' | 'preload'; query: string }
  | { op: 'set_online'; online: boolean }
  | { op: 'mutate'; mutation: string; args: Record<string, unknown> }
  | { op: 'run_transaction'; calls: { mutation: string; args: Record<string, unknown> }[] }
  | { op: 'undo_write' | 'expect_verdict'; mutation_id: number }
  | { op: 'restart_offline' | 'acknowledge_rejections' | 'wait_for_sync' }
  | { op: 'add_attachment' | 'get_attachment'; hash: string; size: number }
  | { op: 'prefetch_attachment' | 'remove_attachment'; hash: string }
  | { op: 'expect_attachment'; hash: string; state: string }
  | { op: 'expect_rows'; query: string; status: string; rows: string[]; flags?: string[] }
  | { op: 'expect_pending'; count: number }
  | { op: 'expect_rejections'; rejections: string[] }
  | { op: 'expect_sql'; sql: string; value: string }
);

const scenarios = JSON.parse(
  readFileSync(join(REPOSITORY_ROOT, 'sdks/scenarios/scenarios.json'), 'utf8'),
) as { name: string; owner_id: number; steps: Step[] }[];

interface Runtime {
  /** Runs `runStep` where the client is. */
  runStep(step: Step): Promise<unknown>;
  restartOffline(): Promise<void>;
}

/**
 * Returns what an `expect_` step observes, and otherwise the code of the error. It is also sent to
 * a page, so it uses nothing outside its parameters.
 */
async function runStep({ client }: { client: Client }, step: Step): Promise<unknown> {
  const createContent = (size: number) =>
    Uint8Array.from({ length: size }, (_, index) => index % 251);
  try {
    switch (step.op) {
      case 'subscribe':
        return void client.subscribe({ kind: 'query', name: step.query }, {}, () => {});
      case 'preload':
        return void client.preloadQuery({ kind: 'query', name: step.query }, {});
      case 'set_online':
        return await client.setOnline(step.online);
      case 'mutate':
        return void (await client.mutate({ kind: 'mutation', name: step.mutation }, step.args));
      case 'run_transaction':
        return void (await client.runTransaction((transaction) => {
          for (const { mutation: name, args } of step.calls)
            transaction.mutate({ kind: 'mutation', name }, args);
        }));
      case 'undo_write':
        return await client.undoWrite(step.mutation_id);
      case 'expect_verdict': {
        const verdict = await client.waitForVerdict(step.mutation_id);
        const suffix = verdict.status === 'rejected' ? `:${verdict.code}` : '';
        return { mutation_id: step.mutation_id, verdict: verdict.status + suffix };
      }
      case 'wait_for_sync':
        return await client.waitForSync();
      case 'acknowledge_rejections':
        for (const { mutationId } of client.getRejections())
          await client.acknowledgeRejection(mutationId);
        return;
      case 'add_attachment': {
        const hash = await client.addAttachment(createContent(step.size));
        return hash === step.hash ? undefined : hash;
      }
      case 'get_attachment': {
        const bytes = await client.getAttachmentBytes(step.hash);
        return bytes.join() === createContent(step.size).join() ? undefined : 'the content differs';
      }
      case 'prefetch_attachment':
        return await client.prefetchAttachments([step.hash]);
      case 'remove_attachment':
        return await client.removeAttachment(step.hash);
      case 'expect_attachment':
        return { state: (await client.getAttachmentStatus(step.hash)).state };
      case 'expect_pending':
        return { count: client.getStatus().pendingWriteCount };
      case 'expect_rejections':
        return {
          rejections: client.getRejections().map(({ mutation, code }) => `${mutation}:${code}`),
        };
      case 'expect_rows': {
        const result = client.getResult({ kind: 'query', name: step.query }, {});
        const formatRow = (row: (typeof result.rows)[number]) => {
          const columns = Object.entries(row).filter(([name]) => !name.startsWith('$'));
          const values = columns.map(([name, value]) =>
            row.$predictedColumns?.includes(name) ? '~' : String(value),
          );
          return values.join('|') + (row.$isPending ? '*' : '') + (row.$hasUnknownRank ? '?' : '');
        };
        const flags = Object.entries({
          incomplete: !result.isComplete,
          more_rows: result.hasMoreRows,
          awaiting_confirmation: result.isAwaitingConfirmation,
        }).flatMap(([name, isSet]) => (isSet ? [name] : []));
        return { status: result.status, rows: result.rows.map(formatRow), flags };
      }
      default:
        throw new Error(`unknown step ${JSON.stringify(step)}`);
    }
  } catch (error) {
    return (error as MusterError).code ?? String(error);
  }
}

async function runScenario(cluster: Cluster, steps: Step[], runtime: Runtime): Promise<void> {
  for (const step of steps) {
    if (step.op === 'run_sql') {
      await cluster.runSql(step.sql);
    } else if (step.op === 'expect_sql') {
      expect((await cluster.runSql(step.sql)).flatMap(Object.values).join()).toBe(step.value);
    } else if (step.op === 'restart_offline') {
      await runtime.restartOffline();
    } else if (step.op.startsWith('expect_')) {
      const members = Object.entries({ ...(step.op === 'expect_rows' && { flags: [] }), ...step });
      const expected = members.filter(([name]) => !['op', 'query', 'hash'].includes(name));
      await expect.poll(() => runtime.runStep(step)).toEqual(Object.fromEntries(expected));
    } else {
      expect(await runtime.runStep(step), JSON.stringify(step)).toBe(step.error);
    }
  }
}

/** The same scenario may have run in another SDK. */
async function deleteRows(cluster: Cluster, ownerId: number): Promise<void> {
  const keys = `${ownerId}00 AND ${ownerId}99`;
  for (const table of ['items', 'readings', 'photos']) {
    await cluster.runSql(`DELETE FROM ${table} WHERE owner_id = ${ownerId} OR id BETWEEN ${keys}`);
  }
}

for (const { name, owner_id, steps } of scenarios) {
  test(name, async ({ cluster, tablet, pageUrl }) => {
    const token = cluster.createToken(String(owner_id), { owner_id });
    const options = { name: 'test', urls: cluster.urls, token };
    const page = await openClient(tablet, pageUrl, options);
    await runScenario(cluster, steps, {
      runStep: async (step) => (await page.evaluateHandle(() => window)).evaluate(runStep, step),
      restartOffline: async () => {
        await page.reload();
        await reopenClient(page, { ...options, isOnline: false });
      },
    });
  });

  test(`in Node.js, ${name}`, async ({ cluster }) => {
    await deleteRows(cluster, owner_id);
    const token = cluster.createToken(String(owner_id), { owner_id });
    const options = {
      directory: join(cluster.dataDirectory, `node-${owner_id}`),
      urls: cluster.urls,
      token,
    };
    let client = await node.Client.open(options);
    await runScenario(cluster, steps, {
      runStep: (step) => runStep({ client }, step),
      restartOffline: async () => {
        await client.close();
        client = await node.Client.open({ ...options, isOnline: false });
      },
    }).finally(() => client.close());
  });

  test(`in React Native, ${name}`, async ({ cluster, nativeRuntime }) => {
    await deleteRows(cluster, owner_id);
    const [{ Client }, runNativeStep] = [
      nativeRuntime.getSdk(),
      nativeRuntime.importFunction(runStep),
    ];
    const token = cluster.createToken(String(owner_id), { owner_id });
    const options = { name: 'test', urls: cluster.urls, token };
    let client = await Client.open(options);
    await runScenario(cluster, steps, {
      runStep: (step) => runNativeStep({ client }, step),
      restartOffline: async () => {
        await client.close();
        client = await Client.open({ ...options, isOnline: false });
      },
    }).finally(() => client.close());
  });
}
