import { expect } from '@playwright/test';

import {
  addNote,
  finishJob,
  listAssignedJobs,
  openJob,
  reassignToColleague,
  signIn,
  test,
  waitUntilSynced,
} from './fixtures.ts';

test('a closed job and a reassigned one list their records', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 16);
  const [closedId, removedId] = await listAssignedJobs(office, 16);
  await openJob(page, removedId, 'Notes');
  await reassignToColleague(office, removedId);
  await expect(page.getByRole('status')).toContainText('no longer on your list');
  await page.getByLabel('Note', { exact: true }).fill('Added late');
  await page.getByRole('button', { name: 'Add note' }).click();
  await page.getByRole('tab', { name: 'Parts' }).click();
  await page.getByLabel('Find a part').fill('e');
  await page.getByLabel('Quantity').first().fill('37');
  await page.getByRole('button', { name: 'Log part' }).first().click();
  await expect(page.getByRole('article').first()).toHaveText(/^37 \w+ · .*€/);
  await waitUntilSynced(page, office, 16);
  await expect(page.locator('[data-note]').first()).toHaveText('Added late');

  tablet.network.setConnected(false);
  await addNote(page, closedId, 'Added before closing');
  const stepCount = await page.locator('[data-task]').count();
  await finishJob(page, closedId, 'Closed offline');
  await page.locator('nav').getByRole('link', { name: 'Closed' }).click();
  await page.getByText('Closed offline').click();
  await expect(page.locator('[data-task][aria-checked=true]')).toHaveCount(stepCount);
  await expect(page.locator('[data-note]').first()).toHaveText('Added before closing');
});

test('a list is whole, or says that it is not', async ({ tablet, office }) => {
  const { cluster } = office;
  await cluster.runSql(
    `CREATE TEMPORARY TABLE moved_jobs AS
     SELECT id, technician_id FROM jobs WHERE technician_id IN (28, 29, 30);
     UPDATE jobs SET technician_id = 17 WHERE id IN (SELECT id FROM moved_jobs)`,
  );
  const page = await signIn(tablet, office, 17);
  const jobs = await cluster.runSql(
    `SELECT '#' || job_number AS number FROM jobs
     WHERE technician_id = 17 AND status IN ('assigned', 'in_progress', 'on_hold')
     ORDER BY priority, due_at, id LIMIT 50`,
  );
  await page.getByRole('link', { name: 'Top 50' }).click();
  await expect(page.locator('.entry')).toContainText(jobs.map(({ number }) => number!));
  await expect(page.getByText('There are more than these 50')).toBeVisible();

  const lowStock = await cluster.runSql(
    'SELECT FROM depot_stock WHERE depot_id = 1 AND quantity_on_hand < reorder_level',
  );
  expect(lowStock.length).toBeGreaterThan(100);
  await page.getByRole('link', { name: 'Low stock' }).click();
  await expect(page.locator('tbody tr')).toHaveCount(lowStock.length);

  await page.getByRole('link', { name: 'Assets' }).click();
  await expect(page.getByText('There are more than these 30')).toBeVisible();
  await page.getByRole('button', { name: 'Show more' }).click();
  await expect(page.locator('.item')).toHaveCount(60);

  // Later tests of this worker sign in as those technicians.
  await cluster.runSql(
    `UPDATE jobs SET technician_id = moved_jobs.technician_id FROM moved_jobs
     WHERE jobs.id = moved_jobs.id`,
  );
});

test('searches find a job number, a padded code and a retired asset', async ({
  tablet,
  office,
}) => {
  const [job] = await office.cluster.runSql(
    `UPDATE assets SET is_retired = true FROM jobs
     WHERE assets.id = asset_id AND technician_id = 18 AND status = 'assigned' AND serial_number <> ''
     RETURNING jobs.id, job_number, serial_number,
       (SELECT sku FROM depot_stock JOIN parts ON parts.id = part_id
        WHERE depot_id = 1 AND quantity_on_hand > 0 LIMIT 1)`,
  );
  const page = await signIn(tablet, office, 18);
  await page.getByLabel(/^Search/).fill(` #${job!.job_number} `);
  await openJob(page, job!.id!, 'Parts');
  await page.getByLabel('Find a part').fill(`${job!.sku} `);
  await expect(page.getByRole('button', { name: 'Log part' })).toHaveCount(1);
  await page.getByRole('link', { name: job!.serial_number! }).click();
  await expect(page.getByLabel('Asset', { exact: true })).toContainText(
    `${job!.serial_number} Retired`,
  );

  await page.goto(`${office.url}#/assets/100%`);
  await expect(page.getByRole('alert')).toHaveText('This address is not valid.');
  await page.getByRole('link', { name: 'My jobs' }).click();
  await waitUntilSynced(page, office, 18);
});

test('the jobs of today are those of the date on the tablet', async ({ tablet, office }) => {
  // It is about noon in this time zone, so the date does not change during the test.
  const offsetHours = new Date().getUTCHours() - 12;
  tablet.timezoneId = `Etc/GMT${offsetHours < 0 ? '' : '+'}${offsetHours}`;
  const page = await signIn(tablet, office, 18);
  const jobIds = (await listAssignedJobs(office, 18)).slice(0, 4);
  await office.cluster.runSql(
    `UPDATE jobs SET scheduled_start =
       now() + ('{-14, -10, 10, 14}'::int[])[array_position($1::uuid[], id)] * interval '1 hour'
     WHERE technician_id = 18 AND status IN ('assigned', 'in_progress', 'on_hold')`,
    jobIds,
  );
  await page.getByRole('button', { name: 'Show only today' }).click();
  const listShownIds = () =>
    page.locator('.item').evaluateAll((items) => items.map((item) => item.dataset.job));
  await expect.poll(listShownIds).toEqual(jobIds.slice(1, 3));
});

test('no screen scrolls sideways on a narrow tablet', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 19);
  const [jobId] = await listAssignedJobs(office, 19);
  for (const width of [600, 768, 1024]) {
    await page.setViewportSize({ width, height: 960 });
    for (const path of [
      `#/jobs/${jobId}`,
      '#/top',
      '#/closed',
      '#/stock',
      '#/assets',
      'dispatcher.html',
    ]) {
      await page.goto(office.url + path);
      await expect(page.locator('.entry, .item, td').first()).toBeVisible();
      const overflowing = await page
        .locator('html, main, section, nav, .page, .card')
        .evaluateAll((elements) =>
          elements
            .filter((own) => own.scrollWidth > own.clientWidth)
            .map((own) => own.classList.value),
        );
      expect(overflowing, `${path} at ${width} px`).toEqual([]);
    }
  }
});
