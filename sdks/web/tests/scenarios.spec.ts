/** The scenarios that every SDK must pass, through the web SDK. */

import { readFileSync } from 'node:fs';
import { join } from 'node:path';

import { expect, type Page } from '@playwright/test';

import type { MusterError } from '@muster/web';
import { REPOSITORY_ROOT } from './support/cluster.ts';
import { setOnline } from './support/owner.ts';
import { openClient, reopenClient, test } from './support/page.ts';

type Step =
  | { op: 'run_sql'; sql: string }
  | { op: 'subscribe'; query: string }
  | { op: 'set_online'; online: boolean }
  | { op: 'mutate'; mutation: string; args: Record<string, unknown>; error?: string }
  | { op: 'restart_offline' | 'acknowledge_rejections' }
  | { op: 'expect_rows'; query: string; status: string; rows: string[]; flags?: string[] }
  | { op: 'expect_pending'; count: number }
  | { op: 'expect_rejections'; rejections: string[] }
  | { op: 'expect_sql'; sql: string; value: string };

const scenarios = JSON.parse(
  readFileSync(join(REPOSITORY_ROOT, 'sdks/scenarios/scenarios.json'), 'utf8'),
) as { name: string; owner_id: number; steps: Step[] }[];

function readResult(page: Page, query: string) {
  return page.evaluate((query) => {
    const result = window.client.getResult(window.muster.defineQuery(query), {});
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
  }, query);
}

for (const { name, owner_id, steps } of scenarios) {
  test(name, async ({ cluster, tablet, pageUrl }) => {
    const token = cluster.createToken(String(owner_id), { owner_id });
    const options = { name: 'test', urls: cluster.urls, token };
    const page = await openClient(tablet, pageUrl, options);
    for (const step of steps) {
      switch (step.op) {
        case 'run_sql':
          await cluster.runSql(step.sql);
          break;
        case 'subscribe':
          await page.evaluate((query) => {
            window.client.subscribe(window.muster.defineQuery(query), {}, () => {});
          }, step.query);
          break;
        case 'set_online':
          await setOnline(page, step.online);
          break;
        case 'mutate': {
          const code = await page.evaluate(
            ({ mutation, args }) =>
              window.mutate(mutation, args).then(
                () => undefined,
                (error: MusterError) => error.code,
              ),
            step,
          );
          expect(code).toBe(step.error);
          break;
        }
        case 'restart_offline':
          await page.reload();
          await reopenClient(page, { ...options, isOnline: false });
          break;
        case 'expect_rows':
          await expect
            .poll(() => readResult(page, step.query))
            .toEqual({ status: step.status, rows: step.rows, flags: step.flags ?? [] });
          break;
        case 'expect_pending':
          await expect
            .poll(() => page.evaluate(() => window.client.getStatus().pendingWriteCount))
            .toBe(step.count);
          break;
        case 'expect_rejections': {
          const listRejections = () =>
            window.client.getRejections().map(({ mutation, code }) => `${mutation}:${code}`);
          await expect.poll(() => page.evaluate(listRejections)).toEqual(step.rejections);
          break;
        }
        case 'acknowledge_rejections':
          await page.evaluate(async () => {
            for (const { mutationId } of window.client.getRejections()) {
              await window.client.acknowledgeRejection(mutationId);
            }
          });
          break;
        case 'expect_sql':
          expect((await cluster.runSql(step.sql)).flatMap(Object.values).join()).toBe(step.value);
          break;
        default:
          throw new Error(`unknown step ${JSON.stringify(step)}`);
      }
    }
  });
}
