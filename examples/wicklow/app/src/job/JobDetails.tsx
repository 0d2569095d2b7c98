import { useQuery } from '@muster/web/react';
import { CalendarClock, ClipboardList, Cog, MapPin, TriangleAlert } from 'lucide-react';
import { useState } from 'react';

import { Badge, PendingMark } from '../components/labels.tsx';
import { formatDateTime, formatJobNumber, formatLabel } from '../format.ts';
import { queries } from '../generated.ts';
import { DraftCard } from './DraftCard.tsx';
import { useOrphanedDrafts } from './drafts.ts';
import type { Job, OpenJob } from './job.ts';
import { JobActions } from './JobActions.tsx';
import { JobRecords } from './JobRecords.tsx';

function JobPlaceholder({ isMissing }: { isMissing: boolean }) {
  const drafts = useOrphanedDrafts();
  if (drafts.length > 0) {
    return (
      <section className="details" aria-label="Drafts">
        <h2>Drafts of jobs that are no longer on your list</h2>
        {drafts.map((draft) => (
          <DraftCard key={draft.key} draft={draft} />
        ))}
      </section>
    );
  }
  return (
    <section className="details placeholder">
      <ClipboardList />
      {isMissing ? 'This job is no longer on your list' : 'Select a job'}
    </section>
  );
}

/** A job that leaves the list while it is open stays on screen, so that no typed text is lost. */
export function JobDetails(props: { job: OpenJob | undefined; isMissing: boolean }) {
  const [job, setJob] = useState(props.job);
  if (props.job && props.job !== job) setJob(props.job);
  const hold = useQuery(queries.myHeldJobs).rows.find(({ id }) => id === job?.id);
  const isClosed = useQuery(queries.myRecentlyClosedJobs).rows.some(({ id }) => id === job?.id);
  if (!job) return <JobPlaceholder isMissing={props.isMissing} />;
  const current: Job = props.job ?? { ...job, status: isClosed ? 'closed' : 'removed' };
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
      {hold?.hold_reason && <p className="text">On hold: {hold.hold_reason}</p>}
      <JobActions job={current} />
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
      <JobRecords job={current} />
    </section>
  );
}
