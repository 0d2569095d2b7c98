import { useQuery } from '@muster/web/react';
import { memo, useState } from 'react';

import { SearchBox } from '../components/forms.tsx';
import { Badge, ListEnd, ListHeader, PendingMark } from '../components/labels.tsx';
import { formatCount, formatDateTime, formatJobNumber, matchesSearch } from '../format.ts';
import { queries } from '../generated.ts';
import { useOrphanedDrafts } from '../job/drafts.ts';
import { JobDetails } from '../job/JobDetails.tsx';
import type { OpenJob } from '../job/job.ts';

const JobItem = memo(function JobItem({ job, isSelected }: { job: OpenJob; isSelected: boolean }) {
  return (
    <a
      className="item"
      href={`#/jobs/${job.id}`}
      aria-current={isSelected}
      data-job={job.id}
      data-status={job.status}
    >
      <small className="row">
        {formatJobNumber(job.job_number)} · {formatDateTime(job.scheduled_start) ?? 'Unscheduled'}
        <span className={`priority p${job.priority}`}>P{job.priority}</span>
      </small>
      <strong>{job.title}</strong>
      <small className="row">
        <span className="truncated">{job.site_name}</span>
        <PendingMark row={job} />
        <Badge value={job.status} />
      </small>
    </a>
  );
});

function DraftsLink() {
  const count = useOrphanedDrafts().length;
  return (
    count > 0 && (
      <a className="warning" href="#/jobs">
        {formatCount(count, 'draft')} of jobs that are no longer on your list
      </a>
    )
  );
}

export function JobsScreen({ selectedId }: { selectedId?: string }) {
  const result = useQuery(queries.myOpenJobDetails);
  const [text, setText] = useState('');
  const [isTodayOnly, setTodayOnly] = useState(false);
  const today = useQuery(queries.myJobsToday);
  const jobs = (isTodayOnly ? today : result).rows.filter((job) =>
    matchesSearch(`${formatJobNumber(job.job_number)} ${job.title} ${job.site_name}`, text),
  );
  const selected = result.rows.find((job) => job.id === selectedId);
  return (
    <main className="split">
      <section className="list" aria-label="My jobs">
        <ListHeader title="My jobs" result={result} />
        <SearchBox
          label={`Search ${formatCount(result.rows.length, 'job')}`}
          value={text}
          onChange={setText}
        />
        <button
          className="link"
          aria-pressed={isTodayOnly}
          onClick={() => setTodayOnly(!isTodayOnly)}
        >
          {isTodayOnly ? 'Show all days' : `Show only today (${today.rows.length})`}
        </button>
        <DraftsLink />
        <div className="items">
          {jobs.map((job) => (
            <JobItem key={job.$key} job={job} isSelected={job.id === selectedId} />
          ))}
          <ListEnd result={result} count={jobs.length}>
            {result.rows.length > 0 ? 'No job matches' : 'No open jobs'}
          </ListEnd>
        </div>
      </section>
      <JobDetails
        key={selectedId}
        job={selected}
        isMissing={Boolean(selectedId) && result.isComplete}
      />
    </main>
  );
}
