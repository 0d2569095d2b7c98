/** An ordinary office application. It runs plain SQL, and knows nothing about tablets or Muster. */

import { useState } from 'react';

import { Badge, Brand } from '../components/labels.tsx';
import { formatCount, formatDateTime, formatJobNumber } from '../format.ts';
import { callOffice, type Output, type Technician, useOffice } from '../office.ts';

export function Dispatcher() {
  const { output: technicians = [], error } = useOffice('listTechnicians', {});
  const [selectedId, setSelectedId] = useState<string>();
  const selected = technicians.find(({ id }) => id === selectedId) ?? technicians[0];
  return (
    <div className="shell dispatch">
      <aside className="sidebar">
        <Brand subtitle={`Dispatch · ${selected?.depot ?? ''}`} />
        <nav>
          {technicians.map(({ id, name, jobCount }) => (
            <button
              key={id}
              aria-current={id === selected?.id && 'page'}
              onClick={() => setSelectedId(id)}
            >
              <span className="truncated">{name}</span>
              <small>{jobCount}</small>
            </button>
          ))}
        </nav>
      </aside>
      {selected && <Workload key={selected.id} technician={selected} technicians={technicians} />}
      {error && (
        <div className="toast" role="alert">
          {error}
        </div>
      )}
    </div>
  );
}

function Workload({
  technician,
  technicians,
}: {
  technician: Technician;
  technicians: Technician[];
}) {
  const [outcome, setOutcome] = useState<Output<'reassignJobs'> | Error>();
  const { output: jobs = [] } = useOffice('listJobs', { technicianId: technician.id }, outcome);
  const reassignJobs = (fields: FormData) => {
    const jobIds = fields.getAll('job') as string[];
    const technicianId = fields.get('technician') as string;
    callOffice('reassignJobs', { jobIds, technicianId }).then(setOutcome, setOutcome);
  };
  return (
    <form className="page" action={reassignJobs}>
      <header className="list-header">
        <h1>{technician.name}</h1>
        <div className="actions">
          <select name="technician" aria-label="New technician">
            {technicians
              .filter(({ id }) => id !== technician.id)
              .map(({ id, name }) => (
                <option key={id} value={id}>
                  {name}
                </option>
              ))}
          </select>
          <button className="primary">Reassign selected</button>
        </div>
      </header>
      {outcome instanceof Error && (
        <p className="warning" role="alert">
          {outcome.message}
        </p>
      )}
      {outcome && 'statement' in outcome && (
        <pre role="status">{`${outcome.statement}\n-- ${formatCount(outcome.rowCount, 'job')} reassigned`}</pre>
      )}
      <div className="card">
        {jobs.map((job) => (
          <label key={job.id} className="entry">
            <input type="checkbox" name="job" value={job.id} />
            <small>{formatJobNumber(job.number)}</small>
            <span className="grow">
              {job.title} <small>{job.site}</small>
            </span>
            <small>{formatDateTime(job.scheduledStart)}</small>
            <Badge value={job.status} />
          </label>
        ))}
      </div>
    </form>
  );
}
