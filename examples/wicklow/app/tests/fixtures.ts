import { join } from 'node:path';

import { expect, type Page } from '@playwright/test';
import { preview } from 'vite';

import { Cluster, MUSTER_PROGRAM } from '../../../../sdks/web/tests/support/cluster.ts';
import { type Tablet, test as base } from '../../../../sdks/web/tests/support/tablet.ts';
import { Recorder } from './recorder.ts';

export const APP_DIRECTORY = join(import.meta.dirname, '..');

/** Each test signs in as another technician, and reassigns jobs to or from this one. */
export const COLLEAGUE_ID = 9;

/** The built application, served as `cargo xtask app` serves it. */
export interface Office {
  readonly cluster: Cluster;
  readonly url: string;
}

export const test = base.extend<{ recorder: Recorder }, { office: Office; officeName: string }>({
  // A file that sets another name gets a worker, and so a database, of its own.
  officeName: ['shared', { scope: 'worker', option: true }],
  office: [
    async ({}, provide) => {
      const cluster = await Cluster.start(join(APP_DIRECTORY, 'sync'), {
        rows: 200_000,
        devices: 60,
      });
      Object.assign(process.env, { MUSTER_DATA_DIRECTORY: cluster.dataDirectory, MUSTER_PROGRAM });
      const server = await preview({ root: APP_DIRECTORY, preview: { port: 0 } });
      await provide({ cluster, url: server.resolvedUrls!.local[0]! });
      await server.close();
      await cluster.stop();
    },
    { scope: 'worker', timeout: 300_000 },
  ],
  recorder: async ({ tablet }, provide) => {
    const recorder = new Recorder();
    tablet.prepareContext = recorder.attach;
    await provide(recorder);
  },
});

/** Returns when the application is installed, and has the details of every job. */
export async function signIn(tablet: Tablet, office: Office, technicianId: number): Promise<Page> {
  const page = await tablet.openTab(office.url);
  // Signing in reloads the page, and a service worker does not claim a page that is still loading.
  await page.waitForFunction(() => navigator.serviceWorker.controller);
  await page.getByLabel('Technician').selectOption(String(technicianId));
  await page.getByRole('button', { name: 'Sign in' }).click();
  await waitUntilSynced(page, office, technicianId);
  await page.locator('[data-job]').first().click();
  const panels = page.getByRole('tabpanel', { includeHidden: true });
  await expect(panels.filter({ hasNotText: 'Waiting for data' })).toHaveCount(4);
  return page;
}

/** Waits until nothing is pending and the job list equals a fresh run of its query. */
export async function waitUntilSynced(page: Page, office: Office, technicianId: number) {
  await expect(page.getByLabel('Sync')).toContainText('OnlineAll work sent');
  await expect(page.locator('.freshness')).toHaveText('Up to date');
  const expected = await office.cluster.runSql(
    `SELECT id AS job, status FROM jobs
     WHERE technician_id = $1 AND status IN ('assigned', 'in_progress', 'on_hold')
     ORDER BY scheduled_start NULLS LAST, id`,
    technicianId,
  );
  const readJobs = () =>
    page.locator('[data-job]').evaluateAll((items) => items.map((item) => ({ ...item.dataset })));
  await expect.poll(readJobs).toEqual(expected);
  await expect(page.locator('.pending')).toHaveCount(0);
}

/** Jobs that have not been started. */
export async function listAssignedJobs(office: Office, technicianId: number) {
  const sql = `SELECT id FROM jobs WHERE technician_id = $1 AND status = 'assigned' ORDER BY id`;
  const rows = await office.cluster.runSql<{ id: string }>(sql, technicianId);
  return rows.map(({ id }) => id) as [string, string, string, ...string[]];
}

export async function reassignToColleague(office: Office, jobId: string): Promise<void> {
  await office.cluster.runSql(
    'UPDATE jobs SET technician_id = $1 WHERE id = $2',
    COLLEAGUE_ID,
    jobId,
  );
}

export function findButton(page: Page, name: string) {
  return page.getByRole('button', { name, exact: true }).first();
}

/** Fails unless the button asks for a confirmation. */
export async function clickAndAnswer(page: Page, name: string, answer: 'accept' | 'dismiss') {
  const answered = page
    .waitForEvent('dialog', { timeout: 60_000 })
    .then((dialog) => dialog[answer]());
  await findButton(page, name).click();
  await answered;
}

export async function drawSignature(page: Page): Promise<void> {
  const pad = page.getByLabel('Signature pad');
  await pad.hover({ position: { x: 20, y: 20 } });
  await page.mouse.down();
  await pad.hover({ position: { x: 120, y: 60 } });
  await page.mouse.up();
}

export async function openJob(page: Page, jobId: string, tab = 'Checklist'): Promise<void> {
  await page.locator(`[data-job="${jobId}"]`).click();
  await expect(page.locator(`[data-job="${jobId}"]`)).toHaveAttribute('aria-current', 'true');
  await page.getByRole('tab', { name: tab }).click();
}

export async function startJob(page: Page, jobId: string): Promise<void> {
  await openJob(page, jobId);
  await page.getByRole('button', { name: 'Start job' }).click();
  await expect(page.locator(`[data-job="${jobId}"]`)).toContainText('In progress');
}

export async function addNote(page: Page, jobId: string, body: string): Promise<void> {
  await openJob(page, jobId, 'Notes');
  await page.getByLabel('Note', { exact: true }).fill(body);
  await page.getByRole('button', { name: 'Add note' }).click();
  await expect(page.locator('[data-note]').filter({ hasText: body })).toBeVisible();
}

export async function completeChecklist(page: Page): Promise<void> {
  for (const task of await page.locator('[data-task]').all()) {
    await task.click();
    await expect(task).toBeChecked();
  }
}

export async function finishJob(page: Page, jobId: string, resolution: string): Promise<void> {
  await startJob(page, jobId);
  await completeChecklist(page);
  await page.getByRole('button', { name: 'Close job' }).click();
  await page.getByLabel('Resolution').fill(resolution);
  await page.getByRole('button', { name: 'Confirm close' }).click();
  await expect(page.locator(`[data-job="${jobId}"]`)).toHaveCount(0);
}

export async function openWorkload(desktop: Tablet, office: Office, technicianId: number) {
  const page = await desktop.openTab(`${office.url}dispatcher.html`);
  await page
    .locator('nav button')
    .nth(technicianId - 1)
    .click();
  return page;
}

/** Uses the dispatcher's page, in a browser whose network is up. */
export async function reassignJobs(
  desktop: Tablet,
  office: Office,
  fromId: number,
  toId: number,
  jobIds: string[],
) {
  const page = await openWorkload(desktop, office, fromId);
  for (const id of jobIds) await page.locator(`input[value="${id}"]`).check();
  await page.getByLabel('New technician').selectOption(String(toId));
  await page.getByRole('button', { name: 'Reassign selected' }).click();
  await expect(page.getByRole('status')).toContainText(`-- ${jobIds.length} job`);
  await page.close();
}
