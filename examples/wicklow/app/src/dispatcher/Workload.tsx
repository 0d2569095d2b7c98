import { type ReactNode, useState } from 'react';

import { Form } from '../components/forms.tsx';
import { Badge } from '../components/labels.tsx';
import { formatCount, formatDateTime, formatJobNumber } from '../format.ts';
import { callOffice, type Technician, useOffice } from '../office.ts';

/** The result of the last reassignment. */
export interface Report {
  status?: string;
  warning?: string;
}

const PENDING_REPORT: Report = { status: 'Reassigning…' };

async function reassignJobs(jobIds: string[], fromId: string, toId: string): Promise<Report> {
  try {
    const { statement, rowCount } = await callOffice('reassignJobs', { jobIds, fromId, toId });
    const status = `${statement}\n-- ${formatCount(rowCount, 'job')} reassigned`;
    if (rowCount === jobIds.length) return { status };
    const count = formatCount(jobIds.length - rowCount, 'job');
    return { status, warning: `${count} not reassigned: someone else made a change first.` };
  } catch (error) {
    const reason = (error as Error).message;
    return { warning: `The reassignment was not confirmed, so check the list. ${reason}` };
  }
}

/** One technician's open jobs, which can be reassigned to the technician `targetId`. */
export function Workload(props: {
  technician: Technician;
  colleagues: Technician[];
  targetId: string;
  setTargetId: (id: string) => void;
  report: Report | undefined;
  setReport: (report: Report) => void;
}): ReactNode {
  const { technician, colleagues, targetId, report, setReport } = props;
  const [checkedIds, setCheckedIds] = useState<Record<string, boolean>>({});
  const { output: jobs, error } = useOffice('listJobs', { technicianId: technician.id }, report);
  const jobIds = jobs?.map(({ id }) => id).filter((id) => checkedIds[id]) ?? [];
  const submitJobs = async (): Promise<boolean> => {
    setReport(PENDING_REPORT);
    const report = await reassignJobs(jobIds, technician.id, targetId);
    setReport(report);
    return Boolean(report.status);
  };
  return (
    <Form className="page" onSave={submitJobs} onSaved={() => setCheckedIds({})}>
      <header className="list-header">
        <h1>{technician.name}</h1>
        <div className="actions">
          <select
            aria-label="New technician"
            required
            value={targetId}
            onChange={({ target }) => props.setTargetId(target.value)}
          >
            <option value="">Choose a technician</option>
            {colleagues.map(({ id, name }) => (
              <option key={id} value={id}>
                {name}
              </option>
            ))}
          </select>
          <button className="primary" disabled={jobIds.length === 0 || report === PENDING_REPORT}>
            Reassign selected
          </button>
        </div>
      </header>
      {report?.warning && (
        <p className="warning" role="alert">
          {report.warning}
        </p>
      )}
      {error && <p className="warning">This list is not updating: {error}</p>}
      {report?.status && <pre role="status">{report.status}</pre>}
      <div className="card">
        {jobs?.map((job) => (
          <label key={job.id} className="entry">
            <input
              type="checkbox"
              value={job.id}
              checked={checkedIds[job.id] ?? false}
              onChange={({ target }) => setCheckedIds({ ...checkedIds, [job.id]: target.checked })}
            />
            <small>{formatJobNumber(job.number)}</small>
            <span className="grow">
              {job.title} <small>{job.site}</small>
              {job.holdReason && (
                <small className="row text">
                  On hold: {job.holdReason} (reassigning ends the hold, and deletes this reason)
                </small>
              )}
            </span>
            <small>{formatDateTime(job.scheduledStart)}</small>
            <Badge value={job.status} />
          </label>
        ))}
        {!jobs?.length && (
          <p className="placeholder">{jobs ? 'No open jobs' : 'Waiting for data'}</p>
        )}
      </div>
    </Form>
  );
}
