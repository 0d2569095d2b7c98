import { execFileSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';

import { expect } from '@playwright/test';

import { MUSTER_PROGRAM } from '../../../../sdks/web/tests/support/cluster.ts';
import { crashTab } from '../../../../sdks/web/tests/support/tablet.ts';
import {
  addNote,
  APP_DIRECTORY,
  COLLEAGUE_ID,
  finishJob,
  listAssignedJobs,
  openJob,
  reassignJobs,
  signIn,
  startJob,
  test,
  waitUntilSynced,
} from './fixtures.ts';
import { findViolations, type ScreenState } from './recorder.ts';

test('offline work survives a reload, SIGKILL and a reassignment', async ({
  tablet,
  desktop,
  office,
  recorder,
}) => {
  const first = await signIn(tablet, office, 1);
  const [closedId, notedId, revokedId] = await listAssignedJobs(office, 1);
  const [receivedId] = await listAssignedJobs(office, COLLEAGUE_ID);

  tablet.network.setConnected(false);
  await expect(first.locator('.freshness')).toContainText('Synced just now');
  await finishJob(first, closedId, 'Replaced the bearing');
  await first.reload();
  await startJob(first, notedId);
  await first.locator('[data-task]').first().click();
  await addNote(first, notedId, 'Written in the basement');
  await addNote(first, revokedId, 'Written on a job that moves');
  await tablet.killBrowser();

  const revokedIndex = recorder.getStates(first).length;
  await reassignJobs(desktop, office, 1, COLLEAGUE_ID, [revokedId]);
  await reassignJobs(desktop, office, COLLEAGUE_ID, 1, [receivedId]);
  const second = await tablet.openTab(office.url);
  await expect(second.getByLabel('Sync')).toContainText(/No connection\d+ changes to send/);
  await expect(second.locator(`[data-job="${revokedId}"]`)).toBeVisible();
  await expect(second.locator(`[data-job="${notedId}"]`)).toContainText('Pending');
  await openJob(second, notedId, 'Notes');
  await expect(second.getByText('Written in the basement')).toBeVisible();

  tablet.network.setConnected(true);
  await waitUntilSynced(second, office, 1);
  await expect(second.locator(`[data-job="${receivedId}"]`)).toBeVisible();
  const states = recorder.getStates(first, second);
  expect(findViolations(states, { revokedIds: [revokedId, closedId], revokedIndex })).toEqual([]);
  const { cluster } = office;
  expect(
    await cluster.runSql('SELECT status, resolution FROM jobs WHERE id = $1', closedId),
  ).toEqual([{ status: 'closed', resolution: 'Replaced the bearing' }]);
  expect(
    await cluster.runSql(`SELECT job_id FROM notes WHERE body LIKE 'Written %' ORDER BY body`),
  ).toEqual([{ job_id: notedId }, { job_id: revokedId }]);
});

test('signing out warns of unsent work and reaches every tab', async ({ tablet, office }) => {
  const first = await signIn(tablet, office, 8);
  const second = await tablet.openTab(office.url);
  const [jobId] = await listAssignedJobs(office, 8);
  await expect(first.getByLabel('Sync')).toContainText('The browser may delete unsent work');
  await first.getByRole('switch', { name: 'Work offline' }).click();
  await expect(first.getByLabel('Sync')).toContainText('Working offline');
  await finishJob(first, jobId, 'Closed before signing out');

  const warnings: string[] = [];
  first.on('dialog', (dialog) => (warnings.push(dialog.message()), void dialog.accept()));
  await first.getByRole('button', { name: 'Sign out' }).click();
  for (const page of [first, second]) {
    await expect(page.getByRole('button', { name: 'Sign in' })).toBeVisible();
  }
  expect(warnings).toEqual([expect.stringContaining('will not be sent')]);

  await waitUntilSynced(await signIn(tablet, office, 8), office, 8);
  const rows = await office.cluster.runSql('SELECT resolution FROM jobs WHERE id = $1', jobId);
  expect(rows).toEqual([{ resolution: 'Closed before signing out' }]);
});

test('the offline switch and a sign-out survive SIGKILL', async ({ tablet, office }) => {
  const first = await signIn(tablet, office, 7);
  await first.getByRole('switch', { name: 'Work offline' }).click();
  await expect(first.getByLabel('Sync')).toContainText('Working offline');
  await tablet.killBrowser();

  const second = await tablet.openTab(office.url);
  await expect(second.getByLabel('Sync')).toContainText('Working offline');
  await second.getByRole('button', { name: 'Sign out' }).click();
  await expect(second.getByRole('button', { name: 'Sign in' })).toBeVisible();
  await tablet.killBrowser();

  const third = await tablet.openTab(office.url);
  await expect(third.getByRole('button', { name: 'Sign in' })).toBeVisible();
});

test('a rejected close does not return the job', async ({ tablet, desktop, office, recorder }) => {
  const RESOLUTION = 'Cleared the blockage and tested for an hour';
  const page = await signIn(tablet, office, 2);
  const [jobId] = await listAssignedJobs(office, 2);
  await page.getByRole('switch', { name: 'Work offline' }).click();
  await expect(page.getByLabel('Sync')).toContainText('Working offline');
  await finishJob(page, jobId, RESOLUTION);
  await reassignJobs(desktop, office, 2, COLLEAGUE_ID, [jobId]);
  await page.getByRole('switch', { name: 'Work offline' }).click();
  await waitUntilSynced(page, office, 2);

  await page.reload();
  await page.getByRole('link', { name: 'Rejected' }).click();
  const rejection = page.locator('.rejection').filter({ hasText: 'Close job' });
  await expect(rejection.locator('blockquote')).toHaveText(`${RESOLUTION} Outcome: Completed`);
  await rejection.getByRole('button', { name: 'Save as a note' }).click();
  await expect(rejection).toHaveCount(0);
  await page.getByRole('link', { name: 'Closed' }).click();
  await expect(page.locator('.freshness')).toHaveText('Up to date');
  await expect(page.getByText(RESOLUTION)).toHaveCount(0);
  await page.getByRole('link', { name: 'My jobs' }).click();
  await waitUntilSynced(page, office, 2);

  expect(findViolations(recorder.getStates(page))).toEqual([]);
  const notes = await office.cluster.runSql(
    'SELECT job_id FROM notes WHERE body LIKE $1',
    `%Close job: ${RESOLUTION}\nOutcome: Completed`,
  );
  expect(notes).toEqual([{ job_id: jobId }]);
});

test('two tabs agree, and the second outlives the first', async ({
  tablet,
  desktop,
  office,
  recorder,
}) => {
  const first = await signIn(tablet, office, 3);
  const second = await tablet.openTab(office.url);
  const [startedId, revokedId] = await listAssignedJobs(office, 3);
  await waitUntilSynced(second, office, 3);
  expect(tablet.network.tunnelCount).toBe(1);

  tablet.network.setConnected(false);
  await openJob(second, startedId, 'Notes');
  await startJob(first, startedId);
  await addNote(first, startedId, 'From the first tab');
  await expect(second.locator('[data-note]', { hasText: 'From the first tab' })).toBeVisible();
  await expect(second.locator('.freshness')).toContainText('Synced');
  await crashTab(first);
  await addNote(second, startedId, 'From the second tab');

  const revokedIndex = recorder.getStates(second).length;
  await reassignJobs(desktop, office, 3, COLLEAGUE_ID, [revokedId]);
  tablet.network.setConnected(true);
  await waitUntilSynced(second, office, 3);
  expect(findViolations(recorder.getStates(first))).toEqual([]);
  expect(
    findViolations(recorder.getStates(second), { revokedIds: [revokedId], revokedIndex }),
  ).toEqual([]);
  const notes = await office.cluster.runSql(
    `SELECT id FROM notes WHERE body LIKE 'From the % tab'`,
  );
  expect(notes).toHaveLength(2);
});

test('an expired token is renewed, and the new one is kept', async ({ tablet, office }) => {
  process.env.WICKLOW_TOKEN_LIFETIME_S = '1';
  const page = await tablet.openTab(office.url);
  await page.getByLabel('Technician').selectOption('23');
  await page.getByRole('button', { name: 'Sign in' }).click();
  await expect(page.getByLabel('Sync')).toBeVisible();
  delete process.env.WICKLOW_TOKEN_LIFETIME_S;

  await page.waitForResponse('**/api/signIn', { timeout: 0 });
  const [jobId] = await listAssignedJobs(office, 23);
  await startJob(page, jobId);
  await waitUntilSynced(page, office, 23);
  await page.context().route('**/api/signIn', (route) => route.abort());
  await page.reload();
  await waitUntilSynced(page, office, 23);
});

test('HTML in a note stays text', async ({ tablet, office }) => {
  const HTML = `<img src="x" onerror="document.title='changed'"><b>bold</b> &amp; '); --`;
  const page = await signIn(tablet, office, 4);
  const [jobId] = await listAssignedJobs(office, 4);
  await addNote(page, jobId, HTML);
  await office.cluster.runSql(
    'INSERT INTO notes (job_id, body, created_at) VALUES ($1, $2, now())',
    jobId,
    HTML,
  );
  await waitUntilSynced(page, office, 4);
  await expect(page.locator('[data-note]').filter({ hasText: 'bold' })).toHaveText([HTML, HTML]);
  await expect(page.locator('[data-note] *')).toHaveCount(0);
  await expect(page).toHaveTitle('Wicklow Field Services');
});

test('parts and assets download, and are then searched offline', async ({
  tablet,
  office,
  recorder,
}) => {
  const page = await signIn(tablet, office, 5);
  const [jobId] = await listAssignedJobs(office, 5);
  const [part] = await office.cluster.runSql(
    `SELECT sku, quantity_on_hand + 500 AS quantity FROM depot_stock JOIN parts ON id = part_id
     WHERE depot_id = 1 AND quantity_on_hand > reorder_level AND NOT is_discontinued LIMIT 1`,
  );
  const [asset] = await office.cluster.runSql(
    `SELECT serial_number, summary FROM assets JOIN service_history ON asset_id = assets.id
     WHERE assets.region_id = 1 AND NOT is_retired AND serial_number IS NOT NULL
       AND summary IS NOT NULL ORDER BY serviced_on DESC LIMIT 1`,
  );
  await page.getByRole('link', { name: 'Assets' }).click();
  await expect(page.getByLabel('Asset', { exact: true })).toBeVisible();
  await expect(page.getByText('Waiting for data')).toHaveCount(0);
  await expect(page.locator('progress')).toHaveCount(0);
  expect(recorder.getStates(page).some((state) => state.hasProgressBar)).toBe(true);
  await page.getByRole('link', { name: 'Low stock' }).click();
  await expect(page.locator('tbody tr').first()).not.toContainText(/Part \d/);
  await page.getByRole('link', { name: 'My jobs' }).click();
  tablet.network.setConnected(false);
  await page.reload();

  await openJob(page, jobId, 'Parts');
  await page.getByLabel('Find a part').fill(part!.sku!);
  await page.getByLabel('Quantity').fill(part!.quantity!);
  await page.getByRole('button', { name: 'Log part' }).click();
  await expect(page.getByText('Priced when sent')).toBeVisible();
  await page.getByRole('link', { name: 'Low stock' }).click();
  await expect(page.locator('tbody tr').first()).toContainText(`Pending${part!.sku}`);
  await expect(page.locator('tbody tr').first()).toContainText('-500');

  await page.getByRole('link', { name: 'Assets' }).click();
  await page
    .getByLabel('Serial number or model')
    .fill(asset!.serial_number!.slice(3).toLowerCase());
  await expect(page.locator('.item')).toHaveText([new RegExp(asset!.serial_number!)]);
  await expect(page.getByLabel('Asset', { exact: true })).toContainText(asset!.summary!);
});

test('the application is installable', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 6);
  const session = await page.context().newCDPSession(page);
  expect((await session.send('Page.getAppManifest')).data).toContain('"display":"standalone"');
  expect(await session.send('Page.getInstallabilityErrors')).toEqual({ installabilityErrors: [] });
});

test('generated.ts is the output of muster generate', ({ office }) => {
  const { databaseUrl, dataDirectory } = office.cluster;
  const path = join(dataDirectory, 'generated.ts');
  const options = [`--database-url=${databaseUrl}`, `--output=${path}`];
  execFileSync(MUSTER_PROGRAM, ['generate', join(APP_DIRECTORY, 'sync'), ...options]);
  const isCurrent = readFileSync(path).equals(
    readFileSync(join(APP_DIRECTORY, 'src/generated.ts')),
  );
  expect(isCurrent, 'run muster generate, as examples/wicklow/README.md shows').toBe(true);
});

test('findViolations reports each kind of violation', () => {
  const createState = (jobs: ScreenState['jobs'], task = 'false'): ScreenState => ({
    listStatus: 'current',
    jobs,
    details: { jobId: 'a', entries: { task } },
  });
  const [one, two] = [{ a: 'assigned' }, { a: 'assigned', b: 'assigned' }];
  const createStates = (...lists: ScreenState['jobs'][]) => lists.map((jobs) => createState(jobs));
  expect(findViolations(createStates(one, two, one))).toEqual([]);
  expect(findViolations(createStates(two, one, two))).toEqual(['flicker b']);
  expect(findViolations(createStates(one, {}))).toEqual(['emptied list']);
  expect(findViolations(createStates(two, one), { revokedIds: ['b'] })).toEqual(['ghost b']);
  const marks = ['true', 'false', 'true'].map((mark) => createState(one, mark));
  expect(findViolations(marks)).toEqual(['flicker task']);
});
