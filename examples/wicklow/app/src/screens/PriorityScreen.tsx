import { useQuery } from '@muster/web/react';
import type { ReactNode } from 'react';

import { Badge, ListEnd, ListHeader, PendingMark } from '../components/labels.tsx';
import { formatDateTime, formatJobNumber } from '../format.ts';
import { queries } from '../generated.ts';

/** The server keeps the top 50. When a job is closed offline, the next one moves up. */
export function PriorityScreen(): ReactNode {
  const result = useQuery(queries.myOpenJobsByPriority);
  return (
    <main className="page">
      <ListHeader title="Top 50 by priority" result={result} />
      <div className="card">
        {result.rows.map((job) => (
          <a key={job.$key} className="entry" href={`#/jobs/${job.id}`}>
            <span className={`priority p${job.priority}`}>P{job.priority}</span>
            <div className="grow">
              <strong>{job.title}</strong>
              <small className="row">
                {formatJobNumber(job.job_number)} · {formatDateTime(job.due_at) ?? 'No deadline'}
                {job.$hasUnknownRank && ' · Rank unknown until the next sync'}
                {job.hold_reason && ` · ${job.hold_reason}`}
              </small>
            </div>
            <PendingMark row={job} />
            <Badge value={job.status} />
          </a>
        ))}
        <ListEnd result={result} moreRowsAdvice="My jobs has them all.">
          No open jobs
        </ListEnd>
      </div>
    </main>
  );
}
