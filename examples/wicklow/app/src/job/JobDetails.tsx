import { useQuery } from '@muster/web/react';
import { CalendarClock, ClipboardList, Cog, MapPin, TriangleAlert } from 'lucide-react';
import { useState } from 'react';

import { Badge, PendingMark } from '../components/labels.tsx';
import { formatDateTime, formatJobNumber, formatLabel } from '../format.ts';
import { queries } from '../generated.ts';
import { Checklist } from './Checklist.tsx';
import type { Job } from './job.ts';
import { JobActions } from './JobActions.tsx';
import { Notes } from './Notes.tsx';
import { Parts } from './Parts.tsx';

const TABS = { Checklist, Notes, Parts };

/** A job that leaves the list while it is open stays on screen, so that no typed text is lost. */
export function JobDetails(props: { job: Job | undefined; isMissing: boolean }) {
  const [job, setJob] = useState(props.job);
  if (props.job && props.job !== job) setJob(props.job);
  const [tab, setTab] = useState<keyof typeof TABS>('Checklist');
  const tasks = useQuery(queries.myOpenJobTasks).rows.filter((task) => task.job_id === job?.id);
  if (!job) {
    return (
      <section className="details placeholder">
        <ClipboardList />
        {props.isMissing ? 'This job is no longer on your list' : 'Select a job'}
      </section>
    );
  }
  const completedCount = tasks.filter((task) => task.completed_at).length;
  return (
    <section className="details" aria-label="Job">
      <div className="row">
        <small>
          {formatJobNumber(job.job_number)} · {formatLabel(job.kind)}
        </small>
        {props.job && <PendingMark row={job} />}
        {props.job && <Badge value={job.status} />}
      </div>
      <h2>{job.title}</h2>
      {!props.job && (
        <p className="warning" role="status">
          This job is no longer on your list. You can still add notes and parts to it.
        </p>
      )}
      <JobActions job={job} isOpen={Boolean(props.job)} />
      <dl className="facts card">
        <div>
          <dt>
            <MapPin /> Site
          </dt>
          <dd>
            {job.site_name}
            <small>{job.address}</small>
          </dd>
        </div>
        <div>
          <dt>
            <Cog /> Asset
          </dt>
          <dd>
            {job.asset_id === null ? 'Whole site' : job.asset_model}
            <small>
              {job.serial_number && (
                <a href={`#/assets/${encodeURIComponent(job.serial_number)}`}>
                  {job.serial_number}
                </a>
              )}
            </small>
            <small>{job.asset_location}</small>
          </dd>
        </div>
        <div>
          <dt>
            <CalendarClock /> Due
          </dt>
          <dd>
            {formatDateTime(job.due_at) ?? 'No deadline'}
            <small>Priority {job.priority}</small>
          </dd>
        </div>
        {job.access_instructions && (
          <small className="access">Access: {job.access_instructions}</small>
        )}
      </dl>
      {Boolean(job.hazards?.length) && (
        <p className="warning">
          <TriangleAlert /> Hazards: {job.hazards?.map(formatLabel).join(', ')}
        </p>
      )}
      <div className="tabs" role="tablist">
        {(Object.keys(TABS) as (typeof tab)[]).map((name) => (
          <button key={name} role="tab" aria-selected={name === tab} onClick={() => setTab(name)}>
            {name}
            {name === 'Checklist' && props.job && (
              <small>
                {completedCount}/{tasks.length}
              </small>
            )}
          </button>
        ))}
      </div>
      {Object.entries(TABS).map(([name, Tab]) => (
        <div key={name} role="tabpanel" hidden={name !== tab}>
          <Tab job={job} />
        </div>
      ))}
    </section>
  );
}
