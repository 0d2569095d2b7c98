import { useClient, useQuery, useSyncStatus } from '@muster/web/react';

import { useApp } from '../context.ts';
import { formatCount, formatLabel, formatUnsentWork } from '../format.ts';
import { queries } from '../generated.ts';
import { useSavingMessage } from '../job/saving-images.ts';
import { setOfflineSwitch } from '../session.ts';

const CONNECTION_LABELS = {
  connected: 'Online',
  connecting: 'No connection',
  offline: 'Working offline',
  token_required: 'Sign-in expired',
  wrong_database: 'Data of another server: clear the site data',
  signed_out: 'Signed out',
  closed: 'Stopped: reload the app',
};

/** A download has no progress without a connection, but its queries are still `loading`. */
function UnfinishedDownloads() {
  const history = { history_start: useApp().session.historyStart, asset_id: 0 };
  const results = [
    useQuery(queries.wholeDepotStock),
    useQuery(queries.storedSite, { site_id: 0 }),
    useQuery(queries.allAssetsByText, { pattern: '%', row_count: 1 }),
    useQuery(queries.wholeAssetHistory, history),
  ];
  return (
    results.some(({ status }) => status === 'loading' || status === 'hidden') && (
      <small className="warning">Parts, assets or their history have not finished loading.</small>
    )
  );
}

export function SyncPanel() {
  const client = useClient();
  const { showToast } = useApp();
  const status = useSyncStatus();
  const unsentWork = formatUnsentWork(status);
  const savingMessage = useSavingMessage();
  const { connection, downloads, lastError, isDurable, lostWriteCount, blockedWrite } = status;
  return (
    <section className="sync" aria-label="Sync">
      <strong className={`connection ${connection}`} title={lastError ?? undefined}>
        {CONNECTION_LABELS[connection]}
      </strong>
      {savingMessage && <small>{savingMessage}</small>}
      {unsentWork ? (
        <small>{unsentWork} to send</small>
      ) : (
        !savingMessage && <small>All work sent</small>
      )}
      {blockedWrite && (
        <small className="warning" role="alert" title={blockedWrite.reason}>
          The server cannot save one change yet, and later changes wait for it.{' '}
          <button
            onClick={() => void client.discardWrite(blockedWrite.mutationId).catch(showToast)}
          >
            Move it to Rejected
          </button>
        </small>
      )}
      {!isDurable && (
        <small className="warning">
          The browser may delete unsent work if the disk fills up. Install the app to prevent that.
        </small>
      )}
      {lostWriteCount > 0 && (
        <small className="warning" role="alert">
          The browser deleted {formatCount(lostWriteCount, 'unsent change')}.{' '}
          <button onClick={() => client.acknowledgeLostWrites()}>Dismiss</button>
        </small>
      )}
      {connection !== 'connected' && <UnfinishedDownloads />}
      {downloads.map(({ query, storedRowCount, rowCount }) => (
        <label key={query} className="download">
          <small>
            {formatLabel(query.replace('region_', ''))}
            <span>{Math.floor((100 * storedRowCount) / (rowCount || 1))}%</span>
          </small>
          <progress value={storedRowCount} max={rowCount} />
        </label>
      ))}
      <label className="switch">
        Work offline
        <input
          type="checkbox"
          role="switch"
          checked={connection === 'offline'}
          onChange={({ target }) => {
            setOfflineSwitch(client, target.checked).catch(showToast);
          }}
        />
      </label>
    </section>
  );
}
