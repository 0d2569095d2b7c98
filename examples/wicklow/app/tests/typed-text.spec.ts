import { expect, type Page } from '@playwright/test';

import { computeTotal, parseDecimal } from '../src/decimals.ts';
import {
  addNote,
  clickAndAnswer,
  findButton,
  finishJob,
  listAssignedJobs,
  type Office,
  openJob,
  reassignToColleague,
  signIn,
  startJob,
  test,
  waitUntilSynced,
} from './fixtures.ts';

test.use({ officeName: 'typed text' });

async function expectNote(office: Office, bodyPattern: string, expected: object) {
  const sql = 'SELECT job_id, is_customer_visible FROM notes WHERE body LIKE $1';
  await expect.poll(() => office.cluster.runSql(sql, bodyPattern)).toEqual([expected]);
}

async function takeScreenshot(page: Page, name: string) {
  await page.screenshot({ path: test.info().outputPath(`${name}.png`) });
}

test('Cancel asks before it deletes typed text', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 20);
  const [jobId] = await listAssignedJobs(office, 20);
  await startJob(page, jobId);
  await addNote(page, jobId, 'To be edited in place');
  const forms = [
    ['Hold', 'Reason for the hold'],
    ['Follow-up', 'Work still needed'],
    ['Close job', 'Resolution'],
    ['Edit', 'Note'],
  ] as const;
  for (const [button, label] of forms) {
    // Playwright would dismiss a dialog, so the form closes only if it has asked nothing.
    await findButton(page, button).press('Enter');
    await findButton(page, 'Cancel').press('Enter');
    await expect(findButton(page, 'Cancel')).toHaveCount(0);
    await findButton(page, button).press('Enter');
    const field = page.getByRole('textbox', { name: label, exact: true });
    await field.fill('Typed');
    await clickAndAnswer(page, 'Cancel', 'dismiss');
    await expect(field).toHaveValue('Typed');
    await field.fill('Typed more');
    await clickAndAnswer(page, 'Cancel', 'accept');
    await expect(findButton(page, 'Cancel')).toHaveCount(0);
  }

  await findButton(page, 'Close job').press('Enter');
  await page.getByLabel('Resolution').fill('Kept after the reassignment');
  await waitUntilSynced(page, office, 20);
  await reassignToColleague(office, jobId);
  await expect(page.getByRole('alert')).toHaveText('This job is no longer yours.');
  await clickAndAnswer(page, 'Cancel', 'dismiss');
  await takeScreenshot(page, 'resolution');
  await findButton(page, 'Save as a note').click();
  await expectNote(office, 'Kept after the reassignment', {
    job_id: jobId,
    is_customer_visible: false,
  });
  await expect(page.getByLabel('Resolution')).toHaveCount(0);
});

test('typing goes on when the office changes the job', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 21);
  const jobIds = await listAssignedJobs(office, 21);
  const changes = [
    'UPDATE jobs SET technician_id = 9 WHERE id = $1',
    `UPDATE jobs SET status = 'on_hold' WHERE id = $1`,
    'DELETE FROM job_tasks WHERE job_id = $1',
    'UPDATE job_tasks SET completed_at = now(), completed_by_id = 9 WHERE job_id = $1',
  ];
  for (const [index, sql] of changes.entries()) {
    const jobId = jobIds[index]!;
    await startJob(page, jobId);
    await waitUntilSynced(page, office, 21);
    const reading = page.getByLabel('Reading', { exact: true });
    await reading.last().pressSequentially('123');
    await office.cluster.runSql(sql, jobId);
    await expect(page.getByText('This step cannot take a reading now.')).toBeVisible();
    await page.keyboard.type(`456.78${index}`);
    await expect(reading).toHaveValue(`123456.78${index}`);
    await takeScreenshot(page, `reading-${index}`);
    await findButton(page, 'Save as a note').click();
    await expectNote(office, `%: Reading 123456.78${index}`, {
      job_id: jobId,
      is_customer_visible: false,
    });
    await expect(reading).toHaveCount(0);
  }

  const closedId = jobIds[changes.length]!;
  await finishJob(page, closedId, 'Closed before its note');
  await waitUntilSynced(page, office, 21);
  await page.locator('nav [href="#/closed"]').click();
  await page.locator(`[href="#/closed/${closedId}"]`).click();
  await page.getByRole('tab', { name: 'Notes' }).click();
  await page.getByLabel('Note', { exact: true }).pressSequentially('First half');
  await reassignToColleague(office, closedId);
  await expect(page.locator(`[href="#/closed/${closedId}"]`)).toHaveCount(0);
  await page.keyboard.type(', second half');
  await findButton(page, 'Add note').click();
  await expectNote(office, 'First half, second half', {
    job_id: closedId,
    is_customer_visible: false,
  });
});

test('a note stays visible to the customer in each later form', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 22);
  const [editedId, draftedId, rejectedId] = await listAssignedJobs(office, 22);
  const [note, checkbox] = [
    page.getByLabel('Note', { exact: true }),
    page.getByLabel('Visible to the customer'),
  ];
  const editVisibleNote = async (jobId: string, body: string) => {
    await openJob(page, jobId, 'Notes');
    await checkbox.check();
    await addNote(page, jobId, 'Visible original');
    await waitUntilSynced(page, office, 22);
    await page
      .getByRole('article')
      .filter({ hasText: 'Visible original' })
      .getByText('Edit', { exact: true })
      .click();
    await note.fill(body);
  };
  await editVisibleNote(editedId, 'Visible edit of a deleted note');
  await office.cluster.runSql(`DELETE FROM notes WHERE body = 'Visible original'`);
  await findButton(page, 'Add as a new note').click();
  await expectNote(office, 'Visible edit of a deleted note', {
    job_id: editedId,
    is_customer_visible: true,
  });

  await editVisibleNote(editedId, 'Visible edit draft');
  await openJob(page, draftedId, 'Notes');
  await note.fill('Visible new draft');
  await checkbox.check();
  for (const jobId of [editedId, draftedId]) await reassignToColleague(office, jobId);
  await page.getByRole('link', { name: '2 drafts' }).click();
  await takeScreenshot(page, 'drafts');
  for (const [body, job_id] of [
    ['Visible edit draft', editedId],
    ['Visible new draft', draftedId],
  ] as const) {
    await page
      .locator('.draft')
      .filter({ hasText: body })
      .getByText('Save as a note')
      .press('Enter');
    await expectNote(office, body, { job_id, is_customer_visible: true });
  }

  await office.cluster.runSql(
    `ALTER TABLE notes ADD CHECK (body <> 'Visible and rejected') NOT VALID`,
  );
  await openJob(page, rejectedId, 'Notes');
  await note.fill('Visible and rejected');
  await checkbox.check();
  await findButton(page, 'Add note').click();
  await page.getByRole('link', { name: 'Rejected' }).click();
  await expect(checkbox).toBeChecked();
  await takeScreenshot(page, 'rejected');
  await findButton(page, 'Save as a note').click();
  await expectNote(office, '%Visible and rejected', {
    job_id: rejectedId,
    is_customer_visible: true,
  });
});

test('a decimal comma is read as one, and a part shows its total', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 23);
  const [jobId] = await listAssignedJobs(office, 23);
  await startJob(page, jobId);
  const [reading, task] = [
    page.getByLabel('Reading', { exact: true }).first(),
    page.locator('[data-task]').first(),
  ];
  await reading.pressSequentially('1,500');
  await expect(reading).toHaveJSProperty('validationMessage', 'Enter 1500 or 1.500.');
  await reading.fill('-999999999.999');
  expect(await reading.evaluate((input) => input.scrollWidth - input.clientWidth)).toBe(0);
  await reading.clear();
  await reading.pressSequentially('1,5');
  await task.click();
  await expect(task).toBeChecked();

  await openJob(page, jobId, 'Parts');
  await page.getByLabel('Find a part').fill('e');
  const quantity = page.getByLabel('Quantity').first();
  await quantity.fill('0');
  await expect(quantity).toHaveJSProperty('validationMessage', 'Enter a number above 0.');
  await quantity.clear();
  await quantity.pressSequentially('2,25');
  await findButton(page, 'Log part').click();
  await expect(page.getByLabel('Find a part')).toBeEmpty();
  await waitUntilSynced(page, office, 23);
  const [saved] = await office.cluster.runSql<Record<string, string>>(
    `SELECT reading, unit_price, round(quantity * unit_price, 2) AS total FROM job_tasks, part_usage
     WHERE job_tasks.id = $1 AND part_usage.job_id = $2 AND quantity = 2.25`,
    await task.getAttribute('data-task'),
    jobId,
  );
  expect(saved?.reading).toBe('1.500');
  await expect(page.getByRole('article').filter({ hasText: /^2\.25 / })).toContainText(
    `€${saved!.total}€${saved!.unit_price} `,
  );
  await takeScreenshot(page, 'parts');
});

test('a typed number has one meaning or is refused', () => {
  const accepted = {
    '1,5': '1.5',
    ' -,25 ': '-0.25',
    '+7.': '7',
    '0,125': '0.125',
    '1.500': '1.500',
    '1234,567': '1234.567',
  };
  for (const [text, value] of Object.entries(accepted))
    expect(parseDecimal(text, 4), text).toEqual({ value });
  for (const text of ['', '-', ',', '1,500', '1,234.5', '1 5', '1e3', '1.2345', '12345', 'NaN']) {
    expect(parseDecimal(text, 4).problem, text).toBeDefined();
  }
  expect([computeTotal('1.005', '1.00'), computeTotal('3', '0.02')]).toEqual(['1.01', '0.06']);
});
