import { expect } from '@playwright/test';

import {
  COLLEAGUE_ID,
  listAssignedJobs,
  openWorkload,
  reassignToColleague,
  test,
} from './fixtures.ts';

const OWNER_SQL = 'SELECT DISTINCT technician_id::integer AS id FROM jobs WHERE id = ANY ($1)';

test('the chosen technician stays, and a double click reassigns once', async ({
  desktop,
  office,
}) => {
  const page = await openWorkload(desktop, office, 20);
  const jobIds = (await listAssignedJobs(office, 20)).slice(0, 2);
  await page.getByLabel('New technician').selectOption('22');
  for (const jobId of jobIds) {
    await page.locator(`input[value="${jobId}"]`).check();
    await page.getByRole('button', { name: 'Reassign selected' }).dblclick({ delay: 60 });
    await expect(page.locator(`input[value="${jobId}"]`)).toHaveCount(0);
    await expect(page.getByRole('status')).toContainText('-- 1 job reassigned');
  }
  expect(await office.cluster.runSql(OWNER_SQL, jobIds)).toEqual([{ id: 22 }]);
});

test('a failed, waiting or outdated reassignment says so', async ({ desktop, office }) => {
  const page = await openWorkload(desktop, office, 21);
  const [jobId] = await listAssignedJobs(office, 21);
  const button = page.getByRole('button', { name: 'Reassign selected' });
  await page.getByLabel('New technician').selectOption('20');
  await page.locator(`input[value="${jobId}"]`).check();
  desktop.network.setConnected(false);
  await button.click();
  await expect(page.getByText('The reassignment was not confirmed')).toBeVisible();
  await expect(page.getByText('This list is not updating')).toBeVisible();
  await expect(page.locator(`input[value="${jobId}"]`)).toBeChecked();

  desktop.network.setConnected(true);
  await office.cluster.runSql('BEGIN');
  await reassignToColleague(office, jobId);
  await page.getByLabel('New technician').selectOption('22');
  await button.click();
  await expect(page.getByRole('status')).toHaveText('Reassigning…');
  await office.cluster.runSql('COMMIT');
  await expect(page.getByText('1 job not reassigned')).toBeVisible();
  expect(await office.cluster.runSql(OWNER_SQL, [jobId])).toEqual([{ id: COLLEAGUE_ID }]);
});

test('a failure is shown after another technician was selected', async ({ desktop, office }) => {
  const page = await openWorkload(desktop, office, 24);
  const [jobId] = await listAssignedJobs(office, 24);
  await page.getByLabel('New technician').selectOption('20');
  await page.locator(`input[value="${jobId}"]`).check();
  await office.cluster.runSql('BEGIN');
  await reassignToColleague(office, jobId);
  await page.getByRole('button', { name: 'Reassign selected' }).click();
  await page.locator('nav button').first().click();
  await office.cluster.runSql('COMMIT');
  await expect(page.getByRole('alert')).toContainText(/not reassigned|was not confirmed/);
});
