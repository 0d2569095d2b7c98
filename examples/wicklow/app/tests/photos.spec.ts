import { expect, type Page } from '@playwright/test';

import {
  clickAndAnswer,
  COLLEAGUE_ID,
  drawSignature,
  findButton,
  listAssignedJobs,
  openJob,
  reassignToColleague,
  signIn,
  startJob,
  test,
  waitUntilSynced,
} from './fixtures.ts';

test.use({ officeName: 'photos' });

/** Adds a screenshot as the photo, and returns its bytes. */
async function addPhoto(page: Page): Promise<Buffer> {
  const buffer = await page.screenshot();
  const chooser = page.waitForEvent('filechooser');
  await findButton(page, 'Add photos').click();
  await (await chooser).setFiles({ name: 'pump.png', mimeType: 'image/png', buffer });
  await expectDecodedImage(page, 'Photo');
  return buffer;
}

async function expectDecodedImage(page: Page, name: string): Promise<void> {
  const image = page.getByRole('img', { name, exact: true });
  await expect(image).toBeVisible();
  await expect(image).not.toHaveJSProperty('naturalWidth', 0);
}

test('a photo and a signature survive SIGKILL and reach the next technician', async ({
  tablet,
  desktop,
  office,
}) => {
  const first = await signIn(tablet, office, 1);
  const [jobId] = await listAssignedJobs(office, 1);
  tablet.network.setConnected(false);
  await openJob(first, jobId, 'Photos');
  const photo = await addPhoto(first);
  await findButton(first, 'Take a signature').click();
  await first.getByLabel('Signed by').fill('Site manager');
  await expect(findButton(first, 'Save signature')).toBeDisabled();
  await drawSignature(first);
  await findButton(first, 'Save signature').click();
  await expectDecodedImage(first, 'Signature of Site manager');
  await tablet.killBrowser();

  const second = await tablet.openTab(office.url);
  await expect(second.getByLabel('Sync')).toContainText('2 changes and 2 pictures to send');
  tablet.network.setConnected(true);
  await waitUntilSynced(second, office, 1);
  const sql = 'SELECT muster.read_attachment(hash) AS bytes FROM job_images WHERE job_id = $1';
  const [row] = await office.cluster.runSql<{ bytes: Buffer }>(`${sql} ORDER BY taken_at`, jobId);
  expect(photo.equals(row!.bytes)).toBe(true);

  await reassignToColleague(office, jobId);
  const colleague = await signIn(desktop, office, COLLEAGUE_ID);
  await openJob(colleague, jobId, 'Photos');
  await expectDecodedImage(colleague, 'Photo');
  await expectDecodedImage(colleague, 'Signature of Site manager');
  await expect(findButton(colleague, 'Delete')).toHaveCount(0);
});

test('a rejected photo stays with its report', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 2);
  const [jobId] = await listAssignedJobs(office, 2);
  tablet.network.setConnected(false);
  await openJob(page, jobId, 'Photos');
  await addPhoto(page);
  await office.cluster.runSql('DELETE FROM jobs WHERE id = $1', jobId);
  tablet.network.setConnected(true);
  await waitUntilSynced(page, office, 2);

  await page.getByRole('link', { name: 'Rejected' }).click();
  await page.reload();
  await expect(page.getByText('The job does not exist')).toBeVisible();
  await expectDecodedImage(page, 'Photo');
  await expect(findButton(page, 'Save as a note')).toHaveCount(0);
});

test('a tap enlarges a photo, and one that is deleted offline is never sent', async ({
  tablet,
  office,
}) => {
  const page = await signIn(tablet, office, 4);
  const [jobId] = await listAssignedJobs(office, 4);
  await page.getByRole('switch').click();
  await expect(page.getByLabel('Sync')).toContainText('Working offline');
  await openJob(page, jobId, 'Photos');
  await addPhoto(page);
  await page.getByRole('img', { name: 'Photo', exact: true }).click();
  await expect(page.getByRole('dialog').getByRole('img')).toBeInViewport({ ratio: 1 });
  const download = page.waitForEvent('download');
  await findButton(page, 'Save as a file').press('Enter');
  expect((await download).suggestedFilename()).toBe('Photo.png');
  expect(await (await download).failure()).toBeNull();
  await clickAndAnswer(page, 'Delete', 'accept');
  await expect(page.getByText('No photos yet')).toBeVisible();
  await expect(page.getByLabel('Sync')).not.toContainText('picture');
});

test('a photo of a reassigned job is confirmed, and hides no rejected text', async ({
  tablet,
  office,
}) => {
  const page = await signIn(tablet, office, 5);
  const [jobId, parentId] = await listAssignedJobs(office, 5);
  await openJob(page, jobId, 'Photos');
  await reassignToColleague(office, jobId);
  await expect(page.getByText('The photos have left with the job')).toBeVisible();
  const photo = { name: 'pump.png', mimeType: 'image/png', buffer: await page.screenshot() };
  await page.locator('input[type=file]').setInputFiles(photo);
  await expect(page.getByText('Photo saved.')).toBeVisible();
  await findButton(page, 'OK').click();
  await waitUntilSynced(page, office, 5);

  tablet.network.setConnected(false);
  await openJob(page, parentId);
  await findButton(page, 'Follow-up').press('Enter');
  await page.getByLabel('Work still needed').fill('Rejected with a photo');
  await page.getByLabel('Put this job on hold').check();
  await findButton(page, 'Create follow-up').press('Enter');
  const followUp = page.locator('[data-job]').filter({ hasText: 'Rejected with a photo' });
  await openJob(page, (await followUp.getAttribute('data-job'))!, 'Photos');
  await addPhoto(page);
  await reassignToColleague(office, parentId);
  tablet.network.setConnected(true);
  await waitUntilSynced(page, office, 5);
  await page.getByRole('link', { name: 'Rejected' }).first().click();
  await expectDecodedImage(page, 'Photo');
  await findButton(page, 'Save as a note').click();
  const sql = `SELECT job_id FROM notes WHERE body LIKE '%Rejected with a photo'`;
  await expect.poll(() => office.cluster.runSql(sql)).toEqual([{ job_id: parentId }]);
  await expect(findButton(page, 'Save as a note')).toHaveCount(0);
  await expectDecodedImage(page, 'Photo');
});

test('a mistyped reading and part are corrected offline', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 3);
  const [jobId] = await listAssignedJobs(office, 3);
  const readTotals = () =>
    office.cluster.runSql(
      'SELECT sum(quantity_on_hand), (SELECT count(*) FROM part_usage) FROM depot_stock',
    );
  const totals = await readTotals();
  await openJob(page, jobId, 'Parts');
  await page.getByLabel('Find a part').fill('É');
  await expect(findButton(page, 'Log part')).toBeVisible();
  tablet.network.setConnected(false);
  await findButton(page, 'Log part').click();
  const usage = page.getByRole('article').filter({ hasText: 'Pending' });
  // A click at the same position would count as a double tap.
  await usage.getByRole('button', { name: 'Remove' }).press('Enter');
  await expect(usage).toHaveCount(0);

  await startJob(page, jobId);
  const step = page.locator('.task').first();
  await step.getByLabel('Reading', { exact: true }).fill('45');
  await step.getByRole('checkbox').click();
  await step.getByRole('button', { name: 'Correct' }).press('Enter');
  await expect(step.getByLabel('Reading', { exact: true })).toHaveValue('45');
  await step.getByLabel('Reading', { exact: true }).fill('4.5');
  await findButton(page, 'Save reading').press('Enter');
  await expect(step).toContainText('Reading 4.5');

  tablet.network.setConnected(true);
  await waitUntilSynced(page, office, 3);
  expect(await readTotals()).toEqual(totals);
  const sql = 'SELECT reading FROM job_tasks WHERE job_id = $1 AND reading IS NOT NULL';
  expect(await office.cluster.runSql(sql, jobId)).toEqual([{ reading: '4.500' }]);
  await expect(page.getByRole('link', { name: 'Rejected' })).toHaveText('Rejected');
});

test('a discontinued part that has run out keeps its name, and is found once it is returned', async ({
  tablet,
  office,
}) => {
  const [part] = await office.cluster.runSql<{ sku: string; name: string }>(
    `WITH stock AS (
       UPDATE depot_stock SET quantity_on_hand = 1
       WHERE part_id = (SELECT max(part_id) FROM depot_stock JOIN technicians USING (depot_id) WHERE id = 6)
       RETURNING part_id)
     UPDATE parts SET is_discontinued = true WHERE id IN (TABLE stock) RETURNING sku, name`,
  );
  const page = await signIn(tablet, office, 6);
  await openJob(page, (await listAssignedJobs(office, 6))[0], 'Parts');
  await page.getByLabel('Find a part').fill(part!.sku);
  await findButton(page, 'Log part').click();
  await expect(page.getByLabel('Find a part')).toBeEmpty();
  await waitUntilSynced(page, office, 6);
  await page.getByLabel('Find a part').fill(part!.sku);
  await expect(page.getByText('No part of this depot matches')).toBeVisible();

  tablet.network.setConnected(false);
  const usage = page.getByRole('article').filter({ hasText: part!.name });
  await usage.getByRole('button', { name: 'Remove' }).press('Enter');
  await expect(findButton(page, 'Log part')).toBeVisible();
});
