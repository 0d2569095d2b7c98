/** An ordinary office application. It runs plain SQL, and knows nothing about tablets or Muster. */

import { useState } from 'react';

import { Brand } from '../components/labels.tsx';
import { useOffice } from '../office.ts';
import { type Report, Workload } from './Workload.tsx';

export function Dispatcher() {
  const { output: technicians = [], error } = useOffice('listTechnicians', {});
  const [selectedId, setSelectedId] = useState<string>();
  const [targetId, setTargetId] = useState('');
  // A reassignment can end after the dispatcher has selected another technician.
  const [reports, setReports] = useState<Record<string, Report>>({});
  const selected = technicians.find(({ id }) => id === selectedId) ?? technicians[0];
  const otherWarnings = technicians.flatMap(({ id, name }) =>
    id !== selected?.id && reports[id]?.warning
      ? { id, text: `${name}: ${reports[id].warning}` }
      : [],
  );
  const setReport = (id: string, report: Report) => setReports((all) => ({ ...all, [id]: report }));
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
      {selected && (
        <Workload
          key={selected.id}
          technician={selected}
          colleagues={technicians.filter((own) => own !== selected)}
          targetId={targetId}
          setTargetId={setTargetId}
          report={reports[selected.id]}
          setReport={(report) => setReport(selected.id, report)}
        />
      )}
      {(error ?? otherWarnings.length > 0) && (
        <div className="toast" role="alert">
          {error} {otherWarnings.map(({ text }) => text).join(' ')}
          {otherWarnings.length > 0 && (
            <button onClick={() => otherWarnings.forEach(({ id }) => setReport(id, {}))}>OK</button>
          )}
        </div>
      )}
    </div>
  );
}
