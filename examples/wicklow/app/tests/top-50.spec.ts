import { expect } from '@playwright/test';

import { openJob, signIn, test, waitUntilSynced } from './fixtures.ts';

const TECHNICIAN_ID = 20;
const OPEN_JOBS = `FROM jobs
  WHERE technician_id = ${TECHNICIAN_ID} AND status IN ('assigned', 'in_progress', 'on_hold')`;

test('the top 50 is exact after 100 offline closes of 140 jobs', async ({ tablet, office }) => {
  const { cluster } = office;
  await cluster.runSql(
    `UPDATE jobs SET status = 'cancelled' WHERE id IN (SELECT id ${OPEN_JOBS});
     INSERT INTO jobs (site_id, technician_id, region_id, depot_id, status, kind, priority, due_at, title)
     SELECT site_id, technician_id, region_id, depot_id, 'in_progress', 'repair', 1 + n * 7 % 5,
            '2027-02-01Z'::timestamptz + nullif(n * 37 % 23, 0) * interval '1 hour', 'Repair ' || n
     FROM (SELECT * FROM jobs WHERE technician_id = ${TECHNICIAN_ID} LIMIT 1) AS job,
          generate_series(1, 140) AS n`,
  );
  const listRankedIds = async () => {
    const sql = `SELECT id ${OPEN_JOBS} ORDER BY priority, due_at NULLS LAST, id`;
    return (await cluster.runSql<{ id: string }>(sql)).map(({ id }) => id);
  };
  const ids = await listRankedIds();
  expect(ids).toHaveLength(140);
  const page = await signIn(tablet, office, TECHNICIAN_ID);
  const expectTop50 = async (expectedIds: string[]) => {
    await page.getByRole('link', { name: 'Top 50' }).click();
    const readLinks = () =>
      page.locator('.entry').evaluateAll((links) => links.map((link) => link.getAttribute('href')));
    await expect.poll(readLinks).toEqual(expectedIds.slice(0, 50).map((id) => `#/jobs/${id}`));
    await expect(page.locator('.entry .pending')).toHaveCount(0);
    await expect(page.locator('.placeholder')).toHaveText(
      expectedIds.length > 50 ? [/There are more than these 50/] : [],
    );
    await page.getByRole('link', { name: 'My jobs' }).click();
  };
  await expectTop50(ids);

  tablet.network.setConnected(false);
  for (const [index, id] of ids.slice(0, 100).entries()) {
    await openJob(page, id);
    await page.getByRole('button', { name: 'Close job' }).click();
    await page.getByLabel('Resolution').fill('Repaired');
    await page.getByRole('button', { name: 'Confirm close' }).click();
    await expect(page.locator(`[data-job="${id}"]`)).toHaveCount(0);
    if ([26, 75, 100].includes(index + 1)) await expectTop50(ids.slice(index + 1));
  }
  await page.reload();
  await expectTop50(ids.slice(100));
  expect(await listRankedIds()).toEqual(ids);

  tablet.network.setConnected(true);
  await waitUntilSynced(page, office, TECHNICIAN_ID);
  expect(await listRankedIds()).toEqual(ids.slice(100));
  await expectTop50(ids.slice(100));
});
