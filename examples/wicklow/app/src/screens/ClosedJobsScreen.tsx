import { useQuery, useSyncStatus } from '@muster/web/react';
import { CircleCheckBig } from 'lucide-react';
import type { ReactNode } from 'react';

import { Badge, ListEnd, ListHeader, PendingMark } from '../components/labels.tsx';
import { formatDateTime, formatJobNumber } from '../format.ts';
import { queries } from '../generated.ts';
import { JobRecords } from '../job/JobRecords.tsx';

export function ClosedJobsScreen({ selectedId }: { selectedId?: string }): ReactNode {
  const result = useQuery(queries.myRecentlyClosedJobs);
  const selected = result.rows.find((job) => job.id === selectedId);
  const advice =
    useSyncStatus().pendingWriteCount > 0
      ? 'The office has only those that have been sent.'
      : 'The office has the older ones.';
  return (
    <main className="split">
      <section className="list" aria-label="Recently closed">
        <ListHeader title="Recently closed" result={result} />
        <div className="items">
          {result.rows.map((job) => (
            <a
              key={job.$key}
              className="item"
              href={`#/closed/${job.id}`}
              aria-current={job === selected}
            >
              <small className="row">
                <span className="grow">
                  {formatJobNumber(job.job_number)} · {formatDateTime(job.closed_at)}
                </span>
                <PendingMark row={job} />
              </small>
              <strong>{job.title}</strong>
              <small className="truncated">{job.resolution}</small>
            </a>
          ))}
          <ListEnd result={result} moreRowsAdvice={advice}>
            No closed jobs
          </ListEnd>
        </div>
      </section>
      {selected ? (
        <section key={selected.$key} className="details" aria-label="Job">
          <div className="row">
            <small>{formatJobNumber(selected.job_number)}</small>
            <Badge value={selected.outcome} />
          </div>
          <h2>{selected.title}</h2>
          {selected.resolution && <p className="text">{selected.resolution}</p>}
          <JobRecords job={{ ...selected, status: 'closed' }} />
        </section>
      ) : (
        <section className="details placeholder">
          <CircleCheckBig /> Select a job
        </section>
      )}
    </main>
  );
}
