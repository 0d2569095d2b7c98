import { expect, type Locator, type Page } from '@playwright/test';

import {
  clickAndAnswer,
  completeChecklist,
  drawSignature,
  findButton,
  listAssignedJobs,
  openJob,
  signIn,
  startJob,
  test,
  waitUntilSynced,
} from './fixtures.ts';

test.use({ officeName: 'unsaved input' });

/** `toBeVisible` also accepts transparent or clipped text. */
async function expectReadable(element: Locator): Promise<void> {
  await expect(element).toBeVisible();
  await expect(element).not.toHaveCSS('color', 'rgba(0, 0, 0, 0)');
  expect(await element.evaluate((own) => own.scrollWidth - own.clientWidth)).toBeLessThan(1);
}

function readSignaturePad(page: Page): Promise<string> {
  return page.getByLabel('Signature pad').evaluate((pad: HTMLCanvasElement) => pad.toDataURL());
}

test('a signature survives another screen, a reload and the closing of its job', async ({
  tablet,
  office,
}) => {
  const page = await signIn(tablet, office, 1);
  const [jobId] = await listAssignedJobs(office, 1);
  await startJob(page, jobId);
  await completeChecklist(page);
  await openJob(page, jobId, 'Photos');
  await findButton(page, 'Take a signature').click();
  const blankImage = await readSignaturePad(page);
  await drawSignature(page);
  await clickAndAnswer(page, 'Cancel', 'dismiss');
  await page.getByLabel('Signed by').fill('Site manager');
  const image = await readSignaturePad(page);
  expect(image).not.toBe(blankImage);

  await page.getByRole('link', { name: 'Low stock' }).click();
  await page.getByRole('link', { name: 'My jobs' }).click();
  await openJob(page, jobId, 'Photos');
  await expect(page.getByLabel('Signed by')).toHaveValue('Site manager');
  await findButton(page, 'Close job').click();
  await page.getByLabel('Resolution').fill('Signed off');
  await findButton(page, 'Confirm close').click();
  await expect(page.getByLabel('Drafts')).toBeVisible();
  await waitUntilSynced(page, office, 1);
  await page.reload();
  await expect(page.getByLabel('Signed by')).toHaveValue('Site manager');
  expect(await readSignaturePad(page)).toBe(image);
  await expectReadable(findButton(page, 'Save signature'));
  await findButton(page, 'Save signature').click();
  await expect(page.getByLabel('Drafts')).toHaveCount(0);
  const sql = 'SELECT signer_name FROM job_images WHERE job_id = $1';
  await expect
    .poll(() => office.cluster.runSql(sql, jobId))
    .toEqual([{ signer_name: 'Site manager' }]);
});

test('photos that are being saved are shown, and the app asks before it closes', async ({
  tablet,
  office,
}) => {
  const page = await signIn(tablet, office, 2);
  const [jobId] = await listAssignedJobs(office, 2);
  await openJob(page, jobId, 'Photos');
  const fileInput = page.locator('input[type=file]');
  await fileInput.setInputFiles({ name: 'a.png', mimeType: 'image/png', buffer: Buffer.from('a') });
  await expect(page.getByRole('alert')).toContainText('a.png is not a picture');
  await findButton(page, 'OK').click();

  // The SDK reads a file through `Response`, so this delays the saving until the event.
  await page.evaluate(() => {
    const resumed = new Promise((resolve) => addEventListener('resume-reading', resolve));
    Response.prototype.arrayBuffer = async function (this: Response) {
      await resumed;
      return (await this.blob()).arrayBuffer();
    };
  });
  const photo = { name: 'pump.png', mimeType: 'image/png', buffer: await page.screenshot() };
  await fileInput.setInputFiles([photo, photo]);
  await expectReadable(page.getByLabel('Sync').getByText('Saving 2 pictures'));
  await expectReadable(page.getByRole('tabpanel').getByText('Saving 2 pictures'));
  await expect(page.getByLabel('Sync')).not.toContainText('All work sent');
  const question = page.waitForEvent('dialog');
  await page.close({ runBeforeUnload: true });
  await (await question).dismiss();
  await findButton(page, 'Sign out').click();
  await expect(page.getByRole('alert')).toContainText('A picture is being saved');

  await page.evaluate(() => dispatchEvent(new Event('resume-reading')));
  await waitUntilSynced(page, office, 2);
  const sql = 'SELECT count(*) FROM job_images WHERE job_id = $1';
  expect(await office.cluster.runSql(sql, jobId)).toEqual([{ count: '2' }]);
});

test('undoing a follow-up keeps the text of a later form', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 3);
  const [jobId] = await listAssignedJobs(office, 3);
  await page.getByRole('switch').click();
  await expect(page.getByLabel('Sync')).toContainText('Working offline');
  await startJob(page, jobId);
  await findButton(page, 'Follow-up').press('Enter');
  await page.getByLabel('Work still needed').fill('Replace the seal');
  await page.getByLabel('Further steps').fill('Test for leaks');
  await findButton(page, 'Create follow-up').press('Enter');
  await findButton(page, 'Close job').press('Enter');
  await page.getByLabel('Resolution').fill('Pump repaired');
  await findButton(page, 'Undo').click();
  await expect(page.getByLabel('Work still needed')).toHaveValue('Replace the seal');
  await expect(page.getByLabel('Resolution')).toHaveValue('Pump repaired');
  await expectReadable(page.getByLabel('Resolution'));
  await findButton(page, 'Create follow-up').press('Enter');
  await expect(page.getByLabel('Work still needed')).toHaveCount(0);
  await expect(page.getByLabel('Resolution')).toHaveValue('Pump repaired');
});

test('Cancel asks before it deletes the steps of a follow-up without a title', async ({
  tablet,
  office,
}) => {
  const page = await signIn(tablet, office, 4);
  await openJob(page, (await listAssignedJobs(office, 4))[0]);
  await findButton(page, 'Follow-up').press('Enter');
  await page.getByLabel('Further steps').fill('Test for leaks');
  await clickAndAnswer(page, 'Cancel', 'dismiss');
  await expect(page.getByLabel('Further steps')).toHaveValue('Test for leaks');
});

test('the search of assets ignores letter case and accents', async ({ tablet, office }) => {
  await office.cluster.runSql(
    `UPDATE assets SET model = 'Žuljević Élan 7', serial_number = NULL
     WHERE id = (SELECT max(id) FROM assets WHERE region_id = 1)`,
  );
  const page = await signIn(tablet, office, 5);
  await page.getByRole('link', { name: 'Assets' }).click();
  for (const text of ['zuljevic', 'ŽULJEVIĆ', 'Žuljević', 'z\u030Culjevic  ELAN']) {
    await page.getByLabel('Serial number or model').fill('%');
    await expect(page.getByText('No asset matches')).toBeVisible();
    await page.getByLabel('Serial number or model').fill(text);
    await expect(page.locator('.item')).toHaveText([/Žuljević Élan 7/]);
  }
});

test('a correction has readable buttons, and survives a reload', async ({ tablet, office }) => {
  const page = await signIn(tablet, office, 6);
  const [jobId] = await listAssignedJobs(office, 6);
  await startJob(page, jobId);
  const step = page.locator('.task').first();
  await step.getByLabel('Reading', { exact: true }).fill('125');
  await completeChecklist(page);
  await expectReadable(findButton(page, 'Correct'));
  await findButton(page, 'Correct').press('Enter');
  await step.getByLabel('Reading', { exact: true }).fill('12,5');
  await expect.poll(() => page.evaluate(readStoredValues)).toContain('12,5');
  await page.reload();
  for (const name of ['Save reading', 'Cancel']) await expectReadable(findButton(page, name));
  await findButton(page, 'Close job').press('Enter');
  await expect(page.getByRole('alert')).toContainText('Save or cancel the correction');
  await findButton(page, 'Save reading').press('Enter');
  await expect(step).toContainText('Reading 12.5');
  await expect(findButton(page, 'Confirm close')).toBeEnabled();
});

/** Runs in the page. */
function readStoredValues(): Promise<unknown[]> {
  return new Promise((resolve) => {
    const opening = indexedDB.open('wicklow');
    opening.onsuccess = () => {
      const reading = opening.result.transaction('values').objectStore('values').getAll();
      reading.onsuccess = () => resolve(reading.result);
    };
  });
}
