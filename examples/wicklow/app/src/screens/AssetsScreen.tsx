import type { RowOf } from '@muster/web';
import { useInfiniteQuery, useQuery } from '@muster/web/react';
import { ScanSearch } from 'lucide-react';
import { useState } from 'react';

import { SearchBox } from '../components/forms.tsx';
import { Badge, ListEnd, ListHeader } from '../components/labels.tsx';
import { useApp } from '../context.ts';
import { formatDate, formatJobNumber, formatLabel, removeCaseAndAccents } from '../format.ts';
import { queries } from '../generated.ts';

type Asset = RowOf<typeof queries.allAssetsByText>;

/** `record_job_closure` of schema.sql keeps this many characters of a resolution. */
const SUMMARY_LENGTH_MAX = 60;

function formatSummary(summary: string | null | undefined): string {
  const text = summary ?? '';
  return [...text].length === SUMMARY_LENGTH_MAX ? `${text}…` : text;
}

/** Every query here is derived from a set that the tablet stores, so any search works offline. */
export function AssetsScreen({ selectedId = '' }: { selectedId?: string }) {
  return <AssetSearch key={selectedId} initialText={decodeURIComponent(selectedId)} />;
}

function AssetSearch({ initialText }: { initialText: string }) {
  const [text, setText] = useState(initialText);
  const [selectedKey, setSelectedKey] = useState<string>();
  const words = removeCaseAndAccents(text)
    .replace(/[\\%_]/g, '\\$&')
    .trim()
    .split(/\s+/);
  const pattern = `%${words.join('%')}%`;
  const result = useInfiniteQuery(
    queries.allAssetsByText,
    (rowCount) => ({ pattern, row_count: rowCount }),
    { pageSize: 30 },
  );
  const selected = result.rows.find((row) => row.$key === selectedKey) ?? result.rows[0];
  return (
    <main className="split">
      <section className="list" aria-label="Assets">
        <ListHeader title="Assets" result={result} />
        <SearchBox label="Serial number or model" value={text} onChange={setText} />
        <div className="items" aria-busy={result.status === 'loading'}>
          {result.rows.map((asset) => (
            <button
              key={asset.$key}
              className="item"
              aria-current={asset === selected}
              onClick={() => setSelectedKey(asset.$key)}
            >
              <strong>
                {formatLabel(asset.category)} · {asset.model}
              </strong>
              <small>
                {asset.serial_number ?? 'No serial number'}{' '}
                {asset.is_retired && <Badge value="retired" />}
              </small>
            </button>
          ))}
          {!result.hasPreviousRows && <ListEnd result={result}>No asset matches</ListEnd>}
          {result.hasMoreRows && (
            <button className="link" onClick={result.loadMoreRows}>
              Show more
            </button>
          )}
        </div>
      </section>
      {selected ? (
        <AssetDetails asset={selected} />
      ) : (
        <section className="details placeholder">
          <ScanSearch /> Search the assets of your region
        </section>
      )}
    </main>
  );
}

function AssetDetails({ asset }: { asset: Asset }) {
  const { historyStart } = useApp().session;
  const site = useQuery(queries.storedSite, { site_id: asset.site_id! }).rows[0];
  const history = useQuery(queries.wholeAssetHistory, {
    history_start: historyStart,
    asset_id: asset.id!,
  });
  return (
    <section className="details" aria-label="Asset">
      <small>
        {asset.serial_number} {asset.is_retired && <Badge value="retired" />}
      </small>
      <h2>
        {formatLabel(asset.category)} · {asset.model}
      </h2>
      <dl className="facts card">
        <div>
          <dt>Site</dt>
          <dd>
            {site?.name}
            <small>{site?.address}</small>
          </dd>
        </div>
        <div>
          <dt>Location</dt>
          <dd>{asset.location ?? 'Not recorded'}</dd>
        </div>
        <div>
          <dt>Last visit</dt>
          <dd>
            {formatDate(history.rows[0]?.serviced_on) ?? (history.isComplete && 'None recorded')}
          </dd>
        </div>
      </dl>
      <h3>Service history</h3>
      <div className="card">
        {history.rows.map((visit) => (
          <article key={visit.$key} className="entry">
            <div className="grow">
              <small>
                {formatDate(visit.serviced_on)} · {formatJobNumber(visit.job_number)} ·{' '}
                {formatLabel(visit.kind)}
              </small>
              <p>{formatSummary(visit.summary)}</p>
            </div>
            <Badge value={visit.outcome} />
          </article>
        ))}
        <ListEnd result={history}>No recorded visits</ListEnd>
      </div>
    </section>
  );
}
