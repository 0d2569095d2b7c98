import { useQuery } from '@muster/web/react';

import { Badge, ListEnd, ListHeader, PendingMark } from '../components/labels.tsx';
import { formatDateTime, formatJobNumber } from '../format.ts';
import { queries } from '../generated.ts';

export function ClosedJobsScreen() {
  const result = useQuery(queries.myRecentlyClosedJobs);
  return (
    <main className="page">
      <ListHeader title="Recently closed" result={result} />
      <div className="card">
        {result.rows.map((job) => (
          <article key={job.$key} className="entry">
            <div className="grow">
              <small>
                {formatJobNumber(job.job_number)} · {formatDateTime(job.closed_at)}
              </small>
              <p>
                <strong>{job.title}</strong>
              </p>
              <small className="text">{job.resolution}</small>
            </div>
            <PendingMark row={job} />
            <Badge value={job.outcome} />
          </article>
        ))}
        <ListEnd result={result}>No closed jobs</ListEnd>
      </div>
    </main>
  );
}
