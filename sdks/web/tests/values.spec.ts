import { expect } from '@playwright/test';

import { test, waitUntilSettled } from './support/owner.ts';

const DOCUMENTS = [
  '{"id": 1234567890123456789, "iccid": 89014103211118510720, "reading": 12345678.123456789012}',
  '{"price": 12.50, "ratios": [1.0, 0.000000100, 1000000000000000000000000000000]}',
  '{"a": [{"$json": "1"}], "__proto__": {"b": 9007199254740993}}',
  '9007199254740993',
  '"null"',
  'null',
  null,
];

test('a document that is read and written back stays the same', async ({ owner, cluster }) => {
  const [source, target] = owner.itemIds;
  const page = await owner.openList();
  for (const [index, document] of DOCUMENTS.entries()) {
    const update = 'UPDATE items SET document = $2, ratio = $3 WHERE id = $1';
    await cluster.runSql(update, source, document, index);
    await page.evaluate(
      async ([id, index]) => {
        const query = window.muster.defineQuery('item_documents');
        const row = await new Promise<Record<string, unknown>>((resolve) => {
          window.client.subscribe(query, {}, ({ rows }) => {
            if (rows[0]?.ratio === index) resolve({ ...rows[0] });
          });
        });
        await window.mutate('set_document', { id, document: row.document, ratio: index });
      },
      [target, index],
    );
    const select = 'SELECT document::text, ratio FROM items WHERE id = $1';
    await expect.poll(() => cluster.runSql(select, target)).toEqual([{ document, ratio: index }]);
  }
});

test('long numbers and -0 are exact, and other values are refused', async ({ owner, cluster }) => {
  const [id] = owner.itemIds;
  const page = await owner.openList();
  const shown = await page.evaluate(async (id) => {
    const reading = new window.muster.RawJson('12345678.123456789012');
    const document = { iccid: 89014103211118510720n, price: 12.5, reading };
    await window.mutate('set_document', { id, document, ratio: -0 });
    const { rows } = await window.waitForResult('item_documents', {}, 'current');
    const row = rows[0] as unknown as { document: Record<string, unknown>; ratio: number };
    const members = Object.values(row.document).map((value) => `${typeof value} ${String(value)}`);
    return [...members, Object.is(row.ratio, -0)];
  }, id);
  const expected = ['object 89014103211118510720', 'number 12.5', 'object 12345678.123456789012'];
  expect(shown).toEqual([...expected, true]);
  await waitUntilSettled(page);
  const document =
    '{"iccid": 89014103211118510720, "price": 12.5, "reading": 12345678.123456789012}';
  const select = 'SELECT document::text, ratio::text FROM items WHERE id = $1';
  expect(await cluster.runSql(select, id)).toEqual([{ document, ratio: '-0' }]);

  const errors = await page.evaluate((id) => {
    const changes = [
      { id: 2 ** 60 },
      { document: { a: NaN } },
      { document: [1.5, NaN] },
      { document: -Infinity },
      { document: '\ud800' },
      { document: '\0' },
    ];
    const write = (change: object) =>
      window.mutate('set_document', { id, document: 1, ratio: 1, ...change });
    return Promise.all(changes.map((change) => write(change).catch(String)));
  }, id);
  const reasons = ['floating-point', 'a is NaN', 'NaN', '-Infinity', 'lone surrogates', 'U+0000'];
  expect(errors).toEqual(reasons.map((reason) => expect.stringContaining(reason) as unknown));
});
