import { expect } from '@playwright/test';

import {
  addNote,
  completeChecklist,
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

test('a double tap acts once, and a deletion can be undone', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 11);
  const [jobId] = await listAssignedJobs(office, 11);
  const notes = page.locator('[data-note]').filter({ hasText: 'Tapped' });
  for (const body of ['Tapped 1', 'Tapped 2']) await addNote(page, jobId, body);
  await findButton(page, 'Delete').dblclick({ delay: 60 });
  await expect(notes).toHaveText(['Tapped 1']);
  await findButton(page, 'Undo').click();
  await expect(notes).toHaveText(['Tapped 2', 'Tapped 1']);

  await openJob(page, jobId, 'Parts');
  await page.getByLabel('Find a part').fill('e');
  await findButton(page, 'Log part').dblclick({ delay: 60 });
  await expect(page.getByLabel('Find a part')).toBeEmpty();
  await waitUntilSynced(page, office, 11);
  const counts = await office.cluster.runSql(
    `SELECT (SELECT count(*) FROM notes WHERE body LIKE 'Tapped _') AS notes,
            (SELECT count(*) FROM part_usage
             WHERE job_id = $1 AND used_at BETWEEN now() - interval '1 hour' AND now()) AS parts`,
    jobId,
  );
  expect(counts).toEqual([{ notes: '2', parts: '1' }]);
});

test('drafts survive another job, another screen and a reload', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 12);
  const [jobId, otherId] = await listAssignedJobs(office, 12);
  const note = page.getByLabel('Note', { exact: true });
  await startJob(page, jobId);
  await page.getByLabel('Reading', { exact: true }).first().fill('4.5');
  await findButton(page, 'Close job').click();
  await page.getByLabel('Resolution').fill('Half written');
  await openJob(page, jobId, 'Notes');
  await note.fill('A draft');
  await openJob(page, otherId, 'Notes');
  await expect(note).toHaveValue('');
  await page.getByRole('link', { name: 'Low stock' }).click();
  await page.reload();

  await page.getByRole('link', { name: 'My jobs' }).click();
  await openJob(page, jobId);
  await expect(note).toHaveValue('A draft');
  await expect(page.getByLabel('Reading', { exact: true }).first()).toHaveValue('4.5');
  await expect(page.getByLabel('Resolution')).toHaveValue('Half written');
});

test('the outcome follows a checklist that is finished meanwhile', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 13);
  const [jobId] = await listAssignedJobs(office, 13);
  await office.cluster.runSql('UPDATE job_tasks SET is_required = true WHERE job_id = $1', jobId);
  await startJob(page, jobId);
  await openJob(page, jobId);
  await findButton(page, 'Close job').click();
  await page.getByLabel('Resolution').fill('Done');
  await expect(findButton(page, 'Confirm close')).toBeDisabled();
  await completeChecklist(page);
  await findButton(page, 'Confirm close').click();
  await expect
    .poll(() => office.cluster.runSql('SELECT outcome FROM jobs WHERE id = $1', jobId))
    .toEqual([{ outcome: 'completed' }]);
});

test('blank text and a form of a changed job or note are refused', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 14);
  const [jobId] = await listAssignedJobs(office, 14);
  await addNote(page, jobId, 'To be edited');
  await waitUntilSynced(page, office, 14);
  await findButton(page, 'Edit').click();
  await office.cluster.runSql(`DELETE FROM notes WHERE body = 'To be edited'`);
  await expect(page.getByRole('alert')).toHaveText(/note was deleted/);
  await findButton(page, 'Add as a new note').click();
  await expect(page.locator('[data-note]').first()).toHaveText('To be edited');

  await findButton(page, 'Hold').click();
  const reason = page.getByLabel('Reason for the hold');
  await reason.fill('  \n');
  await expect(reason).toHaveJSProperty('validationMessage', 'Enter some text.');
  await reason.fill('No key');
  await office.cluster.runSql(
    `UPDATE jobs SET status = 'on_hold', hold_reason = 'Site shut' WHERE id = $1`,
    jobId,
  );
  await expect(page.getByText('On hold: Site shut')).toBeVisible();
  await expect(page.getByRole('alert')).toHaveText('This job is already on hold.');
  await expect(findButton(page, 'Confirm hold')).toBeDisabled();

  const second = await tablet.openTab(page.url());
  await expect(second.getByLabel('Reason for the hold')).toHaveValue('No key');
  second.once('dialog', (dialog) => void dialog.accept());
  await findButton(second, 'Cancel').click();
  await expect(reason).toHaveCount(0);
});

test('a job has one card of rejected work, with each step', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 15);
  const jobIds = (await listAssignedJobs(office, 15)).slice(0, 2);
  tablet.network.setConnected(false);
  await startJob(page, jobIds[0]!);
  await page.getByLabel('Reading', { exact: true }).first().fill('7.25');
  const label = await page.locator('[data-task]').first().getAttribute('aria-label');
  await completeChecklist(page);
  const stepCount = await page.locator('[data-task]').count();
  await finishJob(page, jobIds[1]!, 'Also rejected');
  for (const jobId of jobIds) await reassignToColleague(office, jobId);
  tablet.network.setConnected(true);
  await waitUntilSynced(page, office, 15);

  await page.getByRole('link', { name: 'Rejected' }).click();
  const cards = page.locator('.rejection');
  await expect(cards).toHaveCount(2);
  await expect(cards.first().getByRole('listitem')).toHaveCount(1 + stepCount);
  await expect(cards.first().getByRole('listitem').nth(1)).toHaveText(`${label} Reading 7.25`);
  await findButton(page, 'Dismiss').dblclick({ delay: 60 });
  await expect(cards).toHaveText([/Also rejected/]);
  await findButton(page, 'Undo').click();
  await expect(cards).toHaveCount(2);
  await findButton(page, 'Dismiss').click();
  await expect(page.getByRole('status')).toContainText('Work dismissed');
  await page.reload();
  await expect(cards).toHaveText([/Also rejected/]);
});
