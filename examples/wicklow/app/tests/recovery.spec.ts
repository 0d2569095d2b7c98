/** A technician's text and identity survive rejections, reassignments and other tabs. */

import { expect, type Page } from '@playwright/test';

import {
  addNote,
  findButton,
  finishJob,
  listAssignedJobs,
  openJob,
  reassignToColleague,
  signIn,
  startJob,
  test,
  waitUntilSynced,
} from './fixtures.ts';

test('undo returns the dismissed work after other work is saved', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 25);
  const jobIds = (await listAssignedJobs(office, 25)).slice(0, 2);
  tablet.network.setConnected(false);
  for (const [index, jobId] of jobIds.entries()) {
    await finishJob(page, jobId, `Resolution ${index}`);
    await reassignToColleague(office, jobId);
  }
  tablet.network.setConnected(true);
  await waitUntilSynced(page, office, 25);

  await page.getByRole('link', { name: 'Rejected' }).click();
  const cards = page.locator('.rejection');
  await findButton(page, 'Dismiss').click();
  await expect(cards).toHaveText([/Resolution 1/]);
  await findButton(page, 'Save as a note').press('Enter');
  await expect(cards).toHaveCount(0);
  await findButton(page, 'Undo').click();
  await expect(cards).toHaveText([/Resolution 0/]);
});

test('the drafts of a reassigned job are reached after a reload', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 26);
  const [jobId] = await listAssignedJobs(office, 26);
  await startJob(page, jobId);
  await waitUntilSynced(page, office, 26);
  await page.getByLabel('Reading', { exact: true }).first().fill('4.5');
  await findButton(page, 'Close job').click();
  await page.getByLabel('Resolution').fill('Typed during the reassignment');
  await reassignToColleague(office, jobId);
  await waitUntilSynced(page, office, 26);
  await page.reload();

  await page.getByRole('link', { name: '2 drafts' }).click();
  const cards = page.locator('.draft');
  await cards.filter({ hasText: 'Typed during' }).getByText('Save as a note').click();
  await expect(cards).toHaveText([/Reading 4.5/]);
  const sql = `SELECT job_id FROM notes WHERE body = 'Typed during the reassignment'`;
  await expect.poll(() => office.cluster.runSql(sql)).toEqual([{ job_id: jobId }]);
});

function readLocalState(page: Page): Promise<string> {
  return page.evaluate(async () => {
    const getResult = <Value>(request: IDBRequest<Value>) =>
      new Promise<Value>((resolve) => (request.onsuccess = () => resolve(request.result)));
    const database = await getResult(indexedDB.open('wicklow'));
    return JSON.stringify(
      await getResult(database.transaction('values').objectStore('values').getAll()),
    );
  });
}

test('signing out keeps only unsent work, and warns of drafts', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 27);
  const [notedId, draftedId] = await listAssignedJobs(office, 27);
  await addNote(page, notedId, 'Sent before signing out');
  await waitUntilSynced(page, office, 27);
  await openJob(page, draftedId, 'Notes');
  await page.getByLabel('Note', { exact: true }).fill('Typed before signing out');
  await expect.poll(() => readLocalState(page)).toContain('Typed before signing out');
  expect(await readLocalState(page)).toContain(notedId);

  const warnings: string[] = [];
  page.on('dialog', (dialog) => void (warnings.push(dialog.message()), dialog.accept()));
  await findButton(page, 'Sign out').click();
  await expect(findButton(page, 'Sign in')).toBeVisible();
  expect.soft(warnings).toEqual([expect.stringContaining('1 unsaved draft will stay')]);
  expect(await readLocalState(page)).not.toContain(notedId);

  await page.getByLabel('Technician').selectOption('27');
  await findButton(page, 'Sign in').click();
  await openJob(page, draftedId, 'Notes');
  await expect(page.getByLabel('Note', { exact: true })).toHaveValue('Typed before signing out');
});

test('a second tab cannot sign in as another technician', async ({ tablet, office }) => {
  const second = await tablet.openTab(office.url);
  await second.getByLabel('Technician').selectOption('28');
  const first = await signIn(tablet, office, 27);
  await findButton(second, 'Sign in').click();
  await expect(second.getByRole('alert')).toContainText('Another technician has signed in');

  await findButton(first, 'Sign out').click();
  await expect(findButton(first, 'Sign in')).toBeVisible();
  await findButton(second, 'Sign in').click();
  await waitUntilSynced(second, office, 28);
});

test('the work on a rejected follow-up becomes a note on its parent', async ({
  tablet,
  office,
}) => {
  const page = await signIn(tablet, office, 29);
  const [jobId] = await listAssignedJobs(office, 29);
  const { cluster } = office;
  await cluster.runSql(
    `CREATE FUNCTION refuse_job() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE check_violation; END';
     CREATE TRIGGER refuse BEFORE INSERT ON jobs
     FOR EACH ROW WHEN (NEW.title = 'Refused follow-up') EXECUTE FUNCTION refuse_job()`,
  );
  tablet.network.setConnected(false);
  await openJob(page, jobId);
  await findButton(page, 'Follow-up').click();
  await page.getByLabel('Work still needed').fill('Refused follow-up');
  await findButton(page, 'Create follow-up').click();
  const followUp = page.locator('[data-job]', { hasText: 'Refused follow-up' });
  await addNote(page, (await followUp.getAttribute('data-job'))!, 'On the follow-up');
  tablet.network.setConnected(true);
  await waitUntilSynced(page, office, 29);
  await cluster.runSql('DROP FUNCTION refuse_job CASCADE');

  await page.getByRole('link', { name: 'Rejected' }).click();
  await expect(page.locator('.rejection')).toHaveCount(1);
  await findButton(page, 'Save as a note').click();
  const sql = `SELECT job_id FROM notes WHERE body LIKE '%Refused follow-up%On the follow-up'`;
  await expect.poll(() => cluster.runSql(sql)).toEqual([{ job_id: jobId }]);
});

test('a follow-up, its steps and the hold are undone, applied and rejected together', async ({
  tablet,
  office,
}) => {
  const page = await signIn(tablet, office, 10);
  const [jobId, reassignedId] = await listAssignedJobs(office, 10);
  const findFollowUp = (title: string) => page.locator('[data-job]', { hasText: title });
  const createFollowUp = async (parentId: string, title: string) => {
    await openJob(page, parentId);
    await findButton(page, 'Follow-up').click();
    await page.getByLabel('Work still needed').fill(title);
    await page.getByLabel('Further steps').fill('Drain\nRefill');
    await page.getByLabel('Put this job on hold').check();
    await findButton(page, 'Create follow-up').click();
    await expect(findFollowUp(title)).toHaveCount(1);
  };
  tablet.network.setConnected(false);
  await page.reload();
  await createFollowUp(jobId, 'Joint work 1');
  await findButton(page, 'Undo').click();
  await expect(findFollowUp('Joint work 1')).toHaveCount(0);
  await findButton(page, 'Create follow-up').click();
  await findButton(page, 'OK').click();
  await createFollowUp(reassignedId, 'Joint work 2');
  await reassignToColleague(office, reassignedId);
  tablet.network.setConnected(true);
  await waitUntilSynced(page, office, 10);

  const tasks = await office.cluster.runSql(
    `SELECT label, parent.status FROM job_tasks JOIN jobs ON jobs.id = job_id
     JOIN jobs AS parent ON parent.id = jobs.parent_job_id
     WHERE jobs.title LIKE 'Joint work _' ORDER BY step_number`,
  );
  const labels = ['Joint work 1', 'Drain', 'Refill'];
  expect(tasks).toEqual(labels.map((label) => ({ label, status: 'on_hold' })));
  await page.getByRole('link', { name: 'Rejected' }).click();
  await expect(page.locator('.rejection')).toContainText(/Joint work 2\s+Drain\s+Refill/);
});

test('a part without a stock row says so', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 30);
  const [jobId] = await listAssignedJobs(office, 30);
  const [part] = await office.cluster.runSql(
    `SELECT sku, part_id, depot_id FROM depot_stock JOIN parts ON id = part_id
     WHERE depot_id = (SELECT depot_id FROM technicians WHERE id = 30) AND NOT is_discontinued
     ORDER BY part_id DESC LIMIT 1`,
  );
  await openJob(page, jobId, 'Parts');
  await page.getByLabel('Find a part').fill(part!.sku!);
  await expect(findButton(page, 'Log part')).toBeVisible();
  tablet.network.setConnected(false);
  await findButton(page, 'Log part').click();
  const sql = 'DELETE FROM depot_stock WHERE depot_id = $1 AND part_id = $2';
  await office.cluster.runSql(sql, part!.depot_id, part!.part_id);
  tablet.network.setConnected(true);
  await page.getByRole('link', { name: 'Rejected' }).click();
  await expect(page.locator('.rejection')).toContainText('no stock record for this part');
});

test('offline, an unfinished download is named', async ({ tablet, office }) => {
  // The large sets take minutes at this rate.
  tablet.network.bitsPerSecond = 128_000;
  const page = await tablet.openTab(office.url);
  await page.getByLabel('Technician').selectOption('27');
  await findButton(page, 'Sign in').click();
  await page.getByRole('switch', { name: 'Work offline' }).click();
  await expect(page.getByLabel('Sync')).toContainText(/Working offline.*not finished loading/);
});

test('the office is not said to have unsent closed jobs', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 28);
  const [jobId] = await listAssignedJobs(office, 28);
  await page.getByRole('link', { name: 'Closed' }).click();
  await expect(page.getByText('The office has the older ones')).toBeVisible();
  await page.getByRole('link', { name: 'My jobs' }).click();
  tablet.network.setConnected(false);
  await finishJob(page, jobId, 'Not sent');
  await page.getByRole('link', { name: 'Closed' }).click();
  await expect(page.getByText('The office has only those that have been sent')).toBeVisible();
});
