import type { RowOf } from '@muster/web';
import { useQuery, useSyncStatus } from '@muster/web/react';
import { CircleCheckBig } from 'lucide-react';
import { type ReactNode, useState } from 'react';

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
      <ClosedJobDetails key={selectedId} job={selected} />
    </main>
  );
}

/** A job that leaves the list while it is open stays on screen, so that no typed text is lost. */
function ClosedJobDetails(props: {
  job: RowOf<typeof queries.myRecentlyClosedJobs> | undefined;
}): ReactNode {
  const [job, setJob] = useState(props.job);
  if (props.job && props.job !== job) setJob(props.job);
  if (!job) {
    return (
      <section className="details placeholder">
        <CircleCheckBig /> Select a job
      </section>
    );
  }
  return (
    <section className="details" aria-label="Job">
      <div className="row">
        <small>{formatJobNumber(job.job_number)}</small>
        {props.job && <Badge value={job.outcome} />}
      </div>
      <h2>{job.title}</h2>
      {!props.job && (
        <p className="warning" role="status">
          This job is no longer on this list. You can still add notes and parts to it.
        </p>
      )}
      {props.job?.resolution && <p className="text">{job.resolution}</p>}
      <JobRecords job={{ ...job, status: props.job ? 'closed' : 'removed' }} />
    </section>
  );
}
