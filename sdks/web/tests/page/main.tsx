import { memo, useState } from 'react';
import { createRoot } from 'react-dom/client';

import * as muster from '@muster/web';
import {
  MusterProvider,
  useAttachment,
  useInfiniteQuery,
  useQuery,
  useRejections,
  useSyncStatus,
} from '@muster/web/react';

const items = muster.defineQuery<
  muster.NoArguments,
  { id: bigint; title: string; counter: number }
>('items');
const itemCount = muster.defineQuery<muster.NoArguments, { item_count: bigint }>('item_count');
const itemPage = muster.defineQuery<
  { pattern: string; row_count: number },
  { id: bigint; title: string; counter: number }
>('item_page');

const helpers = {
  muster,
  /** The titles of the rows that React has rendered, in order. */
  renderedTitles: [] as unknown[],
  /** The list's status, its length and the count, for each render of the list. */
  renderedLists: [] as [string, number, number][],
  mutate: async (name: string, values: Record<string, unknown>) =>
    (await window.client.mutate(muster.defineMutation(name), values)).mutationId,
  /** The query stays subscribed. */
  waitForResult: (name: string, values: Record<string, unknown>, status: string) =>
    new Promise<muster.QueryResult<object>>((resolve) => {
      window.client.subscribe(muster.defineQuery(name), values, (result) => {
        if (result.status === status) resolve(result);
      });
    }),
  /** Resolves at the first change of the DOM after which `isShown` holds. */
  waitForScreen: (isShown: () => unknown) =>
    new Promise<void>((resolve) => {
      const check = () => isShown() && (observer.disconnect(), resolve());
      const observer = new MutationObserver(check);
      observer.observe(document, { subtree: true, childList: true, characterData: true });
      check();
    }),
  renderPhoto: (hash: string) =>
    createRoot(document.getElementById('root')!).render(
      <MusterProvider client={window.client}>
        <Photo hash={hash} />
      </MusterProvider>,
    ),
  renderPages: () =>
    createRoot(document.getElementById('root')!).render(
      <MusterProvider client={window.client}>
        <Pages />
      </MusterProvider>,
    ),
  renderList: () =>
    createRoot(document.getElementById('root')!).render(
      <MusterProvider client={window.client}>
        <List />
      </MusterProvider>,
    ),
};

declare global {
  interface Window extends Readonly<typeof helpers> {
    client: muster.Client;
  }
}
Object.assign(window, helpers);

const recordRow = (title: unknown) => helpers.renderedTitles.push(title);
const recordList = (...list: [string, number, number]) => helpers.renderedLists.push(list);

const Item = memo(function Item({ row }: { row: muster.RowOf<typeof items> }) {
  recordRow(row.title);
  return <li>{`${row.title}=${row.counter}${row.$isPending ? '*' : ''}`}</li>;
});

function List() {
  const { status, rows } = useQuery(items);
  recordList(status, rows.length, Number(useQuery(itemCount).rows[0]?.item_count ?? 0));
  const { connection, pendingWriteCount } = useSyncStatus();
  return (
    <>
      <output>{`${connection} ${status} ${pendingWriteCount}`}</output>
      <p>{useRejections().map(({ mutation, code }) => `${mutation}:${code}`)}</p>
      <ul>
        {rows.map((row) => (
          <Item key={row.$key} row={row} />
        ))}
      </ul>
    </>
  );
}

function Pages() {
  const [pattern, setPattern] = useState('%');
  const { status, rows, hasMoreRows, hasPreviousRows, loadMoreRows } = useInfiniteQuery(
    itemPage,
    (rowCount) => ({ pattern, row_count: rowCount }),
    { pageSize: 10 },
  );
  recordList(status, rows.length, 0);
  return (
    <>
      <input value={pattern} onChange={(event) => setPattern(event.target.value)} />
      <output>{`${status} ${rows.length}${hasPreviousRows ? ' previous' : ''}`}</output>
      <ul>
        {rows.map((row) => (
          <Item key={row.$key} row={row} />
        ))}
      </ul>
      {hasMoreRows && <button onClick={loadMoreRows}>More</button>}
    </>
  );
}

function Photo({ hash }: { hash: string }) {
  const attachment = useAttachment(hash);
  return (
    <figure>
      {attachment?.url && <img src={attachment.url} />}
      <figcaption>{attachment?.state}</figcaption>
    </figure>
  );
}
